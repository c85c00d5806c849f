//! Does its work truly, and also sends the longest messages of the shortest items, which take most once decoded.

use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::handover::Note;
use stillframe_core::message::feed::{Cell, CellBody, Down};
use stillframe_core::roster::{Change, Edit, SignedChange};

use crate::context::Context;
use crate::liar::Lie;

const EVERY: Duration = Duration::from_secs(4);
/// More than any message adds to its list.
const FRAME_BYTES: usize = 200;

/// One that no one has signed, for a message of `bytes`.
pub(crate) fn dense_change(bytes: usize) -> SignedChange {
    let edits = vec![Edit::Version(0); (bytes - FRAME_BYTES) / 3].into();
    let change = Change { number: 0, previous: Default::default(), faults: 0, edits };
    SignedChange { change, signature: [0; 64] }
}

pub(crate) fn empty_cells(bytes: usize) -> Down {
    let cell = Cell { cell: 0, seq: 0, body: CellBody::None };
    Down::Cells { cells: vec![cell; (bytes - FRAME_BYTES) / 4], receipt: None }
}

#[derive(Default)]
pub(crate) struct Swell;

impl Lie for Swell {
    fn act(&mut self, cx: &mut Context) {
        if cx.every(EVERY) {
            let change = dense_change(Message::bytes_max(&cx.roster));
            cx.tell(cx.dupes.clone(), Note::Next(change).into());
        }
    }
}
