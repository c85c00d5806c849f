//! Owners of unusually large values take turns, so that they slow each other and not the rest.
//!
//! Turns follow from the certified view alone, so relays can hold a lying owner to them.

use bytes::Bytes;

use super::Wave;
use super::wave::period;
use crate::NodeId;
use crate::base::Base;
use crate::lattice::{Round, Seq, round_of};

const LARGE_BYTES_MIN: usize = 16 << 10;
/// Large values get about one part in this many of each wave.
const LARGE_SHARE_INVERSE: usize = 8;
const BUSY_WITHIN_ROUNDS: Round = 64;

/// Whether this node may sign a value of this size now.
pub(crate) fn is_own_turn(base: &mut Base, wave: &Wave, bytes: usize) -> bool {
    // When rounds have stopped, or come only now and then, there is no one to wait for.
    let span = base.pace.patience() * 4 / 3;
    is_turn(base, base.cx.me, base.round(), bytes)
        || wave.idle() > span
        || base.cx.is_due(wave.starts_at + span)
}

/// An owner that is refused in error pleads.
pub(crate) fn may_spread(base: &Base, wave: &Wave, slot: NodeId, seq: Seq, bytes: usize) -> bool {
    let idle = wave.idle().max(base.cx.now.saturating_sub(wave.starts_at));
    is_turn(base, slot, round_of(seq), bytes) || idle > base.pace.patience()
}

fn is_turn(base: &Base, slot: NodeId, round: Round, bytes: usize) -> bool {
    if bytes <= LARGE_BYTES_MIN {
        return true;
    }
    let (cx, snapshot) = (&base.cx, base.kernel.snapshot());
    let busy = snapshot
        .slots()
        .filter(|(_, seq, _)| round_of(*seq) + BUSY_WITHIN_ROUNDS > snapshot.round());
    let sizes = busy.flat_map(|(id, _, value)| Some((id, value.map(Bytes::len)?)));
    let (large, small): (Vec<_>, Vec<_>) = sizes.partition(|(_, size)| *size > LARGE_BYTES_MIN);
    if large.len() > small.len() || small.is_empty() {
        return true;
    }
    let total = |sizes: &[(NodeId, usize)]| sizes.iter().map(|(_, size)| size).sum();
    let period = period(cx, small.len(), total(&small)) * 3 / 2;
    // No view shows a value that is about to turn large, and f others may do so with it.
    let is_known = large.iter().any(|(id, _)| *id == slot);
    let unforeseen = if is_known { 0 } else { bytes * cx.roster.faults() };
    let cost = cx.time_for(unforeseen.max(total(&large) * LARGE_SHARE_INVERSE));
    // A cycle must be short enough for its owners to stay busy.
    let cycle = (cost.div_duration_f64(period).ceil() as u64).clamp(1, BUSY_WITHIN_ROUNDS * 3 / 4);
    // A stride spreads evenly spaced slots over the cycle.
    let phase = (u64::from(slot).wrapping_mul(0x9e37_79b9) as u32 as u64 * cycle) >> u32::BITS;
    round % cycle == phase
}
