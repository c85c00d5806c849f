//! Has a follower's views unpacked on a thread of low priority, while its own goes on with polls.

use std::future::pending;
use std::time::{Duration, Instant};

use stillframe_api::Clock;
use stillframe_core::message::feed::Down;
use stillframe_core::message::guest::ToGuest;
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
    held: Option<(LinkId, Arrival, Instant)>,
}

impl Unpacker {
    pub fn new(core: &mut Guest, arrived: mpsc::Receiver<(LinkId, Arrival)>) -> Self {
        core.lend_unpacking();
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
            if let Some((link, mut arrival, since)) =
                self.held.take_if(|it| !must_wait(core, &it.1))
            {
                age(&mut arrival, since.elapsed());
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
                Some((link, arrival)) = self.arrived.recv(), if self.held.is_none() => {
                    self.held = Some((link, arrival, Instant::now()));
                }
            }
        }
    }
}

fn must_wait(core: &Guest, arrival: &Arrival) -> bool {
    matches!(arrival, Arrival::Message(message) if core.must_wait(message))
}

/// A certificate says how soon the next wave leaves. That has come nearer while it was held.
fn age(arrival: &mut Arrival, held_for: Duration) {
    if let Arrival::Message(ToGuest::Feed(Down::Certified(_, beat))) = arrival {
        let micros = held_for.as_micros().try_into().unwrap_or(u32::MAX);
        beat.wave_in_micros = beat.wave_in_micros.saturating_sub(micros);
    }
}
