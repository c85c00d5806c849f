//! Counts the work that real cryptography would have done, so that a simulator can charge for it.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Checks of a BLS signature, whatever the number of its signers.
    pub pairings: u64,
    /// BLS signatures made.
    pub shares: u64,
    /// Ed25519 signatures made or checked.
    pub signatures: u64,
    pub hashed_bytes: u64,
}

thread_local! {
    static DONE: Cell<Work> = Cell::default();
}

impl Work {
    /// Runs `task`, and returns the work that it did on this thread.
    pub fn of(task: impl FnOnce()) -> Self {
        DONE.take();
        task();
        DONE.take()
    }

    pub(crate) fn count(add: impl FnOnce(&mut Self)) {
        let mut done = DONE.get();
        add(&mut done);
        DONE.set(done);
    }
}
