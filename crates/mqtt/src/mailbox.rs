//! What has come from the broker since the slot was last written.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use stillframe_cli::note;
use stillframe_client::wire::VALUE_BYTES_MAX;
use tokio::sync::Notify;

use crate::value::{Message, Topics, size};

/// Far more than a slot holds, so that small messages still get in among many large ones.
const WAITING_BYTES_MAX: usize = 64 * VALUE_BYTES_MAX;
const REPORTED_TOPICS_MAX: usize = 100;

#[derive(Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    pub news: Notify,
}

#[derive(Default)]
struct State {
    is_connected: bool,
    waiting: Topics,
    waiting_bytes: usize,
    /// Topics whose last message was left out. Each is reported once, until one of its own is saved.
    reported: BTreeSet<String>,
}

impl Mailbox {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn set_connected(&self, is_connected: bool) {
        if std::mem::replace(&mut self.state().is_connected, is_connected) != is_connected {
            self.news.notify_one();
        }
    }

    /// A message replaces the one of its topic that waits.
    pub fn put(&self, topic: String, payload: &[u8], is_retained: bool) {
        if payload.len() > VALUE_BYTES_MAX {
            return self.report_left_out(&topic, payload.len(), None);
        }
        let (message, mut state) = (Message::new(payload, is_retained), self.state());
        let replaced = state.waiting.get(&topic).map_or(0, |old| size(&topic, old));
        let bytes = state.waiting_bytes - replaced + size(&topic, &message);
        if bytes > WAITING_BYTES_MAX {
            drop(state);
            return self.report_left_out(&topic, payload.len(), None);
        }
        state.waiting.insert(topic, message);
        state.waiting_bytes = bytes;
        self.news.notify_one();
    }

    /// The messages that wait, and whether the broker is connected.
    pub fn take(&self) -> (Topics, bool) {
        let mut state = self.state();
        state.waiting_bytes = 0;
        (std::mem::take(&mut state.waiting), state.is_connected)
    }

    /// `refusal` is the node's, if its limit is below the usual one.
    pub fn report_left_out(&self, topic: &str, bytes: usize, refusal: Option<&str>) {
        let reported = &mut self.state().reported;
        if reported.len() < REPORTED_TOPICS_MAX && reported.insert(topic.into()) {
            let usual = format!("a slot holds {VALUE_BYTES_MAX} bytes for all topics together");
            note!(
                "error: a message of {topic:?}, which takes {bytes} bytes, makes the value too large: \
                 {}. The topic's last saved message stays. Narrow --topic, or send less.",
                refusal.unwrap_or(&usual)
            );
        }
    }

    pub fn forget_reports(&self, is_saved: impl Fn(&str) -> bool) {
        self.state().reported.retain(|topic| !is_saved(topic));
    }
}
