//! Keeps a light site's own dials from filling a thin line.
//!
//! A site whose answers are late dials ever more voters, since most may be dead or behind NAT. On a throttled line
//! that makes the answers later still. But such a line shows itself: its dials do connect, and slowly.

use std::cell::Cell;
use std::io::{Error, Result};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A step that ends this soon has found the line free.
const QUICK: Duration = Duration::from_millis(700);
/// A slow connection puts this gap before the next dial. It shrinks with each, since a liar can be slow too.
const GAP: Duration = Duration::from_secs(3);
/// A handshake takes over a kilobyte, and after an outage all dials connect at once.
const HANDSHAKE_COSTS: Duration = Duration::from_secs(2);
const HANDSHAKES_SAVED: u32 = 2;

pub struct DialPace {
    dial_at: Cell<Instant>,
    gap: Cell<Duration>,
    /// A token bucket, kept as the time by which all handshakes will have been earned.
    paid_at: Cell<Instant>,
}

impl DialPace {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { dial_at: now.into(), gap: Cell::default(), paid_at: now.into() }
    }

    /// Runs `connect` in its turn.
    pub async fn connect<T>(&self, connect: impl Future<Output = Result<T>>) -> Result<T> {
        while self.dial_at.get() > Instant::now() {
            sleep_until(self.dial_at.get()).await;
        }
        let began = Instant::now();
        self.gap.update(|gap| gap * 2 / 3);
        self.dial_at.set(began + self.gap.get());
        let socket = connect.await?;
        self.gap.set(if began.elapsed() < QUICK { Duration::ZERO } else { GAP });
        self.dial_at.set(Instant::now() + self.gap.get());
        Ok(socket)
    }

    /// Runs `handshake`, or fails at once if the line is slow and too many have begun of late.
    pub async fn shake_hands<T>(&self, handshake: impl Future<Output = Result<T>>) -> Result<T> {
        let (now, is_slow) = (Instant::now(), self.gap.get() == GAP);
        let paid_at = self.paid_at.get().max(now);
        if is_slow && paid_at > now + HANDSHAKE_COSTS * HANDSHAKES_SAVED {
            return Err(Error::other("the line has no room for another handshake"));
        }
        is_slow.then(|| self.paid_at.set(paid_at + HANDSHAKE_COSTS));
        handshake.await
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_connection_holds_dials_and_handshakes_back_and_a_quick_one_frees_them() {
    let (pace, began) = (DialPace::new(), Instant::now());
    let dial = async |takes| {
        pace.connect(futures_util::FutureExt::map(tokio::time::sleep(takes), Ok)).await?;
        pace.shake_hands(async { Ok(began.elapsed()) }).await
    };
    let crowd = async |takes| {
        let all = futures_util::future::join_all([takes; 40].map(&dial)).await;
        Vec::from_iter(all.into_iter().flatten())
    };
    assert_eq!(crowd(QUICK / 7).await, [QUICK / 7; 40]);
    assert_eq!(crowd(QUICK * 2).await.len(), 3);
    let paused_at = began.elapsed();
    let later = crowd(QUICK / 7).await;
    assert!(
        later.len() == 40 && later.iter().all(|at| (GAP..GAP * 2).contains(&(*at - paused_at)))
    );
}
