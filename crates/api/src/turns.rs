//! Shares the server's thread between kinds of client, so that no crowd keeps it from another kind.
//!
//! Connections of one kind take turns, and the kinds that have work share the time. Every connection
//! starts as a newcomer's. It moves on when it shows a token, or has had its chance to.

use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Notify};

use crate::account::Account;
use crate::guard::Rights;

/// More than a TLS handshake and a request's head take.
const NEWCOMER_TURNS: usize = 10;
/// Newcomers get this many shares, since a client with a token may be waiting behind all of them.
const NEWCOMER_WEIGHT: u32 = 16;
/// After a turn, its kind lets the others go first once for each such span that it took.
const SPAN: Duration = Duration::from_micros(25);
/// A turn can seem to take any time, since the process can be paused in it.
const SPANS_MAX: u128 = 400;

#[derive(Default)]
pub(crate) struct Turns {
    newcomers: Queue,
    /// By rights, and then by whether the client sends more than a turn can read.
    known: [[Queue; 2]; 3],
    lanes: std::sync::Mutex<HashMap<IpAddr, Weak<Lane>>>,
}

/// One source's newcomers join the others one at a time, so a crowd counts as one. The lock is fair.
pub(crate) type Lane = Mutex<()>;

/// The lock is fair, and holds how long the last turn took.
#[derive(Default)]
struct Queue(Mutex<Duration>);

#[derive(Default)]
struct Alarm(Notify);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Turns {
    async fn turn<T>(&self, queue: &Queue, weight: u32, work: impl FnOnce() -> T) -> T {
        let mut last = queue.0.lock().await;
        for _ in 0..=SPANS_MAX.min(last.as_nanos() / SPAN.as_nanos()) {
            tokio::task::yield_now().await;
            // With no other kind waiting, there is nobody to make way for.
            let queues = self.known.iter().flatten().chain([&self.newcomers]);
            if queues.filter(|queue| queue.0.try_lock().is_err()).count() == 1 {
                break;
            }
        }
        let start = Instant::now();
        let outcome = work();
        *last = start.elapsed() / weight;
        outcome
    }

    pub fn lane(&self, source: IpAddr) -> Arc<Lane> {
        let mut lanes = self.lanes.lock().expect("nothing panics under this lock");
        if lanes.len() == lanes.capacity() {
            lanes.retain(|_, lane| lane.strong_count() > 0);
        }
        let known = lanes.entry(source).or_default();
        let lane = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&lane);
        lane
    }

    /// Waits behind the newcomers that have work.
    pub async fn follow_newcomers(&self) {
        self.turn(&self.newcomers, NEWCOMER_WEIGHT, || ()).await;
    }

    /// Runs `connection` by turns.
    pub async fn pace(&self, account: &Account, lane: &Lane, connection: impl Future) {
        let (mut connection, alarm) = (pin!(connection), Arc::<Alarm>::default());
        let waker = Waker::from(alarm.clone());
        for taken in 0.. {
            let queued = account.charge_turn();
            let (queue, weight, ahead) = match account.rights() {
                None if taken < NEWCOMER_TURNS => {
                    (&self.newcomers, NEWCOMER_WEIGHT, Some(lane.lock().await))
                }
                rights => {
                    let queues = &self.known[rights.unwrap_or(Rights::None) as usize];
                    (&queues[usize::from(account.is_greedy())], 1, None)
                }
            };
            let work = || connection.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            if self.turn(queue, weight, work).await {
                return;
            }
            drop((queued, ahead));
            alarm.0.notified().await;
        }
    }
}
