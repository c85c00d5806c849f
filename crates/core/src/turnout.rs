//! Finds the members that run, but cannot keep up with the rounds. It is only for operators.
//!
//! Such a member still answers pings and polls, and its own word of its trouble may be stuck in its
//! link. So a member counts only while a poll or a certificate shows a recent vote of its own.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lattice::{Certificate, Round};
use crate::{NodeId, Time};

/// A member is behind once it has not voted while this many looks each found a new round.
/// That takes 5 s at least, which is an operation's default timeout.
const LOOKS: usize = 21;
/// With no round for this long there is nothing to keep up with, and no way to show a repair.
const IDLE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Turnout {
    /// The highest round in which each slot's member is known to have voted.
    voted_in: Vec<Round>,
    /// The new rounds that the last looks found, with the newest first.
    rounds: VecDeque<Round>,
    /// When a round last ended, or was still waiting for votes.
    busy_at: Time,
}

impl Turnout {
    pub fn new(slots: usize) -> Self {
        Self { voted_in: vec![0; slots], ..Self::default() }
    }

    /// The member's own tag or signature must show the vote, or a liar could speak for it.
    pub fn note_vote(&mut self, id: NodeId, round: Round) {
        let voted_in = &mut self.voted_in[usize::from(id)];
        *voted_in = round.max(*voted_in);
    }

    /// Call this at each look, with the highest certificate that the node has checked.
    pub fn look(&mut self, now: Time, best: &Certificate, is_round_open: bool) {
        let round = best.ballot.round;
        let is_new = self.rounds.front().is_none_or(|newest| *newest < round);
        if is_new || is_round_open {
            self.busy_at = now;
        }
        if is_new {
            best.votes.signers.iter().for_each(|id| self.note_vote(id, round));
            self.rounds.truncate(LOOKS - 1);
            self.rounds.push_front(round);
        }
    }

    pub fn is_behind(&self, id: NodeId, now: Time) -> bool {
        let is_busy = now < self.busy_at + IDLE_AFTER;
        let oldest = self.rounds.get(LOOKS - 1);
        is_busy && oldest.is_some_and(|round| self.voted_in[usize::from(id)] < *round)
    }
}
