//! Length-prefixed frames over TLS over a non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use prometheus_client::metrics::counter::Counter;
use socket2::SockRef;

use super::Fault;
use super::queue::{Frame, Queue, length_of};

/// A connection is given up when sent data goes unacknowledged for this long. Otherwise TCP's
/// back-off would outlast a partition by as long again.
pub const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(4);

/// How much is encrypted ahead of the socket, and how much the kernel holds unsent. The rest stays
/// in the queue, where newer messages can still displace it.
const AHEAD_BYTES: usize = 32 << 10;

/// A frame that has been begun cannot be displaced, so as much of it goes at once as the kernel takes
/// in one piece. A bundle is then one write, and wakes its recipient once.
const WRITE_BYTES_MAX: usize = 63 << 10;

const LENGTH_BYTES: usize = 4;

pub struct Stream {
    pub socket: TcpStream,
    pub session: rustls::Connection,
    /// Plaintext that has arrived. The first `taken` bytes have been handed on.
    inbox: Vec<u8>,
    taken: usize,
    /// So many more bytes belong to a frame that has been skipped.
    unwanted: usize,
    /// When the frame at the front of the inbox began to arrive.
    pub front_since: Instant,
    /// A frame that is partly encrypted, and how far.
    sending: Option<(Rc<Frame>, usize)>,
    readable: bool,
    pub writable: bool,
    /// The end of the stream is waiting, and no further event will announce it.
    ending: bool,
}

impl Stream {
    pub fn new(
        socket: TcpStream,
        mut session: rustls::Connection,
        now: Instant,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
        options.set_tcp_notsent_lowat(AHEAD_BYTES as u32)?;
        session.set_buffer_limit(None);
        Ok(Self {
            socket,
            session,
            inbox: Vec::new(),
            taken: 0,
            unwanted: 0,
            front_since: now,
            sending: None,
            readable: false,
            writable: false,
            ending: false,
        })
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        self.writable |= event.is_writable();
    }

    /// Whether reading on could yield anything.
    pub fn has_input(&self) -> bool {
        self.readable || self.has_frame()
    }

    /// Whether encrypted bytes are waiting for a socket that will take them.
    pub fn can_write(&self) -> bool {
        self.writable && self.session.wants_write()
    }

    /// The memory that the inbox takes.
    pub fn held_bytes(&self) -> usize {
        self.inbox.capacity()
    }

    fn front_length(&self) -> Option<usize> {
        self.inbox[self.taken..].first_chunk().map(|length| u32::from_le_bytes(*length) as usize)
    }

    pub fn has_frame(&self) -> bool {
        let held = self.inbox.len() - self.taken;
        self.front_length().is_some_and(|length| held - LENGTH_BYTES >= length)
    }

    /// Reads from the socket once, unless a whole frame is waiting. Returns the bytes read.
    pub fn fill(&mut self, scratch: &mut [u8], now: Instant) -> Result<usize, Fault> {
        if !self.readable || self.has_frame() {
            return Ok(0);
        }
        // Neighbours send each other one message a wave, so the acknowledgment can often ride on that.
        // The kernel forgets this whenever none has come in 40 ms.
        SockRef::from(&self.socket).set_tcp_quickack(false)?;
        let count = match self.socket.read(scratch) {
            Ok(0) => {
                let state = self.session.process_new_packets()?;
                return Err(if state.peer_has_closed() { Fault::Parted } else { Fault::Closed });
            }
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, which saves the call that would say so.
        self.readable = count == scratch.len() || (self.ending && count > 0);
        if self.taken > 0 {
            self.inbox = self.inbox[self.taken..].to_vec();
            self.taken = 0;
        }
        if self.inbox.is_empty() {
            self.front_since = now;
        }
        self.inbox.reserve(count);
        let mut ciphertext = &scratch[..count];
        while !ciphertext.is_empty() && self.session.read_tls(&mut ciphertext)? > 0 {
            self.session.process_new_packets()?;
            let mut reader = self.session.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let count = plaintext.len();
                let skipped = count.min(self.unwanted);
                self.unwanted -= skipped;
                self.inbox.extend_from_slice(&plaintext[skipped..]);
                reader.consume(count);
            }
        }
        Ok(count)
    }

    /// Passes the next whole frame to `parse`, if there is one.
    pub fn take_frame<T>(
        &mut self,
        bytes_max: usize,
        now: Instant,
        parse: impl FnOnce(&[u8]) -> Result<T, Fault>,
    ) -> Result<Option<T>, Fault> {
        let Some(length) = self.front_length() else { return Ok(None) };
        if length > bytes_max {
            let cause =
                format!("it began a message of {length} bytes, over the {bytes_max} allowed");
            return Err(Fault::Refused(cause));
        }
        let start = self.taken + LENGTH_BYTES;
        let Some(frame) = self.inbox.get(start..start + length) else { return Ok(None) };
        let parsed = parse(frame)?;
        (self.taken, self.front_since) = (start + length, now);
        if self.taken == self.inbox.len() {
            (self.inbox, self.taken) = (Vec::new(), 0);
        }
        Ok(Some(parsed))
    }

    /// If the next frame has begun and has one of these lengths, drops it as it comes. Returns its first byte.
    pub fn skip_frame(&mut self, lengths: RangeInclusive<usize>) -> Option<u8> {
        let length = self.front_length().filter(|it| lengths.contains(it))?;
        let begun = &self.inbox[self.taken + LENGTH_BYTES..];
        let first = *begun.first()?;
        self.unwanted = length.saturating_sub(begun.len());
        (self.inbox, self.taken) = (begun.get(length..).unwrap_or_default().into(), 0);
        Some(first)
    }

    /// Sends a frame ahead of any queue, once the handshake allows it.
    pub fn greet(&mut self, body: &[u8]) -> io::Result<()> {
        if let Some((frame, start)) = self.sending.take() {
            self.session.writer().write_all(&frame.body[start..])?;
        }
        self.session.writer().write_all(&[&length_of(body), body].concat())
    }

    /// Writes until `queue` is empty or the socket is full.
    pub fn flush(&mut self, queue: &mut Queue, bytes_sent: &Counter) -> io::Result<()> {
        while self.writable && (self.session.wants_write() || self.encrypt(queue)?) {
            match stillframe_core::trace::sending(|| self.session.write_tls(&mut self.socket)) {
                Ok(count) => _ = bytes_sent.inc_by(count as u64),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Packs waiting frames into as few TLS records as can be. Returns whether there were any.
    fn encrypt(&mut self, queue: &mut Queue) -> io::Result<bool> {
        let (mut spans, mut room) = (Vec::new(), WRITE_BYTES_MAX);
        while WRITE_BYTES_MAX - room < AHEAD_BYTES
            && let Some((frame, start)) = self.sending.take().or_else(|| Some((queue.pop()?, 0)))
        {
            let end = frame.body.len().min(start + room);
            room -= end - start;
            self.sending = (end < frame.body.len()).then(|| (frame.clone(), end));
            spans.push((frame, start..end));
        }
        let slices: Vec<_> = (spans.iter())
            .flat_map(|(frame, span)| {
                let length = (span.start == 0).then_some(&frame.length[..]);
                length.into_iter().chain([&frame.body[span.clone()]]).map(IoSlice::new)
            })
            .collect();
        // With no buffer limit, rustls takes all that it is given.
        Ok(!slices.is_empty() && self.session.writer().write_vectored(&slices)? > 0)
    }
}
