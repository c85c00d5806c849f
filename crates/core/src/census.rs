//! Finds the members that keep missing polls, or lagging in their votes, where their neighbours do not.
//!
//! A certificate leaves out a third of a healthy fleet, and whole regions. A census asks everyone, so
//! each member can be held against those of its own block and region. It is only for operators.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::lattice::Round;
use crate::message::{Nonce, Report};
use crate::{NodeId, Time};

/// Under load, more polls than the one a second want every answer.
const GAP_MIN: Duration = Duration::from_millis(900);
/// A healthy voter is caught between two rounds now and then, but not this far behind.
const ROUNDS_BEHIND: Round = 2;
/// A slow member has this many marks in the last 64 censuses, besides three times what is usual.
const MARKS_MIN: u32 = 6;

/// The last 64 verdicts, a bit each.
#[derive(Clone, Copy, Default)]
struct Marks(u64);

impl Marks {
    fn add(&mut self, is_bad: bool) {
        self.0 = self.0 << 1 | u64::from(is_bad);
    }

    fn count(self) -> u32 {
        self.0.count_ones()
    }
}

/// What has come in time of one census.
struct Count {
    nonce: Nonce,
    sent_at: Time,
    until: Time,
    /// The hub that counts for each block, and whether it has reported on any poll. Another hub would
    /// have asked at another moment.
    hubs: BTreeMap<usize, (NodeId, bool)>,
    /// The round of each voter's last vote.
    rounds: BTreeMap<NodeId, Round>,
}

#[derive(Default)]
pub(crate) struct Census {
    open: Option<Count>,
    members: BTreeMap<NodeId, Marks>,
    /// The reports that never came. They show how much is lost between this node and each hub.
    blocks: BTreeMap<usize, Marks>,
}

impl Census {
    /// A poll that wants every voter's answer has gone to `hubs`, and should take no longer than
    /// `wait`. Members that are not `expected` get no verdict on the last one.
    pub fn note_poll(
        &mut self,
        cx: &Context,
        (nonce, wait): (Nonce, Duration),
        hubs: &[NodeId],
        expected: impl Fn(NodeId) -> bool,
    ) {
        let is_over = |it: &mut Count| cx.now >= it.until.max(it.sent_at + GAP_MIN);
        if let Some(last) = self.open.take_if(is_over) {
            self.judge(cx, &last, expected);
        }
        let (sent_at, until) = (cx.now, cx.now + wait);
        let (none, rounds) = Default::default();
        let count = self.open.get_or_insert(Count { nonce, sent_at, until, hubs: none, rounds });
        for hub in hubs.iter().filter(|_| (count.nonce, count.sent_at) == (nonce, sent_at)) {
            count.hubs.entry(cx.grid.block_of(*hub)).or_insert((*hub, false));
        }
    }

    /// The tags go unchecked, since a hub could as well leave a voter out.
    pub fn note_report(&mut self, cx: &Context, from: NodeId, report: &Report) {
        let block = usize::from(report.block);
        let Some(count) = self.open.as_mut().filter(|it| cx.now <= it.until) else { return };
        let Some((_, has_reported)) = count.hubs.get_mut(&block).filter(|it| it.0 == from) else {
            return;
        };
        *has_reported = true;
        let members = cx.grid.block_members(block);
        for part in report.parts.iter().filter(|_| report.nonce == count.nonce) {
            for id in part.voters.iter().flat_map(|place| members.get(usize::from(place))) {
                count.rounds.entry(*id).or_insert(part.voted.round);
            }
        }
    }

    fn judge(&mut self, cx: &Context, count: &Count, expected: impl Fn(NodeId) -> bool) {
        let round = |id: &NodeId| count.rounds.get(id).copied();
        for (block, (_, has_reported)) in &count.hubs {
            self.blocks.entry(*block).or_default().add(!has_reported);
            for group in groups(cx, *block) {
                let group = Vec::from_iter(group.iter().copied().filter(|id| expected(*id)));
                let Some(Some(usual)) = median(group.iter().map(round)) else { continue };
                for id in &group {
                    let is_bad =
                        round(id).is_none_or(|it| usual.saturating_sub(it) >= ROUNDS_BEHIND);
                    self.members.entry(*id).or_default().add(is_bad);
                }
            }
        }
    }

    pub fn slow(&self, cx: &Context) -> Vec<NodeId> {
        let marks = |id: &NodeId| self.members.get(id).map_or(0, |it| it.count());
        let mut slow = Vec::new();
        for (block, lost) in &self.blocks {
            for group in groups(cx, *block) {
                let usual = median(group.iter().map(marks)).unwrap_or_default().max(lost.count());
                slow.extend(group.iter().filter(|id| marks(id) >= MARKS_MIN + 3 * usual));
            }
        }
        slow
    }
}

/// A block's members, region by region.
fn groups(cx: &Context, block: usize) -> impl Iterator<Item = &[NodeId]> {
    cx.grid.block_members(block).chunk_by(|a, b| cx.grid.region_of(*a) == cx.grid.region_of(*b))
}

/// Of two in the middle, the lower.
fn median<T: Ord>(all: impl Iterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable();
    let middle = all.len().checked_sub(1)? / 2;
    Some(all.swap_remove(middle))
}
