//! Values from before there were claims, whose ends look like a [tail](super::body) (C1).
//!
//! Up to release 0.3.0, any bytes were a value, and its digest was its plain hash. Such a value is
//! **wrapped** as it is read from a log, a shard or a proof: a trailer says that it is only a value.
//! It then keeps its digest, and is stored and sent like any other body. No new entry may be wrapped.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::body::MARK;
use super::{Body, CLAIMS_BYTES_MAX, Entry};
use crate::crypto::Digest;

/// The trailer is this and then the end of a tail that has a byte too many of claims. Every release
/// has refused such a body, so none that is stored gets a new meaning.
static PADDING: [u8; CLAIMS_BYTES_MAX] = [0; _];
const LENGTH_AND_FLAGS: [u8; 3] = {
    let [low, high] = (CLAIMS_BYTES_MAX as u16 + 1).to_le_bytes();
    [low, high, 0]
};

impl Body<'_> {
    /// The body that holds `value` and nothing else, and has its plain hash for a digest.
    pub fn bare(value: Bytes) -> Bytes {
        match Body::with_tail(&value) {
            Some(_) => [&value[..], &PADDING, &LENGTH_AND_FLAGS, MARK].concat().into(),
            None => value,
        }
    }

    /// The value in `bytes`, if [`Body::bare`] has wrapped it.
    pub fn unwrapped(bytes: &[u8]) -> Option<&[u8]> {
        let padded = bytes.strip_suffix(MARK)?.strip_suffix(&LENGTH_AND_FLAGS)?;
        // Any other value is its own body, and a digest must name only one.
        padded.strip_suffix(&PADDING).filter(|value| Body::with_tail(value).is_some())
    }
}

/// Bytes that any release may have stored. An entry's digest says whether they are a body or a bare value.
#[derive(Default)]
pub(crate) struct StoredBodies {
    bodies: BTreeMap<Digest, Bytes>,
    /// Those that would need wrapping, by their plain hashes.
    values: BTreeMap<Digest, Bytes>,
}

impl StoredBodies {
    pub fn new(stored: impl IntoIterator<Item = Bytes>) -> Self {
        let mut all = Self::default();
        for bytes in stored {
            if Body::with_tail(&bytes).is_some() {
                all.values.insert(Digest::plain(&bytes), bytes.clone());
            }
            all.bodies.insert(Digest::of(&bytes), bytes);
        }
        all
    }

    pub fn find(&self, entry: &Entry) -> Option<Bytes> {
        let wrapped = || self.values.get(&entry.digest).cloned().map(Body::bare);
        self.bodies.get(&entry.digest).cloned().or_else(wrapped)
    }
}
