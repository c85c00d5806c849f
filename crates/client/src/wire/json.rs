//! Reads an answer's JSON in one pass, with no copy but of each value's bytes.

use serde::{Deserialize, Deserializer};

use super::{Ack, Answer, Proof, Slot, View};
use crate::Choice;

/// A derived `flatten` would first build a tree of all the slots, which takes as long again.
impl<'de> Deserialize<'de> for Answer {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(expecting = "the answer to a scan")]
        struct Keys {
            round: u64,
            id: String,
            chosen: Option<Choice>,
            proof: Option<Proof>,
            #[serde(default)]
            retired: Vec<u32>,
            restarted: Option<u32>,
            #[serde(default)]
            lost: Vec<u32>,
            slots: Vec<Slot>,
            since: Option<String>,
            update: Option<Ack>,
        }
        let Keys { round, id, chosen, proof, retired, restarted, lost, slots, since, update } =
            Keys::deserialize(from)?;
        let view = View { round, id, chosen, proof, retired, restarted, lost, slots };
        Ok(Self { view, since, update })
    }
}

pub(super) mod base64 {
    use std::fmt;

    use base64_simd::STANDARD;
    use bytes::Bytes;
    use serde::{Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(value: &Option<Bytes>, to: S) -> Result<S::Ok, S::Error> {
        value.as_ref().map(|value| STANDARD.encode_to_string(value)).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Bytes>, D::Error> {
        from.deserialize_option(Value)
    }

    struct Value;

    impl<'a> de::Visitor<'a> for Value {
        type Value = Option<Bytes>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("base64 or null")
        }

        fn visit_none<E>(self) -> Result<Self::Value, E> {
            Ok(None)
        }

        /// That is how a caller's own `flatten` may pass a null on.
        fn visit_unit<E>(self) -> Result<Self::Value, E> {
            Ok(None)
        }

        fn visit_some<D: Deserializer<'a>>(self, from: D) -> Result<Self::Value, D::Error> {
            from.deserialize_str(self)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
            let value = STANDARD.decode_to_vec(text).map(|it| Some(it.into()));
            value.map_err(|_| E::custom("a value is not base64"))
        }
    }
}
