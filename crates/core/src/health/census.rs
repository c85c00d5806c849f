//! Finds the members that keep missing polls, or lagging in their votes, where their neighbours do not.
//!
//! A certificate leaves out a third of a healthy fleet, and whole regions. A census asks everyone, so
//! each member can be held against those of its own region. It is only for operators.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Health, time_for_censuses};
use crate::context::Context;
use crate::lattice::Round;
use crate::members::Members;
use crate::message::{Nonce, Report};
use crate::samples::median;
use crate::timing::BUSY_ANSWER_LATE;
use crate::{NodeId, Time};

/// A member that has been silent in so many censuses is down, not slow.
const DOWN_AFTER_CENSUSES: u32 = 3;
/// A healthy voter is caught between two rounds now and then, but not this far behind.
const ROUNDS_BEHIND: Round = 2;
/// A slow member has missed this many of the last 64 censuses, besides three times what is usual.
const MISSES_MIN: u32 = 6;
/// A healthy voter also lags for a while if it hears from a slow one, so that takes more.
const LAGS_MIN: u32 = 16;

/// The last 64 verdicts, a bit each.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks(u64);

impl Marks {
    fn add(&mut self, is_bad: bool) {
        self.0 = self.0 << 1 | u64::from(is_bad);
    }

    fn repeat(&mut self) {
        self.add(self.0 & 1 == 1);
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
    /// Each block's first hub to report, and when it did. Another would have asked at another moment.
    hubs: BTreeMap<usize, (NodeId, Time)>,
    /// The round of each voter's last vote.
    rounds: BTreeMap<NodeId, Round>,
}

#[derive(Default)]
pub(super) struct Census {
    open: Option<Count>,
    /// The reports that never came. They show how much is lost between this node and each hub.
    blocks: BTreeMap<usize, Marks>,
}

impl Health {
    /// A poll that wants every voter's answer has gone out, and its round trips should take `trips`. In a block that
    /// sent no report on the last one, only the members that other polls have found `late` get a verdict.
    pub fn note_census(&mut self, cx: &Context, nonce: Nonce, trips: Duration, late: &Members) {
        self.polled_at = cx.now;
        if let Some(last) = self.census.open.take_if(|it| cx.now >= it.until) {
            self.judge(cx, &last, late);
        }
        let (sent_at, until, (hubs, rounds)) =
            (cx.now, cx.now + trips + BUSY_ANSWER_LATE, Default::default());
        self.census.open.get_or_insert(Count { nonce, sent_at, until, hubs, rounds });
    }

    /// The tags go unchecked, since a hub could as well leave a voter out.
    pub fn note_report(&mut self, cx: &Context, from: NodeId, report: &Report) {
        let block = usize::from(report.block);
        let is_its = |it: &&mut Count| cx.now <= it.until && it.nonce == report.nonce;
        let Some(count) = self.census.open.as_mut().filter(is_its) else { return };
        let (hub, first_at) = *count.hubs.entry(block).or_insert((from, cx.now));
        let took = first_at.saturating_sub(count.sent_at);
        let is_timely = hub == from && cx.now <= count.sent_at + took * 2 + BUSY_ANSWER_LATE;
        let members = cx.grid.block_members(block);
        for part in report.parts.iter().filter(|_| is_timely) {
            for id in part.voters.iter().flat_map(|place| members.get(place as usize)) {
                count.rounds.entry(*id).or_insert(part.voted.height.round);
            }
        }
    }

    fn judge(&mut self, cx: &Context, count: &Count, late: &Members) {
        let round = |id: &NodeId| count.rounds.get(id).copied();
        for block in 0..cx.grid.blocks() {
            let has_report = count.hubs.contains_key(&block);
            self.census.blocks.entry(block).or_default().add(!has_report);
            for group in regions(cx, cx.grid.block_members(block)) {
                let usual = median(group.iter().flat_map(round)).unwrap_or_default();
                for id in group.iter().filter(|id| has_report || late.contains(**id)) {
                    let Some(peer) = self.peers.get_mut(*id as usize) else { continue };
                    let silence_max = time_for_censuses(DOWN_AFTER_CENSUSES);
                    if peer.heard_at.is_none_or(|at| cx.now >= at + silence_max) {
                        continue;
                    }
                    // It gives no round. A very slow disk counts as hung most of the time, and lags in between.
                    if self.abstaining.contains(*id) {
                        peer.lags.repeat();
                        continue;
                    }
                    let behind = round(id).map(|it| usual.saturating_sub(it));
                    peer.misses.add(behind.is_none());
                    peer.lags.add(behind >= Some(ROUNDS_BEHIND));
                }
            }
        }
    }

    /// What is usual is taken from the whole region, since slow neighbours can be most of a block.
    pub fn slow(&self, cx: &Context) -> Members {
        let lost = median(self.census.blocks.values().map(|it| it.count())).unwrap_or_default();
        let voters =
            Vec::from_iter((0..cx.grid.blocks()).flat_map(|it| cx.grid.block_members(it)).copied());
        let mut slow = Members::default();
        for (kind, (least, own)) in [(MISSES_MIN, lost), (LAGS_MIN, 0)].into_iter().enumerate() {
            let marks = |id: &NodeId| [self.of(*id).misses, self.of(*id).lags][kind].count();
            for region in regions(cx, &voters) {
                let usual = median(region.iter().map(marks)).unwrap_or_default().max(own);
                slow.extend(region.iter().copied().filter(|id| marks(id) >= least + 3 * usual));
            }
        }
        slow
    }
}

/// `members` must be in the grid's order.
fn regions<'a>(cx: &'a Context, members: &'a [NodeId]) -> impl Iterator<Item = &'a [NodeId]> {
    members.chunk_by(|a, b| cx.grid.region_of(*a) == cx.grid.region_of(*b))
}
