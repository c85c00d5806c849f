use super::model::{QUEUE_PACKETS_MAX, World};
use super::*;

/// A bridge that has heard these messages of `mode`, each with whether it was retained. A crash
/// brings back what the broker retained before the last.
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
fn only_a_live_message_of_this_connection_is_a_present_value() {
    let mut world = World::default();
    world.publish("mode", "idle", true);
    world.cut();
    world.settle();
    assert_eq!(world.shown("mode"), [None, None, Some("idle")]);
    world.publish("mode", "fault", false);
    world.settle();
    assert_eq!(world.shown("mode"), [Some("fault"), None, None]);
    for end in [World::cut, World::restart_bridge] {
        end(&mut world);
        assert_eq!(world.shown("mode"), [None, Some("fault"), None]);
        world.settle();
        assert_eq!(world.shown("mode"), [None, Some("fault"), Some("idle")]);
    }
}

#[test]
fn a_message_that_is_retained_again_in_an_outage_is_reported() {
    let mut world = after(&[("online", true), ("offline", false)]);
    world.cut();
    world.publish("mode", "online", true);
    world.settle();
    assert_eq!(world.shown("mode"), [None, Some("offline"), Some("online")]);
}

/// The bridge reads no uptime and no clock, so neither can hide a crash.
#[test]
fn a_brokers_crash_sets_no_topic_back() {
    for restarts_bridge in [false, true] {
        let mut world = after(&[("500 kW", true), ("0 kW", true)]);
        world.crash_broker();
        restarts_bridge.then(|| world.restart_bridge());
        world.settle();
        assert_eq!(world.shown("mode"), [None, Some("0 kW"), Some("500 kW")]);
    }
}

#[test]
fn a_message_that_is_cleared_in_an_outage_just_after_it_came_does_not_stay() {
    let mut world = World::connected();
    world.publish("offer", "40 kW", true);
    world.bridge_reads();
    world.cut();
    world.publish("offer", "", true);
    world.settle();
    assert_eq!(world.shown("offer"), [None, Some("40 kW"), None]);
}

#[test]
fn nor_does_one_while_the_brokers_queue_is_always_long() {
    let mut world = after(&[("40 kW", true)]);
    world.cut();
    world.publish("mode", "", true);
    for _ in 0..4 {
        world.drain();
        world.tick();
        (0..50).for_each(|_| world.publish("cells", &"x".repeat(1000), false));
        assert_eq!(world.shown("mode"), [None, Some("40 kW"), None]);
    }
}

#[test]
fn a_dropped_message_does_not_replace_a_later_one_of_the_same_backlog() {
    let mut world = World::connected();
    world.flood();
    world.publish("mode", "idle", true);
    world.bridge_reads();
    world.publish("mode", "fault", false);
    world.settle();
    assert_eq!(world.shown("mode"), [None, Some("fault"), Some("idle")]);
}

#[test]
fn a_drop_behind_a_few_large_messages_ends_the_present_value() {
    let on = Some("on");
    for (bytes, others) in
        [(3000, [[on, None, None]; 2]), (50_000, [[None, on, on], [None, on, None]])]
    {
        let mut world = after(&[("idle", true)]);
        world.publish("same", "on", true);
        world.publish("unretained", "on", false);
        world.drain();
        world.queue_shortfall = QUEUE_PACKETS_MAX - 20;
        (0..20).for_each(|_| world.publish("photo", &"x".repeat(bytes), false));
        world.publish("mode", "fault", true);
        world.drain();
        assert_eq!(world.shown("mode"), [None, Some("idle"), Some("fault")]);
        assert_eq!(["same", "unretained"].map(|it| world.shown(it)), others);
    }
}

#[test]
fn a_dropped_message_that_leaves_no_copy_ends_the_present_value() {
    for (payload, retain) in [("", true), ("off", false)] {
        let mut world = after(&[("on", true)]);
        world.flood();
        world.publish("mode", payload, retain);
        world.settle();
        assert_eq!(world.shown("mode"), [None, Some("on"), (!retain).then_some("on")]);
    }
}

#[test]
fn nor_does_the_last_message_of_the_queue_outlive_its_dropped_clearing() {
    for answers_ahead in 0..3 {
        let mut world = World::connected();
        world.flood();
        world.bridge_reads();
        for _ in 0..answers_ahead {
            world.bridge_reads();
            world.tick();
            world.broker_reads();
        }
        world.publish("offer", "40 kW", true);
        world.publish("offer", "", true);
        world.settle();
        assert_eq!(world.shown("offer"), [None, Some("40 kW"), None]);
    }
}

#[test]
fn a_retained_copy_does_not_outlive_its_dropped_clearing() {
    let mut world = after(&[("40 kW", true)]);
    world.publish("limit", "500", true);
    world.restart_bridge();
    world.settle();
    world.flood();
    world.publish("mode", "", true);
    world.settle();
    assert_eq!(world.shown("mode"), [None, Some("40 kW"), None]);
    assert_eq!(world.shown("limit"), [None, None, Some("500")]);
}

#[test]
fn a_queue_that_drops_every_answer_ends_the_present_value_too() {
    let mut world = after(&[("on", false)]);
    world.flood();
    world.publish("mode", "off", false);
    for _ in 0..QUEUE_PACKETS_MAX {
        world.broker_reads();
        world.bridge_reads();
        world.flood();
    }
    world.tick();
    assert_eq!(world.shown("mode"), [None, Some("on"), None]);
}

#[test]
fn a_drop_behind_retained_copies_ends_the_present_value() {
    let mut world = World::default();
    let settings = 0..QUEUE_PACKETS_MAX - 2;
    settings.for_each(|it| world.publish(&format!("setting{it}"), &"x".repeat(400), true));
    world.cut();
    world.broker_reads();
    world.publish("breaker", "on", false);
    world.publish("breaker", "off", false);
    world.settle();
    assert_eq!(world.shown("breaker"), [None, Some("on"), None]);
    assert!(world.shown("setting7")[2].is_some() && world.fetched["setting7"] == 1);
}

#[test]
fn a_present_value_that_retained_copies_end_keeps_its_own_copy() {
    let mut world = after(&[("on", true)]);
    for it in 0..90 {
        world.publish(&format!("setting{it}"), &"x".repeat(1000), true);
        (it < 40).then(|| world.settle());
    }
    world.settle();
    assert_eq!(world.shown("mode"), [None, Some("on"), Some("on")]);
}

/// The bridge gets the same packets whether or not `off` was published: see `journal/mqtt-reports.md`.
#[test]
#[should_panic(expected = "an earlier message is present")]
fn known_issue_a_drop_from_a_very_short_queue_goes_unnoticed() {
    let [calm, mut world] = [false, true].map(|is_switched_off| {
        let mut world = after(&[("on", false)]);
        world.queue_shortfall = QUEUE_PACKETS_MAX - 10;
        (0..10).for_each(|_| world.publish("photo", &"x".repeat(10_000), false));
        is_switched_off.then(|| world.publish("mode", "off", false));
        world
    });
    assert_eq!(calm.to_bridge, world.to_bridge);
    world.settle();
    assert_eq!(world.shown("mode")[0], None, "an earlier message is present");
}

#[test]
fn bursts_that_each_fit_the_slot_end_no_present_value() {
    let mut world = after(&[("on", false)]);
    for _ in 0..10 {
        (0..180).for_each(|it| world.publish(&format!("cell{it}"), &"x".repeat(300), false));
        world.drain();
        assert_eq!(world.shown("mode"), [Some("on"), None, None]);
        assert!(world.shown("cell179")[0].is_some());
    }
}

#[test]
fn a_message_that_is_too_large_ends_the_present_value() {
    let mut world = after(&[("idle", false)]);
    world.publish("mode", &"x".repeat(2 * VALUE_BYTES_MAX), false);
    world.settle();
    assert_eq!(world.shown("mode"), [None, Some("idle"), None]);
}

#[test]
fn a_retained_copy_that_a_live_message_has_overtaken_is_ignored() {
    let mut world = after(&[("new", false)]);
    let copy = Publish { retain: true, ..Publish::new("mode", QoS::AtMostOnce, "old") };
    world.to_bridge.push_back(Packet::Publish(copy));
    world.settle();
    assert_eq!(world.shown("mode"), [Some("new"), None, None]);
}

#[test]
fn unchanged_messages_are_not_fetched_again_and_again() {
    let mut world = World::default();
    (0..150).for_each(|it| world.publish(&format!("setting{it}"), &"x".repeat(1000), true));
    world.cut();
    for charge in 0..50 {
        world.publish("charge", &format!("at {charge}"), true);
        world.settle();
    }
    assert_eq!((world.shown("charge")[0], world.fetched["setting7"]), (Some("at 49"), 1));
}

#[test]
fn topics_behind_a_huge_message_are_fetched_or_reported() {
    for (lacks_mqtt5, refuses_names) in [(false, false), (true, false), (false, true)] {
        let mut world = World { lacks_mqtt5, refuses_names, ..World::default() };
        world.publish("image", &"x".repeat(2 * VALUE_BYTES_MAX), true);
        (0..2 * QUEUE_PACKETS_MAX).for_each(|it| world.publish(&format!("setting{it}"), "x", true));
        world.cut();
        while !world.is_listing {
            world.broker_reads();
            world.bridge_reads();
        }
        // The first answers to the names are dropped.
        world.list();
        world.flood();
        world.settle();
        let has_all = world.shown("setting99")[2].is_some() && world.table.topics().len() > 400;
        let is_hindered = lacks_mqtt5 || refuses_names;
        assert_eq!((has_all, world.is_unlisted), (!is_hindered, is_hindered));
        assert_eq!(Vec::from_iter(world.subscriptions), ["#"]);
    }
}

#[test]
fn no_name_is_given_up_before_its_subscription_is_granted() {
    let mut session = Session::new(&["a".into(), "b/#".into()]);
    session.handle_list(Some(vec!["a".into(), "b/1".into()]));
    let given_up = |session: &mut Session| {
        let names = session.outputs.drain(..).filter_map(|it| match it {
            Output::Send(Packet::Unsubscribe(wish)) => Some(wish.topics),
            _ => None,
        });
        Vec::from_iter(names.flatten())
    };
    assert!(given_up(&mut session).is_empty());
    session.handle(Packet::SubAck(rumqttc::SubAck::new(2, vec![])), 0).unwrap();
    assert_eq!(given_up(&mut session), ["b/1"]);
}

#[test]
fn a_connection_that_brings_no_message_says_so_once() {
    let mut world = World::connected();
    world.settle();
    assert_eq!((world.is_connected, world.silences), (true, 1));
    world.publish("mode", "idle", true);
    world.cut();
    world.settle();
    assert_eq!(world.silences, 1);
}
