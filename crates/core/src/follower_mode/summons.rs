//! What tells a voter that is away that a quorum needs it: its peers' calls, unless the fleet is only starting.

use std::time::Duration;

use super::STARVED_FOR;
use crate::base::Base;
use crate::members::Members;
use crate::{NodeId, Roster, Time};

/// Callers repeat a call more often than this.
const CALL_HOLDS_FOR: Duration = STARVED_FOR.saturating_mul(2);

/// How much longer than a small fleet's a round may take in this one, though it lacks no voter.
pub(super) fn slack(roster: &Roster) -> Duration {
    STARVED_FOR * (roster.voters().len() / 200) as u32
}

#[derive(Default)]
pub(super) struct Summons {
    /// Those that have said that the open round cannot end without it, and when the first and the last did.
    callers: Members,
    first_at: Time,
    pub called_at: Option<Time>,
    /// Since when they have been more than may lie.
    pub needed_at: Option<Time>,
    /// Since its own start: those that have shown that they run, those whose answers count, and when either last grew.
    met: Members,
    able: Members,
    met_at: Time,
}

impl Summons {
    pub fn note_call(&mut self, base: &Base, from: NodeId) {
        let (now, roster) = (base.cx.now, &base.cx.roster);
        if now < self.starting_until(base) {
            return;
        }
        self.called_at.is_some_and(|at| now > at + CALL_HOLDS_FOR).then(|| self.note_round());
        self.callers.is_empty().then(|| self.first_at = now);
        self.callers.insert(from);
        self.called_at = Some(now);
        if self.callers.len() > roster.voters().len() - roster.quorum() {
            self.needed_at.get_or_insert(now);
        }
    }

    pub fn note_round(&mut self) {
        self.callers = Members::default();
    }

    /// `from` has asked or answered the question of a start. `is_able`: it can vote, and is in the rounds.
    pub fn note_start(&mut self, now: Time, from: NodeId, is_able: bool) {
        if !self.met.contains(from) || is_able && !self.able.contains(from) {
            self.met_at = now;
        }
        self.met.insert(from);
        self.able.extend(is_able.then_some(from));
    }

    /// Until then the fleet may only be starting. Its first voters call for want of the rest, and have no view to give.
    /// Once a quorum of others is able, their first rounds are still slow.
    pub fn starting_until(&self, base: &Base) -> Time {
        if self.met.is_empty() || base.kernel.has_settled(base.cx.now) {
            return Time::ZERO;
        }
        let has_quorum = self.able.len() >= base.cx.roster.quorum();
        self.met_at + STARVED_FOR + slack(&base.cx.roster) * if has_quorum { 3 } else { 1 }
    }

    /// Whether the feed bears out even one caller, by showing no new round. The others may not reach this node.
    pub fn is_borne_out(&self, base: &mut Base) -> bool {
        let (round_at, slack) = (base.pace.round_at, slack(&base.cx.roster));
        self.called_at.is_some_and(|at| at > round_at && base.cx.now < at + CALL_HOLDS_FOR)
            && base.cx.is_due((round_at + STARVED_FOR).max(self.first_at + slack))
    }
}
