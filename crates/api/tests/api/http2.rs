//! HTTP/2 frames, for updates that the client would not send.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// With empty settings.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(stream: u8, kind: u8, flags: u8, body: &[u8]) -> Vec<u8> {
    [&[0, 0, body.len() as u8, kind, flags, 0, 0, 0, stream], body].concat()
}

/// Of a `PUT /v1/slot` that states no length.
pub fn head(stream: u8, query: &str) -> Vec<u8> {
    let path = format!("/v1/slot{query}");
    let fields: [&[u8]; _] =
        [b"\x02\x03PUT\x86\x04", &[path.len() as u8], path.as_bytes(), b"\x01\x09localhost"];
    frame(stream, HEADERS, END_HEADERS, &fields.concat())
}

pub fn body(stream: u8, value: &[u8]) -> Vec<u8> {
    frame(stream, DATA, END_STREAM, value)
}

pub fn cut_short(stream: u8, part: &[u8], code: u8) -> Vec<u8> {
    [frame(stream, DATA, 0, part), frame(stream, RESET, 0, &[0, 0, 0, code])].concat()
}

/// Sends `frames` on a new connection, and returns once the node has read them.
pub async fn deliver(address: SocketAddr, frames: &[Vec<u8>]) -> TcpStream {
    const LAST: u8 = 101;
    let mut connection = TcpStream::connect(address).await.unwrap();
    let refused = [head(LAST, "?bogus=1"), body(LAST, b"")].concat();
    connection.write_all(&[PREFACE, &frames.concat(), &refused].concat()).await.unwrap();
    loop {
        let mut head = [0; 9];
        connection.read_exact(&mut head).await.unwrap();
        let length = u16::from_be_bytes([head[1], head[2]]);
        connection.read_exact(&mut vec![0; length.into()]).await.unwrap();
        if head[8] == LAST {
            return connection;
        }
    }
}
