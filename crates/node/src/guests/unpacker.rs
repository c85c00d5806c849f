//! Has a follower's views unpacked on a thread of low priority, while its own goes on with polls.

use std::future::pending;
use std::time::Duration;

use stillframe_api::Clock;
use stillframe_core::{Guest, LinkId, UnpackedView};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::link::Arrival;

pub enum Event {
    Arrived(LinkId, Arrival),
    /// It has how long the work waited for a processor.
    Unpacked(Box<UnpackedView>, Duration),
}

/// What the links bring, in an order that the core can take.
pub struct Unpacker {
    arrived: mpsc::Receiver<(LinkId, Arrival)>,
    work: Option<JoinHandle<Event>>,
    /// It waits for that work. No more is read meanwhile, so TCP holds back an upstream that sends too fast.
    held: Option<(LinkId, Arrival)>,
}

impl Unpacker {
    pub fn new(core: &mut Guest, arrived: mpsc::Receiver<(LinkId, Arrival)>) -> Self {
        if std::env::var("K_INLINE").is_ok() { crate::daemon::lower_priority(5) } else { core.lend_unpacking() }
        Self { arrived, work: None, held: None }
    }

    /// Begins the core's work, if it has any.
    pub fn take_work(&mut self, core: &mut Guest, clock: Clock) {
        let Some(work) = core.poll_unpacking() else { return };
        let since = clock.now();
        self.work = Some(spawn_blocking(move || {
            let waited = clock.now().saturating_sub(since);
            Event::Unpacked(work.run().into(), waited)
        }));
    }

    /// It is safe to cancel.
    pub async fn next(&mut self, core: &Guest) -> Event {
        loop {
            if let Some((link, arrival)) = self.held.take_if(|(_, it)| !must_wait(core, it)) {
                return Event::Arrived(link, arrival);
            }
            let work = async {
                match &mut self.work {
                    Some(work) => work.await.expect("a panic ends the process"),
                    None => pending().await,
                }
            };
            tokio::select! {
                event = work => {
                    self.work = None;
                    return event;
                }
                Some(arrival) = self.arrived.recv(), if self.held.is_none() => self.held = Some(arrival),
            }
        }
    }
}

fn must_wait(core: &Guest, arrival: &Arrival) -> bool {
    matches!(arrival, Arrival::Message(message) if core.must_wait(message))
}
