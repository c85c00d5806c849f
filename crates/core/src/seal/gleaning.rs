//! The lead fills the gaps that its own relays leave in a wave.
//!
//! It asks its neighbours for the entries that it awaits, and for those that owners have offered it.
//! The voters are likely to hold what a neighbour holds. An offered entry that none has, its owner
//! has kept from them.

use std::collections::{BTreeMap, VecDeque};

use crate::lattice::{Entry, Published, Seq, SignedEntry};
use crate::message::Wanted;
use crate::spread::{Check, Held};
use crate::{Message, Node, NodeId, Time};

/// Answers are taken from this many of the last neighbours asked.
const ASKED_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct Gleaning {
    /// Each slot's last offer, until it turns out to have spread, and when it is taken not to have.
    offered: BTreeMap<NodeId, (SignedEntry, Time)>,
    /// Each slot's last entry that a neighbour had.
    gleaned: BTreeMap<NodeId, Entry>,
    /// Each slot's last seq that another voter offered, and will hold the lead to.
    seconded: BTreeMap<NodeId, Seq>,
    pub(super) asked: VecDeque<NodeId>,
    ask_at: Time,
    /// Owners whose entries spread, but did not come by the grid in time.
    missed: BTreeMap<NodeId, Seq>,
    blame_at: Option<Time>,
}

/// Whether the voters are likely to hold an entry.
pub(super) enum Spread {
    Wide,
    /// The answer will be in by then.
    Unknown(Time),
    Narrow,
}

impl Gleaning {
    /// Says whether `signed` had been offered.
    pub fn note_spread(&mut self, signed: &SignedEntry) -> bool {
        let slot = signed.entry.slot;
        let is_offered = self.offered.get(&slot).is_some_and(|(offered, _)| offered == signed);
        if is_offered {
            self.offered.remove(&slot);
            self.missed.insert(slot, signed.entry.seq);
        }
        is_offered
    }
}

impl Node {
    pub(crate) fn on_offer(&mut self, from: NodeId, entry: Published) {
        let seqs = self.lock.contents.view.seq(entry.slot) + 1..=self.chain.current_round();
        let is_rival =
            self.peers.is_proven_liar(entry.slot) && self.pool.at(entry.slot, entry.seq).is_some();
        let is_wanted = self.role().is_some() && seqs.contains(&entry.seq) && !is_rival;
        let Some(mut held) = is_wanted.then(|| self.unpack(entry)).flatten() else { return };
        let (signed, Entry { slot, seq, .. }) = (held.signed, held.signed.entry);
        let known = self.pool.at(slot, seq).map(|held| held.signed);
        let (now, linger, grace) = (self.cx.now, self.linger(), self.fetch_grace());
        let gleaning = &mut self.sealer.gleaning;
        gleaning.blame_at.get_or_insert(now + grace);
        if known == Some(signed) {
            if from == slot && !gleaning.offered.contains_key(&slot) {
                gleaning.missed.insert(slot, seq);
            }
            return self.note_seconded(from, signed.entry);
        }
        if !signed.is_valid(&self.cx.roster) {
            return self.shun(from);
        }
        held.check = Check::Valid;
        self.hold(held);
        self.note_seconded(from, signed.entry);
        if !self.peers.is_proven_liar(slot) {
            self.sealer.gleaning.offered.insert(slot, (signed, now + grace / 2 + linger));
        }
    }

    fn note_seconded(&mut self, by: NodeId, entry: Entry) {
        if by != entry.slot && !self.peers.is_proven_liar(entry.slot) {
            self.sealer.gleaning.seconded.insert(entry.slot, entry.seq);
        }
    }

    /// Asks the next neighbour for `wanted`, unless the last has only just been asked.
    pub(super) fn glean(&mut self, wanted: Vec<Wanted>) {
        if wanted.is_empty() || !self.look_at(self.sealer.gleaning.ask_at) {
            return;
        }
        let asked = Vec::from(self.sealer.gleaning.asked.clone());
        let Some(neighbour) = self.pick_neighbour(&asked) else { return };
        self.cx.send(neighbour, Message::WantEntries(wanted));
        let ask_at = self.cx.now + self.linger() + self.peers.pings.near;
        self.look_at(ask_at);
        let gleaning = &mut self.sealer.gleaning;
        gleaning.asked.truncate(ASKED_MAX - 1);
        gleaning.asked.push_front(neighbour);
        gleaning.ask_at = ask_at;
    }

    pub(crate) fn on_gleaned(&mut self, from: NodeId, entries: &[Held]) {
        if !self.sealer.has_asked(from) {
            return;
        }
        let (round, blame_at) = (self.chain.current_round(), self.cx.now + self.fetch_grace());
        let mut gleaned = Vec::new();
        for held in entries.iter().filter(|held| held.check != Check::Invalid) {
            let entry @ Entry { slot, seq, .. } = held.signed.entry;
            let is_awaited = self.sealer.awaited.contains(slot)
                && seq == round
                && self.pool.at(slot, seq).is_none();
            let gleaning = &mut self.sealer.gleaning;
            if gleaning.note_spread(&held.signed) || is_awaited {
                gleaning.gleaned.insert(slot, entry);
                gleaning.missed.insert(slot, seq);
                gleaning.blame_at.get_or_insert(blame_at);
                self.hold(held.clone());
                self.pool.note_change();
                gleaned.push(entry);
            }
        }
        self.check_signatures(&gleaned);
    }

    pub(super) fn blame_for_missed(&mut self) {
        if self.sealer.gleaning.blame_at.take_if(|at| self.cx.is_due(*at)).is_some() {
            let missed = std::mem::take(&mut self.sealer.gleaning.missed);
            let expected = self.sealer.awaited.iter().chain(missed.keys().copied()).collect();
            self.doubt_sources(&Vec::from_iter(missed), expected, self.cx.now);
        }
    }

    /// Whether few voters hold the entry, and none waits to see its slot rise.
    pub(super) fn is_scarce(&self, entry: &Entry) -> bool {
        let is_apart = self.cx.now < self.sealer.slots[usize::from(entry.slot)].apart_until;
        // Relays drop a proven equivocator's entries, and may have had the proof before this node.
        self.peers.is_proven_liar(entry.slot)
            || (self.sealer.gleaning.gleaned.get(&entry.slot) != Some(entry)
                && !self.is_seconded(entry.slot)
                && (is_apart || !matches!(self.spread_of(entry), Spread::Wide)))
    }

    /// Whether a voter waits to see the slot rise.
    pub(super) fn is_seconded(&self, slot: NodeId) -> bool {
        let seconded = self.sealer.gleaning.seconded.get(&slot);
        seconded.is_some_and(|seq| *seq > self.lock.contents.view.seq(slot))
    }

    pub(super) fn spread_of(&self, entry: &Entry) -> Spread {
        let gleaning = &self.sealer.gleaning;
        match gleaning.offered.get(&entry.slot).filter(|(offered, _)| offered.entry == *entry) {
            Some((_, until)) if self.cx.now < *until => Spread::Unknown(*until),
            Some(_) => Spread::Narrow,
            None if gleaning.gleaned.get(&entry.slot) == Some(entry) => Spread::Wide,
            None if self.pool.pushed(entry.slot) < entry.seq => Spread::Narrow,
            None => Spread::Wide,
        }
    }
}
