//! Keeps the queue for a connection's streams short.
//!
//! Requests beyond those that a node takes at a time wait in the client, oldest first. If that queue grew
//! until they timed out, each would be sent just before its caller gives up.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tokio::time::Instant;

/// How many requests a node takes on one connection.
const STREAMS: usize = 1024;
/// A call joins no queue that has taken this part of its time. An update passes the queue twice.
const WAIT_DIVISOR: u32 = 5;

/// When each request that has no answer yet was made, in that order.
#[derive(Default)]
pub(crate) struct Unanswered(Mutex<BTreeMap<u64, Instant>>);

/// A request's entry, until it is dropped.
pub(crate) struct Entry<'a>(&'a Unanswered, u64);

impl Unanswered {
    fn all(&self) -> MutexGuard<'_, BTreeMap<u64, Instant>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Whether a call with that `deadline` would wait too long for a stream.
    pub fn is_too_long_for(&self, deadline: Instant) -> bool {
        let (all, now) = (self.all(), Instant::now());
        let first_waiting = (all.len() > STREAMS).then(|| all.values().nth(STREAMS)).flatten();
        first_waiting.is_some_and(|made| now - *made > (deadline - now) / WAIT_DIVISOR)
    }

    pub fn add(&self) -> Entry<'_> {
        let mut all = self.all();
        let number = all.last_key_value().map_or(0, |(last, _)| last + 1);
        all.insert(number, Instant::now());
        Entry(self, number)
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.all().remove(&self.1);
    }
}
