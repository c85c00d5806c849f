//! The thread that does the core's chores, behind all else that the machine has to do.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::task::Waker;

use stillframe_core::Chore;

/// The core does a chore itself if it was dropped.
const WAITING_MAX: usize = 8;
const NICEST: i32 = 19;

/// `waker` is woken after each chore. The thread ends when the sender is dropped.
pub(crate) fn spawn(waker: Waker) -> std::io::Result<SyncSender<Chore>> {
    let (sender, chores) = sync_channel::<Chore>(WAITING_MAX);
    std::thread::Builder::new().name("spare".into()).spawn(move || {
        // On Linux this applies to the calling thread alone.
        if let Err(error) = rustix::process::nice(NICEST) {
            tracing::warn!(%error, "cannot lower a thread's priority, so scans may be slower");
        }
        for chore in chores {
            chore.run();
            waker.wake_by_ref();
        }
    })?;
    Ok(sender)
}
