//! The slot's value: one JSON object with the newest message of each topic.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

const IN_MEMORY: &str = "writing to memory cannot fail";
/// Those of a time in milliseconds, until the year 2286.
const TIME_DIGITS: usize = 13;

pub(crate) type Topics = BTreeMap<String, Message>;

#[derive(Serialize, Deserialize)]
struct Value<T> {
    /// When it was written, in Unix time.
    at_ms: u64,
    connected: bool,
    topics: T,
}

pub(crate) fn encode_now(topics: &Topics, connected: bool) -> Vec<u8> {
    let mut bytes =
        serde_json::to_vec(&Value { at_ms: now_ms(), connected, topics }).expect(IN_MEMORY);
    // A space makes `true` as long as `false`, so what the node has taken also fits in an outage.
    bytes.extend(connected.then_some(b' '));
    bytes
}

/// Any other program's value has no topics.
pub(crate) fn decode(bytes: &[u8]) -> Topics {
    serde_json::from_slice(bytes).map(|value: Value<Topics>| value.topics).unwrap_or_default()
}

/// What a value takes besides its topics.
pub(crate) fn empty_bytes() -> usize {
    r#"{"at_ms":,"connected":false,"topics":{}}"#.len() + TIME_DIGITS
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
    pub fn new(payload: &[u8], at_ms: Option<u64>) -> Self {
        let blank = Self { at_ms, ..Self::default() };
        match str::from_utf8(payload).map(|text| (text, as_json(text))) {
            Ok((_, json @ Some(_))) => Self { json, ..blank },
            Ok((text, None)) => Self { text: Some(text.into()), ..blank },
            Err(_) => {
                Self { base64: Some(base64_simd::STANDARD.encode_to_string(payload)), ..blank }
            }
        }
    }

    pub fn has_time(&self) -> bool {
        self.at_ms.is_some()
    }

    /// How much longer it would be with a time.
    pub fn missing_time_bytes(&self) -> usize {
        if self.has_time() { 0 } else { TIME_DIGITS - "null".len() }
    }

    pub fn is_empty(&self) -> bool {
        self.text.as_deref() == Some("")
    }

    pub fn payload(&self) -> [Option<&str>; 3] {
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

pub(crate) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The bytes that a message adds to a value.
pub(crate) fn size(topic: &str, message: &Message) -> usize {
    serde_json::to_vec(&(topic, message)).expect(IN_MEMORY).len() - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_payload_spoils_the_value_or_adds_a_topic() {
        let deep = "[".repeat(126) + &"]".repeat(126);
        for text in ["1e999", r#""\ud800""#, &deep, r#"1},"b":{"json":2"#, "1],[2", "null", ""] {
            let topics = [("a\"".into(), Message::new(text.as_bytes(), None))].into();
            let read: serde_json::Value =
                serde_json::from_slice(&encode_now(&topics, true)).unwrap();
            assert_eq!(read["topics"], serde_json::json!({"a\"": {"at_ms": null, "text": text}}));
        }
    }
}
