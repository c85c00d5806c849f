//! Wakes the driver for a client's request, unless that is an update which it could not sign yet.
//!
//! A node signs one update a round, so under load most only replace another that waits. The driver
//! takes those in its next turn, before it signs anything.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire};

use stillframe_core::VALUE_BYTES_MAX;
use tokio::sync::mpsc;

use super::QUEUED_BYTES_MAX;

/// So many updates may queue in silence. They leave room for one that rings.
const SILENT_MAX: usize = QUEUED_BYTES_MAX / VALUE_BYTES_MAX / 2;

/// The server's end. Ring it after the request has been queued.
pub(super) struct Bell {
    rings: mpsc::Sender<()>,
    silent_left: Arc<AtomicUsize>,
}

/// The driver's end.
pub(super) struct Ear {
    rings: mpsc::Receiver<()>,
    silent_left: Arc<AtomicUsize>,
}

pub(super) fn bell() -> (Bell, Ear) {
    let ((sender, rings), silent_left) = (mpsc::channel(1), Arc::<AtomicUsize>::default());
    (Bell { rings: sender, silent_left: silent_left.clone() }, Ear { rings, silent_left })
}

impl Bell {
    pub fn ring(&self) {
        // If the channel is full, a ring is waiting to be heard already.
        self.rings.try_send(()).ok();
    }

    pub fn ring_for_update(&self) {
        let take_one = |left: usize| Some(left.saturating_sub(1));
        if self.silent_left.fetch_update(AcqRel, Acquire, take_one) == Ok(0) {
            self.ring();
        }
    }
}

impl Ear {
    /// Waits for a ring, and returns false once the bell has gone. It is safe to cancel.
    pub async fn hear(&mut self) -> bool {
        self.rings.recv().await.is_some()
    }

    /// After this call, the caller sees every update that has been queued in silence.
    pub fn let_updates_wait(&self, can_wait: bool) {
        self.silent_left.swap(if can_wait { SILENT_MAX } else { 0 }, AcqRel);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn updates_ring_unless_they_can_wait_and_before_they_fill_the_queue() {
        let (bell, mut ear) = bell();
        let has_rung = |ear: &mut Ear| ear.hear().now_or_never().is_some();
        bell.ring_for_update();
        assert!(has_rung(&mut ear));

        ear.let_updates_wait(true);
        let is_silent = |_: &usize| {
            bell.ring_for_update();
            !has_rung(&mut ear)
        };
        let silent = (0..1000).take_while(is_silent).count();
        assert!(silent > 0 && (silent + 1) * VALUE_BYTES_MAX <= QUEUED_BYTES_MAX);

        ear.let_updates_wait(true);
        bell.ring();
        assert!(has_rung(&mut ear));
        ear.let_updates_wait(false);
        bell.ring_for_update();
        assert!(has_rung(&mut ear));
    }
}
