//! Tells the lead what this node, or the row that it heads, needs.

use std::time::Duration;

use crate::crypto::Digest;
use crate::lattice::Round;
use crate::message::{Addressee, Ask, Outcome};
use crate::scan::Gathering;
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
    // As a head.
    row_nonces: Gathering<NodeId>,
    row_ask: Ask,
    row_ask_at: Option<Time>,
    row_asked_at: Time,
}

impl Asker {
    /// The lead or the head has changed, and the new one knows nothing.
    pub fn ask_again(&mut self) {
        self.asked.0 = Ask::default();
        self.row_nonces.draw_again();
    }

    pub fn is_going_around(&self, now: Time) -> bool {
        now < self.around_until
    }

    /// The nonces that this head gathered, if `outcome` answers them.
    pub fn row_nonces(&self, outcome: &Outcome) -> Vec<Digest> {
        outcome.nonces.iter().find_map(|root| self.row_nonces.list(*root)).unwrap_or_default()
    }

    pub fn note_answered(&mut self, outcome: &Outcome) {
        self.row_nonces.note_answered(&self.row_nonces(outcome));
    }
}

impl Node {
    fn needs(&self) -> Ask {
        let wanted = [
            self.owner.wanted_round(),
            self.restart_round(),
            self.handover_round(),
            self.scans.wanted_round(),
            self.pleas.wanted_round(),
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
        let (now, patience, needs) = (self.cx.now, self.patience(), self.needs());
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
        let has_head = self
            .follower
            .head
            .filter(|(head, at)| now < *at + patience && self.peers.is_usable(*head, now));
        // If the whole fleet is waiting, it would only bury the lead. That is likely unless the
        // others are being served and this node's head has fallen silent.
        let stagger = self.cx.time_to_reach_all() * (8 + u32::from(self.cx.me % 8)) / 8;
        let served_at = if has_head.is_some() { Time::ZERO } else { self.chain.round_at };
        let delay = |since: Time| if served_at > since { Duration::ZERO } else { stagger };
        let is_overdue = self.overdue_since().is_some_and(|at| self.cx.is_due(at + delay(at)));
        // When the lead is alive and only the head is silent, this puts it right.
        let silence = patience * 3 / 4 + delay(self.follower.lead_heard_at + self.linger() * 4);
        let is_cut_off = self.is_lead_silent(silence) && !self.is_left_behind();
        let was_around = self.asker.is_going_around(now);
        if self.is_left_behind() {
            self.asker.around_until = now;
        }
        if is_overdue || is_cut_off {
            self.asker.around_until = now + AROUND_FOR;
        }
        let (asked, asked_at) = self.asker.asked;
        let is_unmet = needs != Ask::default() || is_cut_off;
        let is_news = needs != asked && needs != Ask::default();
        let turns_around = is_unmet && !was_around && self.asker.is_going_around(now);
        if is_news || turns_around || (is_unmet && self.cx.is_due(asked_at + patience)) {
            self.asker.asked = (needs, now);
            if let Some((head, _)) = has_head {
                self.cx.send(head, Message::Ask(needs, Addressee::Head));
            }
            // The whole fleet may be going around, and a nonce can wait to be replaced by the next.
            let is_only_nonce =
                asked.nonce.is_some() && Ask { nonce: needs.nonce, ..asked } == needs;
            let has_just_asked = is_only_nonce && now < self.asker.lead_asked_at + patience * 2;
            if self.asker.is_going_around(now) && !has_just_asked {
                self.asker.lead_asked_at = now;
                self.cx.send(lead, Message::Ask(needs, Addressee::Lead));
            }
        }
        if is_overdue
            && !self.is_left_behind()
            && let Some((entry, _)) = self.owner.uncovered()
            && entry.seq > self.owner.batched
            && (self.asker.offered.1 < self.follower.term
                || self.cx.is_due(self.asker.offered.0 + patience))
        {
            self.asker.offered = (now, self.follower.term);
            self.cx.send(lead, Message::Offer(Box::new(entry.clone())));
        }
        self.ask_for_row(lead);
    }

    fn ask_for_row(&mut self, lead: NodeId) {
        let gap = self.row_linger() * 2;
        let asker = &mut self.asker;
        if asker.row_nonces.has_new()
            && self.follower.head.is_some_and(|(head, _)| head == self.cx.me)
        {
            asker.row_ask_at.get_or_insert(self.cx.now);
        }
        if asker.row_ask_at.is_some_and(|at| self.cx.is_due(at.max(asker.row_asked_at + gap))) {
            let nonce =
                (!asker.row_nonces.is_empty()).then(|| asker.row_nonces.draw(self.cx.nonce()).0);
            let ask = Ask { nonce, ..std::mem::take(&mut asker.row_ask) };
            (asker.row_ask_at, asker.row_asked_at) = (None, self.cx.now);
            self.cx.send(lead, Message::Ask(ask, Addressee::LeadForRow));
        }
    }

    pub(crate) fn on_ask(&mut self, from: NodeId, ask: Ask, addressee: Addressee) {
        let round = self.chain.current_round();
        if addressee != Addressee::Head {
            if addressee == Addressee::Lead {
                self.caller.call_directly(from, self.cx.now);
            }
            return self.proposer.note_ask(from, addressee == Addressee::LeadForRow, ask, round);
        }
        if self.cx.grid.row_of(from) == self.cx.row() {
            let asker = &mut self.asker;
            ask.nonce.into_iter().for_each(|nonce| asker.row_nonces.insert(from, nonce));
            asker.row_ask.round = asker.row_ask.round.max(ask.round.min(round + 1));
            asker.row_ask.muster |= ask.muster;
            asker.row_ask_at.get_or_insert(self.cx.now);
        }
    }
}
