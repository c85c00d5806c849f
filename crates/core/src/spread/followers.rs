//! Sends the entries of this voter's followers with its own, so that they reach the same cut.
//!
//! They leave as the wave begins, and then those that can still reach the cut. No round waits for a follower: a later
//! entry is kept for the next wave, since it would reach some voters before the cut and some after it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_kernel::Held;

use super::{Packer, Pool, Relay, Wave, may_spread};
use crate::base::Base;
use crate::lattice::{Entry, Round, may_cut, round_of};
use crate::read::Board;
use crate::{NodeId, Time};

/// Each costs a message to every row mate, whose relays may then send one more bundle.
const SENDS_PER_ROUND_MAX: u32 = 3;
/// The cutter waits about this many lingers for a late voter, so a follower may be as late for nothing.
const LATE_LINGERS: u32 = 2;

#[derive(Default)]
pub(crate) struct Followers {
    /// The round and time since which an entry has waited.
    ready: Option<(Round, Time)>,
    /// How many times it has sent in which round.
    sends: (Round, u32),
    /// Each follower's, and the last seq that went with it.
    packers: BTreeMap<NodeId, (Packer, u64)>,
}

impl Followers {
    /// Call it just before this node signs its own entry, which then shares their message.
    pub fn advance(
        &mut self,
        base: &mut Base,
        board: &Board,
        pool: &mut Pool,
        wave: &Wave,
        relay: &mut Relay,
    ) {
        let (round, mut tray) = (base.round(), board.tray.lock());
        let is_current = |held: &Arc<Held>| round_of(held.entry().seq) <= round;
        tray.entries.retain(|slot, held| {
            let seq = held.entry().seq;
            seq > base.kernel.snapshot().view.seq(*slot)
                && (!is_current(held) || may_cut(seq, round))
        });
        if !tray.entries.values().any(is_current) {
            return self.ready = None;
        }
        let (ready_in, ready_at) = *self.ready.get_or_insert((round, base.cx.now));
        let sent = self.sends.1 * u32::from(self.sends.0 == round);
        let excused_at = ready_at.saturating_sub(base.pace.linger() * LATE_LINGERS);
        let has_missed = sent >= SENDS_PER_ROUND_MAX || wave.has_left_by(base, excused_at);
        let latest = ready_at + base.pace.patience();
        if !base.cx.is_due(if has_missed && ready_in == round { latest } else { wave.starts_at }) {
            return;
        }
        let has_turn = |held: &Arc<Held>| {
            let Entry { slot, seq, .. } = *held.entry();
            is_current(held) && may_spread(base, wave, slot, seq, held.value().len())
        };
        let due = Vec::from_iter(tray.entries.extract_if(.., |_, held| has_turn(held)));
        // Large values may be left to wait for their turn.
        tray.entries.values().any(is_current).then(|| base.cx.go_on_soon());
        drop(tray);
        (self.ready, self.sends) = (None, (round, sent + 1));
        for (slot, held) in due {
            let (packer, last_seq) = self.packers.entry(slot).or_default();
            let is_again = std::mem::replace(last_seq, held.entry().seq) >= held.entry().seq;
            let pushed = packer.pack(base, &held, is_again);
            relay.add(base, pool, held, pushed);
        }
    }
}
