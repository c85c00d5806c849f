//! Fences: an update carries the round of a view, and each round serves one update.

use std::sync::atomic::{AtomicU64, Ordering};

use stillframe_core::lattice::Round;

/// The lowest fence that may still be taken.
#[derive(Default)]
pub(crate) struct Fences(AtomicU64);

impl Fences {
    /// Fails with the highest fence that has been taken.
    pub fn take(&self, fence: Round) -> Result<Fence<'_>, Round> {
        match self.0.fetch_max(fence + 1, Ordering::SeqCst) {
            lowest if lowest <= fence => Ok(Fence { fences: self, unsaved: Some(fence) }),
            lowest => Err(lowest - 1),
        }
    }
}

/// Dropping it leaves the fence to another update. One that fails may bring no new round, and then
/// every scan shows this one.
pub(crate) struct Fence<'a> {
    fences: &'a Fences,
    unsaved: Option<Round>,
}

impl Fence<'_> {
    pub fn use_up(mut self) {
        self.unsaved = None;
    }
}

impl Drop for Fence<'_> {
    fn drop(&mut self) {
        if let Some(fence) = self.unsaved {
            let lowest = &self.fences.0;
            lowest.compare_exchange(fence + 1, fence, Ordering::SeqCst, Ordering::SeqCst).ok();
        }
    }
}
