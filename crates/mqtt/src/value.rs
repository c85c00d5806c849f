//! The slot's value: one JSON object with the newest message of each topic.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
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
    let Ok(mut value) = serde_json::from_slice::<Value<Topics>>(bytes) else {
        return Topics::new();
    };
    // Only 0.4.0 put no space after a value that was connected.
    let predates_marks = value.connected && !bytes.ends_with(b" ");
    value.topics.values_mut().for_each(|it| it.predates_marks = predates_marks);
    value.topics
}

/// What a value takes besides its topics.
pub(crate) fn empty_bytes() -> usize {
    r#"{"at_ms":,"connected":false,"topics":{}}"#.len() + TIME_DIGITS
}

/// It has one of `json`, `text` and `base64`.
#[derive(Clone, Default)]
pub(crate) struct Message {
    /// When it came. One that the broker had retained can be of any age, so it has no time.
    pub at_ms: Option<u64>,
    json: Option<Box<RawValue>>,
    text: Option<String>,
    base64: Option<String>,
    /// The broker retains the messages of its topic. A later run that finds none then knows that it was cleared.
    pub is_retained: bool,
    /// It is from 0.4.0, which did not say that. So any retained message replaces it, as it did there.
    pub predates_marks: bool,
}

/// The time of a message that `is_retained` comes after its payload. That takes no room in a full slot.
impl Serialize for Message {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut map, is_marked) =
            (serializer.serialize_map(None)?, self.is_retained && self.has_time());
        (!is_marked).then(|| map.serialize_entry("at_ms", &self.at_ms)).transpose()?;
        self.json.iter().try_for_each(|it| map.serialize_entry("json", it))?;
        self.text.iter().try_for_each(|it| map.serialize_entry("text", it))?;
        self.base64.iter().try_for_each(|it| map.serialize_entry("base64", it))?;
        is_marked.then(|| map.serialize_entry("at_ms", &self.at_ms)).transpose()?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Message {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Message {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a message")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(key) = map.next_key::<String>()? {
            self.is_retained = key == "at_ms";
            match key.as_str() {
                "at_ms" => self.at_ms = map.next_value()?,
                "json" => self.json = map.next_value()?,
                "text" => self.text = map.next_value()?,
                "base64" => self.base64 = map.next_value()?,
                _ => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        self.is_retained |= !self.has_time();
        Ok(self)
    }
}

impl Message {
    pub fn new(payload: &[u8], at_ms: Option<u64>) -> Self {
        let blank = Self { at_ms, is_retained: at_ms.is_none(), ..Self::default() };
        match str::from_utf8(payload).map(|text| (text, as_json(text))) {
            Ok((_, json @ Some(_))) => Self { json, ..blank },
            Ok((text, None)) => Self { text: Some(text.into()), ..blank },
            Err(_) => {
                Self { base64: Some(base64_simd::STANDARD.encode_to_string(payload)), ..blank }
            }
        }
    }

    fn has_time(&self) -> bool {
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
        (self.at_ms, self.is_retained) == (other.at_ms, other.is_retained)
            && self.payload() == other.payload()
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
