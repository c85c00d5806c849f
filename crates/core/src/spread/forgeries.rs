//! Checks entries' signatures, and traces forged ones back to where they enter the grid.
//!
//! Relays pass entries on unchecked, so a first forgery shows nothing about its relay. That relay is
//! warned, and then checks all that it passes on, and warns its own source in turn. One that brings a
//! forgery after its warning is left.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Check, Held};
use crate::crypto::Statement;
use crate::lattice::{Entry, Round, SignedEntry};
use crate::{Message, Node, NodeId, Time};

/// A failed batch of signatures is checked again in parts of this many.
const RECHECK_PART: usize = 24;
/// How long a relay checks what it passes on, after a warning or a forgery.
const CHECK_FOR: Duration = Duration::from_secs(60);
/// How long a warned source's bundles are checked as they come.
const WATCHED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Forgeries {
    checks_until: Time,
    /// When each source was warned, and in which round.
    warned: BTreeMap<NodeId, (Time, Round)>,
}

impl Node {
    /// Checks the signatures of those of `entries` that are held and unchecked.
    pub(crate) fn check_signatures(&mut self, entries: &[Entry]) {
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let mut held: Vec<_> = held.filter(|it| it.check == Check::Unchecked).cloned().collect();
        self.check_together(&mut held.iter_mut().collect::<Vec<_>>());
        held.iter().for_each(|held| self.pool.note_check(held));
    }

    /// Whether to check a bundle from `source`, at this level of the grid, before anything else.
    pub(super) fn must_check(&self, source: NodeId, level: usize) -> bool {
        let (now, Forgeries { checks_until, warned }) = (self.cx.now, &self.forgeries);
        (now < *checks_until && self.relay.passes_on(level))
            || warned.get(&source).is_some_and(|(at, _)| now < *at + WATCHED_FOR)
    }

    pub(super) fn check_together(&mut self, entries: &mut [&mut Held]) {
        let roster = &self.cx.roster;
        let item = |SignedEntry { entry, signature }: SignedEntry| {
            (entry.slot, Statement::Entry(&entry).topic(roster), signature)
        };
        let items: Vec<_> = entries.iter().map(|held| item(held.signed)).collect();
        if roster.are_signed(&items, &mut self.cx.rng) {
            entries.iter_mut().for_each(|held| held.check = Check::Valid);
        } else if let [forged] = entries {
            forged.check = Check::Invalid;
            self.trace_forgery(forged);
        } else {
            let part = if entries.len() > RECHECK_PART { RECHECK_PART } else { 1 };
            entries.chunks_mut(part).for_each(|part| self.check_together(part));
        }
    }

    fn trace_forgery(&mut self, forged: &Held) {
        let (now, Some(source)) = (self.cx.now, forged.source) else { return };
        let Some((level, _)) = self.relay.locate(&self.cx, source) else { return };
        // A forgery costs the lead a cut, so it does not wait for one from each of its sources.
        let leads = self.role().is_some();
        if leads || self.relay.passes_on(level) {
            self.forgeries.checks_until = now + CHECK_FOR;
        }
        match self.forgeries.warned.get(&source).filter(|(at, _)| now < *at + CHECK_FOR / 2) {
            Some((_, round)) if forged.signed.entry.seq > *round => self.strike_source(source),
            Some(_) => {}
            None => {
                self.forgeries.warned.insert(source, (now, self.chain.current_round()));
                let to = if leads { self.sources.current() } else { vec![source] };
                self.cx.send_all(to, Message::Forged);
            }
        }
    }

    pub(super) fn warn_new_source(&mut self, source: NodeId) {
        if self.role().is_some() && self.cx.now < self.forgeries.checks_until {
            self.cx.send(source, Message::Forged);
        }
    }

    pub(crate) fn on_forged(&mut self, from: NodeId) {
        if self.relay.serves(from) {
            self.forgeries.checks_until = self.cx.now + CHECK_FOR;
        }
    }
}
