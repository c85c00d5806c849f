//! Works out what the HTTP/2 library may be holding for a connection, from the frames that pass.
//!
//! The library limits each connection but reports nothing, and its limits times a thousand
//! connections are gigabytes. Much of that belongs to no request that the routes ever see.

pub(crate) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const CONTINUATION: u8 = 9;
const ACK: u8 = 0x01;
const END_STREAM: u8 = 0x01;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
/// The first byte of a header block that turns compression's table off.
const EMPTY_TABLE: u8 = 0x20;

/// A stream's places in the library's tables, which never shrink.
const STREAM_BYTES: usize = 1536;
/// A stream that the server has reset is remembered for a while, as one of at most so many.
const RESET_BYTES: usize = 512;
const RESETS_MAX: usize = 2048;
/// One byte of a header block can be a field of this size, and the fields can reach that size.
const FIELD_BYTES: usize = 128;
const FIELDS_BYTES_MAX: usize = 64 << 10;
/// Each entry of compression's table keeps alive the buffer in which it came.
const TABLE_ENTRIES_MAX: usize = 128;
const BUFFER_BYTES: usize = 32 << 10;

/// A frame's head, and enough of its payload to reach past padding's length and a priority.
#[derive(Clone, Copy, Default)]
struct Frame([u8; HEAD_BYTES + 7]);

impl Frame {
    fn length(self) -> usize {
        u32::from_be_bytes([0, self.0[0], self.0[1], self.0[2]]) as usize
    }

    fn kind(self) -> u8 {
        self.0[3]
    }

    fn has(self, flag: u8) -> bool {
        self.0[4] & flag != 0
    }

    fn stream(self) -> u32 {
        u32::from_be_bytes([self.0[5] & 0x7f, self.0[6], self.0[7], self.0[8]])
    }

    fn empties_table(self) -> bool {
        let start = usize::from(self.has(PADDED)) + 5 * usize::from(self.has(PRIORITY));
        let padding = if self.has(PADDED) { usize::from(self.0[HEAD_BYTES]) } else { 0 };
        start + padding < self.length() && self.0[HEAD_BYTES + start] == EMPTY_TABLE
    }
}

/// Finds the frames in one direction's bytes.
#[derive(Default)]
struct Splitter {
    frame: Frame,
    passed: usize,
}

impl Splitter {
    /// Takes from `bytes` up to the end of the next frame, if that is among them.
    fn next(&mut self, bytes: &mut &[u8]) -> Option<Frame> {
        while !bytes.is_empty() {
            let end = HEAD_BYTES + if self.passed < HEAD_BYTES { 0 } else { self.frame.length() };
            let part = bytes.split_off(..bytes.len().min(end - self.passed))?;
            self.frame.0.iter_mut().skip(self.passed).zip(part).for_each(|(to, from)| *to = *from);
            self.passed += part.len();
            if self.passed == HEAD_BYTES + self.frame.length() {
                return Some(std::mem::take(self).frame);
            }
        }
        None
    }
}

#[derive(Default)]
pub(crate) struct Frames {
    read: usize,
    incoming: Splitter,
    /// Whether the last whole frame was the last of its request.
    has_ended_request: bool,
    outgoing: Splitter,
    stream_last: u32,
    /// Streams opened since all that could be written last was. Their answers may be queued.
    streams_new: usize,
    streams_peak: usize,
    resets: usize,
    /// Trailers stay for as long as their stream, and nothing reads them.
    trailers: usize,
    /// The header block that is still arriving, and the largest so far.
    block_bytes: usize,
    block_bytes_peak: usize,
    /// The server's settings turn compression's table off, but only the client can carry that out.
    knows_settings: bool,
    is_table_off: bool,
    table_bytes: usize,
}

impl Frames {
    pub fn read(&mut self, mut bytes: &[u8]) {
        let preface = PREFACE.len().saturating_sub(self.read).min(bytes.len());
        self.read += bytes.len();
        bytes = &bytes[preface..];
        while let Some(frame) = self.incoming.next(&mut bytes) {
            self.has_ended_request = frame.has(END_STREAM)
                && (frame.kind() == DATA || frame.kind() == HEADERS && frame.has(END_HEADERS));
            match frame.kind() {
                SETTINGS => self.knows_settings |= frame.has(ACK),
                HEADERS | CONTINUATION => self.read_headers(frame),
                _ => {}
            }
        }
    }

    pub fn is_mid_request(&self) -> bool {
        !self.has_ended_request || self.incoming.passed > 0
    }

    fn read_headers(&mut self, frame: Frame) {
        if frame.kind() == HEADERS {
            let is_new = frame.stream() > self.stream_last;
            *if is_new { &mut self.streams_new } else { &mut self.trailers } += 1;
            self.stream_last = self.stream_last.max(frame.stream());
            self.is_table_off |= self.knows_settings && frame.empties_table();
        }
        self.block_bytes += frame.length();
        self.block_bytes_peak = self.block_bytes_peak.max(self.block_bytes);
        if frame.has(END_HEADERS) {
            self.block_bytes = 0;
        }
        let most = TABLE_ENTRIES_MAX * (BUFFER_BYTES + 2 * self.block_bytes_peak);
        self.table_bytes = if self.is_table_off { 0 } else { most.min(2 * self.read) };
    }

    pub fn wrote(&mut self, mut bytes: &[u8]) {
        while let Some(frame) = self.outgoing.next(&mut bytes) {
            self.resets += usize::from(frame.kind() == RESET);
        }
    }

    /// Ends a turn that began with `requests` in the routes' hands, and returns the bytes held.
    pub fn settle(&mut self, requests: usize, is_write_blocked: bool) -> usize {
        self.streams_peak = self.streams_peak.max(requests + self.streams_new);
        if !is_write_blocked {
            self.streams_new = 0;
        }
        self.streams_peak * STREAM_BYTES
            + self.resets.min(RESETS_MAX) * RESET_BYTES
            + self.trailers * FIELDS_BYTES_MAX
            + FIELDS_BYTES_MAX.min(self.block_bytes * FIELD_BYTES)
            + self.block_bytes_peak * 4
            + self.table_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    /// What is held after 10,000 updates of 2 KB, one at a time, that arrive in random pieces.
    fn held_after(settings_flags: u8, flags: u8, block: &[u8]) -> usize {
        let (mut frames, mut held) = (Frames::default(), 0);
        let mut bytes = [PREFACE, &frame(SETTINGS, settings_flags, 0, b"")].concat();
        for stream in (1..20_000).step_by(2) {
            bytes.extend(frame(HEADERS, END_HEADERS | flags, stream, block));
            bytes.extend(frame(0, 1, stream, &[HEADERS; 2048]));
            bytes.chunks(fastrand::usize(1..100)).for_each(|piece| frames.read(piece));
            bytes.clear();
            held = frames.settle(0, false);
        }
        held
    }

    #[test]
    fn a_request_is_unfinished_until_the_last_byte_of_its_body() {
        let (head, body) = (frame(HEADERS, END_HEADERS, 1, b"a"), frame(DATA, END_STREAM, 1, b"b"));
        let mut frames = Frames::default();
        for byte in [PREFACE, &head, &body].concat() {
            assert!(frames.is_mid_request());
            frames.read(&[byte]);
        }
        assert!(!frames.is_mid_request());
    }

    #[test]
    fn a_long_run_of_requests_holds_nothing_once_the_table_is_off() {
        assert!(held_after(ACK, 0, b"\x20\x82") < 2048);
        assert!(held_after(ACK, PADDED | PRIORITY, b"\x01\0\0\0\0\0\x20\x82\0") < 2048);
        assert!(held_after(0, 0, b"\x20\x82") > 4 << 20, "the client can turn it on again");
        assert!(held_after(ACK, 0, b"\x82") > 4 << 20);
        assert!(held_after(ACK, PADDED, b"\x01\x20") > 4 << 20, "that is padding");
    }
}
