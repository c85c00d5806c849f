//! Messages with their lengths, over TLS.

use std::io::{Error, Result};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use socket2::SockRef;
use stillframe_core::crypto::encode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// How long TCP and TLS may take to connect, and sent data may go unacknowledged.
pub const PATIENCE: Duration = Duration::from_secs(10);
const UNSENT_BYTES_MAX: u32 = 32 << 10;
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
    let frames = Vec::from_iter(messages.into_iter().map(|it| encode(&encode(&it)))).concat();
    stream.write_all(&frames).await?;
    stream.flush().await?;
    Ok((frames.len() + TLS_BYTES) as u64)
}

/// `admit` is given the message's length before any memory is. Returns the bytes that it took too.
pub async fn read<T: BorshDeserialize>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
    admit: impl AsyncFnOnce(usize),
) -> Result<(T, usize)> {
    let length = stream.read_u32_le().await? as usize;
    if length > bytes_max {
        return Err(Error::other(format!("it began a message of {length} bytes")));
    }
    admit(length).await;
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok((borsh::from_slice(&body)?, size_of::<u32>() + length + TLS_BYTES))
}
