//! Rations what this node forwards and answers, so that no member can flood another through it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Letter;
use crate::NodeId;
use crate::context::{Budget, Context};
use crate::timing::SUSPECT_FOR;

/// A small message costs about as much work as a full packet.
const BYTES_MIN: usize = 1500;
/// The small messages of one writer for one reader may take one part in so many of that rate.
const SMALL_SHARE: u32 = 16;
/// Once all writers together have spent a reader's rate, each has one part in so many of its own.
const CROWDED_SHARE: u32 = 16;
/// A writer can draw one answer in this time by each way. A relay may be repeating what it brings, so
/// once it has spent a rate of its own, its writers have the slower one, which no other can spend.
const ANSWER_COSTS: Duration = Duration::from_millis(10);
const CROWDED_ANSWER_COSTS: Duration = Duration::from_millis(200);
const RELAYED_ANSWER_COSTS: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Tolls {
    /// One member may have this node forward as many bytes as the waves take.
    writers: BTreeMap<NodeId, Budget>,
    /// By reader and lane.
    readers: BTreeMap<(NodeId, bool), Budget>,
    /// By writer, reader and lane. One that is paid up is as good as none, and is swept away.
    pairs: BTreeMap<(NodeId, NodeId, bool), Budget>,
    /// By relay, and by writer and relay.
    relays: BTreeMap<NodeId, Budget>,
    answers: BTreeMap<(NodeId, NodeId), Budget>,
    swept_at: Duration,
}

impl Tolls {
    pub fn allows(&mut self, cx: &Context, from: NodeId, to: NodeId, letter: &Letter) -> bool {
        self.sweep(cx);
        let (now, is_bulk) = (cx.now, letter.is_bulk);
        let cost = cx.time_for(letter.message.len().max(BYTES_MIN));
        let writer = self.writers.entry(from).or_default();
        if writer.ready_at(Budget::SAVED) > now {
            return false;
        }
        let reader = self.readers.entry((to, is_bulk)).or_default();
        let is_crowded = reader.ready_at(Budget::SAVED) > now;
        let share = if is_bulk { 1 } else { SMALL_SHARE };
        let share = if is_crowded { share * CROWDED_SHARE } else { share };
        let allows = self.pairs.entry((from, to, is_bulk)).or_default().try_spend(
            now,
            cost * share,
            Budget::SAVED,
        );
        if allows {
            writer.spend(now, cost);
            reader.try_spend(now, cost, Budget::SAVED * 2);
        }
        allows
    }

    /// `to` wants nothing of `from` in that lane for a while.
    pub fn hush(&mut self, cx: &Context, from: NodeId, to: NodeId, is_bulk: bool, wait: Duration) {
        self.sweep(cx);
        let pair = self.pairs.entry((from, to, is_bulk)).or_default();
        *pair = Budget::default();
        pair.spend(cx.now, Budget::SAVED + wait.min(SUSPECT_FOR));
    }

    /// Whether to answer what `from` has sent by way of `via`, which may be itself.
    pub fn may_answer(&mut self, cx: &Context, from: NodeId, via: NodeId) -> bool {
        self.sweep(cx);
        let relay = self.relays.entry(via).or_default();
        let is_crowded = from != via && relay.ready_at(Budget::SAVED) > cx.now;
        let cost = if is_crowded { CROWDED_ANSWER_COSTS } else { ANSWER_COSTS };
        let may =
            self.answers.entry((from, via)).or_default().try_spend(cx.now, cost, Budget::SAVED);
        if may {
            relay.try_spend(cx.now, RELAYED_ANSWER_COSTS, Budget::SAVED * 2);
        }
        may
    }

    fn sweep(&mut self, cx: &Context) {
        if self.swept_at + Budget::SAVED <= cx.now {
            self.swept_at = cx.now;
            self.answers.retain(|_, budget| budget.ready_at(Duration::ZERO) > cx.now);
            self.pairs.retain(|_, budget| budget.ready_at(Duration::ZERO) > cx.now);
        }
    }
}
