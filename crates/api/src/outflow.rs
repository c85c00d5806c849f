//! The line in which one connection's views wait to be sent. `journal/late-scans.md` has the reasons.
//!
//! Views that share a link all end late, so only a few are sent at a time. The newest scan goes first:
//! its caller has the most time left, and lacks the fewest values. One that has waited too long is
//! refused, so no view is begun just before its caller gives up.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::failure::Failure;

/// How many views are sent at a time, not counting those that have stalled.
const MOVING_MAX: usize = 4;
/// How many are with those, so that a burst of them stays under the caps on memory.
const SENDING_MAX: usize = 32;
/// A view of which nothing has been taken for this long holds up no other.
const STALLED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct Outflow(Arc<Mutex<Line>>);

/// Views are numbered as they come.
#[derive(Default)]
struct Line {
    next_number: u64,
    waiting: BTreeMap<u64, Arc<Notify>>,
    /// When each last moved.
    sending: HashMap<u64, Instant>,
}

/// A view's place in the line, until it has been sent.
pub(crate) struct Place {
    outflow: Outflow,
    number: u64,
}

impl Line {
    /// Lets in the newest views that wait, while there is room.
    fn advance(&mut self) {
        let now = Instant::now();
        let is_moving = |moved_at: &&Instant| now < **moved_at + STALLED_AFTER;
        while self.sending.len() < SENDING_MAX
            && self.sending.values().filter(is_moving).count() < MOVING_MAX
            && let Some((number, waiter)) = self.waiting.pop_last()
        {
            self.sending.insert(number, now);
            waiter.notify_one();
        }
    }
}

impl Outflow {
    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Waits until the connection can take one more view.
    pub async fn join(self) -> Place {
        let waiter = Arc::new(Notify::new());
        let number = {
            let mut line = self.line();
            let number = line.next_number;
            line.next_number += 1;
            line.waiting.insert(number, waiter.clone());
            line.advance();
            number
        };
        let place = Place { outflow: self, number };
        // Nothing tells of a view that stalls.
        while timeout(STALLED_AFTER / 2, waiter.notified()).await.is_err() {
            place.outflow.line().advance();
        }
        place
    }

    /// The same, for a scan that has that deadline. It keeps half of its time for the sending.
    pub async fn join_by(self, deadline: Instant) -> Result<Place, Failure> {
        let patience = deadline.saturating_duration_since(Instant::now()) / 2;
        timeout(patience, self.join()).await.map_err(|_| {
            let message = "this connection has asked for more views than can be sent in time: scan \
                           less often, or choose fewer slots";
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        })
    }
}

impl Place {
    /// Notes that the connection has taken a part of the view.
    pub fn note_progress(&self) {
        self.outflow.line().sending.insert(self.number, Instant::now());
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut line = self.outflow.line();
        line.waiting.remove(&self.number);
        line.sending.remove(&self.number);
        line.advance();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    async fn filled(outflow: &Outflow) -> Vec<Place> {
        join_all((0..MOVING_MAX).map(|_| outflow.clone().join())).await
    }

    #[tokio::test(start_paused = true)]
    async fn the_newest_view_goes_first_and_one_that_is_left_is_refused_with_time_to_spare() {
        let (outflow, start) = (Outflow::default(), Instant::now());
        let (mut sending, deadline) = (filled(&outflow).await, start + Duration::from_secs(8));
        let waits = join_all((0..2).map(|_| outflow.clone().join_by(deadline)));
        let link = async {
            sending.pop();
            let other = outflow.clone();
            loop {
                // The newest is being sent too.
                other.line().sending.values_mut().for_each(|it| *it = Instant::now());
                sleep(STALLED_AFTER / 4).await;
            }
        };
        let places = tokio::select! { biased; it = waits => it, never = link => never };
        assert_eq!(Vec::from_iter(places.iter().map(Result::is_ok)), [false, true]);
        assert_eq!(start.elapsed().as_secs(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn views_that_have_stalled_hold_up_no_other_until_too_many_have() {
        let (outflow, mut stalled) = (Outflow::default(), Vec::new());
        while stalled.len() < SENDING_MAX {
            stalled.extend(timeout(STALLED_AFTER * 2, filled(&outflow)).await.unwrap());
        }
        assert!(timeout(STALLED_AFTER * 60, outflow.clone().join()).await.is_err());
        drop(stalled);
        assert!(outflow.line().waiting.is_empty() && outflow.line().sending.is_empty());
    }
}
