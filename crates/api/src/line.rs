//! Keeps one connection's updates in the order in which their requests began.
//!
//! HTTP/2 runs each request as its own task, so a small value could otherwise overtake a large one.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use crate::ticket::{Position, Tickets};

/// The updates of one connection that have not yet reached the driver, by number.
#[derive(Clone, Default)]
pub(crate) struct Line(Arc<Mutex<BTreeMap<u64, Waiter>>>);

#[derive(Default)]
struct Waiter {
    position: Option<Position>,
    waker: Option<Waker>,
}

impl Line {
    fn waiting(&self) -> MutexGuard<'_, BTreeMap<u64, Waiter>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn join(&self) -> Turn {
        let mut waiting = self.waiting();
        let number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(number, Waiter::default());
        Turn(Arc::new(Place { line: self.clone(), number }))
    }
}

/// Dropping it lets the next update go.
#[derive(Clone)]
pub(crate) struct Turn(Arc<Place>);

struct Place {
    line: Line,
    number: u64,
}

impl Turn {
    /// Dates the update now, unless a later one has done so. Those before it were begun earlier, so
    /// they are dated first, though their bodies may still be on their way.
    pub fn date(&self, tickets: &Tickets) -> Position {
        let Place { line, number } = &*self.0;
        let mut own = Position::default();
        for (_, waiter) in line.waiting().range_mut(..=number) {
            own = *waiter.position.get_or_insert_with(|| tickets.next());
        }
        own
    }

    pub async fn wait(&self) {
        let Place { line, number } = &*self.0;
        poll_fn(|context| {
            let mut waiting = line.waiting();
            if waiting.keys().next() == Some(number) {
                return Poll::Ready(());
            }
            waiting.entry(*number).and_modify(|it| it.waker = Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }
}

impl Drop for Place {
    /// Wakes only the first. If all looked each time, a long line would cost the square of its length.
    fn drop(&mut self) {
        let mut waiting = self.line.waiting();
        waiting.remove(&self.number);
        if let Some(first) = waiting.values_mut().next().and_then(|it| it.waker.take()) {
            first.wake();
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn an_update_that_leaves_wakes_only_the_next() {
    use futures_util::StreamExt;

    let (line, looks) = (Line::default(), &std::cell::Cell::new(0));
    let turns = Vec::from_iter((0..100).map(|_| line.join()));
    let updates = turns.into_iter().rev().map(async |turn| {
        let mut wait = std::pin::pin!(turn.wait());
        let look = |context: &mut std::task::Context| {
            looks.set(looks.get() + 1);
            wait.as_mut().poll(context)
        };
        poll_fn(look).await;
    });
    futures_util::stream::FuturesUnordered::from_iter(updates).count().await;
    assert!(looks.get() < 200, "{} looks", looks.get());
}
