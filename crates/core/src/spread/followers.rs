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
use crate::members::Members;
use crate::read::Board;
use crate::{NodeId, Time};

/// The cutter waits about this many lingers for a late voter, so a follower may be as late for nothing.
const LATE_LINGERS: u32 = 2;
/// Followers can save their rests up for one wave. So all gateways together put into a wave only the excess of this
/// part of a second, or else one entry each.
const BURST_INVERSE: usize = 2;

#[derive(Default)]
pub(crate) struct Followers {
    /// The round and time since which an entry has waited.
    ready: Option<(Round, Time)>,
    /// How many times it has sent in which round, and when it last did.
    sends: (Round, u32),
    sent_at: Time,
    /// How much [excess](super::quota) it has sent in which round.
    excess: (Round, usize),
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
        wave: &mut Wave,
        relay: &mut Relay,
    ) {
        let (round, mut tray) = (base.round(), board.tray.lock());
        let is_current = |held: &Arc<Held>| round_of(held.entry().seq) <= round;
        tray.entries.retain(|slot, held| {
            let seq = held.entry().seq;
            seq > base.kernel.snapshot().view.seq(*slot)
                && (!is_current(held) || may_cut(seq, round))
        });
        let current = tray.entries.values().filter(|it| is_current(it));
        let allowed = self.within_quota(base, wave, current);
        if allowed.is_empty() {
            return self.ready = None;
        }
        let (ready_in, ready_at) = *self.ready.get_or_insert((round, base.cx.now));
        let sent = self.sends.1 * u32::from(self.sends.0 == round);
        let excused_at = ready_at.saturating_sub(base.pace.linger() * LATE_LINGERS);
        let has_missed = wave.has_left_by(base, excused_at);
        let latest = ready_at + base.pace.patience();
        // Each send costs a message to every row mate, and one more bundle from each. So late entries gather for
        // longer and longer.
        let gathered_at = (self.sent_at + base.pace.linger() * sent / 2).max(wave.starts_at);
        if !base.cx.is_due(if has_missed && ready_in == round { latest } else { gathered_at }) {
            return;
        }
        let has_turn = |held: &Arc<Held>| {
            let Entry { slot, seq, .. } = *held.entry();
            allowed.contains(slot) && may_spread(base, wave, slot, seq, held.value().len())
        };
        let due = Vec::from_iter(tray.entries.extract_if(.., |_, held| has_turn(held)));
        // A voter's large value may be left to wait for its turn.
        (due.len() < allowed.len()).then(|| base.cx.go_on_soon());
        drop(tray);
        (self.ready, self.sends, self.sent_at) = (None, (round, sent + 1), base.cx.now);
        for (slot, held) in due {
            crate::trace::step("xsent", base.cx.me, &[slot.into(), held.entry().seq]);
            let (packer, last_seq) = self.packers.entry(slot).or_default();
            let is_again = std::mem::replace(last_seq, held.entry().seq) >= held.entry().seq;
            let pushed = packer.pack(base, &held, is_again);
            self.excess.1 += wave.quota.excess(base, slot, held.value().len());
            wave.quota.charge(base, slot, held.value().len());
            relay.add(base, pool, held, pushed);
        }
    }

    /// The slots of those `entries` that may leave in this round. Of large ones, the longest rested come first.
    fn within_quota<'a>(
        &mut self,
        base: &mut Base,
        wave: &Wave,
        entries: impl Iterator<Item = &'a Arc<Held>>,
    ) -> Members {
        let (mut allowed, mut rested) = (Members::default(), Vec::new());
        for held in entries {
            let slot = held.entry().slot;
            let excess = wave.quota.excess(base, slot, held.value().len());
            let (at, rest) = wave.quota.rest(base, slot);
            if excess == 0 {
                allowed.insert(slot);
            } else if base.cx.is_due(at + rest) {
                rested.push((at, slot, excess));
            }
        }
        rested.sort_unstable();
        if self.excess.0 != base.round() {
            self.excess = (base.round(), 0);
        }
        let burst = base.cx.tuning.wave_bytes_per_second as usize / BURST_INVERSE;
        let (room, mut sent) = (burst / base.cx.roster.voters().len(), self.excess.1);
        for (_, slot, excess) in rested {
            allowed.extend((sent == 0 || sent + excess <= room).then_some(slot));
            sent += excess;
        }
        allowed
    }
}
