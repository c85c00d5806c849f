//! Where the bytes of an answer go as they arrive.

use bytes::Bytes;

/// A stated length is believed only this far before the bytes arrive.
const PREALLOCATED_BYTES_MAX: u64 = 64 << 20;

pub(crate) trait Sink: Send + 'static {
    fn expect(&mut self, _bytes: u64) {}

    fn take(&mut self, part: Bytes);
}

/// Copies each part as it comes, while it is in the cache and so that its buffer is reused.
impl Sink for Vec<u8> {
    fn expect(&mut self, bytes: u64) {
        self.reserve_exact(bytes.min(PREALLOCATED_BYTES_MAX) as usize);
    }

    fn take(&mut self, part: Bytes) {
        self.extend_from_slice(&part);
    }
}

impl<F: FnMut(Bytes) + Send + 'static> Sink for F {
    fn take(&mut self, part: Bytes) {
        self(part);
    }
}
