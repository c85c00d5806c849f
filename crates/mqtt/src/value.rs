//! The slot's value: one JSON object with the newest message of each topic.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

const IN_MEMORY: &str = "writing to memory cannot fail";

pub(crate) type Topics = BTreeMap<String, Message>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Value {
    /// When it was written, in Unix time.
    at_ms: u64,
    pub connected: bool,
    pub topics: Topics,
}

/// It has one of `json`, `text` and `base64`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Message {
    /// When it came. One that the broker had retained can be of any age, so it has no time.
    at_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    json: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    base64: Option<String>,
}

impl Message {
    pub fn new(payload: &[u8], is_retained: bool) -> Self {
        let blank = Self { at_ms: (!is_retained).then(now_ms), ..Self::default() };
        match str::from_utf8(payload).map(|text| (text, as_json(text))) {
            Ok((_, json @ Some(_))) => Self { json, ..blank },
            Ok((text, None)) => Self { text: Some(text.into()), ..blank },
            Err(_) => {
                Self { base64: Some(base64_simd::STANDARD.encode_to_string(payload)), ..blank }
            }
        }
    }

    fn payload(&self) -> [Option<&str>; 3] {
        [self.json.as_deref().map(RawValue::get), self.text.as_deref(), self.base64.as_deref()]
    }
}

impl PartialEq for Message {
    fn eq(&self, other: &Self) -> bool {
        self.at_ms == other.at_ms && self.payload() == other.payload()
    }
}

/// JSON that a strict reader would refuse, such as `1e999` or a deep nest, would spoil every topic.
/// So it is tried at the depth that it will have. `null` would read as no message at all.
fn as_json(text: &str) -> Option<Box<RawValue>> {
    let json = serde_json::from_str::<Option<Box<RawValue>>>(text).ok()??;
    serde_json::from_str::<serde_json::Value>(&format!("[[[{text}]]]")).ok().map(|_| json)
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The bytes that a message adds to a value.
pub(crate) fn size(topic: &str, message: &Message) -> usize {
    serde_json::to_vec(&(topic, message)).expect(IN_MEMORY).len() - 1
}

impl Value {
    pub fn add(&mut self, mut news: Topics) {
        // A broker repeats what it has retained at each connection. That must not erase a known time.
        news.retain(|topic, new| {
            let is_repeat = |old: &Message| new.at_ms.is_none() && old.payload() == new.payload();
            !self.topics.get(topic).is_some_and(is_repeat)
        });
        self.topics.extend(news);
    }

    pub fn encode_now(&mut self) -> Vec<u8> {
        self.at_ms = now_ms();
        serde_json::to_vec(self).expect(IN_MEMORY)
    }

    /// Frees so many `bytes`, by setting the topics that have grown most back to what was `saved`. If none
    /// has grown, the limit has fallen, and the largest go. Returns the messages that are left out.
    pub fn shed(&mut self, bytes: usize, saved: &Topics) -> Topics {
        let growth = |(topic, new): (&String, &Message)| {
            let old = saved.get(topic).map_or(0, |old| size(topic, old));
            (size(topic, new).saturating_sub(old), topic.clone())
        };
        let mut grown = Vec::from_iter(self.topics.iter().map(growth).filter(|it| it.0 > 0));
        if grown.is_empty() && !saved.is_empty() {
            return self.shed(bytes, &Topics::new());
        }
        grown.sort_unstable();
        let (mut freed, mut left_out) = (0, Topics::new());
        while let Some((growth, topic)) = grown.pop().filter(|_| freed < bytes) {
            freed += growth;
            left_out.extend(self.topics.remove_entry(&topic));
            self.topics.extend(saved.get(&topic).cloned().map(|old| (topic, old)));
        }
        left_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn topics(lengths: &[(&str, usize)]) -> Topics {
        let message = |length| Message::new(&vec![b'x'; length], true);
        lengths.iter().map(|&(topic, length)| (topic.into(), message(length))).collect()
    }

    #[test]
    fn no_payload_spoils_the_value_or_adds_a_topic() {
        let deep = "[".repeat(126) + &"]".repeat(126);
        for text in ["1e999", r#""\ud800""#, &deep, r#"1},"b":{"json":2"#, "1],[2", "null", ""] {
            let mut value = Value::default();
            value.add([("a\"".into(), Message::new(text.as_bytes(), true))].into());
            let read: serde_json::Value = serde_json::from_slice(&value.encode_now()).unwrap();
            assert_eq!(read["topics"], serde_json::json!({"a\"": {"at_ms": null, "text": text}}));
        }
    }

    #[test]
    fn what_has_grown_most_gives_way_and_its_last_saved_message_stays() {
        let saved = topics(&[("large", 900), ("grows", 10)]);
        let mut value = Value { topics: saved.clone(), ..Value::default() };
        value.add(topics(&[("large", 901), ("grows", 500), ("new", 5)]));
        let before = value.encode_now().len();
        assert!(value.shed(100, &saved) == topics(&[("grows", 500)]));
        assert!(value.topics == topics(&[("large", 901), ("grows", 10), ("new", 5)]));
        assert_eq!(value.encode_now().len(), before - 490);

        assert!(value.shed(1, &value.topics.clone()) == topics(&[("large", 901)]));
    }
}
