//! Gives a client's updates tickets that rise in the order in which the updates were begun.
//!
//! Each update asks for a ticket, and the answers come in any order. Any ticket that the node issued
//! after an update began will do for it. So the first answer serves every earlier update that has
//! none yet.
//!
//! Updates also leave in that order, so that their acknowledgments' seqs do not fall. Only a few large
//! values leave at a time: HTTP/2 interleaves bodies, so a node would have to hold a whole backlog in
//! part before it could take the first.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::Error;

/// This is far more than a node takes in a round trip.
const LEAVING_BYTES_MAX: usize = 128 << 10;

pub(crate) struct Order {
    calls: Mutex<Calls>,
    leaving: Arc<Semaphore>,
}

impl Default for Order {
    fn default() -> Self {
        Self { calls: Mutex::default(), leaving: Arc::new(Semaphore::new(LEAVING_BYTES_MAX)) }
    }
}

#[derive(Default)]
struct Calls {
    steps: u64,
    /// The steps that have no ticket yet.
    waiting: BTreeSet<u64>,
    /// What the others will send, while their own answers are on the way.
    served: BTreeMap<u64, String>,
    /// For each run of the node, the highest number that has been used. Only an answer that is on
    /// its way can be lower.
    highest: HashMap<String, u64>,
    /// Ends once the last update has left or failed.
    last: Option<oneshot::Receiver<()>>,
}

impl Order {
    pub fn begin(self: &Arc<Self>) -> (Place, Turn) {
        let mut calls = self.calls();
        calls.steps += 1;
        let step = calls.steps;
        calls.waiting.insert(step);
        let (_own, left) = oneshot::channel();
        let turn = Turn { previous: calls.last.replace(left), leaving: self.leaving.clone(), _own };
        (Place { order: self.clone(), step }, turn)
    }

    fn calls(&self) -> MutexGuard<'_, Calls> {
        self.calls.lock().expect("nothing panics under this lock")
    }
}

/// Dropping it lets the next update leave.
pub(crate) struct Turn {
    previous: Option<oneshot::Receiver<()>>,
    leaving: Arc<Semaphore>,
    _own: oneshot::Sender<()>,
}

impl Turn {
    /// Waits until a value of so many bytes may leave. Drop the permit once it has.
    pub async fn wait(&mut self, bytes: usize) -> OwnedSemaphorePermit {
        if let Some(previous) = self.previous.take() {
            previous.await.ok();
        }
        let room = self.leaving.clone().acquire_many_owned(bytes.min(LEAVING_BYTES_MAX) as u32);
        room.await.expect("nothing closes the semaphore")
    }
}

/// An update that has begun.
pub(crate) struct Place {
    order: Arc<Order>,
    step: u64,
}

impl Place {
    /// The update's `ticket`, given one that was asked for after it began.
    pub fn ticket(self, issued: &str) -> Result<String, Error> {
        let (run, number) = (issued.split_once('.'))
            .filter(|(run, _)| run.bytes().all(|byte| byte.is_ascii_hexdigit()))
            .and_then(|(run, number)| Some((run, number.parse().ok()?)))
            .ok_or_else(|| Error::garbled("its ticket is malformed"))?;
        let calls = &mut *self.order.calls();
        let highest = calls.highest.entry(run.into()).or_default();
        *highest = u64::max(*highest, number);
        let later = calls.waiting.split_off(&(self.step + 1));
        for step in std::mem::replace(&mut calls.waiting, later) {
            calls.served.insert(step, format!("{run}.{highest}.{step}"));
        }
        Ok(calls.served.remove(&self.step).expect("it was waiting or served"))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut calls = self.order.calls();
        calls.waiting.remove(&self.step);
        calls.served.remove(&self.step);
        if calls.waiting.is_empty() {
            calls.highest.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tickets_rise_with_the_steps_however_the_answers_come() {
        let order = Arc::<Order>::default();
        let [first, second, third, fourth, fifth] = [(); 5].map(|()| order.begin().0);
        assert_eq!(second.ticket("b.7").unwrap(), "b.7.2");
        assert_eq!(first.ticket("b.9").unwrap(), "b.7.1");
        assert_eq!(third.ticket("a.500").unwrap(), "a.500.3");
        assert_eq!(fourth.ticket("b.6").unwrap(), "b.9.4");
        assert!(fifth.ticket("b&fence=1.6").is_err());
        let calls = order.calls();
        assert!(calls.waiting.is_empty() && calls.served.is_empty() && calls.highest.is_empty());
    }
}
