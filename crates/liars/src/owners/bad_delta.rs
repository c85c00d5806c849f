//! Publishes differences that do not unpack, or unpack to more than a value may hold.

use stillframe_core::message::Pushed;
use stillframe_core::{Message, VALUE_BYTES_MAX};

use crate::context::{Context, pushed};
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadDelta;

impl Lie for BadDelta {
    fn begin_round(&mut self, cx: &mut Context) {
        let entry = cx.entry(cx.seq());
        let bytes = if cx.rng.bool() { entry.value.clone() } else { bomb().into() };
        let delta = Pushed { base: cx.snapshot.view.seq(cx.me).max(1), bytes, ..pushed(&entry) };
        cx.tell(cx.listeners(), Message::Bundle(vec![delta]));
        // The cutter can batch the entry, which seems to have come by the grid.
        cx.tell(vec![cx.cutter()], Message::Plea(Box::new(entry)));
    }
}

/// A Zstandard frame of one block, which repeats one byte (RFC 8878).
fn bomb() -> Vec<u8> {
    let length = VALUE_BYTES_MAX as u32 + 1;
    let block = (length << 3 | 0b011).to_le_bytes();
    [&[0x28, 0xb5, 0x2f, 0xfd, 0xa0][..], &length.to_le_bytes(), &block[..3], &[7]].concat()
}
