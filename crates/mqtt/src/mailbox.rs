//! What has come from the broker since the slot was last written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use stillframe_cli::note;
use stillframe_client::wire::VALUE_BYTES_MAX;
use tokio::sync::Notify;

use crate::memory::hash;
use crate::session::TOPICS_MAX;
use crate::value::{Message, Topics, size};

/// Far more than a slot holds, so that small messages still get in among many large ones.
const WAITING_BYTES_MAX: usize = 64 * VALUE_BYTES_MAX;

#[derive(Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    pub news: Notify,
    opening: Notify,
}

#[derive(Default)]
struct State {
    is_connected: bool,
    /// What the slot held after its last opening.
    saved: Topics,
    waiting: Topics,
    waiting_bytes: usize,
    marks: BTreeMap<String, bool>,
    /// Topics whose last message was left out. Each is reported once, until one of its own is saved.
    reported: Named,
    /// Topics whose retained message has been reported on this connection.
    doubted: Named,
    has_too_many_topics: bool,
}

/// The hashes of topics that an error has named.
#[derive(Default)]
struct Named(BTreeSet<u64>);

impl Named {
    /// Says whether the topic is new. Names can come and go without end, so a full set begins again.
    fn insert(&mut self, topic: &str) -> bool {
        if self.0.len() > TOPICS_MAX {
            self.0.clear();
        }
        self.0.insert(hash(topic.as_bytes()))
    }
}

impl Mailbox {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn set_connected(&self, is_connected: bool) {
        self.state().doubted.0.clear();
        if std::mem::replace(&mut self.state().is_connected, is_connected) != is_connected {
            self.news.notify_one();
        }
    }

    /// The bridge has taken the slot over, and it holds these topics.
    pub fn open(&self, saved: Topics) {
        self.state().saved = saved;
        self.opening.notify_one();
    }

    pub async fn opened(&self) -> Topics {
        self.opening.notified().await;
        self.state().saved.clone()
    }

    /// A message replaces the one of its topic that waits.
    pub fn put(&self, topic: String, message: Message) {
        let mut state = self.state();
        let replaced = state.waiting.get(&topic).map_or(0, |old| size(&topic, old));
        let bytes = state.waiting_bytes - replaced + size(&topic, &message);
        if bytes > WAITING_BYTES_MAX {
            drop(state);
            return self.report_left_out(&topic, size(&topic, &message), None);
        }
        state.waiting.insert(topic, message);
        state.waiting_bytes = bytes;
        self.news.notify_one();
    }

    /// Sets [`Message::is_retained`] for the topic's message, wherever that is by now.
    pub fn mark(&self, topic: String, is_retained: bool) {
        self.state().marks.insert(topic, is_retained);
        self.news.notify_one();
    }

    pub fn take_marks(&self) -> BTreeMap<String, bool> {
        std::mem::take(&mut self.state().marks)
    }

    /// The messages that wait, and whether the broker is connected.
    pub fn take(&self) -> (Topics, bool) {
        let mut state = self.state();
        state.waiting_bytes = 0;
        (std::mem::take(&mut state.waiting), state.is_connected)
    }

    /// `refusal` is the node's, if its limit is below the usual one.
    pub fn report_left_out(&self, topic: &str, bytes: usize, refusal: Option<&str>) {
        if self.state().reported.insert(topic) {
            let usual = format!("a slot holds {VALUE_BYTES_MAX} bytes for all topics together");
            note!(
                "error: a message of {topic:?}, which takes {bytes} bytes, makes the value too large: \
                 {}. The topic's last saved message stays. Narrow --topic, or send less.",
                refusal.unwrap_or(&usual)
            );
        }
    }

    pub fn report_doubt(&self, topic: &str) {
        if self.state().doubted.insert(topic) {
            note!(
                "error: the broker retains an earlier message of {topic:?} than the last that came, \
                 or none. The slot keeps the last, which is wrong if the topic has changed unseen."
            );
        }
    }

    pub fn report_repeat(&self, topic: &str) {
        note!(
            "error: the broker retains an earlier message of {topic:?} again, and does not tell its uptime. \
             The slot takes that message, which is wrong if the broker has crashed. Let this user read \
             $SYS/broker/uptime."
        );
    }

    pub fn report_unlisted(&self) {
        note!(
            "error: the broker may have dropped retained messages behind one that is too large, and did not \
             list them over MQTT 5. Narrow --topic to leave that one out."
        );
    }

    pub fn report_unfollowed(&self, topic: &str) {
        if !std::mem::replace(&mut self.state().has_too_many_topics, true) {
            note!(
                "error: the filters match far more topics than a slot holds, so {topic:?} and every \
                 further new topic are left out until others are cleared. Narrow --topic."
            );
        }
    }

    pub fn forget_report(&self, topic: &str) {
        self.state().reported.0.remove(&hash(topic.as_bytes()));
    }
}
