//! A session against the [model](super::model), with seeded cuts, backlogs, crashes, restarts and clearings.

use super::model::World;
use super::*;

const TOPICS: [&str; 3] = ["a", "b", "c"];

/// The ways to break the bridge's rule: each topic soon shows the newest message or is named by an error,
/// and none goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Breach {
    WentBack,
    WrongInSilence,
    /// An error is no excuse where only a new message explains what the broker retains.
    NeedlessDoubt,
    NeedlessDoubtOfClearing,
}

/// What has happened to one topic, as someone who sees both the broker and the link would know.
#[derive(Default)]
struct Truth {
    sent: Vec<String>,
    /// How many of those the slot has passed, and all that it has shown.
    passed: usize,
    shown: BTreeSet<String>,
    /// What was retained at the last rest, and all that the bridge has read since, up to its last live message.
    suspects: BTreeSet<String>,
    /// The last live message that the bridge has read, if that was not retained.
    unretained: Option<String>,
    /// Since the last rest, at which the slot was right, the broker has kept running.
    is_calm: bool,
}

impl Truth {
    fn note_shown(&mut self, shown: &str) -> Result<(), Breach> {
        // Nothing dates a payload that is shown for the first time.
        let from = if self.shown.insert(shown.into()) { 0 } else { self.passed };
        let ahead = self.sent[from..].iter().position(|it| it == shown);
        self.passed = from + ahead.ok_or(Breach::WentBack)?;
        Ok(())
    }

    fn judge_rest(&mut self, world: &World, topic: &str) -> Result<(), Breach> {
        let (shown, held) = (world.shown(topic), world.retained.get(topic).map_or("", |it| it));
        let suspects = std::mem::replace(&mut self.suspects, [held.into()].into());
        // The bridge cannot ask about a topic whose name has left the slot.
        let is_right = shown == held && world.slot.contains_key(topic);
        let is_calm = std::mem::replace(&mut self.is_calm, is_right);
        if shown == held || held.is_empty() && self.unretained.as_deref() == Some(shown) {
            return Ok(());
        }
        match held {
            _ if !world.doubts.contains(topic) => Err(Breach::WrongInSilence),
            _ if !is_calm || suspects.contains(held) => Ok(()),
            "" if suspects.len() > 1 => Ok(()),
            "" => Err(Breach::NeedlessDoubtOfClearing),
            _ => Err(Breach::NeedlessDoubt),
        }
    }
}

/// Runs one history. Each seed leaves out some kinds of step, so that the others meet more often.
fn run(seed: u64, mut world: World) -> Result<(), Breach> {
    let mut dice = fastrand::Rng::with_seed(seed);
    let kinds = Vec::from_iter((0..26).filter(|kind| *kind >= 14 || dice.bool()));
    let (topics, payloads) =
        (dice.usize(1..=TOPICS.len()), [0..2, 0..3, 2..3][dice.usize(..3)].clone());
    let mut truths = TOPICS.map(|_| Truth { sent: vec![String::new()], ..Truth::default() });
    // What the slot holds, and the errors about that, while the node takes no writes.
    let mut frozen: Option<(Topics, BTreeSet<String>)> = None;
    for step in 0..300 {
        let which = dice.usize(..topics);
        let mut publish = |world: &mut World, payload: Option<&str>, retain| {
            let sent = &mut truths[which].sent;
            sent.push(payload.unwrap_or(&sent[sent.len() - 1]).into());
            world.publish(TOPICS[which], &sent[sent.len() - 1], retain);
        };
        let fresh = format!("m{step}");
        let payload = ["on", "off", &fresh][dice.usize(payloads.clone())];
        match kinds[dice.usize(..kinds.len())] {
            0 | 1 => world.cut(),
            kind @ (2 | 3) => {
                if kind == 3 {
                    world.diary = world.session.memory.shrink_to(usize::MAX).into();
                }
                if let Some((slot, doubts)) = frozen.take() {
                    world.slot = slot;
                    world.doubts.extend(doubts);
                }
                // A full slot gives up its cleared topics.
                world.slot.retain(|_, it| kind == 2 || !it.is_empty());
                world.restart_bridge();
            }
            4 => world.flood(),
            5 => world.save_broker(),
            kind @ (6 | 7) => {
                (kind == 6).then(|| world.save_broker());
                world.crash_broker();
                for (topic, truth) in TOPICS.iter().zip(&mut truths) {
                    truth.is_calm = false;
                    // A message that the broker has lost counts as cleared.
                    truth.sent.extend((!world.retained.contains_key(*topic)).then(String::new));
                }
            }
            8 => frozen = frozen.or_else(|| Some((world.slot.clone(), world.doubts.clone()))),
            9 | 10 => publish(&mut world, Some(payload), false),
            11 => publish(&mut world, None, true),
            12 | 13 => publish(&mut world, Some(""), true),
            14..17 => publish(&mut world, Some(payload), true),
            17 => world.tick(),
            18 => world.drain(),
            19 | 20 => {
                frozen = None;
                world.settle();
                note_heard(&mut world, &mut truths);
                for (topic, truth) in TOPICS.iter().zip(&mut truths) {
                    truth.judge_rest(&world, topic)?;
                }
            }
            21 | 22 => world.broker_reads(),
            _ => world.bridge_reads(),
        }
        for (topic, truth) in TOPICS.iter().zip(&mut truths).filter(|_| frozen.is_none()) {
            truth.note_shown(world.shown(topic))?;
        }
    }
    Ok(())
}

fn note_heard(world: &mut World, truths: &mut [Truth]) {
    for (topic, truth) in TOPICS.iter().zip(truths) {
        let heard = world.heard.iter().rev().filter(|it| it.topic == *topic);
        let text = |message: &Publish| String::from_utf8_lossy(&message.payload).into_owned();
        let mut heard = heard.skip_while(|it| it.retain).peekable();
        if let Some(last) = heard.peek() {
            truth.unretained = (!last.dup).then(|| text(last));
        }
        truth.suspects.extend(heard.map(text));
    }
    world.heard.clear();
}

/// For each breach, how many of the seeds show it, and the first.
fn breaches(seeds: u64, world: impl Fn() -> World) -> BTreeMap<Breach, (usize, u64)> {
    let mut found = BTreeMap::new();
    for seed in 0..seeds {
        if let Err(breach) = run(seed, world()) {
            found.entry(breach).or_insert((0, seed)).0 += 1;
        }
    }
    found
}

#[test]
fn the_rule_holds_in_any_history() {
    assert_eq!(breaches(2000, World::connected), [].into());
}

#[test]
fn the_rule_holds_at_a_broker_that_refuses_single_topics() {
    assert_eq!(breaches(500, || World { refuses_names: true, ..World::connected() }), [].into());
}

#[test]
fn the_rule_holds_on_a_far_link_that_is_always_busy() {
    assert_eq!(breaches(15, || World { busy_trip_ms: 20, ..World::connected() }), [].into());
}

#[test]
#[should_panic = "a topic went back"]
fn known_issue_a_broker_that_hides_its_crash_sets_a_topic_back() {
    let mut found = breaches(500, || World { is_plain: true, ..World::connected() });
    let went_back = found.remove(&Breach::WentBack);
    assert_eq!(found, [].into());
    assert_eq!(went_back, None, "a topic went back");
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

/// Three of the first 12,000 seeds show this.
#[test]
#[should_panic = "a needless error"]
fn known_issue_a_clearing_is_doubted_needlessly() {
    let outcome = run(2960, World::connected());
    assert!(!matches!(outcome, Err(Breach::WentBack | Breach::WrongInSilence)), "{outcome:?}");
    assert_eq!(outcome, Ok(()), "a needless error");
}
