//! A client's socket, which keeps its send queue within [the bound](crate::queues).

use std::io::{IoSlice, Result};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::Vitals;
use crate::account::Account;
use crate::arrivals::Arrivals;
use crate::clock::since_boot;
use crate::queues::{SendQueues, unacknowledged};

/// Caps what the kernel keeps for a client that is not reading.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// Nothing tells of an acknowledgment, so a write that has no room looks again, ever less often.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Socket {
    stream: TcpStream,
    account: Account,
    queues: Arc<Mutex<SendQueues>>,
    arrivals: Arrivals,
    pause: Option<Pin<Box<Sleep>>>,
    /// Whether bytes have been read since the last write, which would have acknowledged them.
    owes_acknowledgment: bool,
}

impl Socket {
    pub fn new(
        stream: TcpStream,
        account: Account,
        queues: Arc<Mutex<SendQueues>>,
    ) -> Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
        account.note_round_trip(Vitals::of(&stream).usual_trip);
        account.set_socket(Some(stream.as_raw_fd()));
        let (arrivals, pause, owes_acknowledgment) = Default::default();
        let socket = Self { stream, account, queues, arrivals, pause, owes_acknowledgment };
        socket.queues().add(socket.stream.as_raw_fd(), socket.account.clone());
        Ok(socket)
    }

    /// Keeps its place until its queue is empty, or nothing would bound the queues of closed sockets.
    pub async fn close(mut self) {
        self.stream.shutdown().await.ok();
        let mut pause = PAUSE_MIN;
        // The close itself counts as a byte, and a reset leaves the count as it was.
        while unacknowledged(self.stream.as_raw_fd()) > 1 && self.stream.peer_addr().is_ok() {
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    fn queues(&self) -> MutexGuard<'_, SendQueues> {
        self.queues.lock().expect("nothing panics under this lock")
    }

    fn poll_room(&mut self, cx: &mut Context, length: usize) -> Poll<usize> {
        loop {
            let room = self.queues().room(self.stream.as_raw_fd(), length);
            match room {
                Ok(room) => return Poll::Ready(room),
                Err(still) => {
                    let pause = Box::pin(sleep((still / 2).clamp(PAUSE_MIN, PAUSE_MAX)));
                    ready!(self.pause.insert(pause).as_mut().poll(cx));
                }
            }
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.queues().remove(self.stream.as_raw_fd());
        self.account.set_socket(None);
        // After an ordinary close, the kernel would keep the queue for minutes.
        if self.account.is_evicted() {
            self.stream.set_zero_linger().ok();
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<Result<()>> {
        let (socket, filled) = (self.get_mut(), buffer.filled().len());
        let read = Pin::new(&mut socket.stream).poll_read(cx, buffer);
        if read.is_ready() {
            let Vitals { received_bytes, heard_ago, .. } = Vitals::of(&socket.stream);
            let length = buffer.filled().len() - filled;
            let waited = socket.arrivals.note_read(since_boot(), length, received_bytes, heard_ago);
            socket.account.note_read(waited);
        }
        // A client with Nagle's algorithm on keeps its next bytes until the last are acknowledged, and
        // the kernel would wait 40 ms for an answer to carry that.
        if std::mem::replace(&mut socket.owes_acknowledgment, read.is_ready())
            && read.is_pending()
            && socket.account.may_be_mid_request()
        {
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(&socket.stream).set_tcp_quickack(true).ok();
        }
        read
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let socket = self.get_mut();
        let whole = slices.iter().map(|slice| slice.len()).sum();
        let room = ready!(socket.poll_room(cx, whole));
        let stream = Pin::new(&mut socket.stream);
        let length = ready!(match slices.iter().find(|slice| !slice.is_empty()) {
            Some(first) if room < whole => stream.poll_write(cx, &first[..room.min(first.len())]),
            _ => stream.poll_write_vectored(cx, slices),
        })?;
        socket.queues().wrote(socket.stream.as_raw_fd(), length);
        socket.owes_acknowledgment = false;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::ErrorKind;

    use tokio::io::{AsyncReadExt, copy, sink};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;
    use crate::account::Accounts;
    use crate::guard::Rights;

    async fn pair(
        accounts: &Arc<Accounts>,
        queues: &Arc<Mutex<SendQueues>>,
    ) -> (Socket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, address) = listener.accept().await.unwrap();
        let account = accounts.admit(address.ip()).await;
        account.show(Rights::Read);
        (Socket::new(stream, account, queues.clone()).unwrap(), client)
    }

    #[tokio::test]
    async fn idle_connections_hold_nothing_and_a_stuck_queue_is_bounded_and_then_closed() {
        const SHARED: usize = 256 << 10;
        let (accounts, queues) =
            (Accounts::new(8), Arc::new(Mutex::new(SendQueues::sharing(SHARED))));
        let (view, mut read) = (vec![0; 8 * SHARED], vec![0; 8 * SHARED]);
        let (mut idle, mut reader) = pair(&accounts, &queues).await;
        tokio::try_join!(idle.write_all(&view), reader.read_exact(&mut read)).unwrap();

        // Loopback loses no acknowledgment, so unsent bytes stand in.
        let (mut stuck, _deaf) = pair(&accounts, &queues).await;
        let (descriptor, account) = (stuck.stream.as_raw_fd(), stuck.account.clone());
        let socket = socket2::SockRef::from(&stuck.stream);
        socket.set_tcp_notsent_lowat(u32::MAX >> 1).unwrap();
        let write = async {
            loop {
                stuck.write_all(&view).await.unwrap();
            }
        };
        timeout(Duration::from_secs(120), account.run(write)).await.unwrap();
        assert!(unacknowledged(descriptor) <= SHARED + (96 << 10));
        assert!(!idle.account.is_evicted());
    }

    #[tokio::test]
    async fn a_close_lasts_until_the_client_has_taken_everything_or_has_gone() {
        for reads in [true, false] {
            let (socket, mut client) = pair(&Accounts::new(1), &Arc::default()).await;
            let mut written = 0;
            socket.stream.writable().await.unwrap();
            socket2::SockRef::from(&socket.stream).set_tcp_notsent_lowat(u32::MAX >> 1).unwrap();
            while let Ok(length) = socket.stream.try_write(&[0; 65_536]) {
                written += length as u64;
            }
            let mut close = Box::pin(socket.close());
            assert!(futures_util::FutureExt::now_or_never(&mut close).is_none());
            if reads {
                assert_eq!(copy(&mut client, &mut sink()).await.unwrap(), written);
            }
            drop(client);
            timeout(Duration::from_secs(120), close).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_socket_that_waits_for_more_stops_delaying_its_acknowledgments() {
        let (mut socket, mut client) = pair(&Accounts::new(1), &Arc::default()).await;
        client.write_all(b"head").await.unwrap();
        socket.read_exact(&mut [0; 4]).await.unwrap();
        socket2::SockRef::from(&socket.stream).set_tcp_quickack(false).unwrap();
        assert!(futures_util::FutureExt::now_or_never(socket.read_u8()).is_none());
        assert!(socket2::SockRef::from(&socket.stream).tcp_quickack().unwrap());
    }

    #[tokio::test]
    async fn only_an_evicted_connection_is_reset() {
        for expected in [None, Some(ErrorKind::ConnectionReset)] {
            let (socket, mut client) = pair(&Accounts::new(1), &Arc::default()).await;
            if expected.is_some() {
                socket.account.evict();
            }
            drop(socket);
            assert_eq!(copy(&mut client, &mut sink()).await.err().map(|it| it.kind()), expected);
        }
    }
}
