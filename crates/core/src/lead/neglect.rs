//! Notices a wave that the lead leaves waiting, or an entry that it passes over, before any owner pleads.
//!
//! The grid brings each entry to every voter, so all see the same neglect at the same time, and lose
//! patience together. An entry is first handed to the lead by a few of them.

use std::time::Duration;

use crate::lattice::{Entry, Round, Seq};
use crate::message::{Body, Call};
use crate::spread::Check;
use crate::{Message, Node, NodeId, Time};

/// Only the oldest few count, so that a lead that is behind with many is not buried in offers.
const WATCHED_MAX: usize = 4;
/// About this many voters offer each of those in a round.
const OFFERS_PER_ROUND: usize = 6;
/// The lead has this many rounds of offers in which to certify it.
const OFFERED_ROUNDS: Round = 3;

#[derive(Default)]
pub(super) struct Neglect {
    /// The last round whose wave the lead has cut, and the last that this node has complained of.
    cut: Round,
    complained: Round,
    /// The term and round of the last wave that a successor has cut while it stood.
    cut_ahead: (u64, Round),
    /// The last round of which this node has had a wave, and since when.
    wave: (Round, Time),
    /// The round, and the last bundle's arrival, when it last counted the waiting entries.
    counted: (Round, Time),
    /// The round of the last look for entries that were passed over.
    round: Round,
    /// For each slot, the first round that began with an entry of it waiting here, and that seq.
    uncovered: Vec<Option<(Round, Seq)>>,
    /// The oldest of those, and the round and time since which this lead has been offered each.
    watched: Vec<(NodeId, Round, Time)>,
}

impl Neglect {
    pub fn start_over(&mut self, term: u64) {
        let cut = if self.cut_ahead.0 == term { self.cut_ahead.1 } else { 0 };
        *self = Self { cut, uncovered: std::mem::take(&mut self.uncovered), ..Self::default() };
    }

    /// `call` must be of the lead of `term`, or of a successor.
    pub fn note_call(&mut self, call: &Call, term: u64) {
        if matches!(call.body, Body::Claim { .. } | Body::Vouch { wave: true, .. }) {
            let round = call.certificate.ballot.round.saturating_add(1);
            match call.term == term {
                true => self.cut = round,
                false => self.cut_ahead = (call.term, round),
            }
        }
    }
}

impl Node {
    pub(super) fn judge_neglect(&mut self) {
        let round = self.chain.current_round();
        if self.lead() == self.cx.me || !self.chain.is_caught_up() {
            return;
        }
        if self.follower.neglect.complained != round {
            self.await_wave(round);
        }
        if std::mem::replace(&mut self.follower.neglect.round, round) != round {
            self.watch_passed_over(round);
        }
    }

    fn await_wave(&mut self, round: Round) {
        let news = (round, self.relay.arrived_at);
        let neglect = &mut self.follower.neglect;
        if neglect.wave.0 != round && std::mem::replace(&mut neglect.counted, news) != news {
            // Liars could make a smaller wave by themselves, and keep it from the lead.
            let (voters, view) = (self.cx.roster.voters(), &self.lock.contents.view);
            let waiting = voters.iter().filter(|id| self.pool.pushed(*id) > view.seq(*id));
            if waiting.count() * 2 > voters.len() {
                self.follower.neglect.wave = (round, self.cx.now.max(self.wave_start()));
            }
        }
        let (wave, since) = self.follower.neglect.wave;
        // Entries are not checked yet, so it takes one's own to be sure. The successor risks less.
        let is_next = self.cx.grid.lead(self.follower.term.saturating_add(1)) == self.cx.me;
        if wave != round || (self.owner.uncovered().is_none() && !is_next) {
            return;
        }
        // Half of the wave had come by then.
        let spread = self.spread_max(self.pool.bytes() / 2);
        // Cutting a wave needs no one's help. Finishing it may need a way around liars.
        let reach_all = self.cx.time_to_reach_all();
        let slack = match self.follower.neglect.cut == round {
            false => self.earned_slack().max(reach_all / 8),
            true => self.earned_slack() + self.patience() + reach_all / 2,
        };
        // A lead that has fallen silent may be busy, and is judged by its heartbeat.
        let is_awake = self.follower.lead_heard_at > since + spread / 2;
        if is_awake && self.cx.is_due(since + spread + self.peers.round_trip + slack) {
            self.follower.neglect.complained = round;
            self.follower.complain(self.cx.now + self.wave_patience());
        }
    }

    fn watch_passed_over(&mut self, round: Round) {
        let now = self.cx.now;
        let before = std::mem::take(&mut self.follower.neglect.watched);
        for entry in self.oldest_passed_over() {
            let known = before.iter().find(|(slot, ..)| *slot == entry.slot);
            let (slot, since, since_at) = known.copied().unwrap_or((entry.slot, round, now));
            self.follower.neglect.watched.push((slot, since, since_at));
            if self.cx.below(self.cx.roster.voters().len()) < OFFERS_PER_ROUND {
                self.offer_held(slot, entry.seq);
            }
            let is_due = round >= since + OFFERED_ROUNDS && now >= since_at + self.time_to_serve();
            if is_due && !self.follower.is_complaining(now) && self.is_signed(&entry) {
                self.object_for(&entry);
            }
        }
    }

    /// What a correct lead may need for an entry that it is offered: a side batch, and then a wave.
    fn time_to_serve(&self) -> Duration {
        self.urgent_side_gap() + self.patience() * 3 / 2
    }

    /// The newest entries of the slots that have waited longest, and here for a whole round at least.
    fn oldest_passed_over(&mut self) -> Vec<Entry> {
        let round = self.chain.current_round();
        let mut uncovered = std::mem::take(&mut self.follower.neglect.uncovered);
        uncovered.resize(self.cx.roster.slots(), None);
        let mut passed_over = Vec::new();
        for (slot, oldest) in (0..).zip(&mut uncovered) {
            // An entry that was fetched may be this node's alone.
            let pushed = self.pool.pushed(slot).min(round);
            let newest = self.pool.newest(slot, pushed).map(|held| held.signed.entry);
            let Some(entry) = newest.filter(|it| self.is_sealable(slot, it.seq)) else {
                *oldest = None;
                continue;
            };
            oldest.take_if(|(_, seq)| *seq <= self.lock.contents.view.seq(slot));
            passed_over.extend(oldest.map(|(since, _)| (since, entry)));
            oldest.get_or_insert((round, entry.seq));
        }
        self.follower.neglect.uncovered = uncovered;
        passed_over.sort_unstable();
        passed_over.into_iter().map(|(_, entry)| entry).take(WATCHED_MAX).collect()
    }

    /// Hands the lead another's entry, if its owner has signed it.
    pub(super) fn offer_held(&mut self, slot: NodeId, seq: Seq) {
        let Some(held) = self.pool.at(slot, seq).cloned() else { return };
        if self.is_signed(&held.signed.entry) {
            self.cx.send(self.lead(), Message::Offer(Box::new(held.published())));
        }
    }

    fn is_signed(&mut self, entry: &Entry) -> bool {
        self.check_signatures(&[*entry]);
        self.pool.get(entry).is_some_and(|held| held.check == Check::Valid)
    }
}
