//! What the threads share about each peer. It has no locks, so none waits for another.
//!
//! Datagrams say whether their sender has heard from the recipient, so a question and its answer
//! show the path to work at no cost. When a datagram has gone unanswered for [`ASK_AFTER`], the
//! next one asks. The endpoint then asks again until it gives up, and calls the path **silent**.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::{ArcSwap, ArcSwapOption};
use stillframe_core::{NodeId, Time};

use super::session::Cipher;
use super::socket::Batch;
use super::wire::{ASKS, HEARD, HIDDEN};

const ASK_AFTER: Time = Time::from_millis(250);

/// By slot. This node's own and retired ones are empty.
pub type Paths = Arc<ArcSwap<Vec<Option<Arc<Path>>>>>;

/// The peers that have left this node's datagrams unanswered for about a second. By default, none.
#[derive(Default)]
pub struct Silence(pub(super) Paths);

impl Silence {
    pub fn covers(&self, peer: NodeId) -> bool {
        matches!(self.0.load().get(usize::from(peer)), Some(Some(path)) if path.is_silent.get())
    }

    #[cfg(test)]
    pub fn set_all(&self, members: usize, is_silent: bool) {
        let path = Arc::new(Path::default());
        path.is_silent.set(is_silent);
        self.0.store(Arc::new(vec![Some(path); members]));
    }
}

#[derive(Clone)]
pub struct Route {
    pub cipher: Arc<Cipher>,
    pub address: SocketAddr,
    /// Whether that is none of the addresses that the roster gives.
    pub is_hidden: bool,
}

#[derive(Default)]
pub struct Path {
    pub route: ArcSwapOption<Route>,
    /// In microseconds: from when datagrams ask for an answer. Zero while none is unanswered.
    asks_from: AtomicU64,
    pub has_asked: Flag,
    pub has_heard: Flag,
    pub is_silent: Flag,
    /// Whether there has been a message for the peer since the endpoint last called it.
    pub is_wanted: Flag,
}

#[derive(Default)]
pub struct Flag(AtomicBool);

impl Flag {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: bool) {
        self.0.store(value, Relaxed);
    }

    pub fn take(&self) -> bool {
        self.get() && self.0.swap(false, Relaxed)
    }
}

impl Path {
    pub fn send(&self, now: Time, route: &Route, message: &[u8], batch: &mut Batch) {
        let asks_from = self.asks_from.load(Relaxed);
        let asks = asks_from != 0 && asks_from <= now.as_micros() as u64;
        if asks_from == 0 {
            self.asks_from.store((now + ASK_AFTER).as_micros() as u64, Relaxed);
        }
        self.seal(route, asks, message, batch);
    }

    /// Sends a datagram with no message, if there is a route.
    pub fn signal(&self, asks: bool, batch: &mut Batch) {
        if let Some(route) = &*self.route.load() {
            self.seal(route, asks, &[], batch);
        }
    }

    pub fn seal(&self, route: &Route, asks: bool, message: &[u8], batch: &mut Batch) {
        if asks {
            self.has_asked.set(true);
        }
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let flags =
            flag(self.has_heard.take(), HEARD) | flag(asks, ASKS) | flag(route.is_hidden, HIDDEN);
        route.cipher.seal(flags, message, route.address, batch);
    }

    pub fn note_answered(&self) {
        self.asks_from.store(0, Relaxed);
        self.has_asked.set(false);
        self.is_silent.set(false);
    }
}
