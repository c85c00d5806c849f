//! What polls and certificates show of each voter: whether it is there, can vote, keeps up, and is slow.
//!
//! The read path fills the table, and the rest of the node reads it. No answer rests on it.

mod census;
mod turnout;

use std::time::Duration;

use self::census::{Census, Marks};
use self::turnout::Turnout;
use crate::context::Context;
use crate::lattice::Round;
use crate::members::Members;
use crate::timing::{CALL_TIMEOUT, CHECK_EVERY, fits};
use crate::{NodeId, Roster, Time};

/// A member or a quorum counts as heard for this long, besides a few round trips.
pub(crate) const HEARD_WITHIN: Duration = Duration::from_millis(2500);
/// One that has been silent for this long is down, whatever the round trips. Pongs may have waited out a pause.
pub(crate) const SILENCE_MAX: Duration = Duration::from_millis(4500);

const _: () = {
    // One census that is lost makes no member absent.
    assert!(fits(2, CHECK_EVERY, HEARD_WITHIN));
    // A call that times out can say that the quorum is lost.
    assert!(fits(1, HEARD_WITHIN, SILENCE_MAX) && fits(1, SILENCE_MAX, CALL_TIMEOUT));
};

/// A time that holds so many censuses, though the last be late.
fn time_for_censuses(count: u32) -> Duration {
    CHECK_EVERY * count + CHECK_EVERY / 2
}

#[derive(Clone, Default)]
pub(crate) struct Peer {
    /// When it last answered a poll.
    pub heard_at: Option<Time>,
    /// When the newest poll that it answered was sent. It was alive after that.
    pub asked_at: Option<Time>,
    /// When a certificate last showed its vote, while a poll's word was that it could not vote.
    pub voted_at: Option<Time>,
    /// Until then it counts as able to vote, whatever a hub says.
    able_until: Time,
    /// The highest round in which it is known to have voted.
    voted_in: Round,
    /// A bit for each answer that was stale, with the newest lowest, and when the last was asked for.
    stale: u16,
    judged_at: Time,
    /// The censuses that it missed, and those in which its vote lagged.
    misses: Marks,
    lags: Marks,
}

#[derive(Default)]
pub(crate) struct Health {
    /// By id, up to the last voter's.
    peers: Vec<Peer>,
    /// Those that have said that they cannot vote.
    pub abstaining: Members,
    /// When the newest poll that asks for every voter's answer was sent.
    pub polled_at: Time,
    census: Census,
    turnout: Turnout,
}

impl Health {
    pub fn new(roster: &Roster) -> Self {
        let count = roster.voters().iter().last().map_or(0, |last| last as usize + 1);
        Self { peers: vec![Peer::default(); count], ..Self::default() }
    }

    /// Nothing is known of a member that is no voter.
    pub fn of(&self, id: NodeId) -> Peer {
        self.peers.get(id as usize).cloned().unwrap_or_default()
    }

    /// `hub` has brought the tags of the voters `heard`, each with the round of its last vote, and says
    /// that the `abstaining` cannot vote.
    pub fn note_answers(
        &mut self,
        cx: &Context,
        (hub, sent_at): (NodeId, Time),
        heard: &[(NodeId, Round)],
        abstaining: &[NodeId],
    ) {
        for &(id, round) in heard {
            let Some(peer) = self.peers.get_mut(id as usize) else { continue };
            self.turnout.note_answer(peer, round, sent_at);
            peer.note_heard(sent_at, cx.now);
            if !abstaining.contains(&id) {
                // Another hub's word that it abstains does not count until the next census is over.
                peer.able_until = cx.now + time_for_censuses(1);
                self.abstaining.remove(id);
            }
        }
        for &id in abstaining {
            let Some(peer) = self.peers.get_mut(id as usize) else { continue };
            if hub == cx.me || cx.now >= peer.able_until {
                peer.note_heard(sent_at, cx.now);
                self.abstaining.insert(id);
            }
        }
    }

    /// The best certificate has these `signers`, and came `at` that time, if in this life.
    pub fn note_signers(&mut self, signers: &Members, at: Option<Time>) {
        for id in self.abstaining.iter().filter(|id| signers.contains(*id)) {
            self.peers[id as usize].voted_at = at;
        }
    }

    /// A vote that came after the last poll's word outweighs it, even once a certificate lacks the voter.
    pub fn abstains(&self, id: NodeId) -> bool {
        let peer = self.of(id);
        self.abstaining.contains(id) && peer.voted_at < peer.heard_at
    }

    /// Whether a poll has found it able to vote within `silence`.
    pub fn is_present(&self, id: NodeId, now: Time, silence: Duration) -> bool {
        self.of(id).heard_at.is_some_and(|at| now < at + silence) && !self.abstaining.contains(id)
    }
}

impl Peer {
    fn note_heard(&mut self, sent_at: Time, now: Time) {
        (self.heard_at, self.asked_at) = (Some(now), self.asked_at.max(Some(sent_at)));
    }
}
