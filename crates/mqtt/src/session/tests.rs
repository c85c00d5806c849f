//! A session against the [model](super::model) of a broker, in chosen histories.

use super::model::{QUEUE_PACKETS_MAX, World};
use super::*;
use crate::clock::Clock;

#[test]
fn a_message_that_was_retained_between_two_others_does_not_come_back() {
    for wait in [World::settle, World::bridge_reads] {
        let mut world = World::connected();
        for (payload, retain) in [("idle", false), ("charging", true), ("fault", false)] {
            world.publish("mode", payload, retain);
            wait(&mut world);
        }
        world.cut();
        world.settle();
        assert_eq!(world.shown("mode"), "fault");
    }
}

#[test]
fn a_switch_that_goes_back_in_an_outage_is_followed_with_no_tick_before_it() {
    let mut world = World::connected();
    world.publish("switch", "off", true);
    world.settle();
    world.publish("switch", "on", true);
    world.drain();
    world.cut();
    world.publish("switch", "off", true);
    world.drain();
    assert_eq!(world.shown("switch"), "off");
}

#[test]
fn unchanged_messages_are_not_fetched_again_and_again() {
    let mut world = World::default();
    (0..150).for_each(|it| world.publish(&format!("setting{it}"), &"x".repeat(1000), true));
    world.restart_bridge();
    for charge in 0..50 {
        world.publish("charge", &format!("at {charge}"), true);
        world.settle();
    }
    // So many are a backlog, after which each is looked at once more.
    assert_eq!((world.shown("charge"), world.fetched["setting7"]), ("at 49", 2));
}

#[test]
fn a_message_that_is_dropped_from_a_survey_is_not_taken_for_cleared() {
    let mut world = World::connected();
    for number in 0..2 * QUEUE_PACKETS_MAX {
        world.publish(&format!("setting{number}"), &"x".repeat(1000), true);
        world.drain();
    }
    world.cut();
    world.settle();
    assert!(world.dropped > 0 && !world.slot.values().any(Message::is_empty));
}

#[test]
fn a_restart_tells_a_cleared_message_from_one_that_was_never_retained() {
    let mut world = World::connected();
    world.publish("offer", "40 kW", true);
    world.publish("mode", "idle", false);
    world.settle();
    world.cut();
    world.publish("offer", "", true);
    world.restart_bridge();
    world.settle();
    assert_eq!((world.shown("offer"), world.shown("mode")), ("", "idle"));
}

#[test]
fn busy_topics_do_not_keep_a_later_name_from_its_survey() {
    let mut world = World::connected();
    world.publish("offer", "40 kW", true);
    world.settle();
    world.cut();
    world.publish("offer", "", true);
    for tick in 0..20 {
        // A tick has time for only three round trips.
        for _ in 0..3 {
            (0..60).for_each(|it| world.publish(&format!("cell{it}"), &format!("at {tick}"), true));
            (0..world.to_broker.len()).for_each(|_| world.broker_reads());
            (0..world.to_bridge.len()).for_each(|_| world.bridge_reads());
        }
        world.tick();
    }
    assert_eq!(world.shown("offer"), "");
}

#[test]
fn a_drop_behind_a_few_large_messages_is_noticed() {
    let mut world = World { queue_shortfall: QUEUE_PACKETS_MAX - 20, ..World::connected() };
    (0..20).for_each(|_| world.publish("photo", &"x".repeat(50_000), false));
    world.publish("mode", "fault", true);
    world.settle();
    assert_eq!((world.dropped > 0, world.shown("mode")), (true, "fault"));
}

#[test]
fn a_second_clearing_is_not_taken_for_the_first() {
    let mut world = World::connected();
    for payload in ["300 kW", "", "500 kW"] {
        world.publish("offer", payload, true);
        world.drain();
    }
    world.cut();
    world.publish("offer", "", true);
    world.settle();
    assert_eq!(world.shown("offer"), "");
}

#[test]
fn a_broker_that_loses_an_older_message_does_not_empty_the_topic() {
    let mut world = World::connected();
    world.publish("mode", "idle", true);
    world.publish("mode", "fault", false);
    world.settle();
    world.retained.clear();
    world.cut();
    world.settle();
    assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("fault", true));
}

/// Publishes each message to `mode`, and lets all settle after it.
fn after(messages: &[(&str, bool)]) -> World {
    let mut world = World::connected();
    for (payload, retain) in messages {
        world.save_broker();
        world.publish("mode", payload, *retain);
        world.settle();
    }
    world
}

#[test]
fn a_message_that_is_retained_again_in_an_outage_is_followed() {
    for outage in [World::cut, World::restart_bridge] {
        let mut world = after(&[("online", true), ("offline", true)]);
        outage(&mut world);
        world.publish("mode", "online", true);
        world.settle();
        assert_eq!((world.shown("mode"), world.slot.len(), world.doubts.len()), ("online", 1, 0));
    }
}

#[test]
fn a_broker_that_hangs_up_when_asked_for_its_uptime_is_left_in_peace() {
    let mut world = World { is_touchy: true, ..after(&[("500 kW", true), ("0 kW", true)]) };
    world.crash_broker();
    world.settle();
    assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("0 kW", true));
}

#[test]
fn a_write_that_lands_during_the_opening_is_judged_like_any_other() {
    // The slot is seen after the first message, and the write has all but the last.
    for messages in [
        &[("off", true), ("on", true), ("off", true)][..],
        &[("off", true), ("on", true), ("fault", false), ("fault", false)],
        &[("off", true), ("", true), ("fault", false), ("fault", false)],
    ] {
        let ((newest, retain), written) = messages.split_last().unwrap();
        let mut world = after(written);
        let saved = world.slot.clone();
        world.restart_from(&after(&messages[..1]).slot);
        world.publish("mode", newest, *retain);
        world.settle();
        world.open(saved);
        world.settle();
        assert_eq!(world.shown("mode"), *newest);
    }
}

#[test]
fn no_outage_empties_a_message_that_may_not_have_been_retained() {
    for outage in [World::cut, World::restart_bridge] {
        for (first, wait) in [("", World::settle as fn(&mut World)), ("idle", World::bridge_reads)]
        {
            let mut world = after(&[("none", true), (first, true)]);
            world.publish("mode", "fire", false);
            wait(&mut world);
            world.retained.clear();
            outage(&mut world);
            world.settle();
            assert_eq!((world.shown("mode"), world.doubts.is_empty()), ("fire", first.is_empty()));
        }
    }
}

#[test]
fn a_clearing_is_seen_just_after_a_device_has_cleared_and_set_its_topic() {
    let mut world = World::connected();
    for payload in ["", "500 kW"] {
        world.publish("offer", payload, true);
        world.drain();
    }
    world.cut();
    world.publish("offer", "", true);
    world.settle();
    assert_eq!(world.shown("offer"), "");
}

#[test]
fn a_broker_that_returns_with_an_older_message_is_named_and_believed_only_if_it_hides_its_uptime() {
    for (is_plain, shown) in [(false, "0 kW"), (true, "500 kW")] {
        let mut world = World { is_plain, ..after(&[("500 kW", true), ("0 kW", true)]) };
        world.crash_broker();
        for outage in [World::cut, World::restart_bridge, World::cut] {
            outage(&mut world);
            world.settle();
            assert_eq!((world.shown("mode"), world.doubts.contains("mode")), (shown, true));
        }
    }
}

#[test]
fn a_restart_takes_a_retained_message_only_if_it_is_new() {
    let mut world = after(&[("idle", true)]);
    world.publish("mode", "fault", false);
    world.bridge_reads();
    world.restart_bridge();
    world.settle();
    assert_eq!(world.shown("mode"), "fault");
    world.restart_bridge();
    world.publish("mode", "mended", true);
    world.settle();
    assert_eq!(world.shown("mode"), "mended");
}

#[test]
fn a_restart_with_no_diary_keeps_a_message_that_was_not_retained() {
    let mut world = World { diary: Vec::new(), ..after(&[("idle", true), ("fault", false)]) };
    world.restart_bridge();
    world.settle();
    assert_eq!(world.shown("mode"), "fault");
}

#[test]
fn a_switch_that_changed_twice_in_the_last_tick_is_followed_through_an_outage() {
    let mut world = World::connected();
    for payload in ["off", "on"] {
        world.publish("switch", payload, true);
        world.drain();
    }
    world.cut();
    world.publish("switch", "off", true);
    world.drain();
    assert_eq!(world.shown("switch"), "off");
}

#[test]
fn topics_that_the_first_survey_loses_behind_a_huge_message_are_fetched_or_reported() {
    for is_plain in [false, true] {
        let mut world = World { is_plain, ..World::default() };
        world.publish("image", &"x".repeat(2 * VALUE_BYTES_MAX), true);
        (0..2 * QUEUE_PACKETS_MAX).for_each(|it| world.publish(&format!("setting{it}"), "x", true));
        world.restart_bridge();
        world.settle();
        let has_all = world.slot.len() == 2 * QUEUE_PACKETS_MAX;
        assert_eq!((has_all, world.doubts.contains("#")), (!is_plain, is_plain));
    }
}

#[test]
fn a_cleared_message_is_emptied_at_a_broker_that_refuses_single_topics() {
    let mut world = World { refuses_names: true, ..after(&[("40 kW", true)]) };
    world.cut();
    world.publish("mode", "", true);
    world.settle();
    assert_eq!(world.shown("mode"), "");
}

fn cleared_on_a_busy_link() -> World {
    let mut world = after(&[("40 kW", true)]);
    world.cut();
    world.publish("mode", "", true);
    for _ in 0..4 {
        world.drain();
        world.tick();
        (0..50).for_each(|_| world.publish("cells", &"x".repeat(1000), false));
    }
    world
}

#[test]
fn a_cleared_topic_is_named_while_every_survey_meets_a_backlog() {
    assert!(cleared_on_a_busy_link().doubts.contains("mode"));
}

#[test]
#[should_panic = "it stays"]
fn known_issue_a_cleared_topic_stays_while_every_survey_meets_a_backlog() {
    assert_eq!(cleared_on_a_busy_link().shown("mode"), "", "it stays");
}

#[test]
fn a_payload_that_returns_while_the_bridge_is_off_is_followed_after_a_clearing_or_an_earlier_boot()
{
    for (last, has_booted) in [("", false), ("fine", true), ("", true)] {
        let mut world = after(&[("alarm", true), (last, true)]);
        if has_booted {
            world.save_broker();
            world.crash_broker();
            world.settle();
        }
        world.restart_bridge();
        world.publish("mode", "alarm", true);
        world.settle();
        assert_eq!(world.shown("mode"), "alarm", "after {last:?}");
    }
}

#[test]
fn a_first_message_that_may_have_been_cleared_before_its_survey_is_named() {
    let mut world = World::connected();
    world.publish("offer", "40 kW", true);
    world.bridge_reads();
    world.cut();
    world.publish("offer", "", true);
    world.settle();
    assert!(world.doubts.contains("offer"));
}

#[test]
fn a_will_is_followed_through_a_restart_although_the_device_had_kept_repeating_itself() {
    let mut world = after(&[("offline", true), ("online", true)]);
    world.publish("mode", "online", true);
    world.bridge_reads();
    world.restart_bridge();
    world.publish("mode", "offline", true);
    world.settle();
    assert_eq!(world.shown("mode"), "offline");
}

#[test]
fn an_unsurveyed_message_that_may_have_been_cleared_is_named_whatever_came_before_it() {
    for before in [("", true), ("asking", false)] {
        for outage in [World::cut, World::restart_bridge] {
            let mut world = after(&[before]);
            world.publish("mode", "500 kW", true);
            world.bridge_reads();
            outage(&mut world);
            world.publish("mode", "", true);
            world.settle();
            assert!(world.doubts.contains("mode"), "after {before:?}");
        }
    }
}

#[test]
fn a_topic_that_is_never_retained_raises_no_error() {
    let mut world = after(&[("idle", false), ("charging", false)]);
    for outage in [World::cut, World::restart_bridge, World::crash_broker, World::flood] {
        outage(&mut world);
        world.settle();
        assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("charging", false));
    }
}

#[test]
fn a_cleared_topic_is_followed_through_a_cut_long_after_the_broker_has_restarted() {
    let mut world = after(&[("alarm", true), ("", true)]);
    world.save_broker();
    world.crash_broker();
    world.settle();
    world.cut();
    world.publish("mode", "alarm", true);
    world.settle();
    assert_eq!(world.shown("mode"), "alarm");
}

#[test]
fn a_connection_that_brings_no_message_says_so_once() {
    for (payloads, expected) in [(&[][..], 1), (&["on"], 0)] {
        let mut world = World::connected();
        payloads.iter().for_each(|it| world.publish("mode", it, false));
        world.drain();
        (0..2).for_each(|_| world.session.tick(world.now_ms));
        let notes = world.session.outputs.iter().filter(|it| matches!(it, Output::Silent));
        assert_eq!(notes.count(), expected);
    }
}

#[test]
fn a_value_from_before_the_marks_follows_the_broker_and_is_not_emptied() {
    let saved = crate::value::decode(
        br#"{"at_ms":9,"connected":true,"topics":{
            "offer":{"at_ms":8,"text":"500 kW"},"mode":{"at_ms":8,"text":"idle"}}}"#,
    );
    let mut world = World { slot: saved.clone(), ..World::default() };
    world.publish("offer", "0 kW", true);
    world.restart_from(&saved);
    world.open(saved);
    world.settle();
    assert_eq!((world.shown("offer"), world.shown("mode")), ("0 kW", "idle"));
}

#[test]
#[should_panic = "it stays"]
fn known_issue_a_message_that_is_cleared_before_its_survey_stays() {
    let mut world = World::connected();
    world.publish("offer", "40 kW", true);
    world.bridge_reads();
    world.cut();
    world.publish("offer", "", true);
    world.settle();
    assert_eq!(world.shown("offer"), "", "it stays");
}

#[test]
fn a_crash_brings_back_no_payload_that_the_memory_has_dropped() {
    let mut world = after(&[("500 kW", true)]);
    world.save_broker();
    (0..20).rev().for_each(|it| world.publish("mode", &format!("{it} kW"), true));
    world.settle();
    world.session.memory.shrink_to(10);
    world.crash_broker();
    world.settle();
    assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("0 kW", true));

    world.cut();
    world.publish("mode", "new", true);
    world.settle();
    assert_eq!(world.shown("mode"), "new");
}

/// Sets and clears so many topics, whose names have that length.
fn use_up_names(world: &mut World, count: usize, bytes: usize) {
    for number in 1..=count {
        let name = format!("{number:0bytes$}");
        ["running", ""].iter().for_each(|payload| world.publish(&name, payload, true));
        world.drain();
        if number % 100 == 0 {
            world.tick();
        }
    }
    world.settle();
}

#[test]
fn cleared_topics_make_room_for_new_ones() {
    let mut world = World::connected();
    use_up_names(&mut world, FOLLOWED_BYTES_MAX / 8000, 8000);
    world.publish("alarm", "fire", true);
    world.drain();
    assert_eq!(world.shown("alarm"), "fire");
}

#[test]
fn a_topic_that_found_no_room_is_fetched_once_there_is_some() {
    let mut world = World::connected();
    for number in 0..FOLLOWED_BYTES_MAX / 8000 {
        world.publish(&format!("{number:08000}"), "", true);
        world.drain();
    }
    world.publish("alarm", "fire", true);
    world.drain();
    assert_eq!(world.shown("alarm"), "");
    world.settle();
    assert_eq!(world.shown("alarm"), "fire");
}

#[test]
fn old_names_do_not_delay_a_clearing() {
    let mut world = after(&[("500 kW", true)]);
    use_up_names(&mut world, 1000, 4);
    world.cut();
    world.publish("mode", "", true);
    world.drain();
    world.tick();
    for _round_trip in 0..3 {
        (0..world.to_broker.len()).for_each(|_| world.broker_reads());
        (0..world.to_bridge.len()).for_each(|_| world.bridge_reads());
    }
    assert_eq!(world.shown("mode"), "");
}

#[test]
fn a_stale_diary_is_no_worse_than_none() {
    let mut world = after(&[("open", true)]);
    let stale = world.diary.clone();
    world.publish("mode", "closed", true);
    world.settle();
    world.diary = stale;
    world.restart_bridge();
    world.publish("mode", "open", true);
    world.settle();
    assert_eq!(world.shown("mode"), "open");
}

#[test]
fn a_clock_that_has_gone_back_hides_no_crash() {
    for (boots, back_ms) in [(false, 40_000), (true, 40_000), (true, 0)] {
        let mut world = after_a_boot(&["500 kW", "0 kW"]);
        world.now_ms -= back_ms;
        world.crash_broker();
        // The clock stood still in the power cut, and the broker's machine was up first.
        world.started_ms -= 40_000 - back_ms;
        let (boot, boot_ms) = if boots { (8, world.now_ms) } else { (7, HOUR_MS - back_ms) };
        world.now_ms += 45_000;
        world.restart_bridge();
        world.session.set_clock(Clock { boot, boot_ms });
        world.settle();
        assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("0 kW", true));
    }
}

const HOUR_MS: u64 = 3_600_000;

/// Like [`after`], an hour into boot 7 of the bridge's machine.
fn after_a_boot(messages: &[&str]) -> World {
    let mut world = World { now_ms: 2 * HOUR_MS, ..World::connected() };
    world.session.set_clock(Clock { boot: 7, boot_ms: HOUR_MS });
    for payload in messages {
        world.save_broker();
        world.publish("mode", payload, true);
        world.settle();
    }
    world
}

#[test]
fn nor_does_one_that_goes_back_while_the_bridge_waits_for_its_broker() {
    let mut world = after_a_boot(&["500 kW", "0 kW"]);
    world.now_ms -= 40_000;
    world.session.set_clock(Clock { boot: 7, boot_ms: HOUR_MS - 40_000 });
    world.crash_broker();
    world.now_ms += 45_000;
    world.settle();
    assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("0 kW", true));
}

#[test]
#[should_panic = "it went back"]
fn known_issue_a_clock_that_stands_still_in_a_long_power_cut_hides_a_crash() {
    let mut world = after_a_boot(&["500 kW", "0 kW"]);
    world.crash_broker();
    // The broker's machine has been back for half an hour, which the bridge's clock has not counted.
    world.started_ms -= HOUR_MS / 2;
    world.restart_bridge();
    world.session.set_clock(Clock { boot: 8, boot_ms: world.now_ms });
    world.settle();
    assert_eq!(world.shown("mode"), "0 kW", "it went back");
}

#[test]
fn notes_that_a_power_cut_has_lost_do_not_let_an_old_message_back() {
    let mut world = after_a_boot(&["idle"]);
    let mut synced = Memory::new(&world.diary);
    world.publish("mode", "fault", false);
    world.bridge_reads();
    world.now_ms += HOUR_MS;
    synced.set_clock(Clock { boot: 8, boot_ms: world.now_ms });
    world.session = Session::new(vec!["#".into()], &world.slot, synced);
    world.cut();
    world.open(world.slot.clone());
    world.settle();
    assert_eq!((world.shown("mode"), world.doubts.contains("mode")), ("fault", true));
}

#[test]
fn an_old_message_that_the_first_survey_lost_does_not_replace_a_later_one() {
    let mut world = World::default();
    (0..QUEUE_PACKETS_MAX).for_each(|it| world.publish(&it.to_string(), &"x".repeat(200), true));
    world.publish("mode", "idle", true);
    world.restart_bridge();
    world.settle();
    assert_eq!(world.shown("mode"), "");
    world.publish("mode", "fault", false);
    world.settle();
    assert_eq!(world.shown("mode"), "fault");
}

#[test]
fn a_topic_is_surveyed_again_once_a_small_message_has_replaced_a_huge_one() {
    for (retain, shown) in [(true, ""), (false, "on")] {
        let mut world = World::default();
        world.publish("mode", &"x".repeat(2 * VALUE_BYTES_MAX), true);
        world.restart_bridge();
        for payload in ["on", "off", "on"] {
            world.settle();
            world.publish("mode", payload, retain);
        }
        world.settle();
        assert!(retain || world.fetched["mode"] == 2);
        world.cut();
        world.publish("mode", "", true);
        world.settle();
        assert_eq!(world.shown("mode"), shown);
    }
}

#[test]
#[should_panic = "it went back"]
fn known_issue_a_dropped_message_replaces_a_later_one_of_the_same_backlog() {
    let mut world = World::connected();
    world.flood();
    world.publish("mode", "idle", true);
    world.bridge_reads();
    world.publish("mode", "fault", false);
    world.settle();
    assert_ne!(world.shown("mode"), "idle", "it went back");
}

#[test]
fn a_diary_that_was_lost_once_puts_no_later_payload_in_doubt() {
    let mut world = after(&[("300 kW", true), ("", true)]);
    world.diary.clear();
    world.restart_bridge();
    world.settle();
    world.publish("mode", "500 kW", true);
    world.settle();
    world.save_broker();
    world.crash_broker();
    world.publish("mode", "0 kW", true);
    world.settle();
    assert_eq!(world.shown("mode"), "0 kW");
}
