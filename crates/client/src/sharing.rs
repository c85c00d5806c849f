//! Limits how many scans are at the node, and yet builds no backlog.
//!
//! Each scan that is out is sent every value that has changed since the last one ended. So scans that
//! pile up after a pause would cost ever more, and stay late. But a scan that is sent after a call began
//! is fresh enough for that call, and carries its floors. So when a place is free, the newest call that
//! waits takes it, and the earlier ones share its view. python/src/stillframe/_lanes.py does the same.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::{Error, View};

/// With only one, each call that overlaps another would have to wait for it.
const SCANS_MAX: usize = 2;

/// The calls of one client, by what they ask for.
#[derive(Default)]
pub(crate) struct Sharing {
    next_number: AtomicU64,
    groups: Mutex<HashMap<String, Group>>,
}

/// Calls of which a later one can answer for an earlier one, by their rising numbers.
#[derive(Default)]
struct Group {
    /// Each gets a later call's view, or `None` for a place.
    waiting: BTreeMap<u64, oneshot::Sender<Option<Arc<View>>>>,
    sent: BTreeSet<u64>,
    /// When the node last said why it could not serve one, and what it said.
    refusal: Option<(Instant, u16, String, String)>,
}

impl Group {
    /// Gives a place to the newest call, unless a later one is out and may yet answer for it.
    fn admit(&mut self) {
        if self.sent.len() < SCANS_MAX
            && let Some(newest) = self.waiting.last_entry()
            && Some(newest.key()) > self.sent.last()
        {
            let (number, call) = newest.remove_entry();
            self.sent.insert(number);
            call.send(None).ok();
        }
    }
}

/// A call's membership of its group.
struct Call<'a> {
    sharing: &'a Sharing,
    question: String,
    number: u64,
}

impl Call<'_> {
    fn with_group<T>(&self, act: impl FnOnce(&mut Group) -> T) -> Option<T> {
        self.sharing.groups().get_mut(&self.question).map(act)
    }

    /// Passes on the view to the earlier calls that wait. A failure may be this call's own.
    fn end(&self, outcome: Result<View, Error>) -> Result<View, Error> {
        if let Err(Error::Refused { status, code, message }) = &outcome {
            let refusal = (Instant::now(), *status, code.clone(), message.clone());
            self.with_group(|group| group.refusal = Some(refusal));
        }
        let view = Arc::new(outcome?);
        self.with_group(|group| {
            let later = group.waiting.split_off(&self.number);
            for earlier in std::mem::replace(&mut group.waiting, later).into_values() {
                earlier.send(Some(view.clone())).ok();
            }
        });
        Ok(Arc::unwrap_or_clone(view))
    }

    /// Why the node has refused another call since that time. It says more than a bare timeout does.
    fn refusal_since(&self, time: Instant) -> Option<Error> {
        let (at, status, code, message) = self.with_group(|group| group.refusal.clone())??;
        (at >= time).then_some(Error::Refused { status, code, message })
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut groups = self.sharing.groups();
        let Some(group) = groups.get_mut(&self.question) else { return };
        group.waiting.remove(&self.number);
        group.sent.remove(&self.number);
        group.admit();
        if group.waiting.is_empty() && group.sent.is_empty() {
            groups.remove(&self.question);
        }
    }
}

impl Sharing {
    fn groups(&self) -> MutexGuard<'_, HashMap<String, Group>> {
        self.groups.lock().expect("nothing panics under this lock")
    }

    /// The view of `scan`, or that of a later call with the same `question`. `None` if neither a place nor
    /// such a view came within the `timeout`. `scan` is given the time that is left.
    ///
    /// Other calls wait for this one, so it must go on being polled.
    pub async fn run<F: Future<Output = Result<View, Error>>>(
        &self,
        question: String,
        timeout: Duration,
        scan: impl FnOnce(Duration) -> F,
    ) -> Option<Result<View, Error>> {
        let ((sender, turn), began) = (oneshot::channel(), Instant::now());
        let call = {
            let mut groups = self.groups();
            let group = groups.entry(question.clone()).or_default();
            let number = self.next_number.fetch_add(1, Ordering::Relaxed);
            group.waiting.insert(number, sender);
            group.admit();
            Call { sharing: self, question, number }
        };
        let has_waited = turn.is_empty();
        let left = || if has_waited { timeout.saturating_sub(began.elapsed()) } else { timeout };
        match timeout_at(began + timeout, turn).await {
            Ok(Ok(Some(view))) => Some(Ok(Arc::unwrap_or_clone(view))),
            Ok(Ok(None)) => Some(call.end(scan(left()).await).map_err(|error| match error {
                Error::TimedOut(_) => call.refusal_since(began).unwrap_or(error),
                _ => error,
            })),
            _ => call.refusal_since(began).map(Err),
        }
    }
}
