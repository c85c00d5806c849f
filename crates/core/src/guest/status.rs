//! A guest's account of itself. It polls rarely while idle, so it polls when it is asked for one.

use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::DATE_HOLDS_FOR;

use super::{ENTRIES_SAVED, Guest, SCANS, UPDATES};
use crate::io::Standing;
use crate::stall::Wait;
use crate::{Salvage, Snapshot, Status, Time};

const RECENT_MIN: Duration = Duration::from_secs(1);
/// The longest that a guest's status waits for a poll. It stays within a call's default timeout.
pub const STATUS_POLL_MAX: Duration = Duration::from_secs(4);

impl Guest {
    /// Notes that the poll which began at `began_at` has just been served.
    pub(super) fn date_status(&mut self, now: Time, began_at: Option<Time>) {
        if let Some(at) = began_at.filter(|_| began_at > self.served_at) {
            (self.served_at, self.poll_took) = (began_at, now.saturating_sub(at));
        }
    }

    /// A status rests on a poll that began at most this long ago, or waits as long for a new one.
    /// It follows the last poll, since on a far link every one would otherwise count as late.
    fn recent(&self) -> Duration {
        (self.poll_took * 2).clamp(RECENT_MIN, STATUS_POLL_MAX)
    }

    /// Has a poll begin unless one was served just now. Returns until when [`Guest::status`] is worth
    /// waiting for, which is sooner once that poll has been served.
    pub fn refresh_status(&mut self, now: Time) -> Time {
        let open_since = self.polling_since();
        if self.is_retired || self.served_at.is_some_and(|at| now < at + self.recent()) {
            return now;
        }
        self.wants_poll |= open_since.is_none();
        self.rests_until = now;
        open_since.unwrap_or(now) + self.recent()
    }

    fn polling_since(&self) -> Option<Time> {
        let asked_at = self.jobs[SCANS].as_ref().map(|job| job.began_at);
        self.follower.as_ref().map_or(asked_at, |it| it.polling_since())
    }

    /// How long it is until the roster's rate allows this light site another entry.
    pub fn pause(&self, now: Time) -> Duration {
        let saved = self.roster().light_gap(self.me).unwrap_or_default() * ENTRIES_SAVED;
        self.entries.ready_at(saved).saturating_sub(now)
    }

    /// The roster of a gateway that did not know this guest's key, if none has served it since.
    pub fn unlisted_in(&self) -> Option<u32> {
        self.links.unlisted_in
    }

    /// Between an idle guest's polls, the last one stands.
    fn has_quorum(&self, now: Time) -> bool {
        let since = self.unserved_since.or(self.polling_since());
        let is_late = since.is_some_and(|at| now >= at + self.recent());
        self.served_at.is_some_and(|at| now < at + DATE_HOLDS_FOR || !is_late)
    }

    /// The waits of all its updates add up, since each client may give up before the site counts as stalled.
    pub(super) fn wait_by(&self, now: Time) -> Wait {
        let ((mut wait, since), is_waiting) = (self.stall.clone(), self.jobs[UPDATES].is_some());
        let work = self.follower.as_ref().map_or((is_waiting, self.errands_met), |it| it.work());
        wait.note(now, now.saturating_sub(since), self.has_quorum(now), work);
        wait
    }

    /// A guest does not know how the voters are. Its `lead` is its upstream, or else its gateway.
    pub fn status(&self, now: Time) -> Status {
        let quorum_heard_ago = self.served_at.map(|at| now.saturating_sub(at));
        let (has_quorum, stalled) = (self.has_quorum(now), self.wait_by(now).is_stalled());
        let has_caught_up =
            self.served_at.is_some() && (self.has_rejoined || self.kernel.own_slot().is_empty());
        let empty = || Arc::new(Snapshot::genesis(self.roster()));
        let whole = self.kernel.highest().filter(|it| it.part.is_none() && !it.is_confirmed_only());
        Status {
            standing: if has_caught_up { Standing::Voting } else { Standing::CatchingUp },
            settling: false,
            is_copy: false,
            round: self.kernel.height().round,
            snapshot: self.kernel.shown().cloned().unwrap_or_else(empty),
            salvage: whole.cloned().map(Salvage::from).unwrap_or_default(),
            lead: self.upstream().or(self.links.gateway()).unwrap_or_default(),
            quorum_heard_ago,
            ready: has_caught_up && has_quorum && !stalled && !self.is_retired,
            stalled,
            disk_hangs: false,
            served_past_end: None,
            unheard: Vec::new(),
            silences: Vec::new(),
            not_voting: Vec::new(),
            quick: Default::default(),
            slow: Vec::new(),
            equivocations: self.kernel.equivocations().values().copied().collect(),
            shunned: Vec::new(),
            unread: Vec::new(),
            round_trip: Duration::ZERO,
        }
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::Roster;
    use crate::crypto::SecretKeys;
    use crate::message::guest::Errand;
    use crate::roster::{GuestEdit, Limits};

    #[test]
    fn the_waits_of_updates_that_were_given_up_add_up_to_a_stall() {
        let keys = SecretKeys::stand_in(4, 0);
        let admit = GuestEdit::Admit(vec![(&keys.public()).into()], Some(Limits::default()));
        let roster = Roster::stand_in_with(4, 1, vec![admit]).0;
        let mut guest = Guest::new(roster.into(), 4, keys, [0; 32]);
        let stalls = [0, 3].map(|second| {
            let [began, given_up] = [second, second + 3].map(Time::from_secs);
            guest.served_at = Some(began);
            guest.advance(began);
            guest.begin(began, Errand::Reach(9), None);
            guest.advance(given_up);
            let status = guest.status(given_up);
            guest.finish(given_up, UPDATES, None);
            status.stalled
        });
        assert_eq!(stalls, [false, true]);
    }
}
