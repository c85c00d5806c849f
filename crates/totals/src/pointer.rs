//! Finds the number that a JSON pointer (RFC 6901) names, and builds no tree to do so.

use std::fmt;
use std::str::FromStr;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::Decimal;

const POINTER_BYTES_MAX: usize = 256;
const STEPS_MAX: usize = 32;

/// Such as `/battery/free_kw` or `/phases/0`. The empty pointer is the whole value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pointer(Vec<String>);

impl Pointer {
    /// The number there, if all of `json` is well formed, and repeats no key on the way to it.
    pub fn number_in(&self, json: &[u8]) -> Option<Decimal> {
        let json = str::from_utf8(json).ok()?.trim_start_matches('\u{feff}');
        let mut reader = serde_json::Deserializer::from_str(json);
        let found = Follow(&self.0).deserialize(&mut reader).ok()?;
        reader.end().ok()?;
        Decimal::parse(found.get()).filter(|it| it.0.abs() < Decimal::TERM_LIMIT.0)
    }
}

impl FromStr for Pointer {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() > POINTER_BYTES_MAX || text.matches('/').count() > STEPS_MAX {
            return Err(format!(
                "a field has at most {POINTER_BYTES_MAX} bytes and {STEPS_MAX} steps"
            ));
        }
        if !text.is_empty() && !text.starts_with('/') {
            let meant = text.trim_start_matches(['$', '.']).replace('.', "/");
            return Err(format!(
                "{text:?} is no JSON pointer: begin each key with /, as in /{meant}"
            ));
        }
        if text.split('~').skip(1).any(|rest| !rest.starts_with(['0', '1'])) {
            return Err(format!(
                "{text:?} is no JSON pointer: in a key, write ~0 for ~ and ~1 for /"
            ));
        }
        Ok(Self(
            text.split('/').skip(1).map(|it| it.replace("~1", "/").replace("~0", "~")).collect(),
        ))
    }
}

impl fmt::Display for Pointer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|it| write!(f, "/{}", it.replace('~', "~0").replace('/', "~1")))
    }
}

/// Reads a value, and gives the text at the end of these steps.
struct Follow<'a>(&'a [String]);

impl<'de> DeserializeSeed<'de> for Follow<'_> {
    type Value = &'de RawValue;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<Self::Value, D::Error> {
        if self.0.is_empty() { Deserialize::deserialize(json) } else { json.deserialize_any(self) }
    }
}

impl<'de> Visitor<'de> for Follow<'_> {
    type Value = &'de RawValue;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object or an array")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some(is_wanted) = map.next_key_seed(IsKey(&self.0[0]))? {
            if !is_wanted {
                map.next_value::<IgnoredAny>()?;
            } else if found.replace(map.next_value_seed(Follow(&self.0[1..]))?).is_some() {
                // Parsers differ on which counts, so a site could show two readers two numbers.
                return Err(de::Error::custom("the key is repeated"));
            }
        }
        found.ok_or_else(|| de::Error::custom("the key is missing"))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let missing = || de::Error::custom("the item is missing");
        let step = &self.0[0];
        let index = step.parse::<usize>().ok().filter(|index| index.to_string() == *step);
        for _ in 0..index.ok_or_else(missing)? {
            items.next_element::<IgnoredAny>()?.ok_or_else(missing)?;
        }
        let found = items.next_element_seed(Follow(&self.0[1..]))?.ok_or_else(missing)?;
        IgnoredAny.visit_seq(items).map(|_| found)
    }
}

/// Compares a key without copying it.
struct IsKey<'a>(&'a str);

impl<'de> DeserializeSeed<'de> for IsKey<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, key: D) -> Result<bool, D::Error> {
        key.deserialize_str(self)
    }
}

impl Visitor<'_> for IsKey<'_> {
    type Value = bool;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key")
    }

    fn visit_str<E>(self, key: &str) -> Result<bool, E> {
        Ok(key == self.0)
    }
}
