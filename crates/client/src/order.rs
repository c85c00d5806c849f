//! Gives a client's updates tickets that rise in the order in which the updates were begun.
//!
//! Each update asks for a ticket, and the answers come in any order. Any ticket that the node issued
//! after an update began will do for it. So the first answer serves every earlier update that has
//! none yet.
//!
//! Updates also leave in that order, so that their acknowledgments' seqs do not fall. Only a few large
//! values leave at a time: HTTP/2 interleaves bodies, so a node would have to hold a whole backlog in
//! part before it could take the first. A value that finds no room yields to the next, so that the newest
//! does not run out of time behind ones that it supersedes.
//!
//! With many updates under way, a further one is **crowded**. It yields to the next whenever there is one, and asks for a
//! ticket only if there is none. So a node that answers slowly is sent fewer, and always the newest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::{self, Display, Formatter};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::{Either, select};
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::wire::Issued;
use crate::{Ack, Error};

/// This is far more than a node takes in a round trip.
const LEAVING_BYTES_MAX: usize = 128 << 10;
/// This is half of the requests that a node takes on one connection.
const CROWDED_FROM: usize = 512;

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
    /// The steps that are under way.
    open: BTreeSet<u64>,
    /// Ends once the last update has left or failed.
    last: Option<oneshot::Receiver<()>>,
    /// Offers the last update to wait for the next one's acknowledgment.
    offer: Option<(Series, oneshot::Sender<oneshot::Receiver<Ack>>)>,
}

/// Updates of which the node would answer an earlier one with a later one's seq.
#[derive(Clone, Copy)]
pub(crate) enum Series {
    Plain,
    Stamped { writer: u64, step: u64 },
}

impl Series {
    fn follows(self, earlier: Self) -> bool {
        match (earlier, self) {
            (Self::Plain, Self::Plain) => true,
            (Self::Stamped { writer: first, step: last }, Self::Stamped { writer, step }) => {
                writer == first && step > last
            }
            _ => false,
        }
    }
}

/// Joins an update to its neighbours in a [`Series`].
pub(crate) struct Line {
    earlier: oneshot::Sender<Ack>,
    next: oneshot::Receiver<oneshot::Receiver<Ack>>,
}

impl Line {
    pub fn acknowledge(self, ack: Ack) {
        self.earlier.send(ack).ok();
    }
}

impl Order {
    pub fn begin(self: &Arc<Self>, series: Option<Series>) -> (Place, Turn, Line) {
        let mut calls = self.calls();
        calls.steps += 1;
        let step = calls.steps;
        calls.waiting.insert(step);
        let is_crowded = series.is_some() && calls.open.len() >= CROWDED_FROM;
        calls.open.insert(step);
        let (own, left) = oneshot::channel();
        let turn = Turn {
            previous: calls.last.replace(left),
            leaving: self.leaving.clone(),
            own: Some(own),
        };
        let ((earlier, ack), (offer, next)) = (oneshot::channel(), oneshot::channel());
        let last = std::mem::replace(&mut calls.offer, series.map(|it| (it, offer)));
        if let Some((_, offer)) = last.filter(|last| series.is_some_and(|it| it.follows(last.0))) {
            offer.send(ack).ok();
        }
        (Place { order: self.clone(), step, is_crowded }, turn, Line { earlier, next })
    }

    fn calls(&self) -> MutexGuard<'_, Calls> {
        self.calls.lock().expect("nothing panics under this lock")
    }
}

/// Dropping it lets the next update leave.
pub(crate) struct Turn {
    previous: Option<oneshot::Receiver<()>>,
    leaving: Arc<Semaphore>,
    own: Option<oneshot::Sender<()>>,
}

/// A value may leave.
pub(crate) struct Room {
    /// Drop it once the value has left.
    pub bytes: OwnedSemaphorePermit,
    /// Dropping it lets the next update leave.
    pub turn: Option<oneshot::Sender<()>>,
}

impl Turn {
    async fn come(&mut self) {
        if let Some(previous) = self.previous.take() {
            previous.await.ok();
        }
    }

    /// Waits until a value of so many bytes may leave.
    pub async fn wait(&mut self, bytes: usize) -> Room {
        self.come().await;
        let room = self.leaving.clone().acquire_many_owned(bytes.min(LEAVING_BYTES_MAX) as u32);
        Room { bytes: room.await.expect("nothing closes the semaphore"), turn: self.own.take() }
    }

    /// The same, or the acknowledgment of the next in `line`, if that begins while there is no room, or has begun
    /// and this one is crowded.
    pub async fn wait_or_yield(
        &mut self,
        place: &Place,
        bytes: usize,
        line: &mut Line,
    ) -> Either<Room, Ack> {
        self.come().await;
        let next = match place.is_crowded.then(|| line.next.try_recv()) {
            Some(Ok(next)) => next,
            Some(Err(TryRecvError::Closed)) => return Either::Left(self.wait(bytes).await),
            _ => match select(pin!(self.wait(bytes)), &mut line.next).await {
                Either::Left((room, _)) => return Either::Left(room),
                Either::Right((Err(_), room)) => return Either::Left(room.await),
                Either::Right((Ok(next), _)) => next,
            },
        };
        self.own = None;
        match next.await {
            Ok(ack) => Either::Right(ack),
            // That one has failed. This one's ticket is lower, so it can undo nothing.
            Err(_) => Either::Left(self.wait(bytes).await),
        }
    }
}

/// An update that has begun.
pub(crate) struct Place {
    order: Arc<Order>,
    step: u64,
    /// It asks for no ticket before its turn has come.
    pub is_crowded: bool,
}

/// A ticket as the node has issued it, and a step.
pub(crate) struct Ticket(String, u64);

impl Display for Ticket {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{}.{}", self.0, self.1)
    }
}

impl Place {
    /// The update's ticket, given one that was asked for after it began. Call it only once.
    pub fn ticket(&self, issued: &Issued) -> Result<Ticket, Error> {
        let (run, number) = (issued.ticket.split_once('.'))
            .filter(|(run, _)| run.bytes().all(|byte| byte.is_ascii_hexdigit()))
            .and_then(|(run, number)| Some((run, number.parse().ok()?)))
            .ok_or_else(|| Error::garbled("its ticket is malformed"))?;
        let calls = &mut *self.order.calls();
        let highest = calls.highest.entry(run.into()).or_default();
        *highest = u64::max(*highest, number);
        let later = calls.waiting.split_off(&(self.step + 1));
        for step in std::mem::replace(&mut calls.waiting, later) {
            calls.served.insert(step, format!("{run}.{highest}"));
        }
        Ok(Ticket(calls.served.remove(&self.step).expect("it was waiting or served"), self.step))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut calls = self.order.calls();
        calls.open.remove(&self.step);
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
        let [first, second, third, fourth, fifth] = [(); 5].map(|()| order.begin(None).0);
        let ticket = |place: Place, issued: &str| {
            place
                .ticket(&Issued { ticket: issued.into(), may_follow: true })
                .map(|it| it.to_string())
        };
        assert_eq!(ticket(second, "b.7").unwrap(), "b.7.2");
        assert_eq!(ticket(first, "b.9").unwrap(), "b.7.1");
        assert_eq!(ticket(third, "a.500").unwrap(), "a.500.3");
        assert_eq!(ticket(fourth, "b.6").unwrap(), "b.9.4");
        assert!(ticket(fifth, "b&fence=1.6").is_err());
        let calls = order.calls();
        assert!(calls.waiting.is_empty() && calls.served.is_empty() && calls.highest.is_empty());
    }
}
