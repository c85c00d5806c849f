//! A session against a model of a broker, with seeded cuts, backlogs, crashes, restarts and cleared messages.

use std::collections::VecDeque;

use rumqttc::{SubAck, UnsubAck};

use super::*;
use crate::filter::matches;
use crate::memory::Note;
use crate::value::{decode, encode_now};

/// Like Mosquitto, the model drops any packet that finds its queue full.
const QUEUE_PACKETS_MAX: usize = 200;

#[derive(Default)]
struct World {
    session: Session,
    retained: BTreeMap<String, String>,
    subscriptions: BTreeSet<String>,
    to_broker: VecDeque<Packet>,
    to_bridge: VecDeque<Packet>,
    slot: Topics,
    doubts: BTreeSet<String>,
    /// How much shorter than usual the broker's queue is.
    queue_shortfall: usize,
    dropped: usize,
    fetched: BTreeMap<String, usize>,
    now_ms: u64,
    diary: Vec<Note>,
    is_listing: bool,
    started_ms: u64,
    /// What a crash brings back.
    saved: BTreeMap<String, String>,
    /// It hangs up on a client that asks for its uptime.
    is_touchy: bool,
    refuses_names: bool,
    /// It has no uptime and no MQTT 5.
    is_plain: bool,
}

impl World {
    fn connected() -> Self {
        let mut world = Self { now_ms: 60_000, ..Self::default() };
        world.restart_bridge();
        world.drain();
        world
    }

    fn restart_bridge(&mut self) {
        let saved = decode(&encode_now(&self.slot, true));
        self.restart_from(&saved);
        self.open(saved);
    }

    fn restart_from(&mut self, seen: &Topics) {
        self.session = Session::new(vec!["#".into()], seen, Memory::new(&self.diary));
        self.cut();
    }

    fn open(&mut self, saved: Topics) {
        self.session.handle_opening(&saved);
        self.collect();
    }

    fn save_broker(&mut self) {
        self.saved = self.retained.clone();
    }

    fn crash_broker(&mut self) {
        (self.retained, self.started_ms) = (self.saved.clone(), self.now_ms);
        self.cut();
    }

    fn tell_uptime(&mut self, retain: bool) {
        if !self.is_plain && self.subscriptions.contains(uptime::TOPIC) {
            let seconds = (self.now_ms - self.started_ms) / 1000;
            let seconds = seconds - if retain { seconds % 11 } else { 0 };
            self.queue_message(uptime::TOPIC, &format!("{seconds} seconds"), retain);
        }
    }

    fn list(&mut self) {
        if std::mem::take(&mut self.is_listing) {
            let small = self.retained.iter().filter(|(_, it)| it.len() <= VALUE_BYTES_MAX);
            self.session
                .handle_list((!self.is_plain).then(|| small.map(|it| it.0.clone()).collect()));
            self.collect();
        }
    }

    /// Loses all that is on its way. The next connection subscribes when the broker next reads.
    fn cut(&mut self) {
        self.to_broker.clear();
        self.to_bridge.clear();
        self.subscriptions.clear();
        self.session.begin();
        self.collect();
    }

    fn queue(&mut self, packet: Packet) {
        match self.to_bridge.len() + self.queue_shortfall {
            QUEUE_PACKETS_MAX => self.dropped += 1,
            _ => self.to_bridge.push_back(packet),
        }
    }

    fn queue_message(&mut self, topic: &str, payload: &str, retain: bool) {
        let message = Publish::new(topic, QoS::AtMostOnce, payload);
        self.queue(Packet::Publish(Publish { retain, ..message }));
    }

    fn publish(&mut self, topic: &str, payload: &str, retain: bool) {
        if retain {
            self.retained.insert(topic.into(), payload.into());
            self.retained.retain(|_, payload| !payload.is_empty());
        }
        if self.subscriptions.iter().any(|filter| matches(filter, topic)) {
            self.queue_message(topic, payload, false);
        }
    }

    fn flood(&mut self) {
        (0..QUEUE_PACKETS_MAX).for_each(|_| self.publish("cells", &"x".repeat(1000), false));
    }

    fn broker_reads(&mut self) {
        match self.to_broker.pop_front() {
            Some(Packet::Subscribe(wish))
                if self.is_touchy && wish.filters[0].path == uptime::TOPIC =>
            {
                self.cut()
            }
            Some(Packet::Subscribe(wish)) if self.refuses_names && wish.filters[0].path != "#" => {
                let codes = vec![SubscribeReasonCode::Failure; wish.filters.len()];
                self.queue(Packet::SubAck(SubAck::new(wish.pkid, codes)));
            }
            Some(Packet::Subscribe(wish)) => {
                let codes = vec![SubscribeReasonCode::Success(QoS::AtMostOnce); wish.filters.len()];
                self.queue(Packet::SubAck(SubAck::new(wish.pkid, codes)));
                for filter in wish.filters {
                    let mut retained = self.retained.clone();
                    retained.retain(|topic, _| matches(&filter.path, topic));
                    for (topic, payload) in retained {
                        self.queue_message(&topic, &payload, true);
                        *self.fetched.entry(topic).or_default() += 1;
                    }
                    self.subscriptions.insert(filter.path.clone());
                    (filter.path == uptime::TOPIC).then(|| self.tell_uptime(true));
                }
            }
            Some(Packet::Unsubscribe(wish)) => {
                assert!(!wish.topics.is_empty());
                self.subscriptions.retain(|filter| !wish.topics.contains(filter));
                self.queue(Packet::UnsubAck(UnsubAck::new(wish.pkid)));
            }
            Some(_) => self.queue(Packet::PingResp),
            None => {}
        }
    }

    fn bridge_reads(&mut self) {
        if let Some(packet) = self.to_bridge.pop_front() {
            self.now_ms += 1;
            self.session.handle(packet, self.now_ms).unwrap();
            self.collect();
        }
    }

    fn tick(&mut self) {
        self.now_ms += 5000;
        self.tell_uptime(false);
        self.session.tick();
        self.collect();
    }

    fn collect(&mut self) {
        self.diary.append(&mut self.session.memory.unsaved);
        for output in std::mem::take(&mut self.session.outputs) {
            match output {
                Output::Send(packet) => self.to_broker.push_back(packet),
                Output::News(topic, message) => drop(self.slot.insert(topic, message)),
                Output::Retains(topic, is_retained) => {
                    self.slot.entry(topic).and_modify(|it| it.is_retained = is_retained);
                }
                Output::Doubt(topic) | Output::Repeat(topic) => drop(self.doubts.insert(topic)),
                Output::Unlisted => drop(self.doubts.insert("#".into())),
                Output::List => self.is_listing = true,
                _ => {}
            }
        }
    }

    fn drain(&mut self) {
        for _ in 0..100_000 {
            if self.to_broker.is_empty() && self.to_bridge.is_empty() && !self.is_listing {
                return;
            }
            self.list();
            self.broker_reads();
            self.bridge_reads();
        }
        panic!("the two never fall silent");
    }

    fn settle(&mut self) {
        for _ in 0..6 {
            self.drain();
            self.tick();
        }
        self.drain();
    }

    fn shown(&self, topic: &str) -> &str {
        self.slot.get(topic).and_then(|message| message.payload()[1]).unwrap_or_default()
    }
}

/// `kept` is always retained, and sometimes cleared. `mixed` is retained by chance. Their payloads rise.
/// `switch` is always retained, and has only two.
#[test]
fn each_topic_ends_at_its_newest_message_and_never_goes_back() {
    let (mut dropped, mut cleared) = (0, 0);
    for seed in 0..1800 {
        let (mut dice, mut world) = (fastrand::Rng::with_seed(seed), World::connected());
        world.refuses_names = seed >= 1500;
        let mut highest = BTreeMap::<_, String>::new();
        for step in 0..dice.usize(..300) {
            let payload = format!("m{step:03}");
            match dice.u8(..60) {
                0 => world.cut(),
                1 => world.flood(),
                2 => world.settle(),
                3 | 4 => world.tick(),
                5..9 => world.publish("kept", &payload, true),
                9..15 => world.publish("mixed", &payload, dice.bool()),
                15..19 => world.publish("switch", ["on", "off"][dice.usize(..2)], true),
                19 => world.restart_bridge(),
                20..40 => world.broker_reads(),
                _ => world.bridge_reads(),
            }
            for topic in ["kept", "mixed"] {
                let before = highest.insert(topic, world.shown(topic).into()).unwrap_or_default();
                assert!(*world.shown(topic) >= *before, "seed {seed}: {topic} went back");
            }
        }
        world.settle();
        let retained = |topic| world.retained.get(topic).map_or("", String::as_str);
        assert_eq!(world.shown("kept"), retained("kept"), "seed {seed}");
        let floor = highest.get("mixed").map_or("", String::as_str).max(retained("mixed"));
        assert!(world.shown("mixed") >= floor, "seed {seed}");
        let is_named = world.doubts.contains("switch");
        assert!(world.shown("switch") == retained("switch") || is_named, "seed {seed}");
        assert!(!world.doubts.contains("kept"), "seed {seed}");

        cleared += usize::from(!retained("kept").is_empty());
        if dice.bool() {
            world.cut()
        } else {
            world.flood()
        };
        world.publish("kept", "", true);
        world.settle();
        assert_eq!(world.shown("kept"), "", "seed {seed}");
        dropped += world.dropped;
    }
    assert!(dropped > 1000 && cleared > 1000, "{dropped} dropped, {cleared} cleared");
}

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

/// Both topics are retained by chance, and `state` has few payloads. A payload that a topic has never
/// shown may come from any time, since nothing dates it.
#[test]
fn no_crash_of_the_broker_or_the_bridge_brings_back_what_a_topic_has_shown() {
    let (mut set_back, mut followed) = (0, 0);
    let payloads = Vec::from_iter((0..300).map(|step| format!("m{step}")));
    for seed in 0..1500 {
        let (mut dice, mut world) = (fastrand::Rng::with_seed(seed), World::connected());
        // Each topic's messages, how many of them the slot has passed, and what it has shown.
        let mut pasts = ["rising", "state"].map(|it| (it, vec!["", "first"], 0, BTreeSet::new()));
        pasts.iter().for_each(|(topic, ..)| world.publish(topic, "first", true));
        world.save_broker();
        for rising in &payloads[..dice.usize(..300)] {
            match dice.u8(..40) {
                0 => world.cut(),
                1 => world.restart_bridge(),
                2 => world.save_broker(),
                3 => world.crash_broker(),
                4 | 5 => world.settle(),
                6..10 => world.tick(),
                10..16 => {
                    let (which, state) =
                        (dice.usize(..2), ["on", "off", "asleep"][dice.usize(..3)]);
                    let ((topic, sent, ..), payload) = (&mut pasts[which], [rising, state][which]);
                    sent.push(payload);
                    world.publish(topic, payload, dice.bool());
                }
                16..28 => world.broker_reads(),
                _ => world.bridge_reads(),
            }
            for (topic, sent, passed, known) in &mut pasts {
                let shown = world.shown(topic);
                let from = if known.insert(shown.to_owned()) { 0 } else { *passed };
                let ahead = sent[from..].iter().position(|it| *it == shown);
                *passed = from + ahead.unwrap_or_else(|| panic!("seed {seed}: {topic} went back"));
            }
        }
        world.settle();
        for (topic, retained) in &world.retained {
            let is_followed = world.shown(topic) == retained;
            assert!(is_followed || world.doubts.contains(topic), "seed {seed}: {topic}");
            *if is_followed { &mut followed } else { &mut set_back } += 1;
        }
    }
    assert!(set_back > 500 && followed > 500, "{set_back} set back, {followed} followed");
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
