//! Values that name themselves.
//!
//! A value ends in a tag: the hash of all that precedes it, plus a scrambled count of its slot's
//! updates. Any machine can hash a value and read that count back, so a view is recorded as small
//! numbers that compress well, where 600 hashes would not. A value that was changed in any way,
//! moved to another slot or left by another run reads as a large, arbitrary number.

use std::io::Write;

use stillframe_history::{Node, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::workload::Values;

/// An odd number and its inverse modulo 2^64, so that a damaged tag is no neighbouring count.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCRAMBLE.wrapping_mul(UNSCRAMBLE) == 1);

/// Counts are below this. The names of all other values are 32-bit hashes above it.
const FOREIGN: Value = 1 << 32;

const TEXT_TAG_BYTES: usize = 16;
const TEXT_OPEN: &[u8] = br#""tag":""#;
const TEXT_CLOSE: &[u8] = br#""}"#;
/// As in `"cell_017_mv":33012,`.
const FIELD_BYTES: usize = 20;

/// Names values within one run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Namer {
    /// The same on every machine of a run, and different in every run.
    pub run: u64,
}

impl Namer {
    /// The count with which `value` was made for `slot`, or else a hash of it.
    pub fn name(self, slot: Node, value: &[u8]) -> Value {
        let (body, tag) = split_text(value)
            .or_else(|| {
                value.split_last_chunk().map(|(body, tag)| (body, u64::from_le_bytes(*tag)))
            })
            .unwrap_or((value, 0));
        match tag.wrapping_sub(self.hash(slot, body)).wrapping_mul(UNSCRAMBLE) {
            count if count < FOREIGN => count,
            other => FOREIGN + (other ^ (other >> 32)) % FOREIGN,
        }
    }

    fn tag(self, slot: Node, body: &[u8], count: Value) -> u64 {
        self.hash(slot, body).wrapping_add(count.wrapping_mul(SCRAMBLE))
    }

    fn hash(self, slot: Node, body: &[u8]) -> u64 {
        xxh3_64_with_seed(body, self.run ^ u64::from(slot).wrapping_mul(SCRAMBLE))
    }
}

fn split_text(value: &[u8]) -> Option<(&[u8], u64)> {
    let (body, digits) = value.strip_suffix(TEXT_CLOSE)?.split_last_chunk::<TEXT_TAG_BYTES>()?;
    // One spelling only, or two values would share a name.
    let plain = digits.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    let tag = u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
    plain.then_some((body, tag))
}

/// The values of about `size` bytes that the load writes to `slot` as telemetry, in the run with that number.
pub fn telemetry(run: u64, slot: Node, size: usize) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut maker = Maker::new(Namer { run }, slot, Values::Telemetry, size);
    std::iter::repeat_with(move || maker.next().0)
}

/// Makes one slot's values.
pub(crate) struct Maker {
    namer: Namer,
    slot: Node,
    count: Value,
    size: usize,
    random: fastrand::Rng,
    /// For telemetry, the JSON up to the tag. Otherwise `None`.
    telemetry: Option<Telemetry>,
}

impl Maker {
    pub fn new(namer: Namer, slot: Node, values: Values, size: usize) -> Self {
        let mut random = fastrand::Rng::with_seed(namer.hash(slot, b"values"));
        let telemetry = (values == Values::Telemetry).then(|| Telemetry::new(size, &mut random));
        Self { namer, slot, count: 0, size, random, telemetry }
    }

    /// The next value, and its name.
    pub fn next(&mut self) -> (Vec<u8>, Value) {
        self.count += 1;
        let mut value = Vec::with_capacity(self.size);
        if let Some(telemetry) = &mut self.telemetry {
            telemetry.drift(&mut self.random);
            value.extend(&telemetry.text);
            let tag = self.namer.tag(self.slot, &value, self.count);
            value.extend(format!("{tag:016x}").bytes());
            value.extend(TEXT_CLOSE);
        } else {
            value.resize(self.size - size_of::<u64>(), 0);
            self.random.fill(&mut value);
            value.extend(self.namer.tag(self.slot, &value, self.count).to_le_bytes());
        }
        (value, self.count)
    }
}

/// Readings of four or five digits, so that fields move within the text as real ones do.
struct Telemetry {
    readings: Vec<u32>,
    /// The fields in some order. Each update shuffles a tenth of them to the front.
    order: Vec<usize>,
    /// Each field's name, as in `"cell_017_mv":`.
    names: Vec<String>,
    text: Vec<u8>,
}

impl Telemetry {
    fn new(size: usize, random: &mut fastrand::Rng) -> Self {
        let frame = 1 + TEXT_OPEN.len() + TEXT_TAG_BYTES + TEXT_CLOSE.len();
        let fields = (size - frame) / FIELD_BYTES;
        let name = |field: usize| {
            let unit = ["mv", "ma", "mk", "wh"][field % 4];
            format!(r#""cell_{:03}_{unit}":"#, field / 4)
        };
        Self {
            readings: (0..fields).map(|_| random.u32(1000..100_000)).collect(),
            order: (0..fields).collect(),
            names: (0..fields).map(name).collect(),
            text: Vec::with_capacity(size),
        }
    }

    fn drift(&mut self, random: &mut fastrand::Rng) {
        let fields = self.readings.len();
        for place in 0..(fields + 5) / 10 {
            self.order.swap(place, random.usize(place..fields));
            let reading = &mut self.readings[self.order[place]];
            *reading = 1000 + (*reading - 1000 + random.u32(1..99_000)) % 99_000;
        }
        self.text.clear();
        self.text.push(b'{');
        for (name, reading) in self.names.iter().zip(&self.readings) {
            self.text.extend(name.as_bytes());
            write!(self.text, "{reading},").expect("a vector takes any write");
        }
        self.text.extend(TEXT_OPEN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMER: Namer = Namer { run: 42 };

    #[test]
    fn values_name_themselves_only_in_their_own_slot_and_run() {
        for values in [Values::Random, Values::Telemetry] {
            for size in [32, 2048, 65_536] {
                let mut maker = Maker::new(NAMER, 3, values, size);
                for count in 1..20 {
                    let (value, name) = maker.next();
                    assert!(value.len() <= size && value.len() > size * 3 / 4);
                    assert_eq!((name, NAMER.name(3, &value)), (count, count));
                    assert!(NAMER.name(4, &value) >= FOREIGN);
                    assert!(Namer { run: 43 }.name(3, &value) >= FOREIGN);
                }
            }
        }
    }

    #[test]
    fn any_flipped_bit_or_lost_tail_makes_a_value_foreign() {
        for values in [Values::Random, Values::Telemetry] {
            let (value, _) = Maker::new(NAMER, 3, values, 256).next();
            for bit in 0..value.len() * 8 {
                let mut damaged = value.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(NAMER.name(3, &damaged) >= FOREIGN, "bit {bit}");
                assert!(NAMER.name(3, &value[..bit / 8]) >= FOREIGN);
            }
        }
    }

    #[test]
    fn a_tenth_of_telemetry_changes_in_each_update() {
        let mut maker = Maker::new(NAMER, 3, Values::Telemetry, 2048);
        let mut next =
            || -> serde_json::Map<_, _> { serde_json::from_slice(&maker.next().0).unwrap() };
        let (old, new) = (next(), next());
        let numeric = new.iter().filter(|(_, reading)| reading.is_number());
        assert_eq!(numeric.clone().count(), 101);
        assert_eq!(numeric.filter(|(name, reading)| old[*name] != **reading).count(), 10);
    }
}
