//! Voters with unusually large values take turns, so that they slow each other and not the rest. Followers have a `quota`.
//!
//! Turns follow from the certified view and the pace of the rounds, so relays can hold a lying owner to them.

use std::time::Duration;

use bytes::Bytes;

use super::Wave;
use super::wave::period;
use crate::NodeId;
use crate::base::Base;
use crate::lattice::{Round, Seq, round_of};

pub(crate) const LARGE_BYTES_MIN: usize = 16 << 10;
/// Large values get about one part in this many of each wave.
const LARGE_SHARE_INVERSE: usize = 8;
pub(super) const BUSY_WITHIN_ROUNDS: Round = 64;
/// A cycle must be short enough for its owners to stay busy.
const CYCLE_MAX: Round = BUSY_WITHIN_ROUNDS * 3 / 4;

/// Whether this node may sign a value of this size now, which has waited `since` that round.
pub(crate) fn is_own_turn(base: &mut Base, wave: &Wave, bytes: usize, since: Round) -> bool {
    is_turn(base, base.cx.me, (base.round(), wave.round_time()), bytes)
        // The cycle changes as owners come and go, and can pass one over again and again.
        || base.round() > since + CYCLE_MAX
        // When rounds have stopped, there is no one to wait for.
        || base.cx.is_due(wave.starts_at + base.pace.patience() * 4 / 3)
}

/// It errs on the owner's side: an entry that only some relays pass on is one that the rest must fetch.
/// An owner that is refused in error pleads.
pub(crate) fn may_spread(base: &Base, wave: &Wave, slot: NodeId, seq: Seq, bytes: usize) -> bool {
    if base.cx.roster.is_follower(slot) {
        return wave.quota.may_relay(base, slot, bytes);
    }
    is_turn(base, slot, (round_of(seq), wave.round_time() * 3 / 2), bytes)
        || base.cx.now > wave.starts_at + base.pace.patience()
}

fn is_turn(
    base: &Base,
    slot: NodeId,
    (round, round_time): (Round, Duration),
    bytes: usize,
) -> bool {
    if bytes <= LARGE_BYTES_MIN {
        return true;
    }
    let (cx, snapshot) = (&base.cx, base.kernel.snapshot());
    let busy = snapshot
        .slots()
        .filter(|(_, seq, _)| round_of(*seq) + BUSY_WITHIN_ROUNDS > snapshot.round());
    let sizes = busy.flat_map(|(id, _, value)| Some((id, value.map(Bytes::len)?)));
    let (mut large, small): (Vec<_>, Vec<_>) = sizes.partition(|(_, size)| *size > LARGE_BYTES_MIN);
    large.retain(|(id, _)| !cx.roster.is_follower(*id));
    if large.len() > small.len() || small.is_empty() {
        return true;
    }
    let total = |sizes: &[(NodeId, usize)]| sizes.iter().map(|(_, size)| size).sum();
    let period = period(cx, small.len(), total(&small)) * 3 / 2;
    // No view shows a value that is about to turn large, and f others may do so with it.
    let is_known = large.iter().any(|(id, _)| *id == slot);
    let unforeseen = if is_known { 0 } else { bytes * cx.roster.faults() };
    let cost = cx.time_for(unforeseen.max(total(&large) * LARGE_SHARE_INVERSE));
    let cycle = (cost.div_duration_f64(period).ceil() as u64).clamp(1, CYCLE_MAX);
    // A stride spreads evenly spaced slots over the cycle.
    let phase = (u64::from(slot).wrapping_mul(0x9e37_79b9) as u32 as u64 * cycle) >> u32::BITS;
    // Slow rounds must not make a cycle last longer. As a power of two, one has every turn of a longer one.
    let shorter = (cost.div_duration_f64(round_time) as u64).clamp(1, cycle);
    round % cycle == phase
        || (round_time > period * 2
            && (round + u64::from(slot)).is_multiple_of(1 << shorter.ilog2()))
}
