//! What a node does when a wave reaches it with entries missing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::lattice::Seq;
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
const WARY_FOR: Duration = Duration::from_secs(3);
const DOUBTS_MAX: usize = 4;

/// What became of an entry that was not there when it was needed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gap {
    /// It may still come, with this seq.
    Open(Seq),
    Late,
}

/// One wave's gaps, to be judged once the late entries have had time to come.
struct Doubt {
    gaps: BTreeMap<NodeId, Gap>,
    expected: Members,
    judge_at: Time,
}

#[derive(Default)]
pub(crate) struct Gaps {
    doubts: VecDeque<Doubt>,
    /// By level and group: the source's failures, and when it last failed.
    failures: BTreeMap<(usize, usize), (u32, Time)>,
    /// Until when single entries are expected to be lost, and until when large parts of a group.
    pub few_until: Time,
    pub many_until: Time,
}

impl Node {
    /// An entry has been pushed, which may be of no use any more.
    pub(super) fn note_arrival(&mut self, slot: NodeId, seq: Seq) {
        for doubt in &mut self.sources.gaps.doubts {
            if let Some(gap) = doubt.gaps.get_mut(&slot).filter(|gap| **gap == Gap::Open(seq)) {
                *gap = Gap::Late;
            }
        }
    }

    /// Of the `expected` slots' entries, these were not there in time.
    pub(crate) fn doubt_sources(&mut self, places: &[(NodeId, Seq)], expected: Members) {
        let gap = |&(slot, seq): &(NodeId, Seq)| match self.pool.pushed(slot) >= seq {
            true => (slot, Gap::Late),
            false => (slot, Gap::Open(seq)),
        };
        let gaps: BTreeMap<_, _> = places.iter().map(gap).collect();
        let judge_at = self.cx.after(self.patience() * 2 / 3);
        let doubts = &mut self.sources.gaps.doubts;
        if doubts.len() < DOUBTS_MAX && !gaps.is_empty() {
            doubts.push_back(Doubt { gaps, expected, judge_at });
        }
    }

    pub(super) fn advance_gaps(&mut self) {
        if let Some(doubt) = self.sources.gaps.doubts.pop_front_if(|it| self.cx.is_due(it.judge_at))
        {
            self.judge(&doubt);
        }
    }

    fn judge(&mut self, Doubt { gaps, expected, .. }: &Doubt) {
        let now = self.cx.now;
        if gaps.values().any(|gap| *gap != Gap::Late) {
            self.sources.gaps.few_until = now + WARY_FOR;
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
                false if is_many(|_| true) && self.peers.pings.stall().is_zero() => 1,
                false => continue,
            };
            let state = &mut self.sources.gaps;
            let (failures, at) = state.failures.entry((level, sibling)).or_default();
            let earlier = if now < *at + FAILURES_WITHIN { *failures } else { 0 };
            (*failures, *at) = (earlier + weight, now);
            if *failures >= FAILURES_MAX {
                *failures = 0;
                if is_lost {
                    state.many_until = now + WARY_FOR;
                }
                self.blame_source(level, sibling, &slots);
            }
        }
    }

    /// A peer that this node has a connection with: if it can be, in its own region and not `tried`.
    pub(crate) fn pick_neighbour(&mut self, tried: &[NodeId]) -> Option<NodeId> {
        let rank = |id: &NodeId| (!tried.contains(id), self.cx.grid.share_region(*id, self.cx.me));
        let mut sources = self.sources.current();
        sources.retain(|id| self.peers.is_usable(*id, self.cx.now));
        let top = sources.iter().map(rank).max()?;
        sources.retain(|id| rank(id) == top);
        self.pick_peer(&sources)
    }
}
