//! Owners of unusually large values take turns, so that they slow each other and not the rest.
//!
//! Turns follow from the certified view alone, so relays can hold a lying owner to them.

use bytes::Bytes;

use crate::lattice::{Round, Seq};
use crate::{Node, NodeId};

const LARGE_BYTES_MIN: usize = 16 << 10;
/// Large values get about one part in this many of each wave.
const LARGE_SHARE_INVERSE: usize = 8;
const BUSY_WITHIN_ROUNDS: Round = 64;

impl Node {
    /// Whether this node may sign a value of this size now.
    pub(crate) fn is_own_turn(&mut self, bytes: usize) -> bool {
        // When rounds have stopped there is no one to wait for.
        self.is_turn(self.cx.me, self.chain.current_round(), bytes)
            || self.cx.is_due(self.chain.round_at + self.wave_patience() * 2 / 3)
    }

    /// An owner that is refused in error hands its entry to the lead.
    pub(super) fn may_spread(&self, slot: NodeId, seq: Seq, bytes: usize) -> bool {
        self.is_turn(slot, seq, bytes)
            || self.cx.now > self.chain.round_at + self.wave_patience() / 2
    }

    fn is_turn(&self, slot: NodeId, seq: Seq, bytes: usize) -> bool {
        if bytes <= LARGE_BYTES_MIN {
            return true;
        }
        let snapshot = &self.chain.snapshot;
        let busy =
            snapshot.slots().filter(|(_, seq, _)| seq + BUSY_WITHIN_ROUNDS > snapshot.round());
        let sizes = busy.flat_map(|(id, _, value)| Some((id, value.map(Bytes::len)?)));
        let (large, small): (Vec<_>, Vec<_>) = sizes.partition(|(_, size)| *size > LARGE_BYTES_MIN);
        if large.len() > small.len() {
            return true;
        }
        let total = |sizes: &[(NodeId, usize)]| sizes.iter().map(|(_, size)| size).sum();
        let period = self.cx.time_for(total(&small)) * 3 / 2;
        let period = period.max(self.cx.wave_gap(self.cx.roster.slots()));
        // No view shows a value that is about to turn large, and f others may do so with it.
        let is_known = large.iter().any(|(id, _)| *id == slot);
        let unforeseen = if is_known { 0 } else { bytes * self.cx.roster.faults() };
        let cost = self.cx.time_for(unforeseen.max(total(&large) * LARGE_SHARE_INVERSE));
        // A cycle must be short enough for its owners to stay busy.
        let cycle =
            (cost.div_duration_f64(period).round() as u64).clamp(1, BUSY_WITHIN_ROUNDS * 3 / 4);
        // A stride spreads evenly spaced slots over the cycle.
        let phase = (u64::from(slot).wrapping_mul(0x9e37_79b9) as u32 as u64 * cycle) >> u32::BITS;
        seq % cycle == phase
    }
}
