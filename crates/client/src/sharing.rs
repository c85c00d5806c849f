//! Limits how many scans of large views are at the node, and yet builds no backlog.
//!
//! Each scan that is out is sent every value that has changed since the last one ended. So scans that
//! pile up after a pause would cost ever more, and stay late. But a scan that is sent after a call began
//! is fresh enough for that call, and carries its floors. So when a place is free, the newest call that
//! waits takes it, and the earlier ones share its view. python/src/stillframe/_lanes.py does the same.
//!
//! The scans that have the places may be slow, stuck or too hasty to succeed. So no call waits for long
//! unless a later one, with at least its time, is out.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::{Error, View};

/// With only one, each call that overlaps another would have to wait for it.
const SCANS_MAX: usize = 2;
/// A node sends a smaller view whole, so it costs no more when it is late.
const VIEW_BYTES_MIN: usize = 48 << 10;
/// A call waits for a place for this part of its timeout, or for [`PATIENCE_MAX`].
const PATIENCE_DIVISOR: u32 = 5;
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// Past this, it forgets which questions have large views.
const QUESTIONS_MAX: usize = 64;

/// The calls of one client.
#[derive(Default)]
pub(crate) struct Sharing(Mutex<Calls>);

#[derive(Default)]
struct Calls {
    next_number: u64,
    /// By what they ask for.
    groups: HashMap<String, Group>,
    /// The questions whose last view was large.
    large: HashSet<String>,
}

/// Calls of which a later one can answer for an earlier one, by their rising numbers.
#[derive(Default)]
struct Group {
    waiting: BTreeMap<u64, Waiting>,
    /// Each with its deadline.
    sent: BTreeMap<u64, Instant>,
    /// When the node last said why it could not serve one, and what it said.
    refusal: Option<(Instant, u16, String, String)>,
}

struct Waiting {
    /// It gets a later call's view, or `None` for a place.
    turn: oneshot::Sender<Option<Arc<View>>>,
    deadline: Instant,
}

impl Group {
    fn send(&mut self, number: u64) {
        if let Some(Waiting { turn, deadline }) = self.waiting.remove(&number) {
            self.sent.insert(number, deadline);
            turn.send(None).ok();
        }
    }

    /// Gives a place to the newest call, unless a later one is out and may yet answer for it.
    fn admit(&mut self, is_large: bool) {
        let newest = self.waiting.keys().next_back().copied();
        if (self.sent.len() < SCANS_MAX || !is_large)
            && newest > self.sent.keys().next_back().copied()
        {
            newest.into_iter().for_each(|it| self.send(it));
        }
    }

    /// Sends the call, or a later one with at least its time, unless such a one is out.
    fn insist(&mut self, number: u64) {
        let Some(own) = self.waiting.get(&number).map(|it| it.deadline) else { return };
        if !self.sent.range(number..).any(|(_, deadline)| *deadline >= own) {
            let newest = self.waiting.last_key_value().filter(|(_, it)| it.deadline >= own);
            self.send(newest.map_or(number, |(newest, _)| *newest));
        }
    }
}

/// A call's membership of its group.
struct Call<'a> {
    sharing: &'a Sharing,
    question: String,
    number: u64,
    began: Instant,
}

impl Call<'_> {
    fn with_group<T>(&self, act: impl FnOnce(&mut Group) -> T) -> Option<T> {
        self.sharing.calls().groups.get_mut(&self.question).map(act)
    }

    /// Passes on the view to the earlier calls that wait. A failure may be this call's own.
    fn end(&self, outcome: Result<View, Error>) -> Result<View, Error> {
        let view = match outcome {
            Ok(view) => Arc::new(view),
            Err(Error::Refused { status, code, message }) => {
                let refusal = (Instant::now(), status, code.clone(), message.clone());
                self.with_group(|group| group.refusal = Some(refusal));
                return Err(Error::Refused { status, code, message });
            }
            Err(error @ Error::TimedOut(_)) => return Err(self.refusal().unwrap_or(error)),
            Err(error) => return Err(error),
        };
        self.sharing.calls().note_size(&self.question, &view);
        self.with_group(|group| {
            let later = group.waiting.split_off(&self.number);
            for earlier in std::mem::replace(&mut group.waiting, later).into_values() {
                earlier.turn.send(Some(view.clone())).ok();
            }
        });
        Ok(Arc::unwrap_or_clone(view))
    }

    /// Why the node has refused another call since this one began. It says more than a bare timeout does.
    fn refusal(&self) -> Option<Error> {
        let (at, status, code, message) = self.with_group(|group| group.refusal.clone())??;
        (at >= self.began).then_some(Error::Refused { status, code, message })
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let Calls { groups, large, .. } = &mut *self.sharing.calls();
        let Some(group) = groups.get_mut(&self.question) else { return };
        group.waiting.remove(&self.number);
        group.sent.remove(&self.number);
        group.admit(large.contains(&self.question));
        if group.waiting.is_empty() && group.sent.is_empty() {
            groups.remove(&self.question);
        }
    }
}

impl Calls {
    fn note_size(&mut self, question: &str, view: &View) {
        let bytes: usize = view.slots.iter().flat_map(|slot| &slot.value).map(|it| it.len()).sum();
        if bytes < VIEW_BYTES_MIN {
            self.large.remove(question);
        } else if self.large.insert(question.into()) && self.large.len() > QUESTIONS_MAX {
            self.large.retain(|it| it == question);
        }
    }
}

impl Sharing {
    fn calls(&self) -> MutexGuard<'_, Calls> {
        self.0.lock().expect("nothing panics under this lock")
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
        let (sender, mut turn) = oneshot::channel();
        let call = {
            let Calls { next_number, groups, large } = &mut *self.calls();
            let (number, began) = (*next_number, Instant::now());
            *next_number += 1;
            let group = groups.entry(question.clone()).or_default();
            group.waiting.insert(number, Waiting { turn: sender, deadline: began + timeout });
            group.admit(large.contains(&question));
            Call { sharing: self, question, number, began }
        };
        let (deadline, has_waited) = (call.began + timeout, turn.is_empty());
        let patience = PATIENCE_MAX.min(timeout / PATIENCE_DIVISOR);
        let shared = loop {
            match timeout_at(deadline.min(Instant::now() + patience), &mut turn).await {
                Ok(shared) => break shared.ok()?,
                Err(_) if Instant::now() >= deadline => return call.refusal().map(Err),
                Err(_) => call.with_group(|group| group.insist(call.number)),
            };
        };
        let left = if has_waited { deadline - Instant::now() } else { timeout };
        Some(match shared {
            Some(view) => Ok(Arc::unwrap_or_clone(view)),
            None => call.end(scan(left).await),
        })
    }
}

#[cfg(test)]
mod tests;
