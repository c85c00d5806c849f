//! Tells news from repeats among the messages that a broker has retained.
//!
//! A broker sends those at each subscription, with no date. One that differs from what the slot has may
//! have been sent while there was no connection, or long before a message that was not retained. Only
//! what the broker had retained when the last connection ended can tell.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

/// More than fit in a slot.
const TOPICS_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct Retained {
    hasher: RandomState,
    /// By the hash of the topic.
    topics: HashMap<u64, Topic>,
    may_have_changed: bool,
}

#[derive(Default)]
struct Topic {
    /// The hash of the payload that the broker last gave as retained.
    retained: Option<u64>,
    /// Whether this connection has had a message of it, and so has missed none since.
    is_followed: bool,
}

impl Retained {
    pub fn reconnected(&mut self) {
        self.topics.values_mut().for_each(|topic| topic.is_followed = false);
        self.may_have_changed = false;
    }

    pub fn is_news(&mut self, topic: &str, payload: &[u8], is_retained: bool) -> bool {
        let name = self.hasher.hash_one(topic);
        if self.topics.len() == TOPICS_MAX && !self.topics.contains_key(&name) {
            return true;
        }
        let topic = self.topics.entry(name).or_default();
        let was_followed = std::mem::replace(&mut topic.is_followed, true);
        if !is_retained {
            // MQTT 3.1.1 does not say whether the broker has retained a message that it passes on.
            self.may_have_changed |= topic.retained.is_some() || !was_followed;
            return true;
        }
        let hash = self.hasher.hash_one(payload);
        topic.retained.replace(hash) != Some(hash) && !was_followed
    }

    /// Whether to subscribe again, to learn what the broker retains now.
    pub fn take_doubt(&mut self) -> bool {
        std::mem::take(&mut self.may_have_changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_payload_is_news_again_only_if_the_broker_had_replaced_it() {
        for (retained_at_last, is_news) in [("off", false), ("on", true)] {
            let mut retained = Retained::default();
            assert!(retained.is_news("mode", b"off", true) && !retained.take_doubt());
            assert!(retained.is_news("mode", b"on", false) && retained.take_doubt());
            assert!(!retained.is_news("mode", retained_at_last.as_bytes(), true));
            retained.reconnected();
            assert_eq!(retained.is_news("mode", b"off", true), is_news);
        }
    }
}
