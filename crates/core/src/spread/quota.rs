//! Followers that write far more than the voters do share a part of the waves, however many they are.
//!
//! A value is free up to twice a voter's size. For the **excess** over that, its follower rests before it may write
//! another such value. Every voter counts that from the certified views, so relays hold a lying gateway to it.
//! `journal/followers-shares.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::turns::BUSY_WITHIN_ROUNDS;
use crate::base::Base;
use crate::lattice::{Seq, round_of};
use crate::timing::{CALL_TIMEOUT, IDLE_AFTER};
use crate::{NodeId, Time, VALUE_BYTES_MAX};

/// A follower's value of this size never waits.
pub(crate) const FREE_BYTES_MIN: usize = 4 << 10;
/// All excess together gets one part in this many of the waves' budget.
const SHARE_INVERSE: usize = 4;
/// Beside owners of small values it gets less, which by default is a fifth of a link of 3 Mbit/s. That yields where
/// the followers' own calls would time out: among more than so many, and after half of a call's time.
const SPARING_SHARE_INVERSE: usize = 100;
const SPARING_RIVALS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Quota {
    /// A size that some correct voter's value has reached.
    voters_bytes: usize,
    /// Whether more owners than f are writing values that are free.
    has_small_writers: bool,
    /// When each follower last wrote an excess, and how much.
    spent: BTreeMap<NodeId, (Time, usize)>,
}

impl Quota {
    /// An operator who has capped a follower has said what it needs.
    pub(super) fn excess(&self, base: &Base, slot: NodeId, bytes: usize) -> usize {
        let roster = &base.cx.roster;
        let pays = roster.is_follower(slot) && roster.value_bytes_max(slot) == VALUE_BYTES_MAX;
        bytes.saturating_sub(FREE_BYTES_MIN.max(self.voters_bytes * 2)) * usize::from(pays)
    }

    /// When the follower's last excess was charged, and for how long it must rest from then.
    pub(super) fn rest(&self, base: &Base, slot: NodeId) -> (Time, Duration) {
        let Some(&(at, excess)) = self.spent.get(&slot) else { return Default::default() };
        let rivals = self.spent.len() - 1;
        let sparing = excess * rivals.min(SPARING_RIVALS_MAX) * SPARING_SHARE_INVERSE;
        let sparing = base.cx.time_for(sparing * usize::from(self.has_small_writers));
        let fair = base.cx.time_for(excess * rivals * SHARE_INVERSE);
        (at, fair.max(sparing.min(CALL_TIMEOUT / 2)))
    }

    /// It errs on the follower's side, since the gateway may have had the last view sooner.
    pub(super) fn may_relay(&self, base: &Base, slot: NodeId, bytes: usize) -> bool {
        self.excess(base, slot, bytes) == 0 || {
            let (at, rest) = self.rest(base, slot);
            base.cx.now >= at + (rest / 2).saturating_sub(base.pace.patience())
        }
    }

    pub(super) fn charge(&mut self, base: &Base, slot: NodeId, bytes: usize) {
        let excess = self.excess(base, slot, bytes);
        self.spent.extend((excess > 0).then_some((slot, (base.cx.now, excess))));
    }

    /// These slots have `risen` in the new snapshot.
    pub(super) fn note_snapshot(&mut self, base: &Base, risen: &[(NodeId, Seq, Option<&Bytes>)]) {
        let (roster, snapshot) = (&base.cx.roster, base.kernel.snapshot());
        let bytes_of = |value: Option<&Bytes>| value.map_or(0, Bytes::len);
        let is_large = |(slot, _, value): &&(NodeId, Seq, _)| {
            bytes_of(*value) > FREE_BYTES_MIN && roster.is_follower(*slot)
        };
        if self.spent.is_empty() && !risen.iter().any(|it| is_large(&it)) {
            return;
        }
        let mut sizes =
            Vec::from_iter(roster.voters().iter().map(|id| bytes_of(snapshot.slot(id).2)));
        let at = sizes.len().saturating_sub(roster.faults() + 1);
        self.voters_bytes = *sizes.select_nth_unstable(at).1;
        for (slot, _, value) in risen.iter().filter(is_large) {
            self.charge(base, *slot, bytes_of(*value));
        }
        // Rests grow with the number of those that rest, so none is forgotten before its end.
        let has_lapsed = |slot: &&NodeId| {
            let (at, rest) = self.rest(base, **slot);
            base.cx.now > at + rest + IDLE_AFTER
        };
        for slot in Vec::from_iter(self.spent.keys().filter(has_lapsed).copied()) {
            self.spent.remove(&slot);
        }
        let is_small_writer = |id: &NodeId| {
            let (_, seq, value) = snapshot.slot(*id);
            value.is_some_and(|it| it.len() <= FREE_BYTES_MIN)
                && round_of(seq) + BUSY_WITHIN_ROUNDS > snapshot.round()
        };
        let small_writers = roster.main_slots().iter().filter(is_small_writer).count();
        self.has_small_writers = small_writers > roster.faults();
    }
}
