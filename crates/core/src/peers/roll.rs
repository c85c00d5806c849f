//! How long a quorum takes to answer, when it needs members that are much slower than the rest.
//!
//! `pings` follows the quicker peers, since liars may be most of any sample. A roll call pings every
//! voter and ends with a quorum's pongs, so f liars cannot make it outlast the correct voters'.

use std::time::Duration;

use rand_chacha::rand_core::Rng;

use super::pings::{ROUND_TRIP_MAX, SLOW_MARGIN};
use crate::lattice::{Height, Round};
use crate::members::Members;
use crate::{Message, Node, NodeId, Time};

/// A larger cluster cannot afford to have every node write to every other.
const VOTERS_MAX: usize = 36;

#[derive(Default)]
pub(crate) struct Roll {
    /// The number of the last call's pings, until a quorum has answered them.
    open: Option<u64>,
    called_at: Time,
    present: Members,
    /// What the last two calls took, or zero for one that was quick or found no quorum.
    took: [Duration; 2],
}

impl Roll {
    /// Zero unless it is long. One call alone may have met a handshake or a lost packet.
    pub fn round_trip(&self) -> Duration {
        self.took[0].min(self.took[1])
    }

    pub fn is_quorum_slow(&self) -> bool {
        !self.round_trip().is_zero()
    }
}

impl Node {
    /// Whether to spend messages on saving hops. Any quorum is slow to a node that is slow itself, but
    /// certificates hold its vote only if the others need it.
    pub(crate) fn goes_direct(&self) -> bool {
        self.peers.roll.is_quorum_slow()
            && self.chain.best.votes.signers.contains(self.cx.me)
            && !self.peers.pings.is_strained()
    }

    pub(super) fn advance_roll(&mut self) {
        // A node that is far from all is slow to lose patience.
        let is_far = self.peers.pings.far > self.cx.tuning.patience_min;
        if self.may_lack_news() || is_far || !self.peers.roll.took[0].is_zero() {
            self.call_roll_if_due();
        }
    }

    pub(crate) fn call_roll_if_due(&mut self) {
        let roll = &mut self.peers.roll;
        let is_due = self.cx.now > roll.called_at + ROUND_TRIP_MAX;
        if self.sources.is_skipping() {
            // Its link is full, and the pongs would show only that.
            *roll = Roll::default();
        } else if is_due && self.cx.roster.voters().len() <= VOTERS_MAX {
            if roll.open.is_some() {
                roll.took = Default::default();
            }
            self.call_roll();
        }
    }

    fn call_roll(&mut self) {
        let (roll, number) = (&mut self.peers.roll, self.cx.rng.next_u64());
        (roll.open, roll.called_at, roll.present) = (Some(number), self.cx.now, Members::default());
        // A node that is behind would otherwise get a certificate from each.
        let above = Height { round: Round::MAX, ..Height::default() };
        self.cx.send_all(self.cx.roster.voters().iter().collect(), Message::Ping { number, above });
    }

    pub(super) fn note_roll_answer(&mut self, from: NodeId, number: u64) {
        let (roll, roster) = (&mut self.peers.roll, &self.cx.roster);
        let took = self.cx.now.saturating_sub(roll.called_at);
        if roll.open != Some(number) || took > ROUND_TRIP_MAX || !roster.voters().contains(from) {
            return;
        }
        roll.present.insert(from);
        if roll.present.len() == roster.quorum() {
            roll.open = None;
            let usual = self.peers.round_trip.min(self.cx.tuning.patience_min) + SLOW_MARGIN;
            roll.took = [if took > usual { took } else { Duration::ZERO }, roll.took[0]];
            if took > usual && !roll.is_quorum_slow() {
                self.call_roll();
            }
        }
    }
}
