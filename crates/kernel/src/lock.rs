//! Mutexes with a fixed order, so that no two threads can wait for each other.
//!
//! A debug build panics as soon as one thread takes two of them out of order. So the simulator, which has one thread,
//! shows a deadlock that real threads would meet only by chance.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// While a thread holds a lock, it may take only those that come later here.
#[derive(Clone, Copy, Debug)]
pub enum Rank {
    Loan,
    Notices,
    Desk,
    Admission,
    Tray,
    AnsweredPolls,
    Sweeps,
    Marks,
    WitnessState,
}

/// What a [`Lock`] can guard.
pub trait Ranked {
    const RANK: Rank;
}

thread_local! {
    /// A bit for each rank that this thread holds.
    static HELD: Cell<u16> = const { Cell::new(0) };
}

#[derive(Default)]
pub struct Lock<T>(Mutex<T>);

pub struct Guard<'a, T: Ranked>(MutexGuard<'a, T>);

impl<T: Ranked> Lock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    #[track_caller]
    pub fn lock(&self) -> Guard<'_, T> {
        if cfg!(debug_assertions) {
            let (held, rank) = (HELD.get(), T::RANK);
            assert!(held >> rank as u16 == 0, "{rank:?} is locked out of order, under {held:#b}");
            HELD.set(held | 1 << rank as u16);
        }
        Guard(self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl<T: Ranked> Drop for Guard<'_, T> {
    fn drop(&mut self) {
        if cfg!(debug_assertions) {
            HELD.set(HELD.get() & !(1 << T::RANK as u16));
        }
    }
}

impl<T: Ranked> Deref for Guard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Ranked> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    struct Early;
    struct Late;

    impl Ranked for Early {
        const RANK: Rank = Rank::Desk;
    }

    impl Ranked for Late {
        const RANK: Rank = Rank::Tray;
    }

    #[test]
    #[should_panic(expected = "Desk is locked out of order")]
    fn one_thread_shows_an_order_that_could_deadlock_two() {
        let (early, late) = (Lock::new(Early), Lock::new(Late));
        drop((early.lock(), late.lock()));
        drop((late.lock(), early.lock()));
    }
}
