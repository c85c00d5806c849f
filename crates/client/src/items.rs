//! Splits a body into its CBOR items, as it arrives.

use bytes::{Bytes, BytesMut};

use crate::Error;
use crate::cbor::Item;

/// At most one of its two buffers has bytes.
#[derive(Default)]
pub(crate) struct Items {
    /// The rest of a frame that began with an item. A node sends most items as one frame each, and
    /// those are never copied.
    frame: Bytes,
    /// The start of an item that spans frames, and all that has come since.
    gathered: BytesMut,
    /// The length of the last item that was gathered. The next is likely to be as long.
    usual_length: usize,
}

impl Items {
    /// Takes the next frame. Call this only when [`Items::next`] has nothing more.
    pub fn push(&mut self, frame: Bytes) {
        if self.frame.is_empty() && self.gathered.is_empty() {
            self.frame = frame;
            return;
        }
        self.gathered.reserve(self.usual_length.saturating_sub(self.gathered.len()));
        self.gathered.extend_from_slice(&std::mem::take(&mut self.frame));
        self.gathered.extend_from_slice(&frame);
    }

    /// Gives `take` the next item and the bytes that it was read from, if all of it has arrived.
    pub fn next<T>(
        &mut self,
        take: impl FnOnce(Item, &Bytes) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        if !self.gathered.is_empty() {
            let Some((_, length)) = Item::first_in(&self.gathered)? else { return Ok(None) };
            self.usual_length = length;
            let bytes = self.gathered.split_to(length).freeze();
            return take(Item::decode(&bytes)?, &bytes).map(Some);
        }
        let frame = self.frame.clone();
        let Some((item, length)) = Item::first_in(&frame)? else { return Ok(None) };
        take(item, &self.frame.split_to(length)).map(Some)
    }
}
