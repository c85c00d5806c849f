//! Proposes the lock and turns votes into certificates (R7). Any node may.

use std::sync::Arc;
use std::time::Duration;

use super::lock::Contents;
use crate::calls::Tally;
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Ballot, Certificate, Round, Seal};
use crate::lead::Role;
use crate::message::{Ask, Body, Notice, Outcome, Refusal};
use crate::scan::Gathering;
use crate::timing::CERTIFY_EVERY;
use crate::{Node, NodeId, Time};

/// Votes are counted for this many ballots at once.
const OPEN_MAX: usize = 4;
/// Between waves, whose own ballots serve scans too, there is one ballot for scans in this time. So
/// many may be saved up.
const SCAN_BALLOT_EVERY: Duration = Duration::from_millis(500);
const SCAN_BALLOTS_SAVED: u32 = 16;

struct OpenBallot {
    ballot: Ballot,
    muster: bool,
    tally: Tally,
    contents: Arc<Contents>,
    /// What hashes to its challenge.
    nonces: Vec<Digest>,
}

#[derive(Default)]
pub(crate) struct Proposer {
    open: Vec<OpenBallot>,
    /// The newest nonce of each asker, and whether it asked for its row.
    nonces: Gathering<(NodeId, bool)>,
    wanted_round: Round,
    wants_muster: bool,
    proposed_at: Time,
    /// When the ballots that were only for scans will have been paid for.
    scans_paid_at: Time,
}

impl Proposer {
    pub fn note_ask(&mut self, from: NodeId, for_row: bool, ask: Ask, current_round: Round) {
        if let Some(nonce) = ask.nonce {
            self.nonces.insert((from, for_row), nonce);
        }
        // The asker may have had the last certificate from its head before it was made here.
        self.wanted_round = self.wanted_round.max(ask.round.min(current_round + 1));
        self.wants_muster |= ask.muster;
    }

    pub fn tallies(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.open.iter_mut().map(|open| &mut open.tally)
    }

    pub fn proposed(&self) -> impl Iterator<Item = &Arc<Contents>> {
        self.open.iter().map(|open| &open.contents)
    }

    fn newest(&self, muster: bool) -> Option<&OpenBallot> {
        self.open.iter().rfind(|open| open.muster == muster)
    }
}

impl Node {
    pub(crate) fn advance_proposer(&mut self) {
        let Some(role) = self.role() else {
            self.proposer.open.clear();
            return self.sealer.resign();
        };
        self.advance_heads();
        self.finish_search();
        self.count_votes();
        if !self.chain.is_caught_up() && !self.is_view_lost() {
            return;
        }
        let has_new_seals = self.advance_sealer(role);
        let best = self.chain.best.ballot;
        let proposer = &mut self.proposer;
        let before = proposer.open.len();
        proposer.open.retain(|open| open.ballot.height() >= best.height());
        if proposer.open.len() < before {
            proposer.nonces.draw_again();
        }
        self.propose_if_due(role, has_new_seals);
        if role != Role::Alone && self.cx.is_due(self.caller.called_at + self.heartbeat()) {
            self.announce(role, None);
        }
    }

    fn propose_if_due(&mut self, role: Role, has_new_seals: bool) {
        let best = self.chain.best.ballot;
        let view = self.lock.contents.hash;
        // A new round sets off a new wave, so none begins while one is being sealed. A ballot only
        // for scans stays in the old round, and costs the voters no write.
        // But a successor can win no round that the voters have left, and scans wait for it meanwhile.
        let is_wanted = self.proposer.wanted_round > best.round
            && (matches!(role, Role::Candidate(_))
                || (!self.sealer.is_mid_wave() && self.cx.is_due(self.wave_awaited_until())));
        let opened = self.proposer.open.iter().any(|open| open.ballot.round > best.round);
        let goes_on =
            is_wanted || opened || view != best.view || self.lock.voted.round > best.round;
        let round = best.round + u64::from(goes_on);
        let term = self.term_as(role);
        let wanted = (view, round, term, self.closing.successor);
        let is_stale = |b: &Ballot| (b.view, b.round, b.term, b.successor) != wanted;

        let newest = self.proposer.newest(false).map(|open| (open.ballot, open.tally.opened_at));
        let has_nonces = self.proposer.nonces.has_new() && self.proposer.open.len() < OPEN_MAX;
        let due_at = match newest {
            _ if has_new_seals => Some(self.cx.now),
            // Refusals grow the lock, but time sets the pace, so that liars cannot (R7).
            Some((ballot, at)) if is_stale(&ballot) => Some(at + self.fetch_grace()),
            None if is_stale(&Ballot { term: best.term.min(term), ..best }) => Some(self.cx.now),
            _ if has_nonces => Some(self.scan_ballot_at(role)),
            Some(_) => None,
            None => (role != Role::Alone).then(|| self.proposer.proposed_at + CERTIFY_EVERY),
        };
        if due_at.is_some_and(|at| self.cx.is_due(at)) {
            if !has_new_seals && has_nonces {
                let (now, paid_at) = (self.cx.now, &mut self.proposer.scans_paid_at);
                let debt_max = SCAN_BALLOT_EVERY * (SCAN_BALLOTS_SAVED + 1);
                *paid_at = (now.max(*paid_at) + SCAN_BALLOT_EVERY).min(now + debt_max);
            }
            self.propose(round, term, false);
        }

        // R12: only when ordinary ballots get nowhere.
        let oldest = self.proposer.open.iter().find(|open| !open.muster);
        if let Some(stalled_at) = oldest.map(|open| open.tally.opened_at + self.fetch_grace() * 2)
            && self.proposer.wants_muster
            && self.cx.is_due(stalled_at)
        {
            let newest = self.proposer.newest(true).map(|open| (open.ballot, open.tally.opened_at));
            let again = |(ballot, at): (Ballot, Time)| {
                at + if is_stale(&ballot) { self.fetch_grace() } else { self.patience() * 2 }
            };
            if newest.map(again).is_none_or(|at| self.cx.is_due(at)) {
                self.proposer.wants_muster = false;
                self.propose(round, term, true);
            }
        }
    }

    /// Until then, whoever asks for a ballot can expect the next wave's.
    fn wave_awaited_until(&self) -> Time {
        self.sealer.next_wave_at().map_or(Time::ZERO, |at| at + self.fetch_grace() * 3)
    }

    fn scan_ballot_at(&self, role: Role) -> Time {
        let saved = SCAN_BALLOT_EVERY * SCAN_BALLOTS_SAVED;
        let affordable_at = self.proposer.scans_paid_at.saturating_sub(saved);
        (self.proposer.proposed_at + self.scan_gap(role))
            .max(affordable_at.min(self.wave_awaited_until()))
    }

    /// A ballot for scans costs every voter a signature, and one liar can ask without end. It would
    /// also hold up a wave that is under way, whose own ballot will soon serve the scans.
    fn scan_gap(&self, role: Role) -> Duration {
        // But if the scans are waiting for the lead's open ballot, another may get through sooner.
        let (open, best) = (&self.proposer.open, self.chain.best.height());
        let is_blocking = role == Role::Lead && open.iter().any(|it| it.ballot.height() > best);
        let is_busy = !is_blocking && (self.sealer.is_mid_wave() || !open.is_empty());
        let reach_all = self.cx.time_to_reach_all();
        self.fetch_grace()
            + self.peers.pings.stall() * 4
            + if is_busy { reach_all } else { reach_all / 20 }
    }

    fn propose(&mut self, round: Round, term: u64, muster: bool) {
        let contents = self.lock.contents.clone();
        let (challenge, nonces) = self.proposer.nonces.draw(self.cx.nonce());
        if muster {
            self.proposer.nonces.draw_again();
        }
        let (view, weight) = (contents.hash, contents.view.weight());
        let (proposer, successor) = (self.cx.me, self.closing.successor);
        let ballot = Ballot { round, view, weight, challenge, term, proposer, successor };
        let seals = self.lock.seals.iter().map(Seal::name).collect();
        let roster = &self.cx.roster;
        let needed = if muster { roster.correct() } else { roster.quorum() };
        let tally = self.open_tally(term, Body::Propose { ballot, seals, muster }, needed);
        let open = &mut self.proposer.open;
        let alike: Vec<_> = (0..open.len()).filter(|at| open[*at].muster == muster).collect();
        if alike.len() >= OPEN_MAX {
            // An older ballot for the same view has had the most time to gather votes, so it stays.
            let is_outgrown = |at: &&usize| open[**at].ballot.height() < ballot.height();
            open.remove(*alike.iter().find(is_outgrown).unwrap_or(&alike[OPEN_MAX - 1]));
        }
        open.push(OpenBallot { ballot, muster, tally, contents, nonces });
        self.proposer.proposed_at = self.cx.now;
    }

    fn count_votes(&mut self) {
        let mut at = 0;
        while at < self.proposer.open.len() {
            let mut open = self.proposer.open.remove(at);
            if let Some(votes) = self.advance_tally(&mut open.tally) {
                self.conclude(open, votes, at);
                at = 0;
            } else {
                self.proposer.open.insert(at, open);
                at += 1;
            }
        }
    }

    /// `older` open ballots came before this one, and hold no nonce that it does not answer.
    fn conclude(&mut self, open: OpenBallot, votes: MultiSignature, older: usize) {
        let OpenBallot { ballot, muster, contents, nonces, .. } = open;
        let certificate = Certificate { ballot, votes };
        if !muster && ballot.successor.is_some() {
            self.closing.hand_over = Some((certificate, contents));
            return;
        }

        if muster {
            // The members that it lets vote have already passed over the open ballots.
            self.proposer.open.clear();
            self.proposer.nonces.draw_again();
        } else {
            self.proposer.open.drain(..older);
            self.proposer.nonces.note_answered(&nonces);
            self.lock.earlier.insert(contents.hash, contents);
            self.accept_certificate(self.cx.me, &certificate);
        }
        let role = self.role().unwrap_or(Role::Alone);
        self.announce(role, Some(Outcome { certificate, muster, nonces }));
    }

    fn announce(&mut self, role: Role, outcome: Option<Outcome>) {
        let notice = Notice {
            outcome,
            heard: self.peers.heard(self.cx.now),
            abstaining: self.peers.abstainers.heard(self.cx.now),
            evidence: self.peers.proofs.take_unannounced(),
        };
        self.call(self.term_as(role), Body::Notice(notice));
    }

    pub(crate) fn on_refusal(&mut self, from: NodeId, refusal: Refusal) {
        if self.proposer.open.is_empty() || !self.learn(from, &refusal.certificate) {
            return;
        }
        let round = refusal.round.min(self.chain.current_round());
        self.proposer.wanted_round = self.proposer.wanted_round.max(round);
        if !refusal.seals.is_empty() {
            self.join_later(from, refusal);
        }
    }
}
