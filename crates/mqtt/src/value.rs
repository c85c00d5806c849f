//! The slot's value: one JSON object with what the bridge has received of each topic.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

const IN_MEMORY: &str = "writing to memory cannot fail";
/// Those of a time in milliseconds, until the year 2286.
const TIME_DIGITS: usize = 13;

pub(crate) type Topics = BTreeMap<String, Topic>;

#[derive(Serialize, Deserialize)]
struct Value<T> {
    /// When it was written, in Unix time.
    at_ms: u64,
    connected: bool,
    topics: T,
}

/// It has either `live`, or one or both of `before` and `retained`.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Topic {
    /// When `live` or `before` came. A retained copy can be of any age, so it has no time.
    pub at_ms: Option<u64>,
    /// The newest message, which came live on the present connection.
    #[serde(flatten)]
    pub live: Option<Payload>,
    /// A message that a later one may have replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<Payload>,
    /// The broker's retained copy, as it was sent on the present connection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retained: Option<Payload>,
    /// An earlier run has left `before` in the slot.
    #[serde(skip)]
    pub is_inherited: bool,
    /// The broker has sent `live` again, as its retained copy.
    #[serde(skip)]
    pub is_retained: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Payload {
    Json(Box<RawValue>),
    Text(String),
    Base64(String),
}

/// A [`Topic`] as it is read. Serde cannot read raw JSON into a flattened field.
#[derive(Deserialize)]
struct Saved {
    at_ms: Option<u64>,
    json: Option<Box<RawValue>>,
    text: Option<String>,
    base64: Option<String>,
    before: Option<Payload>,
    retained: Option<Payload>,
}

/// Spaces at its end hold the room that the value will need in an outage. Only a refusal tells a
/// light site's limit, so that room must be taken in advance.
pub(crate) fn encode_now(topics: &Topics, connected: bool) -> Vec<u8> {
    let mut bytes =
        serde_json::to_vec(&Value { at_ms: now_ms(), connected, topics }).expect(IN_MEMORY);
    let spaces = usize::from(connected) + topics.values().map(Topic::padding).sum::<usize>();
    bytes.resize(bytes.len() + spaces, b' ');
    bytes
}

/// What an earlier run has left, all under `before`. Any other program's value has no topics.
pub(crate) fn decode(bytes: &[u8]) -> Topics {
    let Ok(value) = serde_json::from_slice::<Value<BTreeMap<String, Saved>>>(bytes) else {
        return Topics::new();
    };
    let inherit = |(name, it): (String, Saved)| {
        let live = it.json.map(Payload::Json).or(it.text.map(Payload::Text));
        let before = match live.or(it.base64.map(Payload::Base64)).or(it.before).or(it.retained)? {
            Payload::Json(json) => Payload::new(json.get().as_bytes()),
            other => other,
        };
        Some((name, Topic { is_inherited: true, ..Topic::earlier(it.at_ms, before) }))
    };
    value.topics.into_iter().filter_map(inherit).collect()
}

/// What a value takes besides its topics.
pub(crate) fn empty_bytes() -> usize {
    r#"{"at_ms":,"connected":false,"topics":{}}"#.len() + TIME_DIGITS
}

/// The bytes that a topic adds to a value, with its comma.
pub(crate) fn size(name: &str, topic: &Topic) -> usize {
    serde_json::to_vec(&(name, topic)).expect(IN_MEMORY).len() - 1 + topic.padding()
}

impl Topic {
    pub fn earlier(at_ms: Option<u64>, before: Payload) -> Self {
        Self { at_ms, before: Some(before), ..Self::default() }
    }

    /// The message that a later connection shows under `before`. One that came live has a time, so
    /// it is kept in place of a retained copy, which the broker sends again.
    pub fn to_earlier(&self) -> Option<Self> {
        let payload = self.live.as_ref().or(self.before.as_ref()).or(self.retained.as_ref())?;
        Some(Self { is_inherited: self.is_inherited, ..Self::earlier(self.at_ms, payload.clone()) })
    }

    /// Without what gives way when the slot is full: `before`, and the empty message that clears a topic.
    pub fn to_current(&self) -> Option<Self> {
        match (&self.live, &self.retained) {
            (Some(live), _) => (!live.is_empty()).then(|| self.clone()),
            (None, Some(copy)) => Some(Self { retained: Some(copy.clone()), ..Self::default() }),
            (None, None) => None,
        }
    }

    pub fn is_cleared(&self) -> bool {
        self.retained.is_none() && self.live.iter().chain(&self.before).all(Payload::is_empty)
    }

    /// How much longer the topic is once its payload is under `before`, with a time.
    fn padding(&self) -> usize {
        match self {
            Self { live: Some(_), .. } => r#""before":{}"#.len(),
            Self { before: None, .. } => "before".len() + TIME_DIGITS - "retainednull".len(),
            _ => 0,
        }
    }
}

impl Payload {
    pub fn new(bytes: &[u8]) -> Self {
        match str::from_utf8(bytes) {
            Ok(text) => as_json(text).map_or_else(|| Self::Text(text.into()), Self::Json),
            Err(_) => Self::Base64(base64_simd::STANDARD.encode_to_string(bytes)),
        }
    }

    pub fn as_str(&self) -> &str {
        match self {
            Self::Json(json) => json.get(),
            Self::Text(text) | Self::Base64(text) => text,
        }
    }

    fn is_empty(&self) -> bool {
        self.as_str().is_empty()
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
            && self.as_str() == other.as_str()
    }
}

/// JSON that a strict reader would refuse, such as `1e999` or a deep nest, would spoil every topic.
/// So it is tried at the greatest depth that it can have. `null` would read as no message at all.
fn as_json(text: &str) -> Option<Box<RawValue>> {
    let json = serde_json::from_str::<Option<Box<RawValue>>>(text).ok()??;
    serde_json::from_str::<serde_json::Value>(&format!("[[[[{text}]]]]")).ok().map(|_| json)
}

pub(crate) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn read(topics: &Topics) -> serde_json::Value {
        serde_json::from_slice::<serde_json::Value>(&encode_now(topics, true)).unwrap()["topics"]
            .take()
    }

    #[test]
    fn no_payload_spoils_the_value_or_adds_a_topic() {
        let deep = "[".repeat(124) + &"]".repeat(124);
        for text in ["1e999", r#""\ud800""#, &deep, r#"1},"b":{"json":2"#, "1],[2", "null", ""] {
            let topics = [("a\"".into(), Topic::earlier(None, Payload::new(text.as_bytes())))];
            let expected = json!({"a\"": {"at_ms": null, "before": {"text": text}}});
            assert_eq!(read(&topics.into()), expected);
        }
    }

    #[test]
    fn all_that_an_earlier_run_has_left_is_under_before() {
        let value = br#"{"at_ms":9,"connected":true,"topics":{
            "live":{"at_ms":1,"json":{"kw":1}},
            "marked by 0.4.1":{"text":"on","at_ms":2},
            "retained in 0.4.1":{"at_ms":null,"base64":"/w=="},
            "retained":{"at_ms":null,"retained":{"json":3}},
            "both":{"at_ms":4,"before":{"text":"fault"},"retained":{"text":"idle"}}}} "#;
        let expected = json!({
            "live": {"at_ms": 1, "before": {"json": {"kw": 1}}},
            "marked by 0.4.1": {"at_ms": 2, "before": {"text": "on"}},
            "retained in 0.4.1": {"at_ms": null, "before": {"base64": "/w=="}},
            "retained": {"at_ms": null, "before": {"json": 3}},
            "both": {"at_ms": 4, "before": {"text": "fault"}},
        });
        assert_eq!(read(&decode(value)), expected);
    }

    #[test]
    fn a_payload_takes_the_same_room_live_retained_and_in_an_outage() {
        let (at_ms, payload) = (Some(now_ms()), Payload::new(b"on"));
        let forms = [
            (Topic { at_ms, live: Some(payload.clone()), ..Topic::default() }, true),
            (Topic { retained: Some(payload.clone()), ..Topic::default() }, true),
            (Topic::earlier(at_ms, payload), false),
        ];
        let expected = empty_bytes() + size("a", &forms[0].0) - 1;
        for (topic, connected) in forms {
            assert_eq!(encode_now(&[("a".into(), topic)].into(), connected).len(), expected);
        }
    }
}
