//! Times a scan's way from the driver to a client that has every value, without the protocol.
//!
//! `cargo bench -p stillframe-api` prints a table. With `-- serve SLOTS BYTES ONE_IN WAIT_MS KIND` it
//! serves such scans instead, of `text`, `json` or `binary` values, so that other clients can be timed. With
//! `-- URL CALL BYTES COUNT` it prints how many seconds each of the Rust client's calls took there.
//! `scripts/bench/interfaces` uses both.

#[path = "../tests/api/snapshots.rs"]
mod snapshots;

use std::cell::RefCell;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use snapshots::{after, in_second_roster, random, refilled};
use stillframe_api::{Command, Settings, channel, serve};
use stillframe_client::pools::Claim;
use stillframe_client::{Client, Format, TotalQuery};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::{Draft, Version};
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_core::{NodeId, Roster, Snapshot};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCANS: usize = 1000;
const VALUE_BYTES: usize = 2048;
/// Scans cycle through this many sets of values, so that none is in the cache.
const VIEWS: usize = 48;
/// Or through fewer, once they take this much memory.
const VIEWS_BYTES_MAX: usize = 128 << 20;
/// Further slots are those of light sites.
const VOTERS_MAX: usize = 600;
/// How many groups the label `feeder` makes.
const FEEDERS: usize = 1000;
const POOL: &str = "line";

/// A scan is timed from the end of this wait, which stands for the protocol's.
const QUORUM_WAIT: Duration = Duration::from_millis(2);

static ANSWERED: Mutex<Option<Instant>> = Mutex::new(None);
static SERVER_CPU_NS: AtomicU64 = AtomicU64::new(0);

fn cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// A roster with a pool that never runs out. Only a change can add one, so it is a second roster.
fn roster(slots: usize) -> Arc<Roster> {
    let keys = |id| GuestKeys::from(&SecretKeys::stand_in(id as NodeId, 0).public());
    let light = GuestEdit::Admit((VOTERS_MAX..slots).map(keys).collect(), Some(Limits::default()));
    let guests = Vec::from_iter((slots > VOTERS_MAX).then_some(light));
    let first = Arc::new(Roster::stand_in_with(slots.min(VOTERS_MAX), 1, guests).0);
    let feeder = |slot| [("feeder".into(), format!("feeder-{}", slot % FEEDERS))].into();
    let labels = (0..slots).map(|slot| Edit::Label(slot as NodeId, feeder(slot)));
    let rest = [Terms::new(POOL, 1 << 30, 1 << 30).into()];
    // Over 16,384 slots need that version.
    let change = first.propose([Edit::Version(9)].into_iter().chain(labels).chain(rest).collect());
    Arc::new(first.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap())
}

/// A line of JSON that is not all ASCII, cut short if `length` is under 24.
fn text(length: usize) -> Bytes {
    let reading = String::from_iter((24..length).map(|_| fastrand::alphanumeric()));
    Bytes::from(format!("{{\"unit\":\"°C\",\"log\":\"{reading}\"}}\n")).split_to(length)
}

/// About `length` bytes of numbers, of which the last is `kw`.
fn json(length: usize) -> Bytes {
    let cells = (1..length / 14).map(|cell| format!("\"c{cell:04}\":{:.3},", fastrand::f64()));
    format!("{{{}\"kw\":{:.3}}}", String::from_iter(cells), fastrand::f64() * 10.0).into()
}

/// Serves views in which one slot in `one_in` changes from each scan to the next.
#[tokio::main(flavor = "current_thread")]
async fn node(
    listener: TcpListener,
    slots: usize,
    bytes: usize,
    one_in: usize,
    wait: Duration,
    value: fn(usize) -> Bytes,
) {
    let roster = roster(slots);
    let genesis = in_second_roster(&Snapshot::genesis(&roster));
    let count = VIEWS.min(VIEWS_BYTES_MAX.div_ceil(slots * bytes.max(1)));
    let set = |_| after(&genesis, (0..slots).map(|slot| (slot, value(bytes))));
    let sets = Vec::from_iter((0..count).map(set));
    let mut sets = sets.iter().cycle();
    // Rounds must rise, or clients refuse them. The values' digests are reused, since they are slow.
    let mut following = |last: &Snapshot, draft: &mut Draft| {
        let (mut next, set) = (last.clone(), sets.next().unwrap());
        for slot in (0..slots).step_by(one_in) {
            let slot = slot as NodeId;
            next.view.set(slot, Version { seq: last.round() + 1, ..set.view.version(slot) });
            next.values.set(slot, Some(set.body(slot).clone()));
        }
        draft.take(set.values[0].clone());
        after(&next, [(0, draft.body(&roster, 0, 0, &[]))])
    };
    let (handle, mut inbox) = channel(0, roster.clone(), String::new);
    handle.set_secret_keys(SecretKeys::stand_in(0, 0));
    listener.set_nonblocking(true).unwrap();
    tokio::spawn(serve(listener.try_into().unwrap(), handle, Settings::default()));
    let (mut view, mut draft) = (refilled(&genesis, bytes), Draft::default());
    inbox.advanced(view.clone());
    while let Some(command) = inbox.recv().await {
        SERVER_CPU_NS.store(cpu().as_nanos() as u64, Ordering::Relaxed);
        match command {
            Command::Scan { request } => {
                view = following(&view, &mut draft);
                inbox.advanced(view.clone());
                // Tokio's own timer would add up to a millisecond.
                if !wait.is_zero() {
                    tokio::task::spawn_blocking(move || std::thread::sleep(wait)).await.unwrap();
                }
                *ANSWERED.lock().unwrap() = Some(Instant::now());
                inbox.scanned(request, view.clone());
            }
            Command::Update { request, value } => {
                draft.take(value);
                view = following(&view, &mut draft);
                inbox.updated(request, 1, false, view.clone());
                inbox.advanced(view.clone());
            }
            _ => {}
        }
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
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let cbor = Client::new(&address.to_string()).unwrap();
        std::thread::spawn(move || node(listener, slots, VALUE_BYTES, one_in, QUORUM_WAIT, random));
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

/// Periods must rise from one program to the next, so they are read from the clock.
fn claim() -> Claim {
    let period = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    Claim { pool: POOL.into(), period, amount: 1, id: None, receipt: true }
}

/// A watch is timed from the start of an update until its view has come.
#[tokio::main(flavor = "current_thread")]
async fn print_waits(url: &str, call: &str, bytes: usize, count: usize) {
    let client = Client::new(url).unwrap();
    let (one, total) =
        (client.clone().with_slots([1].into_iter().collect()), TotalQuery::new("/kw").by("feeder"));
    let mut watch = None;
    if call == "watch" {
        watch.insert(client.watch(Duration::ZERO).await.unwrap()).next().await.unwrap();
    }
    for _ in 0..count {
        let (value, start) = (random(bytes), Instant::now());
        match (call, &mut watch) {
            ("update", _) => drop(client.update(value).await.unwrap()),
            ("scan", _) => drop(client.scan().await.unwrap()),
            ("scan-one", _) => drop(one.scan().await.unwrap()),
            ("total", _) => drop(client.total(&total).await.unwrap()),
            ("update-then-scan", _) => drop(client.update_then_scan(value).await.unwrap()),
            ("reserve", _) => assert!(client.reserve(&claim()).await.unwrap().granted),
            (_, Some(views)) => drop(tokio::try_join!(client.update(""), views.next()).unwrap()),
            _ => panic!("there is no call {call}"),
        }
        println!("{}", start.elapsed().as_secs_f64());
    }
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1).filter(|word| !word.starts_with("--")));
    let number = |word: &String| word.parse::<usize>().unwrap();
    match &words[..] {
        [url, call, bytes, count] => print_waits(url, call, number(bytes), number(count)),
        [_serve, slots, bytes, one_in, wait_ms, kind] => {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            println!("http://{}", listener.local_addr().unwrap());
            let wait = Duration::from_millis(number(wait_ms) as u64);
            let value = match kind.as_str() {
                "text" => text,
                "json" => json,
                _ => random,
            };
            node(listener, number(slots), number(bytes), number(one_in), wait, value);
        }
        _ => compare(),
    }
}
