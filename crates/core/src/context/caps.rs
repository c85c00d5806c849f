//! Lets a test show that a run reaches a cap: the run goes another way without it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::Location;

use crate::Tuning;

/// A cap is named by the place that asks for it.
type Cap = &'static Location<'static>;

thread_local! {
    static SPARED: Cell<Option<Cap>> = const { Cell::new(None) };
    static ASKED: RefCell<BTreeSet<Cap>> = const { RefCell::new(BTreeSet::new()) };
}

pub(super) fn is_spared(cap: Cap) -> bool {
    ASKED.with_borrow_mut(|asked| asked.insert(cap));
    SPARED.get() == Some(cap)
}

impl Tuning {
    /// Runs `task` on this thread with one cap that [`Tuning::least_caps`] does not shrink. Also returns
    /// every cap that the task asked for.
    pub fn sparing<T>(cap: Option<Cap>, task: impl FnOnce() -> T) -> (T, BTreeSet<Cap>) {
        ASKED.take();
        SPARED.set(cap);
        let outcome = task();
        SPARED.set(None);
        (outcome, ASKED.take())
    }
}
