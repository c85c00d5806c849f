//! Where the bytes of an answer go as they arrive.

use bytes::Bytes;

use crate::outline::Outline;
use crate::wire::Answer;
use crate::{Error, Format};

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

/// Passes on all parts but the last, so that the answer is whole only once it has been checked.
pub(crate) struct Relay<F> {
    pass: F,
    /// The last part that is more than a line end, and those after it.
    last: Vec<Bytes>,
    outline: Outline,
}

impl<F: FnMut(Bytes)> Relay<F> {
    pub fn to(pass: F, format: Format) -> Self {
        Self { pass, last: Vec::new(), outline: Outline::new(format) }
    }

    pub fn end(self, check: impl FnOnce(Answer) -> Result<(), Error>) -> Result<(), Error> {
        check(self.outline.finish()?).map(|()| self.last.into_iter().for_each(self.pass))
    }
}

impl<F: FnMut(Bytes) + Send + 'static> Sink for Relay<F> {
    fn take(&mut self, part: Bytes) {
        self.outline.add(&part);
        if !part.trim_ascii().is_empty() {
            self.last.drain(..).for_each(&mut self.pass);
        }
        self.last.push(part);
    }
}
