//! How the clients' thread makes way for the rounds on a full processor.
//!
//! It runs at a higher priority, and much of its time goes on waking. So while the node is short of time, it rests
//! before it sleeps, and then takes what has come as one batch. See `journal/full-processors.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A call that times out sits through two rests, and is still answered within a second.
const REST_MAX: Duration = Duration::from_millis(250);

/// The recent [`stillframe_core::Status::shortage`], in milliseconds.
#[derive(Clone, Default)]
pub struct Shortage(Arc<AtomicU64>);

impl Shortage {
    /// Call this at each report. Rests hide their own cause for a round or two, so a shortage only fades.
    pub fn note(&self, shortage: Duration) {
        let kept = shortage.max(self.get() * 3 / 4);
        self.0.store(kept.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn rest(&self) {
        std::thread::sleep((self.get() * 4).min(REST_MAX));
    }

    fn get(&self) -> Duration {
        Duration::from_millis(self.0.load(Ordering::Relaxed))
    }
}

#[test]
fn a_shortage_fades_to_nothing() {
    let shortage = Shortage::default();
    shortage.note(Duration::from_millis(100));
    shortage.note(Duration::ZERO);
    assert_eq!(shortage.get(), Duration::from_millis(75));
    (0..15).for_each(|_| shortage.note(Duration::ZERO));
    assert!(shortage.get().is_zero());
}
