//! Judges each source by the entries of a wave that it brought late or never.
//!
//! Only what was pushed counts. A relay that fetches what it lacks does not pass that on, so its
//! subscribers would go on lacking it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::crypto::Digest;
use crate::lattice::{BatchName, Seq};
use crate::members::Members;
use crate::{Node, NodeId, Time};

/// A source has failed a wave if one in this many of its group's entries were not there in time.
/// Fewer are more likely the fault of their owners, or of a relay further up.
const FAILED_ONE_IN: usize = 5;
/// A busy relay is late now and then, and leaving it costs a connection. So a source is left only
/// once its failures add up to this, where a lost wave counts double.
const FAILURES_MAX: u32 = 4;
const FAILURES_WITHIN: Duration = Duration::from_secs(1);
/// After entries have been lost, the next waves' gaps are not waited out for this long.
const EXPECTED_FOR: Duration = Duration::from_secs(3);
const DOUBTS_MAX: usize = 4;
const NEARLY_ALL_ABOVE: usize = 8;

/// What became of an entry that was not there when it was needed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gap {
    /// It may still come, with this seq.
    Missing(Seq),
    Late,
}

/// One wave's gaps, to be judged once the late entries have had time to come.
struct Doubt {
    gaps: BTreeMap<NodeId, Gap>,
    expected: Members,
    /// Until then an entry that comes is still in time.
    due_at: Time,
    judge_at: Time,
}

#[derive(Default)]
pub(super) struct Gaps {
    doubts: VecDeque<Doubt>,
    /// The last wave whose gaps were noted.
    batch: Digest,
    /// By level and group: the source's failures, and when it last failed.
    failures: BTreeMap<(usize, usize), (u32, Time)>,
    /// Until when single entries are expected to be lost, and until when large parts of a group.
    few_until: Time,
    many_until: Time,
}

/// Whether a node lacks more of a batch than a third of the relays could keep back. The fault then
/// lies with its own link.
pub(crate) fn lacks_nearly_all(lacking: usize, batched: usize) -> bool {
    lacking > NEARLY_ALL_ABOVE && lacking * 8 > batched * 7
}

impl Node {
    /// Whether entries have lately been lost on their way here.
    pub(crate) fn expects_gaps(&self) -> bool {
        self.cx.now < self.sources.gaps.few_until
    }

    /// Whether large parts of a group have been.
    pub(crate) fn expects_wide_gaps(&self) -> bool {
        self.cx.now < self.sources.gaps.many_until
    }

    /// An entry has been pushed, which may be of no use any more.
    pub(super) fn note_arrival(&mut self, slot: NodeId, seq: Seq) {
        for Doubt { gaps, due_at, .. } in &mut self.sources.gaps.doubts {
            match gaps.get(&slot) == Some(&Gap::Missing(seq)) {
                true if self.cx.now < *due_at => _ = gaps.remove(&slot),
                true => _ = gaps.insert(slot, Gap::Late),
                false => {}
            }
        }
    }

    /// The lead has cut this wave. It knows its own gaps from what it had to glean.
    pub(crate) fn note_gaps(&mut self, batch: &BatchName) {
        let is_new = std::mem::replace(&mut self.sources.gaps.batch, batch.id) != batch.id;
        if !is_new || self.role().is_some() || self.sources.is_skipping() {
            return;
        }
        let mut places = batch.places(self.cx.roster.slots()).unwrap_or_default();
        let expected = places.iter().map(|(slot, _)| *slot).collect();
        places.retain(|(slot, seq)| self.pool.pushed(*slot) < *seq);
        self.doubt_sources(&places, expected, self.cx.now + self.fetch_grace());
    }

    /// Of the `expected` slots' entries, these are not here, or came too late.
    pub(crate) fn doubt_sources(
        &mut self,
        places: &[(NodeId, Seq)],
        expected: Members,
        due_at: Time,
    ) {
        if places.is_empty() || self.sources.gaps.doubts.len() == DOUBTS_MAX {
            return;
        }
        let gap = |&(slot, seq): &(NodeId, Seq)| match self.pool.pushed(slot) >= seq {
            true => (slot, Gap::Late),
            false => (slot, Gap::Missing(seq)),
        };
        let gaps = places.iter().map(gap).collect();
        let judge_at = self.cx.after(self.patience() * 2 / 3);
        self.sources.gaps.doubts.push_back(Doubt { gaps, expected, due_at, judge_at });
    }

    pub(super) fn advance_gaps(&mut self) {
        if let Some(doubt) = self.sources.gaps.doubts.pop_front_if(|it| self.cx.is_due(it.judge_at))
        {
            self.judge(&doubt);
        }
    }

    fn judge(&mut self, Doubt { gaps, expected, .. }: &Doubt) {
        if lacks_nearly_all(gaps.len(), expected.len()) {
            return;
        }
        let now = self.cx.now;
        // A slow quorum's waves are so far apart that failures would not add up in the usual time.
        let within = FAILURES_WITHIN + self.peers.roll.round_trip() * 4;
        if gaps.values().any(|gap| *gap != Gap::Late) {
            self.sources.gaps.few_until = now + EXPECTED_FOR;
        }
        let mut by_group = BTreeMap::<_, Vec<NodeId>>::new();
        for slot in gaps.keys() {
            by_group.entry(self.relay.locate(&self.cx, *slot)).or_default().push(*slot);
        }
        for (place, slots) in by_group {
            let Some((level @ 1.., sibling)) = place else { continue };
            let members = self.cx.grid.members(&self.relay.levels[level].siblings[sibling]);
            let due = members.iter().filter(|id| expected.contains(**id)).count();
            let is_many = |picks: fn(Gap) -> bool| {
                slots.iter().filter(|slot| picks(gaps[slot])).count() * FAILED_ONE_IN >= due.max(1)
            };
            let is_lost = is_many(|gap| gap != Gap::Late);
            let weight = match is_lost {
                true => 2,
                // To a node that is short of processor, everyone is late.
                false if is_many(|_| true) && !self.peers.pings.is_strained() => 1,
                false => continue,
            };
            let state = &mut self.sources.gaps;
            let (failures, at) = state.failures.entry((level, sibling)).or_default();
            let earlier = if now < *at + within { *failures } else { 0 };
            (*failures, *at) = (earlier + weight, now);
            if *failures >= FAILURES_MAX {
                *failures = 0;
                if is_lost {
                    state.many_until = now + EXPECTED_FOR;
                }
                self.blame_source(level, sibling, &slots);
            }
        }
    }
}
