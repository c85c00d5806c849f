//! Keeps one connection's updates in the order in which their requests began.
//!
//! HTTP/2 runs each request as its own task, so a small value could otherwise overtake a large one.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::watch;

/// The updates of one connection that have not yet reached the driver.
#[derive(Default)]
pub(crate) struct Line(watch::Sender<BTreeSet<u64>>);

impl Line {
    pub fn join(&self) -> Turn {
        let mut number = 0;
        self.0.send_if_modified(|waiting| {
            number = waiting.last().map_or(0, |last| last + 1);
            waiting.insert(number);
            false
        });
        Turn(Arc::new(Place { line: self.0.clone(), number }))
    }
}

/// Dropping it lets the next update go.
#[derive(Clone)]
pub(crate) struct Turn(Arc<Place>);

struct Place {
    line: watch::Sender<BTreeSet<u64>>,
    number: u64,
}

impl Turn {
    pub async fn wait(&self) {
        let Place { line, number } = &*self.0;
        line.subscribe().wait_for(|waiting| waiting.first() == Some(number)).await.ok();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.send_if_modified(|waiting| waiting.remove(&self.number));
    }
}
