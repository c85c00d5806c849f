//! What differs when the node is a light site or an observer, which holds only the slots that its
//! clients ask for.

use std::sync::Mutex;
use std::time::Duration;

use axum::http::StatusCode;
use stillframe_core::roster::FIRST_OBSERVER;
use stillframe_core::{RequestId, Roster, Time};
use tokio::time::{Instant, timeout};

use super::{Command, Handle, Inbox, Letter, Reply, Stopped};
use crate::chosen::{self, Chosen};
use crate::clock::since_boot;
use crate::failure::Failure;

/// What a [`Command::Choose`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Answer with [`Inbox::scanned`].
    Scan,
    /// Until it is cancelled, the views that acknowledge later updates must have the slots.
    Updates,
    /// Until it is cancelled, give every newer view of the slots to [`Inbox::advanced`].
    Watch,
    /// Until it is cancelled, a light site may be one entry ahead of its rate.
    Credit,
}

/// A refusal waits for word of a later roster for this much of its request's time.
const ROSTER_SHARE: f64 = 0.75;
/// An update is refused unless the gap leaves its round a fifth of its time, or this much.
const ROUND_TAKES: Duration = Duration::from_millis(500);

/// An idle light site polls this often anyway.
const POLL_GAP_MAX: Duration = Duration::from_secs(60);

/// A [`Command::Choose`] that lasts until this is dropped.
pub(crate) struct Interest(Handle, RequestId);

impl Drop for Interest {
    fn drop(&mut self) {
        self.0.0.send(Letter::Cancel(self.1)).ok();
    }
}

/// Spaces out the polls that come before refusals in one gap, since a client may try again at any pace, and the
/// link may be metered.
#[derive(Default)]
pub(super) struct Refusals(Mutex<Gap>);

#[derive(Default)]
struct Gap {
    first_refused_at: Time,
    poll_from: Time,
    ends_at: Time,
}

impl Refusals {
    /// For an update that comes `pause` too early. The time since the first refusal doubles from poll to
    /// poll, up to a limit.
    fn is_poll_due(&self, now: Time, pause: Duration) -> bool {
        let mut gap = self.0.lock().expect("nothing panics under this lock");
        if now >= gap.ends_at {
            (gap.first_refused_at, gap.poll_from) = (now, now);
        }
        gap.ends_at = now + pause;
        let is_due = now >= gap.poll_from;
        if is_due {
            gap.poll_from = now + POLL_GAP_MAX.min(now - gap.first_refused_at);
        }
        is_due
    }
}

impl Inbox {
    /// The roster lets this light site sign its next entry after `wait`.
    pub fn set_pause(&self, wait: Duration) {
        self.newest.send_if_modified(|newest| {
            newest.paused_until = since_boot() + wait;
            false
        });
    }
}

impl Handle {
    pub(crate) fn is_guest(&self) -> bool {
        self.0.is_guest
    }

    /// Has a guest fetch the chosen slots for `purpose`. A voter has them all anyway.
    pub(crate) async fn choose(
        &self,
        purpose: Purpose,
        chosen: &Chosen,
    ) -> Result<Option<Interest>, Stopped> {
        if !self.is_guest() {
            return Ok(None);
        }
        let command =
            |request| Command::Choose { request, purpose, slots: chosen.as_deref().cloned() };
        let request = self.ask(command, Reply::Scan).await?.unanswered.take();
        Ok(request.map(|request| Interest(self.clone(), request)))
    }

    /// Puts the roster to `check`, for a request that waits for `limit`, and returns what is left of that.
    /// The node may have missed a change, so it refuses only after a scan.
    pub(crate) async fn by_roster(
        &self,
        limit: Duration,
        check: impl Fn(&Roster) -> Result<(), Failure>,
    ) -> Result<Duration, Failure> {
        if check(&self.roster()).is_ok() {
            return Ok(limit);
        }
        let start = Instant::now();
        let unsure = |_| {
            let message = "this node's roster does not allow the request, and no quorum said in time \
                           whether there is a later one: `stillframe status` says why";
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message)
        };
        timeout(limit.mul_f64(ROSTER_SHARE), self.scan_of(&chosen::none()))
            .await
            .map_err(unsure)??;
        check(&self.roster()).map(|()| limit.saturating_sub(start.elapsed()))
    }

    pub(crate) fn check_length(&self, roster: &Roster, bytes: usize) -> Result<(), Failure> {
        let most = roster.limits(self.slot()).map(|_| roster.value_bytes_max(self.slot()));
        let kind = if roster.is_follower(self.slot()) { "follower" } else { "light site" };
        let Some(most) = most.filter(|most| bytes > *most) else { return Ok(()) };
        let message = format!(
            "the value has {bytes} bytes, and the roster allows this {kind} {most}: \
             `stillframe roster limit` changes that"
        );
        Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "value_too_large", message))
    }

    /// Waits for a roster that does not allow this light site so many bytes.
    pub(crate) async fn limit_below(&self, bytes: usize) {
        let mut rosters = self.0.roster.clone();
        rosters.wait_for(|it| self.check_length(it, bytes).is_err()).await.ok();
    }

    /// How long the roster's rate has this light site wait before its next entry.
    pub(crate) fn pause(&self) -> Duration {
        self.0.newest.borrow().paused_until.saturating_sub(since_boot())
    }

    /// Refuses an update of that many bytes, which waits for `limit`, if this node cannot save it.
    pub(crate) async fn check_limits(&self, bytes: usize, limit: Duration) -> Result<(), Failure> {
        let slot = self.slot();
        if !self.is_guest() {
            return Ok(());
        }
        if slot >= FIRST_OBSERVER {
            let message = "this node is an observer, and has no slot: send updates to a site";
            return Err(Failure::new(StatusCode::FORBIDDEN, "no_slot", message));
        }
        let start = Instant::now();
        self.by_roster(limit, |roster| self.check_length(roster, bytes)).await?;
        let (pause, latest) = (self.pause(), limit - ROUND_TAKES.min(limit / 5));
        if pause >= latest && self.0.refusals.is_poll_due(since_boot(), pause) {
            // A later roster may have cut the gap. The refusal is not final, so it needs no quorum.
            timeout(limit.mul_f64(ROSTER_SHARE), self.scan_of(&chosen::none())).await.ok();
        }
        let wait = self.pause();
        let newest = self.0.newest.borrow();
        if newest.evidence.iter().any(|proof| proof.0.entry.slot == slot) {
            let message = "this light site's key has signed two values for one seq, so the voters \
                           take no more from it: give the site a new key";
            return Err(Failure::new(StatusCode::FORBIDDEN, "equivocated", message));
        }
        if !wait.is_zero() && start.elapsed() + wait >= latest {
            let message = format!(
                "the roster lets this light site write again in {} ms, too late for the timeout: \
                 `stillframe roster limit` changes its rate",
                wait.as_millis()
            );
            return Err(Failure::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message));
        }
        Ok(())
    }

    /// Refuses what only a voter can do.
    pub(crate) fn check_votes(&self) -> Result<(), Failure> {
        let message = "this node does not vote: ask a voter";
        let refusal = || Failure::new(StatusCode::FORBIDDEN, "not_a_voter", message);
        if self.is_guest() { Err(refusal()) } else { Ok(()) }
    }
}
