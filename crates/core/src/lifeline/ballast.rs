//! Fills a small view up, so that its time shows what the link can carry.
//!
//! The rounds' messages are far more than a view of small values, which comes quickly on the thinnest link.

use bytes::Bytes;

use super::PIECE_BYTES_MIN;
use crate::NodeId;
use crate::base::{Base, Chore};
use crate::message::Lifeline;

/// Asks for ballast in place of a piece. No view has so many, so a sponsor of 0.4.0 sends nothing for it.
pub(crate) const PIECE: u16 = u16::MAX;
/// No packed answer is all zeros.
pub(super) static CONTENT: [u8; PIECE_BYTES_MIN] = [0; _];

/// `number` is that of the errand whose view is to follow, or zero if there is none.
pub(super) fn ask(number: u32, bytes: usize) -> Lifeline {
    Lifeline::More { number, pieces: vec![PIECE; bytes.div_ceil(CONTENT.len())] }
}

/// Serves a peer that asks for so many pieces of ballast, with no errand.
pub(crate) fn serve(base: &mut Base, peer: NodeId, pieces: usize) {
    for _ in 0..pieces {
        if !base.allows(peer, Chore::Ballast) {
            return;
        }
        base.cx.send(peer, answer());
    }
}

pub(crate) fn answer() -> Lifeline {
    Lifeline::Answer(Bytes::from_static(&CONTENT))
}

/// The bytes that must come in time, after so many views on end have. A thin link fails early, and cheaply.
pub(super) fn bytes_to_show(quick_views: u32) -> usize {
    [0, 12 << 10, 36 << 10][quick_views.min(2) as usize]
}
