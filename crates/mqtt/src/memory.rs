//! What the bridge has learnt about each topic's past, in a form that outlasts the process.
//!
//! The slot holds only a topic's newest message. To know an old one when a broker sends it again, a later
//! run needs the earlier ones too. [`crate::diary`] keeps the notes on disk.

use std::collections::HashMap;

use serde::Serialize;

use crate::retained::Fingerprint;

/// Beyond so many facts, the busiest topics lose their oldest.
const FACTS_MAX: usize = 400_000;

/// A message's payload, and when it came.
pub(crate) type Arrival = (Fingerprint, Option<u64>);

#[derive(Clone, Copy, Serialize)]
pub(crate) enum Fact {
    /// This was the topic's newest message, so the facts about earlier ones are here too.
    Came(Arrival),
    /// A later message has followed this payload.
    Replaced(Fingerprint),
    /// The broker has said that it retains this message.
    Retained(Arrival),
    /// It has said that it retains another, or none. That voids what it had said before.
    Lags,
    /// This one has no topic: the broker still had all that it had said.
    Current,
}

/// The hashes of a topic and of a fact, and when that was last learnt.
pub(crate) type Note = [u64; 3];

#[derive(Default)]
pub(crate) struct Memory {
    topics: HashMap<u64, HashMap<u64, u64>>,
    /// An upper bound on the facts here, and on the notes that have been saved.
    noted: usize,
    pub unsaved: Vec<Note>,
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
        let mut memory = Self::default();
        saved.iter().for_each(|note| memory.insert(*note));
        memory
    }

    fn insert(&mut self, [topic, fact, at_ms]: Note) {
        self.topics.entry(topic).or_default().insert(fact, at_ms);
        self.noted += 1;
    }

    pub fn note(&mut self, topic: &str, fact: Fact, now_ms: u64) {
        let note = [hash(topic.as_bytes()), hash_json(&fact), now_ms];
        self.insert(note);
        self.unsaved.push(note);
    }

    /// When the fact was last learnt.
    pub fn recall(&self, topic: &str, fact: Fact) -> Option<u64> {
        self.topics.get(&hash(topic.as_bytes()))?.get(&hash_json(&fact)).copied()
    }

    /// If there are too many notes, returns those that replace them all.
    pub fn shrink(&mut self) -> Option<Vec<Note>> {
        if self.noted <= FACTS_MAX {
            return None;
        }
        let mut ranked = Vec::new();
        for (&topic, facts) in &self.topics {
            let mut notes = Vec::from_iter(facts.iter().map(|(&fact, &at)| [topic, fact, at]));
            notes.sort_unstable_by_key(|&[.., at_ms]| std::cmp::Reverse(at_ms));
            ranked.extend(notes.into_iter().enumerate());
        }
        ranked.sort_unstable_by_key(|&(rank, [.., at_ms])| (rank, std::cmp::Reverse(at_ms)));
        let kept = Vec::from_iter(ranked.into_iter().take(FACTS_MAX / 2).map(|(_, note)| note));
        *self = Self::new(&kept);
        Some(kept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_topic_does_not_push_out_a_quiet_ones_past() {
        let mut memory = Memory::default();
        memory.note("quiet", Fact::Replaced(7), 0);
        (1..=FACTS_MAX as u64).for_each(|it| memory.insert([1, it, it]));
        let kept = memory.shrink().unwrap();
        assert!(kept.len() == FACTS_MAX / 2 && kept.contains(&[1, 399_999, 399_999]));
        assert_eq!(Memory::new(&kept).recall("quiet", Fact::Replaced(7)), Some(0));
    }
}
