use super::*;
use crate::table::Arrival;
use crate::value::{decode, encode_now};

const LIVE: Arrival = Arrival::Live { at_ms: 1_799_400_000_000 };
const RETAINED: Arrival = Arrival::Retained { after_backlog: false };

struct Bridge {
    table: Table,
    packer: Packer,
}

impl Bridge {
    /// With live messages of these lengths in its slot.
    fn with(lengths: &[(&str, usize)]) -> Self {
        let mut bridge = Self { table: Table::default(), packer: Packer::new(Topics::new()) };
        bridge.hear(lengths);
        bridge.save(65_536);
        bridge
    }

    fn hear(&mut self, lengths: &[(&str, usize)]) {
        for (name, length) in lengths {
            assert!(self.table.put(name, &vec![b'x'; *length], LIVE).is_ok());
        }
    }

    fn pack(&mut self, limit: usize) -> Packed {
        let packed = self.packer.pack(&mut self.table, limit);
        assert!(encode_now(&packed.topics, true).len() <= limit);
        packed
    }

    fn save(&mut self, limit: usize) -> Packed {
        let packed = self.pack(limit);
        self.packer.note_saved(packed.topics.clone());
        packed
    }

    fn lose_answer(&mut self, limit: usize) {
        let packed = self.pack(limit);
        self.packer.note_unknown_outcome(packed.topics);
    }

    fn restart(&mut self) {
        let saved = decode(&encode_now(&self.packer.written, true));
        self.table = Table::default();
        self.table.inherit(&saved);
        self.packer = Packer::new(saved);
    }
}

/// Each topic with the lengths of its payloads.
fn summary(packed: &Packed) -> String {
    let topics = packed.topics.iter().map(|(name, it)| {
        let fields = [("", &it.live), (" before", &it.before), (" retained", &it.retained)];
        let lengths = fields
            .iter()
            .filter_map(|(field, it)| Some(format!("{field} {}", it.as_ref()?.as_str().len())));
        name.clone() + &lengths.collect::<String>()
    });
    Vec::from_iter(topics).join(", ")
}

fn left_out(packed: &Packed) -> Vec<&str> {
    packed.left_out.iter().map(|(topic, _)| topic.as_str()).collect()
}

#[test]
fn what_has_grown_most_gives_way_and_its_last_saved_message_stays_under_before() {
    let mut bridge = Bridge::with(&[("large", 900), ("grows", 10)]);
    bridge.hear(&[("large", 901), ("grows", 500), ("new", 5)]);
    let whole = bytes(bridge.table.topics());
    let packed = bridge.save(whole - 100);
    assert_eq!(left_out(&packed), ["grows"]);
    assert_eq!(summary(&packed), "grows before 10, large 901, new 5");
    assert_eq!(encode_now(&packed.topics, false).len(), whole - 490);
}

#[test]
fn cleared_topics_make_room_for_new_ones() {
    let mut bridge = Bridge::with(&[("mode", 4)]);
    for (number, length) in (10..40).flat_map(|it| [(it, 9), (it, 0)]) {
        bridge.hear(&[(&format!("offer/{number}"), length)]);
        let packed = bridge.save(300);
        assert!(packed.left_out.is_empty() && packed.topics.contains_key("mode"), "{number}");
        assert_eq!(packed.topics.len(), 4.min(number - 8));
    }
    assert!(bridge.table.topics().len() <= 5);
}

#[test]
fn earlier_messages_make_room_for_retained_copies() {
    let mut bridge = Bridge::with(&[("a", 100), ("b", 100), ("gone", 100)]);
    let limit = bytes(bridge.table.topics());
    bridge.table.outdate();
    assert_eq!(summary(&bridge.save(limit)), "a before 100, b before 100, gone before 100");
    for name in ["a", "b", "c"] {
        assert!(bridge.table.put(name, &[b'y'; 100], RETAINED).is_ok());
    }
    assert_eq!(summary(&bridge.save(limit)), "a retained 100, b retained 100, c retained 100");
    assert!(summary(&bridge.save(999)).starts_with("a before 100 retained 100"));
}

#[test]
fn an_earlier_message_that_only_repeats_its_retained_copy_gives_way_first() {
    let mut bridge = Bridge::with(&[("kept", 10), ("unretained", 10)]);
    let limit = bytes(bridge.table.topics());
    bridge.table.outdate();
    assert!(bridge.table.put("kept", &[b'x'; 10], RETAINED).is_ok());
    assert_eq!(summary(&bridge.save(limit)), "kept retained 10, unretained before 10");
}

#[test]
fn a_clearing_outlasts_a_refused_write_that_had_no_room_for_its_topic() {
    let mut bridge = Bridge::with(&[("offer", 6)]);
    bridge.hear(&[("offer", 0), ("large", 900)]);
    let packed = bridge.pack(1020);
    assert_eq!((summary(&packed), packed.left_out.len()), ("large 900".into(), 0));
    assert_eq!(summary(&bridge.pack(256)), "offer 0");
}

#[test]
fn a_topic_that_was_left_out_gets_in_once_there_is_room() {
    let mut bridge = Bridge::with(&[("first", 120)]);
    bridge.hear(&[("second", 120)]);
    assert_eq!(left_out(&bridge.save(256)), ["second"]);
    bridge.hear(&[("first", 0)]);
    assert_eq!(summary(&bridge.save(256)), "second 120");

    (0..100).for_each(|it| bridge.hear(&[(&it.to_string(), 6000)]));
    assert_eq!((bridge.pack(256).left_out.len(), bridge.table.topics().len()), (100, 11));
}

#[test]
fn a_topic_that_a_lower_limit_put_out_returns_but_not_under_a_new_key() {
    for has_new_key in [false, true] {
        let mut bridge = Bridge::with(&[("long", 400)]);
        bridge.restart();
        assert!(bridge.save(256).topics.is_empty() && bridge.packer.has_inherited(&bridge.table));
        if has_new_key {
            bridge.table.forget_inherited();
        }
        assert_eq!(bridge.pack(999).topics.is_empty(), has_new_key);
    }
}

/// Writes are refused, lost, or saved with or without an answer, while the node's limit changes.
#[test]
fn each_topic_is_right_or_named_after_any_writes() {
    for seed in 0..500 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let (mut bridge, mut newest) = (Bridge::with(&[]), std::collections::BTreeMap::new());
        let mut highest = std::collections::BTreeMap::new();
        for at_ms in 1_799_400_000_000..1_799_400_000_060 {
            for _ in 0..dice.usize(..4) {
                let payload = "x".repeat(dice.usize(..2) * dice.usize(..150));
                let name = dice.u8(..8).to_string();
                assert!(
                    bridge.table.put(&name, payload.as_bytes(), Arrival::Live { at_ms }).is_ok()
                );
                newest.insert(name, payload);
            }
            let packed = bridge.pack(dice.usize(150..500));
            for (name, payload) in &newest {
                let is_right = match packed.topics.get(name).and_then(|it| it.live.as_ref()) {
                    Some(live) => live.as_str() == payload,
                    None => payload.is_empty() || left_out(&packed).contains(&&**name),
                };
                assert!(is_right, "seed {seed}");
            }
            let outcome = dice.u8(..3);
            for (name, topic) in packed.topics.iter().filter(|_| outcome < 2) {
                let last = highest.insert(name.clone(), topic.at_ms).flatten();
                assert!(topic.at_ms >= last, "seed {seed}: a topic went back");
            }
            match outcome {
                0 => bridge.packer.note_saved(packed.topics),
                1 => bridge.packer.note_unknown_outcome(packed.topics),
                _ => {}
            }
        }
    }
}

#[test]
fn a_guessed_limit_spares_the_saved_topics() {
    let mut bridge = Bridge::with(&[("schedule", 8000), ("cells", 6000)]);
    bridge.hear(&[("log", 3000)]);
    let refused = bytes(&bridge.pack(65_536).topics);
    let limit = bridge.packer.limit_below(refused);
    assert_eq!(summary(&bridge.pack(limit)), "cells 6000, schedule 8000");
}

#[test]
fn a_new_key_signs_what_came_in_this_run_and_nothing_else() {
    let mut bridge = Bridge::with(&[("thief's", 1), ("saved", 1), ("copy", 1)]);
    bridge.restart();
    bridge.hear(&[("saved", 2)]);
    assert!(bridge.table.put("copy", b"four", RETAINED).is_ok());
    bridge.save(999);
    bridge.hear(&[("waits", 3)]);
    bridge.table.forget_inherited();
    bridge.packer = Packer::new(Topics::new());
    assert_eq!(summary(&bridge.pack(999)), "copy retained 4, saved 2, waits 3");
}

#[test]
fn what_fits_while_connected_also_fits_in_an_outage() {
    let mut bridge = Bridge::with(&[("a", 10), ("b", 20)]);
    let length = encode_now(bridge.table.topics(), true).len();
    for _ in 0..2 {
        assert_eq!([length - 1, length].map(|it| bridge.pack(it).topics.len()), [1, 2]);
        bridge.table.outdate();
    }
}

#[test]
fn a_slot_that_is_full_of_retained_messages_has_room_for_their_times() {
    let mut bridge = Bridge::with(&[]);
    (100..999).for_each(|it| _ = bridge.table.put(&format!("t{it}"), b"xx", RETAINED));
    let full = bridge.save(4000).topics;
    full.keys().for_each(|name| bridge.hear(&[(name, 2)]));
    let live = bridge.pack(4000).topics;
    assert!(full.len() > 60 && full.keys().all(|name| live[name].live.is_some()));
}

#[test]
fn a_topic_does_not_go_back_from_a_write_that_may_have_been_saved() {
    let mut bridge = Bridge::with(&[("a", 1)]);
    bridge.hear(&[("a", 2)]);
    bridge.lose_answer(200);
    bridge.hear(&[("a", 300)]);
    assert_eq!(summary(&bridge.pack(200)), "a before 2");
    assert_eq!(summary(&bridge.pack(500)), "a 300");
    bridge.lose_answer(500);
    assert_eq!(summary(&bridge.pack(200)), "");
}
