//! Tells the lead what this node needs.

use std::time::Duration;

use crate::lattice::Round;
use crate::message::{Addressee, Ask};
use crate::{Message, Node, NodeId, Time};

const AROUND_FOR: Duration = Duration::from_secs(2);
/// How much longer a node waits for anything while the fleet is leaving it behind.
pub(super) const BEHIND_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Asker {
    /// What was last asked, and when.
    asked: (Ask, Time),
    /// The round that this node has been wanting, and since when.
    round_since: Option<(Round, Time)>,
    /// Until then, asks go straight to the lead.
    around_until: Time,
    lead_asked_at: Time,
    /// When the owner's entry was last offered, and in which term.
    offered: (Time, u64),
}

impl Asker {
    pub fn is_going_around(&self, now: Time) -> bool {
        now < self.around_until
    }
}

impl Node {
    /// The lead or the head has changed, and the new one knows nothing.
    pub(super) fn ask_again(&mut self) {
        self.asker.asked.0 = Ask::default();
        self.row_asks.ask_again();
    }

    fn needs(&self) -> Ask {
        let wanted = [
            self.owner.wanted_round(),
            self.restart_round(),
            self.handover_round(),
            self.scans.wanted_round(),
            self.pleaders.wanted_round(),
        ];
        let round = wanted.into_iter().max().filter(|round| *round > self.chain.best.ballot.round);
        Ask {
            nonce: self.scans.newest_nonce().filter(|_| self.is_polling_in_doubt()),
            round: round.unwrap_or(0),
            muster: self.restart.wants_muster,
        }
    }

    pub(super) fn has_needs(&self) -> bool {
        self.needs() != Ask::default() || self.owner.uncovered().is_some()
    }

    pub(super) fn needed_round(&self) -> Round {
        self.needs().round
    }

    /// When the oldest of this node's unmet needs should have been met.
    pub(super) fn overdue_since(&self) -> Option<Time> {
        let nonce =
            self.scans.oldest_nonce_at().map(|at| at + self.poll_wait() * 2 + self.patience());
        let round = self.asker.round_since.map(|(_, at)| at + self.wave_patience() / 2);
        // A node that is behind cannot tell whether its entry is covered.
        let entry = self.owner.uncovered().filter(|_| self.chain.is_caught_up());
        // On a slow link it often misses a wave, and offers and pleas would only add to the delay.
        let thirds = if self.peers.pings.is_row_far() { 3 } else { 2 };
        let entry = entry.map(|(_, at)| at + self.wave_patience() * thirds / 3);
        let excused = if self.is_left_behind() { BEHIND_PATIENCE } else { Duration::ZERO };
        [nonce, round, entry].into_iter().flatten().min().map(|at| at + excused)
    }

    pub(crate) fn advance_asker(&mut self) {
        let (now, needs) = (self.cx.now, self.needs());
        let since =
            self.asker.round_since.filter(|(round, _)| *round > self.chain.best.ballot.round);
        self.asker.round_since = (needs.round > 0).then(|| since.unwrap_or((needs.round, now)));
        if self.role().is_some() {
            self.proposer.note_ask(self.cx.me, false, needs, self.chain.current_round());
        }
        if self.cx.tuning.leaderless {
            return;
        }
        let lead = self.follower.proposer.unwrap_or(self.lead());
        let is_overdue =
            self.overdue_since().is_some_and(|at| self.cx.is_due(at + self.stagger(at)));
        let is_cut_off = self.is_cut_off();
        let was_around = self.asker.is_going_around(now);
        if is_overdue || is_cut_off {
            self.asker.around_until = now + AROUND_FOR;
        } else if self.is_left_behind() {
            self.asker.around_until = now;
        }
        let (asked, asked_at) = self.asker.asked;
        let is_unmet = needs != Ask::default() || is_cut_off;
        let is_news = needs != asked && needs != Ask::default();
        let turns_around = !was_around && self.asker.is_going_around(now);
        if is_news || (is_unmet && (turns_around || self.cx.is_due(asked_at + self.patience()))) {
            self.ask(lead, needs);
        }
        if is_overdue && !self.is_left_behind() {
            self.offer_if_due(lead);
        }
        self.ask_for_row(lead);
    }

    /// This node's head, unless it has fallen silent.
    fn live_head(&self) -> Option<NodeId> {
        let (now, (head, relayed_at)) = (self.cx.now, self.follower.head?);
        (now < relayed_at + self.patience() && self.peers.is_usable(head, now)).then_some(head)
    }

    /// How long to hold back from the lead, about something that has been amiss `since` then.
    ///
    /// If the whole fleet is waiting, it would only bury the lead. That is likely unless the others
    /// are being served and this node's head has fallen silent.
    fn stagger(&self, since: Time) -> Duration {
        if self.live_head().is_none() && self.chain.round_at > since {
            return Duration::ZERO;
        }
        self.cx.time_to_reach_all() * (8 + u32::from(self.cx.me % 8)) / 8
    }

    /// When the lead is alive and only the head is silent, going around puts it right.
    fn is_cut_off(&mut self) -> bool {
        let stagger = self.stagger(self.follower.lead_heard_at + self.linger() * 4);
        self.is_lead_silent(self.patience() * 3 / 4 + stagger) && !self.is_left_behind()
    }

    fn ask(&mut self, lead: NodeId, needs: Ask) {
        let now = self.cx.now;
        let (asked, _) = std::mem::replace(&mut self.asker.asked, (needs, now));
        if let Some(head) = self.live_head() {
            self.cx.send(head, Message::Ask(needs, Addressee::Head));
        }
        // The whole fleet may be going around, and a nonce can wait to be replaced by the next.
        let is_only_nonce = asked.nonce.is_some() && Ask { nonce: needs.nonce, ..asked } == needs;
        let has_just_asked = is_only_nonce && now < self.asker.lead_asked_at + self.patience() * 2;
        if self.asker.is_going_around(now) && !has_just_asked {
            self.asker.lead_asked_at = now;
            self.cx.send(lead, Message::Ask(needs, Addressee::Lead));
        }
    }

    fn offer_if_due(&mut self, lead: NodeId) {
        let (offered_at, term) = self.asker.offered;
        if let Some((entry, _)) = self.owner.uncovered()
            && entry.seq > self.owner.batched
            && (term < self.follower.term || self.cx.is_due(offered_at + self.patience()))
        {
            self.asker.offered = (self.cx.now, self.follower.term);
            self.cx.send(lead, Message::Offer(Box::new(entry.clone())));
        }
    }

    pub(crate) fn on_ask(&mut self, from: NodeId, ask: Ask, addressee: Addressee) {
        match addressee {
            Addressee::Head => return self.gather_ask(from, ask),
            Addressee::Lead => self.caller.call_directly(from, self.cx.now),
            Addressee::LeadForRow => {}
        }
        let for_row = addressee == Addressee::LeadForRow;
        self.proposer.note_ask(from, for_row, ask, self.chain.current_round());
    }
}
