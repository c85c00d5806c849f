//! Splits a body into its CBOR items, as it arrives.

use bytes::{Bytes, BytesMut};
use minicbor::Decoder;
use minicbor::data::Type;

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
    walk: Walk,
}

/// The search for the end of the gathered item. It goes on where the last frame ended, or a view's time
/// would grow with the square of its size.
#[derive(Default)]
struct Walk {
    position: usize,
    /// How many more keys and values the open maps and arrays have, after the next.
    further: u64,
}

impl Walk {
    /// The length of the first item in `bytes`.
    fn finish(&mut self, bytes: &[u8]) -> Result<usize, minicbor::decode::Error> {
        let mut from = Decoder::new(bytes);
        from.set_position(self.position);
        loop {
            let inner = match from.datatype()? {
                Type::Array => from.array()?.unwrap_or(0),
                Type::Map => from.map()?.unwrap_or(0).saturating_mul(2),
                _ => from.skip().map(|()| 0)?,
            };
            let Some(further) = self.further.saturating_add(inner).checked_sub(1) else {
                *self = Self::default();
                return Ok(from.position());
            };
            *self = Self { position: from.position(), further };
        }
    }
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
            let length = match self.walk.finish(&self.gathered) {
                Err(error) if error.is_end_of_input() => return Ok(None),
                length => length.map_err(Error::garbled)?,
            };
            self.usual_length = length;
            let bytes = self.gathered.split_to(length).freeze();
            return take(Item::decode(&bytes)?, &bytes).map(Some);
        }
        let frame = self.frame.clone();
        let Some((item, length)) = Item::first_in(&frame)? else { return Ok(None) };
        take(item, &self.frame.split_to(length)).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_come_whole_wherever_the_frames_end() {
        let slots =
            Vec::from_iter((0..300).map(|slot| serde_json::json!({"slot": slot, "seq": 1})));
        let view = serde_json::json!({"round": 1, "retired": [], "slots": slots, "id": "ab"});
        let view = minicbor_serde::to_vec(view).unwrap();
        let (heartbeat, of_unstated_length) = (b"\xf6", b"\xbf\x65slots\x9f\xff\xff");
        let sent = [&view[..], heartbeat, of_unstated_length, &view, heartbeat];
        for size in [1, 2, 7, 1000, 100_000] {
            let (mut items, mut taken) = (Items::default(), Vec::new());
            for frame in sent.concat().chunks(size) {
                items.push(Bytes::copy_from_slice(frame));
                taken.extend(std::iter::from_fn(|| items.next(|_, it| Ok(it.clone())).unwrap()));
            }
            assert_eq!(taken, sent);
        }
    }
}
