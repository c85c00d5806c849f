//! What the bridge has learnt about each topic's past, in a form that outlasts the process.
//!
//! Nothing is learnt but by a note, and [`crate::diary`] keeps the notes on disk. So a later run knows just
//! what the last one did, and a restart is judged like any other outage.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use serde::Serialize;

use crate::clock::Clock;
use crate::retained::{ANY, EMPTY, Fingerprint, Retained};

/// Beyond so many notes, the busiest topics lose their oldest.
const NOTES_MAX: usize = 400_000;
/// Of the topics that have been cleared, only the last so many then keep any.
const CLEARED_TOPICS_MAX: usize = 40_000;
/// No topic has this name. A note on it says that the broker still had all that the other notes say.
pub(crate) const ALL: &str = "";
/// Nor this one. A note on it gives the [`Clock`] of the notes that follow.
const CLOCK: &str = "#";

#[derive(Clone, Copy)]
pub(crate) enum Event {
    /// This payload is the topic's newest.
    News = 0,
    /// The broker has said that it retains this payload.
    Held = 1,
}

/// A topic's hash, a payload's, and twice the time plus the [`Event`].
pub(crate) type Note = [u64; 3];

#[derive(Default)]
pub(crate) struct Memory {
    topics: HashMap<u64, Retained>,
    notes: Vec<Note>,
    saved: usize,
    pub clock: Option<Clock>,
    /// The last run was in another boot, so a power cut may have ended it.
    pub has_rebooted: bool,
}

/// The same in every run.
pub(crate) fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

pub(crate) fn hash_json(value: &impl Serialize) -> u64 {
    hash(&serde_json::to_vec(value).expect("writing to memory cannot fail"))
}

impl Memory {
    pub fn new(saved: &[Note]) -> Self {
        let mut memory = Self { saved: saved.len(), ..Self::default() };
        saved.iter().for_each(|note| memory.insert(*note));
        memory
    }

    fn insert(&mut self, note @ [topic, payload, stamp]: Note) {
        static CLOCK_HASH: LazyLock<u64> = LazyLock::new(|| hash(CLOCK.as_bytes()));
        if topic == *CLOCK_HASH {
            self.clock = Some(Clock { boot: payload ^ (stamp / 2), boot_ms: stamp / 2 });
        }
        let retained = self.topics.entry(topic).or_default();
        match stamp % 2 == Event::Held as u64 {
            true => {
                retained.note_held(payload, stamp / 2);
                retained.surveyed_by = self.clock;
            }
            false => retained.note_news(payload, stamp / 2),
        }
        self.notes.push(note);
    }

    pub fn note(&mut self, topic: &str, event: Event, payload: Fingerprint, now_ms: u64) {
        self.insert([hash(topic.as_bytes()), payload, now_ms << 1 | event as u64]);
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.has_rebooted |= self.clock.is_some_and(|it| it.boot != clock.boot);
        if !self.clock.is_some_and(|it| it.is_like(clock)) {
            // Each setting has a payload of its own, so that none counts as a repeat.
            self.note(CLOCK, Event::News, clock.boot ^ clock.boot_ms, clock.boot_ms);
        }
    }

    /// [`Retained::surveyed_ms`] or an earlier time, on the present clock.
    pub fn surveyed_ms(&self, topic: &Retained) -> Option<u64> {
        match self.clock.zip(topic.surveyed_by) {
            Some((now, then)) => now.at_or_before(topic.surveyed_ms, then),
            None => Some(topic.surveyed_ms),
        }
    }

    pub fn of(&self, topic: &str) -> &Retained {
        static UNKNOWN: LazyLock<Retained> = LazyLock::new(Retained::default);
        self.topics.get(&hash(topic.as_bytes())).unwrap_or(&UNKNOWN)
    }

    pub fn take_unsaved(&mut self) -> &[Note] {
        let from = std::mem::replace(&mut self.saved, self.notes.len());
        &self.notes[from..]
    }

    /// If there are too many notes, returns those that replace them all.
    pub fn shrink(&mut self) -> Option<&[Note]> {
        (self.notes.len() > NOTES_MAX).then(|| self.shrink_to(NOTES_MAX / 2))
    }

    /// Keeps each topic's last notes. One that a later note repeats adds nothing.
    pub fn shrink_to(&mut self, count: usize) -> &[Note] {
        let (mut known, mut ranks, mut ranked) = (HashSet::new(), HashMap::new(), Vec::new());
        let hash_of_all = hash(ALL.as_bytes());
        let (Self { topics, notes, .. }, mut cleared) = (std::mem::take(self), HashSet::new());
        for (age, note @ [topic, ..]) in notes.into_iter().rev().enumerate() {
            let is_cleared = topics[&topic].newest == EMPTY && topic != hash_of_all;
            if is_cleared && cleared.len() < CLEARED_TOPICS_MAX {
                cleared.insert(topic);
            }
            let is_wanted = !is_cleared || cleared.contains(&topic);
            if is_wanted && known.insert([topic, note[1], note[2] % 2]) {
                let rank: &mut usize = ranks.entry(note[0]).or_default();
                *rank += 1;
                ranked.push((*rank, age, note));
            }
        }
        ranked.sort_unstable();
        let lost = ranked.split_off(count.min(ranked.len()));
        let mut cut: HashSet<_> = lost.into_iter().map(|(.., [topic, ..])| topic).collect();
        ranked.sort_unstable_by_key(|&(_, age, _)| age);
        for (.., note @ [topic, ..]) in ranked.into_iter().rev() {
            self.insert(if cut.remove(&topic) { [topic, ANY, Event::News as u64] } else { note });
        }
        self.take_unsaved()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_lived_names_do_not_push_out_a_quiet_topics_past() {
        let mut memory = Memory::default();
        memory.note("quiet", Event::News, 7, 0);
        (0..NOTES_MAX).for_each(|it| memory.note(&it.to_string(), Event::News, EMPTY, 1));
        memory.shrink().unwrap();
        assert_eq!(memory.of("quiet").last_seen_ms(7), Some(0));
        assert_eq!(memory.of("399999").last_seen_ms(EMPTY), Some(1));
    }

    #[test]
    fn a_busy_topic_does_not_push_out_a_quiet_ones_past() {
        let mut memory = Memory::default();
        memory.note("quiet", Event::News, 7, 0);
        (2..NOTES_MAX as u64 + 2).for_each(|it| memory.note("busy", Event::News, it, it));
        let kept = memory.shrink().unwrap();
        assert_eq!(kept.len(), NOTES_MAX / 2);
        let later = Memory::new(kept);
        let (quiet, busy) = (later.of("quiet"), later.of("busy"));
        assert_eq!((quiet.last_seen_ms(7), busy.last_seen_ms(399_999)), (Some(0), Some(399_999)));
        assert!(busy.may_be(8) && !quiet.may_be(8));
    }
}
