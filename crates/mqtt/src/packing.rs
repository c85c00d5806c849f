//! Chooses what goes into the slot, when not all of the [`Table`] fits.
//!
//! In this order:
//!
//! 1. The live messages and retained copies of topics that are in the slot. Those that grow least come first.
//! 2. For each of those that did not fit, its last saved message, under `before`.
//! 3. Those of new topics, the shortest first.
//! 4. Other messages under `before`, then those that only repeat a retained copy, and then cleared
//!    topics, the newest first. They give way, or short-lived names would fill the slot.

use std::cmp::Reverse;

use crate::table::Table;
use crate::value::{Topic, Topics, empty_bytes, size};

/// Call `pack` for each write, and then say how it ended, unless it was refused.
pub(crate) struct Packer {
    /// The last write that may have been saved. No topic goes back from it.
    written: Topics,
    acknowledged_bytes: usize,
}

pub(crate) struct Packed {
    pub topics: Topics,
    /// The topics whose newest messages are left out, and the bytes of each.
    pub left_out: Vec<(String, usize)>,
    /// The bytes that are still free.
    room: usize,
}

impl Packed {
    /// Sets a topic if that fits, and says whether it did.
    fn fit(&mut self, name: &str, topic: Topic) -> bool {
        let freed = self.topics.get(name).map_or(0, |old| size(name, old));
        let Some(room) = (self.room + freed).checked_sub(size(name, &topic)) else { return false };
        self.room = room;
        self.topics.insert(name.into(), topic);
        true
    }

    fn fit_or_leave_out(&mut self, topics: Vec<(&String, Topic)>) {
        for (name, topic) in topics {
            let bytes = size(name, &topic);
            if !self.fit(name, topic) {
                self.left_out.push((name.clone(), bytes));
            }
        }
    }
}

fn bytes(topics: &Topics) -> usize {
    // The last has no comma.
    let sizes = topics.iter().map(|(name, topic)| size(name, topic));
    empty_bytes() + sizes.sum::<usize>().saturating_sub(1)
}

impl Packer {
    pub fn new(saved: Topics) -> Self {
        Self { acknowledged_bytes: bytes(&saved), written: saved }
    }

    /// Whether a write may have something that an earlier run has left.
    pub fn has_inherited(&self, table: &Table) -> bool {
        self.written.values().chain(table.topics().values()).any(|it| it.is_inherited)
    }

    /// The limit to try after a refusal that names none. It spares all that may have been saved.
    pub fn limit_below(&self, refused_bytes: usize) -> usize {
        let saved = [self.acknowledged_bytes, bytes(&self.written)].into_iter();
        saved.filter(|it| *it < refused_bytes).fold(refused_bytes * 3 / 4, usize::max)
    }

    /// It also trims the table.
    pub fn pack(&self, table: &mut Table, limit: usize) -> Packed {
        let room = (limit + 1).saturating_sub(empty_bytes());
        let mut packed = Packed { topics: Topics::new(), left_out: Vec::new(), room };
        let current = table.topics().iter().filter_map(|(name, it)| Some((name, it.to_current()?)));
        let mut current = Vec::from_iter(current);
        current.sort_by_cached_key(|(name, it)| {
            let old_bytes = self.written.get(*name).map_or(0, |old| size(name, old));
            size(name, it) as isize - old_bytes as isize
        });
        let (known, new) = current.into_iter().partition(|it| self.written.contains_key(it.0));
        packed.fit_or_leave_out(known);
        for (name, _) in packed.left_out.clone() {
            self.fit_last_written(&mut packed, &name);
        }
        packed.fit_or_leave_out(new);

        let spare = table.topics().iter().filter(|(_, it)| it.before.is_some() || it.is_cleared());
        let mut spare = Vec::from_iter(spare);
        spare.sort_by_key(|(name, it)| {
            let is_repeated = it.before.is_some() && it.before == it.retained;
            (it.is_cleared(), is_repeated, !self.written.contains_key(*name), Reverse(it.at_ms))
        });
        for (name, topic) in spare {
            if !packed.fit(name, topic.clone()) && !topic.is_cleared() {
                self.fit_last_written(&mut packed, name);
            }
        }
        table.trim(|name| packed.topics.contains_key(name) || self.written.contains_key(name));
        packed
    }

    fn fit_last_written(&self, packed: &mut Packed, name: &str) {
        if let Some(last) = self.written.get(name).and_then(Topic::to_earlier)
            && !packed.topics.contains_key(name)
        {
            packed.fit(name, last);
        }
    }

    pub fn note_unknown_outcome(&mut self, topics: Topics) {
        self.written = topics;
    }

    pub fn note_saved(&mut self, topics: Topics) {
        *self = Self::new(topics);
    }
}

#[cfg(test)]
mod tests;
