//! Keeps one connection's updates in the order in which their requests began.
//!
//! HTTP/2 runs each request as its own task, so a small value could otherwise overtake a large one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;

use crate::ticket::{Position, Tickets};

/// By number, each with its position once it has been dated.
type Waiting = watch::Sender<BTreeMap<u64, Option<Position>>>;

/// The updates of one connection that have not yet reached the driver.
#[derive(Default)]
pub(crate) struct Line(Waiting);

impl Line {
    pub fn join(&self) -> Turn {
        let mut number = 0;
        self.0.send_if_modified(|waiting| {
            number = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
            waiting.insert(number, None);
            false
        });
        Turn(Arc::new(Place { line: self.0.clone(), number }))
    }
}

/// Dropping it lets the next update go.
#[derive(Clone)]
pub(crate) struct Turn(Arc<Place>);

struct Place {
    line: Waiting,
    number: u64,
}

impl Turn {
    /// Dates the update now, unless a later one has done so. Those before it were begun earlier, so
    /// they are dated first, though their bodies may still be on their way.
    pub fn date(&self, tickets: &Tickets) -> Position {
        let Place { line, number } = &*self.0;
        let mut own = Position::default();
        line.send_if_modified(|waiting| {
            for (_, position) in waiting.range_mut(..=number) {
                own = *position.get_or_insert_with(|| tickets.next());
            }
            false
        });
        own
    }

    pub async fn wait(&self) {
        let Place { line, number } = &*self.0;
        line.subscribe().wait_for(|waiting| waiting.keys().next() == Some(number)).await.ok();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.send_if_modified(|waiting| waiting.remove(&self.number).is_some());
    }
}
