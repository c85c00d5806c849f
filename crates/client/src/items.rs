//! Splits a body into its CBOR items, as it arrives.

use bytes::{Bytes, BytesMut};

use crate::Error;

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

    /// The next item, if all of it has arrived.
    pub fn next(&mut self) -> Result<Option<Bytes>, Error> {
        if self.gathered.is_empty() {
            return Ok(first_length(&self.frame)?.map(|length| self.frame.split_to(length)));
        }
        let length = first_length(&self.gathered)?;
        self.usual_length = length.unwrap_or(self.usual_length);
        Ok(length.map(|length| self.gathered.split_to(length).freeze()))
    }
}

fn first_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let mut decoder = minicbor::Decoder::new(bytes);
    match decoder.skip() {
        Ok(()) => Ok(Some(decoder.position())),
        Err(error) if error.is_end_of_input() => Ok(None),
        Err(error) => Err(Error::garbled(error)),
    }
}
