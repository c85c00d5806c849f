//! Publishes differences that do not unpack, or unpack to more than a value may hold.

use stillframe_core::message::Delta;
use stillframe_core::{Message, VALUE_BYTES_MAX};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadDelta;

impl Lie for BadDelta {
    fn begin_round(&mut self, cx: &mut Context) {
        let entry = cx.entry(cx.round());
        let packed = if cx.rng.bool() { entry.value.clone() } else { bomb().into() };
        let back = (entry.seq - cx.snapshot.view.seq(cx.me)).try_into().unwrap_or(u8::MAX);
        let delta = Delta { slot: cx.me, seq: entry.seq, signature: entry.signature, back, packed };
        // The lead can batch the entry, which seems to have come by the grid.
        cx.tell(vec![cx.lead()], Message::Offer(Box::new(entry)));
        for (level, to) in cx.subscribers() {
            cx.tell(
                to,
                Message::Bundle { level, entries: Vec::new(), deltas: vec![delta.clone()] },
            );
        }
    }
}

/// A Zstandard frame of one block, which repeats one byte (RFC 8878).
fn bomb() -> Vec<u8> {
    let length = VALUE_BYTES_MAX as u32 + 1;
    let block = (length << 3 | 0b011).to_le_bytes();
    [&[0x28, 0xb5, 0x2f, 0xfd, 0xa0][..], &length.to_le_bytes(), &block[..3], &[7]].concat()
}
