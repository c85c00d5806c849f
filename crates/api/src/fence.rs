//! Fences: an update carries the round of a view, and each round serves one update.

use std::sync::atomic::{AtomicU64, Ordering};

use stillframe_core::lattice::Round;

#[derive(Default)]
pub(crate) struct Fences {
    /// The lowest fence that may still be taken.
    lowest: AtomicU64,
    /// One above the highest fence whose update failed.
    failed: AtomicU64,
}

impl Fences {
    /// Fails with the highest fence that has been taken.
    pub fn check(&self, fence: Round) -> Result<(), Round> {
        match self.lowest.load(Ordering::SeqCst) {
            lowest if lowest <= fence => Ok(()),
            lowest => Err(lowest - 1),
        }
    }

    /// For an update that has been queued. The fence stays used if that fails, as it may be saved.
    pub fn take(&self, fence: Round) -> Fence<'_> {
        self.lowest.fetch_max(fence + 1, Ordering::SeqCst);
        Fence { fences: self, unsaved: Some(fence) }
    }

    /// Whether an update that failed has used `round`. It may never bring a later one.
    pub fn is_stuck_in(&self, round: Round) -> bool {
        round < self.failed.load(Ordering::SeqCst)
    }
}

/// Dropping it notes that its update has failed.
pub(crate) struct Fence<'a> {
    fences: &'a Fences,
    unsaved: Option<Round>,
}

impl Fence<'_> {
    pub fn saved(mut self) {
        self.unsaved = None;
    }
}

impl Drop for Fence<'_> {
    fn drop(&mut self) {
        if let Some(fence) = self.unsaved {
            self.fences.failed.fetch_max(fence + 1, Ordering::SeqCst);
        }
    }
}
