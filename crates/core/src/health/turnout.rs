//! Finds the members that run, but cannot keep up with the rounds. It is only for operators.
//!
//! Such a member still answers pings and polls, and its own word of its trouble may be stuck in its
//! link. So a member counts only while a poll or a certificate shows a recent vote of its own.

use std::collections::VecDeque;

use super::{Health, Peer};
use crate::lattice::{Certificate, Round};
use crate::read::LOOK_EVERY;
use crate::timing::IDLE_AFTER;
use crate::{NodeId, Time};

/// A member is behind once it has not voted while this many looks each found a new round.
/// That takes 5 s at least, which is an operation's default timeout.
const LOOKS: usize = 21;
/// An answer is stale if the member had not voted while this many looks, before the poll, each found a new round.
const STALE_LOOKS: usize = 5;
/// A member is also behind once so many of its last 16 answers, about one a second, were stale, in several
/// spells. It stays so until that many on end were not.
const STALE_ANSWERS: u32 = 5;

#[derive(Default)]
pub(super) struct Turnout {
    /// The new rounds that the last looks found, and when, with the newest first.
    rounds: VecDeque<(Round, Time)>,
    /// When a round last ended, or was still waiting for votes.
    busy_at: Time,
}

impl Turnout {
    /// The member has answered a poll that was sent at `asked_at`, and had last voted in `round`.
    /// Its own tag must show that, or a liar could speak for it.
    pub fn note_answer(&self, peer: &mut Peer, round: Round, asked_at: Time) {
        peer.voted_in = peer.voted_in.max(round);
        let mut before = self.rounds.iter().skip_while(|(_, at)| *at > asked_at);
        if asked_at >= peer.judged_at + LOOK_EVERY * 3
            && let Some(&(older, _)) = before.nth(STALE_LOOKS - 1)
        {
            peer.stale = peer.stale << 1 | u16::from(peer.voted_in < older);
            peer.judged_at = asked_at;
            if peer.stale.trailing_zeros() >= STALE_ANSWERS {
                peer.stale = 0;
            }
        }
    }
}

impl Health {
    /// Call this at each look, with the highest certificate that the node has checked.
    pub fn look(&mut self, now: Time, best: &Certificate, is_round_open: bool) {
        let round = best.ballot.round;
        let is_new = self.turnout.rounds.front().is_none_or(|(newest, _)| *newest < round);
        if is_new || is_round_open {
            self.turnout.busy_at = now;
        }
        if is_new {
            for id in best.votes.signers.iter() {
                if let Some(peer) = self.peers.get_mut(id as usize) {
                    peer.voted_in = peer.voted_in.max(round);
                }
            }
            self.turnout.rounds.truncate(LOOKS - 1);
            self.turnout.rounds.push_front((round, now));
        }
    }

    pub fn is_behind(&self, id: NodeId, now: Time) -> bool {
        // With no rounds there is nothing to keep up with, and no way to show a repair.
        let is_busy = now < self.turnout.busy_at + IDLE_AFTER;
        let (peer, oldest) = (self.of(id), self.turnout.rounds.get(LOOKS - 1));
        let has_stopped = oldest.is_some_and(|(round, _)| peer.voted_in < *round);
        // One spell, as after a restart, ends with the next vote.
        let spells = (peer.stale & !(peer.stale << 1)).count_ones();
        is_busy && (has_stopped || (spells > 1 && peer.stale.count_ones() >= STALE_ANSWERS))
    }
}
