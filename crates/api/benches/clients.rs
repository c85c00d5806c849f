//! Times a scan's way from the driver to a client that has every value, without the protocol.
//!
//! `cargo bench -p stillframe-api` prints a table. With `-- SLOTS PORT` it serves such scans
//! instead, so that other clients can be timed.

#[path = "../tests/api/snapshots.rs"]
mod snapshots;

use std::cell::RefCell;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use snapshots::{after, random, refilled, roster};
use stillframe_api::{Command, Settings, channel, serve};
use stillframe_client::{Client, Format};
use stillframe_core::Snapshot;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCANS: usize = 1000;
const VALUE_BYTES: usize = 2048;
/// Scans cycle through this many views, so that none is in the cache.
const VIEWS: usize = 48;

/// A scan is timed from the end of this wait, which stands for the protocol's.
const QUORUM_WAIT: Duration = Duration::from_millis(2);

static ANSWERED: Mutex<Option<Instant>> = Mutex::new(None);
static SERVER_CPU_NS: AtomicU64 = AtomicU64::new(0);

fn cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Serves views in which one slot in `one_in` changes from each scan to the next.
#[tokio::main(flavor = "current_thread")]
async fn node(listener: std::net::TcpListener, slots: usize, one_in: usize, quorum_wait: Duration) {
    let roster = roster(slots);
    let mut views = vec![refilled(&Snapshot::genesis(&roster), VALUE_BYTES)];
    for last in 0..VIEWS - 1 {
        let writes = (0..slots).step_by(one_in).map(|slot| (slot, random(VALUE_BYTES)));
        views.push(after(&views[last], writes));
    }
    let mut views = views.into_iter().cycle();
    let (handle, mut inbox) = channel(0, roster, String::new);
    listener.set_nonblocking(true).unwrap();
    tokio::spawn(serve(listener.try_into().unwrap(), handle, Settings::default()));
    let mut view = views.next().unwrap();
    while let Some(command) = inbox.recv().await {
        SERVER_CPU_NS.store(cpu().as_nanos() as u64, Ordering::Relaxed);
        match (command, std::mem::replace(&mut view, views.next().unwrap())) {
            (Command::Scan { request }, view) => {
                tokio::time::sleep(quorum_wait).await;
                *ANSWERED.lock().unwrap() = Some(Instant::now());
                inbox.scanned(request, view);
            }
            (Command::Update { request, .. }, view) => inbox.updated(request, 1, false, view),
            _ => {}
        }
        inbox.advanced(view.clone());
    }
}

async fn time<T>(name: &str, call: impl AsyncFn() -> Result<T, stillframe_client::Error>) {
    call().await.unwrap();
    let (client, server) = (cpu(), SERVER_CPU_NS.load(Ordering::Relaxed));
    let mut waits = Vec::new();
    for _ in 0..SCANS {
        let start = Instant::now();
        call().await.unwrap();
        waits.push(ANSWERED.lock().unwrap().take().unwrap_or(start).elapsed().as_micros());
    }
    waits.sort_unstable();
    println!(
        "{name:<48}{:>8}{:>8}{:>10}{:>12}",
        waits[SCANS / 2],
        waits[SCANS * 99 / 100],
        (SERVER_CPU_NS.load(Ordering::Relaxed) - server) / 1000 / SCANS as u64,
        (cpu() - client).as_micros() / SCANS as u128,
    );
}

/// The least that a client can do: it reads the answer into a buffer, and decodes nothing.
fn scan_plainly(stream: &mut BufReader<TcpStream>, format: Format) -> Vec<u8> {
    let request = format!("GET /v1/scan HTTP/1.1\r\nAccept: {}\r\n\r\n", format.media_type());
    stream.get_mut().write_all(request.as_bytes()).unwrap();
    let head = stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let length = head.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
    let mut body = vec![0; length.unwrap()];
    stream.read_exact(&mut body).unwrap();
    body
}

#[tokio::main(flavor = "current_thread")]
async fn compare() {
    println!("{:<48}  median     p99  node CPU  client CPU", "microseconds a call");
    for (slots, one_in) in [(16, 1), (600, 1), (600, 10)] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let cbor = Client::new(&address.to_string()).unwrap();
        std::thread::spawn(move || node(listener, slots, one_in, QUORUM_WAIT));
        let (json, scanner) = (cbor.clone().with_format(Format::Json), cbor.scanner());
        let name = |call| format!("{slots} slots, 1 in {one_in} changed: {call}");
        if one_in == 1 {
            let value = random(VALUE_BYTES);
            time(&name("update"), async || cbor.update(value.clone()).await).await;
            time(&name("JSON"), async || json.scan().await).await;
            time(&name("CBOR"), async || cbor.scan().await).await;
            for (format, call) in
                [(Format::Json, "JSON, HTTP/1.1"), (Format::Cbor, "CBOR, HTTP/1.1")]
            {
                let stream = RefCell::new(BufReader::new(TcpStream::connect(address).unwrap()));
                let scan = async || Ok(scan_plainly(&mut stream.borrow_mut(), format));
                time(&name(call), scan).await;
            }
        }
        time(&name("scanner"), async || scanner.scan().await).await;
    }
}

fn main() {
    match std::env::args().filter_map(|word| word.parse().ok()).collect::<Vec<u16>>()[..] {
        [slots, port] => {
            node(
                std::net::TcpListener::bind(("127.0.0.1", port)).unwrap(),
                slots.into(),
                1,
                Duration::ZERO,
            );
        }
        _ => compare(),
    }
}
