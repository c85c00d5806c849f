//! Has a connection take turns with its calls.
//!
//! The HTTP/2 library writes a request's head before it has the body. Sent apart, they cost a further
//! system call, and often wake the node twice. It also reads megabytes before a call sees any. Those need
//! fresh memory, and have left the cache by the time that they are used.

use std::io::Result;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// After reading so much, the connection lets the calls take it.
const TURN_BYTES: usize = 128 << 10;

pub(crate) struct Gathering<S> {
    stream: BufWriter<S>,
    /// Whether the tasks that were ready have had a turn to add to what waits.
    has_yielded: bool,
    /// What has been read since the calls last had a turn.
    read_bytes: usize,
}

impl<S: AsyncWrite> Gathering<S> {
    pub fn new(stream: S) -> Self {
        Self { stream: BufWriter::new(stream), has_yielded: false, read_bytes: 0 }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Gathering<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<Result<()>> {
        let (read_bytes, room) = (std::mem::take(&mut self.read_bytes), to.remaining());
        if read_bytes >= TURN_BYTES {
            // A task that merely wakes itself runs again before a future in `block_on` does.
            ready!(pin!(tokio::task::yield_now()).poll(cx));
        }
        ready!(Pin::new(&mut self.stream).poll_read(cx, to))?;
        self.read_bytes = read_bytes + room - to.remaining();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathering<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        if !self.stream.buffer().is_empty() && !std::mem::replace(&mut self.has_yielded, true) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.has_yielded = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
