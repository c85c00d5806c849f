//! Messages with their lengths, over TLS.

use std::io::{Error, Result};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use socket2::SockRef;
use stillframe_core::crypto::encode;
use stillframe_core::kernel::budget;
use stillframe_core::message::guest::ToGuest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// How long TCP and TLS may take to connect, and sent data may go unacknowledged.
pub const PATIENCE: Duration = Duration::from_secs(10);
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// A longer message is read, and paid for, in several pieces.
pub const PIECE_BYTES: usize = 2048;
/// A guest sees nothing of a TLS record until all of it has come, and leaves a voter that seems silent. Both of its
/// voters send a change at once, and on 32 kbit/s a full record of each would take longer than it waits.
const CHANGE_RECORD_BYTES: usize = 2 * PIECE_BYTES;
/// What TLS adds to a record, for the counts of bytes.
const TLS_BYTES: usize = 22;

pub fn prepare(socket: &TcpStream) -> Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_user_timeout(Some(PATIENCE))?;
    SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)
}

/// The messages share their packets. Returns the bytes that they took.
pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    messages: impl IntoIterator<Item = impl BorshSerialize>,
) -> Result<u64> {
    let frames = Vec::from_iter(messages.into_iter().map(|it| encode(&encode(&it))));
    let has_change = frames.iter().any(|it| ToGuest::begins_change(&it[size_of::<u32>()..]));
    let frames = frames.concat();
    // A thin link may take any time. TCP itself gives up on an end that takes nothing for [`PATIENCE`].
    for record in frames.chunks(if has_change { CHANGE_RECORD_BYTES } else { usize::MAX }) {
        stream.write_all(record).await?;
    }
    stream.flush().await?;
    Ok((frames.len() + TLS_BYTES) as u64)
}

/// Reads a message of at most `bytes_max`. Returns the bytes that it took too.
pub async fn read<T: BorshDeserialize>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
    pay: impl AsyncFn(&[u8], usize),
) -> Result<(T, usize)> {
    let body = read_body(stream, async |length| length <= bytes_max, pay).await?;
    Ok((budget::decode(&body)?, bytes_of(&body)))
}

/// Reads a message's encoding, if its length `fits`. After each piece, `pay` is given all that has come, and the
/// piece's length. The message's length is only the sender's word, so nothing is charged or set aside for that.
pub async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    fits: impl AsyncFnOnce(usize) -> bool,
    pay: impl AsyncFn(&[u8], usize),
) -> Result<Vec<u8>> {
    let length = stream.read_u32_le().await? as usize;
    if !fits(length).await {
        return Err(Error::other(format!("it began a message of {length} bytes")));
    }
    let mut body = Vec::new();
    for start in (0..length).step_by(PIECE_BYTES) {
        body.resize(length.min(start + PIECE_BYTES), 0);
        stream.read_exact(&mut body[start..]).await?;
        pay(&body, body.len() - start).await;
    }
    Ok(body)
}

/// What a message with that encoding takes on the connection.
pub fn bytes_of(body: &[u8]) -> usize {
    size_of::<u32>() + body.len() + TLS_BYTES
}
