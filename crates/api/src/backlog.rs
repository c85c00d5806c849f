//! Counts the time for which a call lay unread towards its timeout, and sheds calls while the server cannot catch up.
//!
//! A node that is short of processor time reads requests seconds after they came. Served in full, they would keep it
//! that far behind, and all end late. So a call that has lost half of its time is refused. As in CoDel, only a
//! queue that **stands** counts: the calls that a mere pause leaves behind are all served, if they have time left.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use stillframe_core::Time;

use crate::clock::since_boot;
use crate::failure::Failure;

/// A machine that is only busy reads every request sooner.
pub(crate) const LATE_AFTER: Duration = Duration::from_millis(500);

/// When the first and the last late request were read, of those that each came before the one before was read.
#[derive(Clone, Default)]
pub(crate) struct Backlog(Arc<Mutex<(Time, Time)>>);

/// When a request came.
#[derive(Clone)]
pub(crate) struct Arrival(Backlog, Time);

impl Arrival {
    /// Call this as the request is taken up. Once read, it may still have waited behind all others of its connection.
    pub fn wait(self) -> Wait {
        let now = since_boot();
        self.0.note(now, now.saturating_sub(self.1))
    }
}

/// How a request has waited to be read. By default, it has not.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wait {
    unread_for: Duration,
    /// Whether it came when the server was already working that queue off.
    is_queue_standing: bool,
}

impl Backlog {
    pub fn arrival(&self, came_at: Time) -> Arrival {
        Arrival(self.clone(), came_at)
    }

    fn note(&self, now: Time, unread_for: Duration) -> Wait {
        if unread_for < LATE_AFTER {
            return Wait::default();
        }
        let (first_at, last_at) = &mut *self.0.lock().expect("nothing panics under this lock");
        let came_at = now.saturating_sub(unread_for);
        if came_at > std::mem::replace(last_at, now) {
            *first_at = now;
        }
        Wait { unread_for, is_queue_standing: came_at > *first_at }
    }
}

impl Wait {
    /// What is left of the call's `limit`, unless it is refused.
    pub fn time_left(self, limit: Duration) -> Result<Duration, Failure> {
        let most = if self.is_queue_standing { limit / 2 } else { limit };
        if self.unread_for.is_zero() || self.unread_for < most {
            return Ok(limit - self.unread_for);
        }
        let message = format!(
            "the node was too busy to read the call for {:?}, and has refused it with no effect: \
             give it more processor time, or fewer calls",
            self.unread_for
        );
        Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds left to each request that comes and is read at those times.
    fn left<const N: usize>(requests: [(u64, u64); N]) -> [Option<u128>; N] {
        let (backlog, ms) = (Backlog::default(), Duration::from_millis);
        requests.map(|(came_at, read_at)| {
            let wait = backlog.note(ms(read_at), ms(read_at - came_at));
            Some(wait.time_left(ms(5000)).ok()?.as_millis())
        })
    }

    #[test]
    fn after_each_pause_every_call_is_served_in_the_time_that_it_has_left() {
        let pauses = [(1000, 7000), (3000, 7001), (6900, 7002), (7100, 11_100), (8000, 11_101)];
        let expected = [None, Some(999), Some(5000), Some(1000), Some(1899)];
        assert_eq!(left(pauses), expected);
    }

    #[test]
    fn a_standing_queue_sheds_calls_that_have_lost_half_their_time_until_it_has_drained() {
        let requests = [(1000, 2000), (1900, 2800), (2700, 4200), (4000, 7000), (7000, 7100)];
        assert_eq!(left(requests), [Some(4000), Some(4100), Some(3500), None, Some(5000)]);
    }
}
