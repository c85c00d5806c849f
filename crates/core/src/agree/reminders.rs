//! Completes a sum that has most of its shares, by going back to just the voters that it lacks.
//!
//! With f members down a sum needs every share. A stand-in starts from nothing, with a cut that some
//! miss and shares of which some are lost, so on lossy links hardly any would ever finish.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::voter::SHARES_SENT_MAX;
use super::{Collector, Recaps, Voter};
use crate::base::{Base, COLLECTORS, Chore};
use crate::context::doubled;
use crate::lattice::{Cut, Round};
use crate::members::Members;
use crate::message::{Proposal, Subject};
use crate::timing::RETRY_GAP_MAX;
use crate::{Message, NodeId, Time};

/// The gap between a round's reminders doubles after this many, so that lateness makes little work.
const REMINDERS_PER_DOUBLING: u32 = 4;
/// Several collectors may miss a voter together, so it is sent a cut again this often before that is paced.
const REPEATS_AT_ONCE: u32 = 3;

#[derive(Default)]
pub(crate) struct Reminders {
    /// Each cutter's last cut.
    cuts: BTreeMap<NodeId, Cut>,
    own: Option<Proposal>,
    /// How often each voter has been sent that again, and when it was made.
    repeats: BTreeMap<NodeId, u32>,
    cut_at: Time,
    /// How many it has sent in this round, and when the last.
    round: Round,
    count: u32,
    sent_at: Time,
}

impl Reminders {
    pub fn note_cut(&mut self, base: &Base, from: NodeId, proposal: &Proposal) {
        self.cuts.insert(from, proposal.cut);
        if from == base.cx.me {
            if self.own.as_ref().is_none_or(|own| own.cut != proposal.cut) {
                (self.repeats, self.cut_at) = (BTreeMap::new(), base.cx.now);
            }
            self.own = Some(proposal.clone());
        }
    }

    /// Only a cutter's own word gives a cut its turn, so the collector cannot pass it on itself.
    /// Anyone may name every voter, so each voter's repeats are paced, whoever asks.
    pub fn handle_unvouched(
        &mut self,
        base: &mut Base,
        voter: &Voter,
        from: NodeId,
        cut: Cut,
        voters: &Members,
    ) {
        if let Some(share) = voter.vouch_for(cut).filter(|_| voters.contains(base.cx.me))
            && base.allows(from, Chore::Recap)
        {
            base.cx.send(from, Message::Share(Box::new(share.clone())));
        }
        let Some(own) = self.own.as_ref().filter(|own| own.cut == cut) else { return };
        if cut.round == base.round() && base.allows(from, Chore::Repeat) {
            // Half, since a collector's lull may be shorter than this node's.
            let gap = lull(base) / 2;
            let mut to = Vec::new();
            for id in base.cx.others().filter(|id| voters.contains(*id)) {
                let count = self.repeats.entry(id).or_default();
                if base.cx.now >= self.cut_at + gap * (*count + 1).saturating_sub(REPEATS_AT_ONCE) {
                    *count += 1;
                    to.push(id);
                }
            }
            base.cx.send_all(to, Message::Cut(Box::new(own.clone())));
        }
    }

    /// `voter` has missed all that was sent while it was away. By now the collectors' reminders may be far apart.
    pub fn note_return(&self, base: &mut Base, voter: NodeId) {
        let open = self.own.as_ref().filter(|own| own.cut.round == base.round());
        if let Some(own) = open.filter(|_| base.allows(voter, Chore::Repeat)) {
            base.cx.send(voter, Message::Cut(Box::new(own.clone())));
        }
    }

    pub fn advance(&mut self, base: &mut Base, collector: &Collector, voter: &Voter) {
        if std::mem::replace(&mut self.round, base.round()) != base.round() {
            self.count = 0;
        }
        // Among a few, all collect, and stand-ins soon succeed, unless the steps are long.
        let is_needed = !base.cx.grid.is_flat() || base.pace.step() > RETRY_GAP_MAX;
        let Some(tally) = collector.foremost(base).filter(|_| is_needed) else {
            return;
        };
        let lull = lull(base) + base.pace.queueing;
        let lull = doubled(lull, self.count / REMINDERS_PER_DOUBLING, Duration::MAX);
        // Each stand-in collects too, and must not begin afresh with a voter that is short of processor time.
        let since = tally.grew_at.max(self.sent_at);
        let open_for = since.saturating_sub(voter.first_share_at.unwrap_or(since));
        // In the end, all of them together remind it no more often than the usual collectors would.
        let most = RETRY_GAP_MAX * (1 + voter.stand_ins() / COLLECTORS) as u32;
        let lull = lull.max((open_for / REMINDERS_PER_DOUBLING).min(most));
        // Near collectors would fill a link that has just become thin before its owner could say so.
        let lull = lull.max(((since - tally.grew_at) * 2).min(most / 4));
        if !base.cx.is_due(since + lull) {
            return;
        }
        (self.count, self.sent_at) = (self.count + 1, base.cx.now);
        base.cx.after(lull);
        let is_missing =
            |id: &NodeId| !tally.voters.contains(*id) && !base.peers.absent.contains(*id);
        let voters = Members::from_iter(base.cx.others().filter(is_missing));
        Recaps::collect_from(base, &voters);
        if let Subject::Cut(cut) = tally.subject {
            let cutters = self.cuts.iter().filter(|(_, it)| **it == cut).map(|(id, _)| *id);
            // Stand-ins often make the same cut, and one copy is enough. The second is in case the first cutter lies.
            let cutters = Vec::from_iter(cutters);
            let order = base.order(cut.round);
            let first = order.members().iter().copied().find(|id| cutters.contains(id));
            let mut to = Members::from_iter(first.into_iter().chain(base.cx.pick(&cutters)));
            if self.has_many_rivals(base) {
                to.extend(voters.iter());
            }
            base.cx.send_all(to.iter().collect(), Message::Unvouched { cut, voters });
        }
    }

    /// A recap gets only a voter's last few shares, so among more cuts than that it must be told which is wanted.
    fn has_many_rivals(&self, base: &Base) -> bool {
        let open = self.cuts.values().filter(|cut| cut.is_live_in(base.round()));
        BTreeSet::from_iter(open).len() > SHARES_SENT_MAX
    }
}

/// How long a sum may go without a share before the first reminder, on links with no queue.
fn lull(base: &Base) -> Duration {
    let pace = &base.pace;
    // While many are to spare, those that it lacks are more likely late than lost.
    match base.peers.absent.iter().filter(|id| base.peers.is_unheard(*id)).count() * 3
        > base.cx.roster.faults()
    {
        true => pace.trips.far.max(pace.needed_trip) + pace.linger() + pace.sync.usual(),
        false => pace.patience(),
    }
}
