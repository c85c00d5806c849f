//! Crowds that speak HTTP by hand, to make a node hold as much and work as hard as they can.
//!
//! Each prints the node's peak memory with its sockets', and the longest waits of a client that has
//! the token.
#![cfg(target_os = "linux")]

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsConnector;

use crate::crowds::{peak_mib, queued_mib};
use crate::guarded::{Guarded, READ_TOKEN, TOKEN};

const PEAK_MIB_MAX: u64 = 256;
const SPAN: Duration = Duration::from_secs(3);

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const CONTINUATION: u8 = 9;
const UNKNOWN: u8 = 99;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// In one byte, `accept-encoding: gzip, deflate`, and `age` with no value.
const LONG_FIELD: u8 = 0x90;
const SHORT_FIELD: u8 = 0x95;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A field that does not enter the compression table.
fn field(name: &str, value: &str) -> Vec<u8> {
    let length = match value.len().checked_sub(127) {
        None => vec![value.len() as u8],
        Some(more) => vec![127, more as u8 | 0x80, (more >> 7) as u8],
    };
    [&[0, name.len() as u8], name.as_bytes(), &length, value.as_bytes()].concat()
}

fn head(method: &str, path: &str, token: &str) -> Vec<u8> {
    let method = if method == "GET" { vec![0x82] } else { field(":method", method) };
    let path = if path == "/" { vec![0x84] } else { field(":path", path) };
    let token = (!token.is_empty()).then(|| field("authorization", &format!("Bearer {token}")));
    [method, vec![0x87], path, token.unwrap_or_default()].concat()
}

fn get(stream: u32, path: &str, token: &str) -> Vec<u8> {
    frame(HEADERS, END_HEADERS | END_STREAM, stream, &head("GET", path, token))
}

/// Stream 1 shows `token`, and then `count` streams send `frames`. No answer's body is let through.
fn http2(token: &str, count: u32, frames: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let streams = (1..=count).map(|number| frames(2 * number + 1));
    [preface, no_window, get(1, "/healthz", token)].into_iter().chain(streams).flatten().collect()
}

fn http1(line: &str, token: &str) -> Vec<u8> {
    format!("{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n").into()
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    /// Sends its bytes, and reads nothing.
    Deaf,
    /// The same, without TLS.
    Raw,
    /// Sends its bytes, and reads what comes.
    Reads,
    /// Sends its bytes again after each answer.
    Polls,
    /// Sends its bytes, and hangs up at the first answer.
    Redials,
}
use Manner::*;

async fn speak(
    stream: impl AsyncRead + AsyncWrite,
    manner: Manner,
    bytes: &[u8],
) -> std::io::Result<()> {
    let (mut input, mut output) = tokio::io::split(stream);
    let mut sink = tokio::io::sink();
    let mut send = async || output.write_all(bytes).await.and(output.flush().await);
    match manner {
        Deaf | Raw => send().await.map(|()| tokio::time::sleep(SPAN))?.await,
        Reads => tokio::join!(send(), tokio::io::copy(&mut input, &mut sink)).0?,
        Polls | Redials => {
            while send().await.and(input.read(&mut [0; 4096]).await)? > 0 && manner == Polls {}
        }
    }
    Ok(())
}

async fn member(
    port: u16,
    tls: &TlsConnector,
    manner: Manner,
    bytes: &[u8],
) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(4096)?;
    socket.set_send_buffer_size(32 << 10)?;
    socket.set_zero_linger()?;
    let stream = socket.connect(([127, 0, 0, 1], port).into()).await?;
    match manner {
        Raw => speak(stream, manner, bytes).await,
        _ => {
            speak(tls.connect("127.0.0.1".try_into().unwrap(), stream).await?, manner, bytes).await
        }
    }
}

/// One crowd has the machine at a time, until this file is dropped.
fn take_turn() -> File {
    let file = File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/floods.lock")).unwrap();
    file.lock().unwrap();
    file
}

/// So many connections send those bytes, and each comes back when it is closed. Meanwhile every
/// operation must succeed, of a client that stays connected and of clients that come new.
async fn withstands(crowds: Vec<(usize, Manner, Vec<u8>)>) {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let node = Guarded::running(4).await;
    let _turn = take_turn();
    let regular = node.client(TOKEN);
    regular.update("x".repeat(65_536)).await.unwrap();
    for other in 1..4 {
        node.cluster.update(other, &"x".repeat(65_536)).await;
    }

    let (port, tls) = (node.cluster.ports.api(0), node.connector());
    let members = crowds.into_iter().flat_map(move |(count, manner, bytes)| {
        vec![(tls.clone(), manner, Arc::<[u8]>::from(bytes)); count]
    });
    let (disperse, dispersed) = oneshot::channel::<()>();
    let crowd = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        for (tls, manner, bytes) in members {
            runtime.spawn(async move {
                loop {
                    member(port, &tls, manner, &bytes).await.ok();
                    tokio::task::yield_now().await;
                }
            });
        }
        runtime.block_on(dispersed).ok();
    });

    let start = Instant::now();
    let longest_wait = async |client: &dyn Fn() -> stillframe_client::Client| {
        let mut longest = Duration::ZERO;
        while start.elapsed() < SPAN {
            let began = Instant::now();
            client().update_then_scan(format!("{began:?}")).await.unwrap();
            longest = longest.max(began.elapsed());
        }
        longest
    };
    let (stayer, newcomer) = (|| regular.clone(), || node.client(TOKEN));
    let mut queued = 0;
    let swelling = async {
        while peak_mib(&node.cluster) + queued <= PEAK_MIB_MAX {
            queued = queued.max(spawn_blocking(move || queued_mib(port)).await.unwrap());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let (stayer, newcomer) = tokio::select! {
        waits = async { tokio::join!(longest_wait(&stayer), longest_wait(&newcomer)) } => waits,
        () = swelling => Default::default(),
    };
    let peak = peak_mib(&node.cluster) + queued;
    assert!(peak <= PEAK_MIB_MAX, "the node has taken {peak} MiB");
    println!("{peak} MiB. Longest waits: {stayer:.2?} if connected, {newcomer:.2?} if new");
    drop(disperse);
    crowd.join().unwrap();
}

macro_rules! floods {
    ($($name:ident: $count:expr, $manner:expr, $bytes:expr;)*) => {$(
        #[tokio::test]
        async fn $name() {
            withstands(vec![($count, $manner, $bytes)]).await;
        }
    )*};
}

fn unread(path: &str, token: &str) -> Vec<u8> {
    http2(token, 1023, |stream| get(stream, path, token))
}

/// Requests of 400 fields, which take a byte each to send.
fn fields(path: &str, token: &str) -> Vec<u8> {
    let head = [head("GET", path, token), vec![SHORT_FIELD; 400]].concat();
    http2(token, 1023, |stream| frame(HEADERS, END_HEADERS | END_STREAM, stream, &head))
}

/// A header block that never ends, and stops in the middle of a long string.
fn unfinished_head(token: &str) -> Vec<u8> {
    let start = [&head("GET", "/", token), &[SHORT_FIELD; 400][..], b"\0\x01a\x7f\xff\xff\x07"];
    http2(token, 1, |stream| {
        let more = frame(CONTINUATION, 0, stream, &[b'a'; 16_000]).repeat(4);
        [frame(HEADERS, 0, stream, &start.concat()), more].concat()
    })
}

/// Requests that the HTTP library refuses itself, so that no route sees them.
fn oversized_heads(token: &str) -> Vec<u8> {
    let head = [head("GET", "/", token), vec![LONG_FIELD; 300]].concat();
    http2(token, 2000, |stream| frame(HEADERS, END_HEADERS, stream, &head))
}

/// Each path enters the compression table, and keeps alive the buffer in which it came.
fn pinned_buffers(token: &str) -> Vec<u8> {
    http2(token, 100, |stream| {
        let head = frame(HEADERS, END_HEADERS | END_STREAM, stream, b"\x82\x87\x44\x01/");
        [head, frame(UNKNOWN, 0, 0, &[0; 16_000])].concat()
    })
}

fn cancelled(path: &str, token: &str) -> Vec<u8> {
    let cancel = |stream| frame(RESET, 0, stream, &[0, 0, 0, 8]);
    http2(token, 20_000, |stream| [get(stream, path, token), cancel(stream)].concat())
}

/// Requests that send `length` bytes, and then `rest`.
fn uploads(head: &[u8], length: usize, rest: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    http2(TOKEN, 1023, |stream| {
        let head = frame(HEADERS, END_HEADERS, stream, head);
        [head, frame(DATA, 0, stream, &vec![0; length]), rest(stream)].concat()
    })
}

/// Frames that the node ignores, faster than it reads them.
fn then_noise(start: Vec<u8>) -> Vec<u8> {
    [start, frame(UNKNOWN, 0, 0, &[0; 16_000]).repeat(250)].concat()
}

fn unfinished_handshake() -> Vec<u8> {
    let record = |start: &[u8]| [b"\x16\x03\x01\x3e\x80", start, &[0; 15_996]].concat();
    [record(b"\x01\0\xff\xff"), record(&[0; 4]).repeat(3)].concat()
}

fn large_value() -> Vec<u8> {
    [http1("PUT /v1/slot", &format!("{TOKEN}\r\nContent-Length: 65536")), vec![0; 65_536]].concat()
}

floods! {
    nobody: 0, Deaf, Vec::new();
    strangers_leave_the_description_unread: 1024, Deaf, unread("/openapi.json", "");
    strangers_leave_long_404s_unread: 1024, Deaf, unread(&"/a".repeat(4000), "");
    strangers_leave_probes_unread: 1024, Deaf, unread("/readyz", "");
    strangers_send_tiny_requests: 2000, Reads, http2("", 20_000, |stream| get(stream, "/", ""));
    strangers_send_many_fields: 1024, Deaf, fields("/readyz", "");
    strangers_send_oversized_heads: 1024, Reads, oversized_heads("");
    strangers_never_finish_a_head: 2000, Deaf, unfinished_head("");
    strangers_cancel_requests: 1024, Reads, cancelled("/readyz", "");
    strangers_ping: 1024, Reads, http2("", 50_000, |_| frame(PING, 0, 0, &[0; 8]));
    strangers_send_noise: 1024, Reads, then_noise(http2("", 0, |_| Vec::new()));
    strangers_poll_health: 2000, Polls, http1("GET /healthz", "wrong");
    strangers_keep_earning_401: 2000, Polls, http1("GET /v1/scan", "wrong");
    strangers_pipeline: 1024, Deaf, http1("GET /openapi.json", "wrong").repeat(1000);
    strangers_redial: 2000, Redials, http1("GET /healthz", "wrong");
    strangers_say_nothing: 4000, Raw, Vec::new();
    strangers_never_finish_a_handshake: 2000, Raw, unfinished_handshake();
    readers_poll: 2000, Polls, http1("GET /v1/status", READ_TOKEN);
    readers_leave_scans_unread: 1000, Deaf, unread("/v1/scan", READ_TOKEN);
    readers_leave_scans_unread_and_keep_sending: 1000, Deaf, {
        then_noise(http2(READ_TOKEN, 4, |stream| get(stream, "/v1/scan", READ_TOKEN)))
    };
    readers_leave_watches_unread: 1000, Deaf, unread("/v1/watch", READ_TOKEN);
    readers_leave_metrics_unread: 1000, Deaf, unread("/metrics", READ_TOKEN);
    readers_leave_overviews_unread: 1000, Deaf, unread("/v1/overview?slot=1", READ_TOKEN);
    readers_leave_long_404s_unread: 1000, Deaf, unread(&"/a".repeat(4000), READ_TOKEN);
    readers_pipeline_scans: 1000, Deaf, http1("GET /v1/scan", READ_TOKEN).repeat(1000);
    readers_send_many_fields: 1000, Deaf, fields("/v1/scan", READ_TOKEN);
    readers_send_oversized_heads: 1000, Reads, oversized_heads(READ_TOKEN);
    readers_never_finish_a_head: 1000, Deaf, unfinished_head(READ_TOKEN);
    readers_pin_buffers: 1000, Reads, pinned_buffers(READ_TOKEN);
    readers_cancel_scans: 1000, Deaf, cancelled("/v1/scan", READ_TOKEN);
    writers_send_trailers: 1000, Deaf, uploads(&head("GET", "/v1/watch", READ_TOKEN), 1, |stream| {
        frame(HEADERS, END_HEADERS | END_STREAM, stream, &[SHORT_FIELD; 400])
    });
    writers_never_finish_a_value: 1000, Deaf, {
        uploads(&head("PUT", "/v1/slot", TOKEN), 1000, |_| Vec::new())
    };
    writers_announce_values_that_are_too_large: 1000, Reads, {
        let head = [head("PUT", "/v1/slot", TOKEN), field("content-length", "99999")];
        uploads(&head.concat(), 1, |_| Vec::new())
    };
    writers_send_large_values: 1000, Polls, large_value();
}

#[tokio::test]
async fn the_costliest_strangers_readers_and_writers_at_once() {
    withstands(vec![
        (1000, Raw, unfinished_handshake()),
        (1000, Reads, oversized_heads("")),
        (100, Deaf, unread("/v1/overview?slot=1", READ_TOKEN)),
        (100, Polls, large_value()),
    ])
    .await;
}
