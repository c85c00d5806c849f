//! Random histories of messages, clearings, backlogs, cuts, crashes and restarts.

use std::collections::BTreeMap;

use super::model::World;
use crate::table::{Arrival, Table};
use crate::value::{decode, encode_now};

const TOPICS: [&str; 3] = ["kept", "mixed", "plain"];

/// Each field says only what the packets of this connection, or the end of the last, bear out.
fn check(world: &World, seed: u64) {
    for name in TOPICS {
        let last = |retain| {
            let mut heard = world.heard.iter().enumerate();
            let (index, (at_ms, it)) =
                heard.rfind(|(_, (_, it))| it.topic == name && it.retain == retain)?;
            Some((index, *at_ms, str::from_utf8(&it.payload).unwrap()))
        };
        let (live, copy) = (last(false), last(true));
        let [present, before, retained] = world.shown(name);
        let at_ms = world.table.topics().get(name).and_then(|it| it.at_ms);
        let is_right = match (live, copy) {
            (Some((_, time, payload)), _) if present.is_some() => {
                (present, at_ms, before, retained) == (Some(payload), Some(time), None, None)
            }
            (Some((index, time, payload)), Some((later, _, copy))) => {
                later > index
                    && (before, at_ms, retained) == (Some(payload), Some(time), Some(copy))
            }
            (Some(_), None) => false,
            (None, _) => {
                let is_replaced = before.is_none() && at_ms.is_none() && copy.is_some();
                (present, retained) == (None, copy.map(|it| it.2))
                    && (is_replaced || before == world.earlier.get(name).map(|it| &**it))
            }
        };
        assert!(is_right, "seed {seed}: {name} shows {:?}", world.shown(name));
    }
}

#[test]
fn each_field_is_true_in_any_history() {
    for seed in 0..2000 {
        let (mut dice, mut world) = (fastrand::Rng::with_seed(seed), World::connected());
        // The newest message of each topic, and whether it was retained.
        let mut newest = BTreeMap::new();
        for _ in 0..80 {
            match dice.u8(..40) {
                0..12 => {
                    let name = TOPICS[dice.usize(..3)];
                    let payload = ["", "on", "off", "fault"][dice.usize(..4)];
                    let retain = name == "kept" || name == "mixed" && dice.bool();
                    world.publish(name, payload, retain);
                    newest.insert(name, (payload, retain));
                }
                12..18 => world.broker_reads(),
                18..26 => world.bridge_reads(),
                26..29 => world.tick(),
                29 => world.flood(),
                30..32 => world.save_broker(),
                kind @ 32..35 => {
                    [World::cut, World::restart_bridge, World::crash_broker]
                        [usize::from(kind - 32)](&mut world);
                    if kind == 34 {
                        newest.clear();
                    }
                }
                35..38 => world.drain(),
                _ => {
                    world.settle();
                    for (name, &(payload, retain)) in &newest {
                        let [present, _, retained] = world.shown(name);
                        // At rest, a retained message is never missing, and no present value is old.
                        let is_right = if retain && !payload.is_empty() {
                            present.or(retained) == Some(payload)
                        } else {
                            present.is_none_or(|it| it == payload)
                        };
                        assert!(is_right, "seed {seed}: {name} shows {:?}", world.shown(name));
                    }
                }
            }
            check(&world, seed);
        }
    }
}

/// The bridge listens while it takes the slot over.
#[test]
fn it_makes_no_difference_when_the_opening_ends() {
    for seed in 0..2000 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let events = Vec::from_iter((0..12).map(|at_ms| {
            let copy = Arrival::Retained { after_backlog: dice.bool() };
            let arrival =
                [Some(Arrival::Live { at_ms }), Some(copy), Some(copy), None][dice.usize(..4)];
            (TOPICS[dice.usize(..3)], [dice.u8(b'a'..b'd')], arrival)
        }));
        let play = |table: &mut Table, events: &[(&str, [u8; 1], Option<Arrival>)]| {
            for (name, payload, arrival) in events {
                match arrival {
                    Some(arrival) => assert!(table.put(name, payload, *arrival).is_ok()),
                    None => table.outdate(),
                }
            }
        };
        let (first_run, second_run) = events.split_at(6);
        let mut first = Table::default();
        play(&mut first, first_run);
        let saved = decode(&encode_now(first.topics(), true));
        let outcomes = [0, dice.usize(1..=6)].map(|early| {
            let mut table = Table::default();
            play(&mut table, &second_run[..early]);
            table.inherit(&saved);
            play(&mut table, &second_run[early..]);
            table.topics().clone()
        });
        assert_eq!(outcomes[0], outcomes[1], "seed {seed}");
    }
}
