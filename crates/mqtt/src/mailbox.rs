//! What the listener has received, for the slot's writer. It also reports what is left out.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};

use stillframe_cli::note;
use stillframe_client::wire::VALUE_BYTES_MAX;
use tokio::sync::Notify;

use crate::table::{Arrival, Table, TooLarge};
use crate::value::Topics;

/// Names can come and go without end, so the set of those that were reported begins again at this size.
const REPORTED_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    pub news: Notify,
}

#[derive(Default)]
pub(crate) struct State {
    pub is_connected: bool,
    pub table: Table,
    /// The hashes of topics whose last message was left out. Each is reported once, until one of its own is saved.
    reported: BTreeSet<u64>,
    hasher: RandomState,
}

impl Mailbox {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn begin_connection(&self) {
        self.state().is_connected = true;
        self.news.notify_one();
    }

    pub fn end_connection(&self) {
        let mut state = self.state();
        state.is_connected = false;
        state.table.outdate();
        self.news.notify_one();
    }

    pub fn change(&self, change: fn(&mut Table)) {
        change(&mut self.state().table);
        self.news.notify_one();
    }

    pub fn put(&self, topic: &str, payload: &[u8], arrival: Arrival) {
        let mut state = self.state();
        if let Err(TooLarge(bytes)) = state.table.put(topic, payload, arrival) {
            state.report_left_out(topic, bytes, None);
        }
        self.news.notify_one();
    }
}

impl State {
    /// `refusal` is the node's, if its limit is below the usual one.
    pub fn report_left_out(&mut self, topic: &str, bytes: usize, refusal: Option<&str>) {
        if self.reported.len() > REPORTED_MAX {
            self.reported.clear();
        }
        if self.reported.insert(self.hasher.hash_one(topic)) {
            let usual = format!("a slot holds {VALUE_BYTES_MAX} bytes for all topics together");
            note!(
                "error: a message of {topic:?}, which takes {bytes} bytes, makes the value too large: \
                 {}. The slot shows at most an earlier one, under `before`. Narrow --topic, or send less.",
                refusal.unwrap_or(&usual)
            );
        }
    }

    pub fn forget_reports(&mut self, saved: &Topics) {
        for (name, _) in saved.iter().filter(|(_, it)| it.live.is_some() || it.retained.is_some()) {
            self.reported.remove(&self.hasher.hash_one(name.as_str()));
        }
    }
}
