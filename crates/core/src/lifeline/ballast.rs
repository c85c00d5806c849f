//! Fills a small view up, so that its time shows what the link can carry.
//!
//! The rounds' messages are far more than a view of small values, which comes quickly on the thinnest link.

use std::time::Duration;

use bytes::Bytes;

use super::PIECE_BYTES_MIN;
use crate::NodeId;
use crate::base::{Base, Chore};
use crate::message::Lifeline;

/// Asks for ballast in place of a piece. No view has so many, so a sponsor of 0.4.0 sends nothing for it.
pub(crate) const PIECE: u16 = u16::MAX;
/// No packed answer is all zeros.
pub(super) static CONTENT: [u8; PIECE_BYTES_MIN] = [0; _];

/// About what a link must carry for each voter, besides values: in each second for polls, and in each round.
const POLL_BYTES: f64 = 1500.0;
const ROUND_BYTES: f64 = 300.0;

/// How long so many `bytes` take on a link that can just carry such a fleet's small messages.
pub(super) fn time_for(bytes: usize, voters: usize, rounds_a_second: f64) -> Duration {
    let bytes_a_second = voters as f64 * (POLL_BYTES + ROUND_BYTES * rounds_a_second);
    Duration::from_secs_f64(bytes as f64 / bytes_a_second)
}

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
