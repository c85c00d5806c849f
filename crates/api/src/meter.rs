//! Rations what is read from a client, and charges for what the libraries and the kernel hold for it.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::account::{Account, Charge};
use crate::frames::Frames;

/// The most that is read in one turn. A request can take ten bytes, so this bounds a turn's time,
/// and the memory that it takes before the ledger can step in. It is less than a socket holds, so
/// that a client that keeps sending uses it up.
const RATION_BYTES: usize = 8 << 10;
const RATION_BYTES_STRANGER: usize = 512;
/// What TLS and the kernel hold for a client that is not reading.
const BLOCKED_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub(crate) struct Meter(Arc<Mutex<Reading>>);

#[derive(Default)]
struct Reading {
    ration: usize,
    is_write_blocked: bool,
    /// Nothing is read in such a turn, and whoever tries is woken once that has ended.
    is_held_back: bool,
    reader: Option<Waker>,
    /// Only HTTP/2 has them.
    frames: Option<Frames>,
    charge: Option<(usize, Charge)>,
}

impl Meter {
    pub fn new(is_http2: bool) -> Self {
        let frames = is_http2.then(Frames::default);
        Self(Arc::new(Mutex::new(Reading { frames, ..Reading::default() })))
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// `opening` is what has been read from `stream` already.
    pub fn around<S>(&self, opening: Vec<u8>, stream: S, account: Account) -> Metered<S> {
        Metered { opening, stream, account, meter: self.clone() }
    }

    /// Runs one turn of a connection that has `requests` in the routes' hands.
    pub fn turn<T>(&self, account: &Account, requests: usize, work: impl FnOnce() -> T) -> T {
        self.reading().ration =
            if account.is_stranger() { RATION_BYTES_STRANGER } else { RATION_BYTES };
        self.reading().is_held_back = account.is_held_back();
        let outcome = work();
        let Reading { ration, is_write_blocked, reader, frames, charge, .. } = &mut *self.reading();
        if let Some(reader) = reader.take_if(|_| !account.is_held_back()) {
            reader.wake();
        }
        account.set_greedy(*ration == 0);
        let held = frames.as_mut().map_or(0, |frames| frames.settle(requests, *is_write_blocked))
            + if *is_write_blocked { BLOCKED_BYTES } else { 0 };
        if charge.as_ref().is_none_or(|(bytes, _)| *bytes != held) {
            *charge = None;
            *charge = Some((held, account.charge_bytes(held)));
        }
        outcome
    }
}

pub(crate) struct Metered<S> {
    opening: Vec<u8>,
    stream: S,
    account: Account,
    meter: Meter,
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<Result<()>> {
        let Self { opening, stream, account, meter } = self.get_mut();
        let mut reading = meter.reading();
        if reading.is_held_back {
            reading.reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        if reading.ration == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let size = buffer.remaining().min(reading.ration);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(size));
        if opening.is_empty() {
            ready!(Pin::new(stream).poll_read(cx, &mut part))?;
        } else {
            part.put_slice(opening.drain(..size.min(opening.len())).as_slice());
        }
        let length = part.filled().len();
        if let Some(frames) = &mut reading.frames {
            frames.read(part.filled());
            account.set_mid_request(frames.is_mid_request());
        }
        reading.ration -= length;
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let Self { stream, meter, .. } = self.get_mut();
        let written = Pin::new(stream).poll_write_vectored(cx, slices)?;
        let mut reading = meter.reading();
        reading.is_write_blocked = written.is_pending();
        let written = ready!(written);
        if let Some(frames) = &mut reading.frames {
            slices.iter().fold(written, |left, slice| {
                frames.wrote(&slice[..left.min(slice.len())]);
                left.saturating_sub(slice.len())
            });
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        let Self { stream, meter, .. } = self.get_mut();
        let flushed = Pin::new(stream).poll_flush(cx);
        meter.reading().is_write_blocked = flushed.is_pending();
        flushed
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(cx)
    }
}
