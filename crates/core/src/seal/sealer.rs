//! What a proposer knows of its batches and their owners, and when their seals go into its lock.

use std::collections::BTreeMap;
use std::time::Duration;

use super::batches::{OpenBatch, SealedBatch};
use super::gleaning::Gleaning;
use super::waves::SlowRows;
use crate::calls::Tally;
use crate::lattice::{Entry, Round, Seq, SignedEntry};
use crate::lead::Role;
use crate::members::Members;
use crate::message::Wanted;
use crate::spread::Held;
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

/// The first time is short, since a lying relay can make correct owners seem to withhold.
const APART_FOR: Duration = Duration::from_millis(600);
const APART_FOR_MAX: Duration = Duration::from_secs(600);
const NEW_ASIDE_AFTER: Duration = Duration::from_secs(10);

/// R5: owners that could hold a batch up are batched apart from the rest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Track {
    Wave,
    /// Entries that may not have reached the voters.
    Slow,
    /// Entries that voters may no longer vouch for.
    Old,
    /// Owners that have equivocated.
    Proven,
}

#[derive(Clone, Default)]
pub(super) struct Slot {
    /// No entry up to this seq is batched: it has been already, or is outdated.
    pub(super) batched: Seq,
    /// The round in which it was last in a wave.
    pub(super) waved: Round,
    pub(super) apart_until: Time,
    /// When it was last in a side batch.
    pub(super) aside_at: Option<Time>,
    /// How often it has been set apart.
    times_apart: u32,
}

impl Slot {
    pub(super) fn is_new_aside(&self, now: Time) -> bool {
        self.aside_at.is_none_or(|at| now > at + NEW_ASIDE_AFTER)
    }
}

pub(crate) struct Sealer {
    pub(super) slots: Vec<Slot>,
    pub(super) open: Vec<OpenBatch>,
    /// Seals of side tracks wait for the wave's, to share its ballot.
    pub(super) sealed: Vec<SealedBatch>,
    pub(super) gleaning: Gleaning,
    /// Which heads lacked each slot's entry in the wave's batch.
    pub(super) lacking: BTreeMap<NodeId, Members>,
    /// Owners that were in time for the last wave.
    pub(super) awaited: Members,
    pub(super) slow_rows: SlowRows,
    /// When the next wave may start, and when its first entry was here.
    pub(super) wave_at: Time,
    pub(super) first_entry_at: Option<Time>,
    /// When two thirds of the awaited entries were.
    pub(super) most_here_at: Option<Time>,
    pub(super) closed_at: Time,
    /// The last wave could not be sealed. Its voters may need a new round first (R11).
    pub(super) is_stuck: bool,
    pub(super) side_cut_at: [Time; 3],
    /// The pool's count of changes at the last look. `None` until this node proposes.
    seen_changes: Option<u64>,
    /// When to look again regardless.
    pub(super) look_again_at: Time,
}

impl Sealer {
    pub fn new(slots: usize) -> Self {
        Self {
            slots: vec![Slot::default(); slots],
            open: Vec::new(),
            sealed: Vec::new(),
            gleaning: Gleaning::default(),
            lacking: BTreeMap::new(),
            awaited: Members::default(),
            slow_rows: SlowRows::default(),
            wave_at: Time::ZERO,
            first_entry_at: None,
            most_here_at: None,
            closed_at: Time::ZERO,
            is_stuck: false,
            side_cut_at: [Time::ZERO; 3],
            seen_changes: None,
            look_again_at: Time::ZERO,
        }
    }

    /// This node no longer proposes.
    pub fn resign(&mut self) {
        if self.seen_changes.is_some() {
            *self = Self::new(self.slots.len());
        }
    }

    pub fn tallies(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.open.iter_mut().map(|open| &mut open.tally)
    }

    /// The entry that an unfinished batch has for this slot and seq.
    pub fn at(&self, slot: NodeId, seq: Seq) -> Option<&Held> {
        let lists = self.open.iter().map(|open| &open.held);
        lists.chain(self.sealed.iter().map(|sealed| &sealed.held)).find_map(|held| {
            let at = held.binary_search_by_key(&slot, |held| held.signed.entry.slot).ok()?;
            Some(&held[at]).filter(|held| held.signed.entry.seq == seq)
        })
    }

    pub fn find(&self, entry: &Entry) -> Option<&Held> {
        self.at(entry.slot, entry.seq).filter(|held| held.signed.entry == *entry)
    }

    pub fn is_mid_wave(&self) -> bool {
        !self.is_stuck && (self.first_entry_at.is_some() || self.is_busy(Track::Wave))
    }

    /// When the next wave should start, unless no owner is busy.
    pub fn next_wave_at(&self) -> Option<Time> {
        (!self.awaited.is_empty() && !self.is_stuck).then(|| self.wave_at.max(self.closed_at))
    }

    pub fn wave_in(&self, now: Time) -> Duration {
        self.wave_at.saturating_sub(now)
    }

    pub fn has_asked(&self, neighbour: NodeId) -> bool {
        self.gleaning.asked.contains(&neighbour)
    }

    pub fn note_relayed(&mut self, signed: &SignedEntry) {
        self.gleaning.note_spread(signed);
    }

    /// An owner whose entry many heads lack is withholding it.
    pub fn note_lacking(&mut self, head: NodeId, wanted: &[Wanted], heads: usize, now: Time) {
        let slots = self.slots.len();
        for wanted in wanted.iter().filter(|wanted| usize::from(wanted.slot) < slots) {
            let lacking = self.lacking.entry(wanted.slot).or_default();
            lacking.insert(head);
            let slot = &mut self.slots[usize::from(wanted.slot)];
            if lacking.len() > heads / 2
                && now >= slot.apart_until
                && self.awaited.contains(wanted.slot)
            {
                slot.apart_until = now + doubled(APART_FOR, 2 * slot.times_apart, APART_FOR_MAX);
                slot.times_apart += 1;
            }
        }
    }

    /// R4: unless the batches that hold this slot are sealed soon, their other entries are batched
    /// again. Liars could otherwise take turns to have one wave cut f times.
    pub fn note_unsealable(&mut self, slot: NodeId) {
        let holds = |open: &OpenBatch| open.batch.entries().iter().any(|entry| entry.slot == slot);
        for open in &mut self.open {
            open.is_doubted |= holds(open) && open.track != Some(Track::Proven);
        }
    }

    pub(super) fn is_busy(&self, track: Track) -> bool {
        self.open.iter().any(|open| open.track == Some(track))
            || (track != Track::Wave
                && self.sealed.iter().any(|sealed| sealed.track == Some(track)))
    }
}

impl Node {
    /// Says whether it has added seals to the lock.
    pub(crate) fn advance_sealer(&mut self, role: Role) -> bool {
        if self.sealer.seen_changes.is_none() {
            self.sealer.awaited = self.last_wave();
            // A successor's first wave may have been waiting for it.
            self.sealer.first_entry_at = Some(self.relay.arrived_at);
        }
        self.advance_batches();
        self.blame_for_missed();
        let has_wave = self.sealer.sealed.iter().any(|sealed| sealed.track == Some(Track::Wave));
        let is_settled = self.lock.seals.is_empty() && !has_wave;
        let seen_changes = self.sealer.seen_changes.replace(self.pool.changes);
        if seen_changes != Some(self.pool.changes) || self.cx.is_due(self.sealer.look_again_at) {
            self.sealer.look_again_at = self.cx.now + self.heartbeat();
            self.cut_batches(role, is_settled);
        }
        if self.sealer.sealed.is_empty() || self.sealer.is_mid_wave() {
            return false;
        }
        // A ballot of their own would begin a new round, and break the waves' step.
        let next_wave_at = self.sealer.wave_at.max(self.sealer.closed_at) + self.patience();
        if !has_wave && !self.sealer.awaited.is_empty() && !self.cx.is_due(next_wave_at) {
            return false;
        }
        let seals = self.sealer.sealed.iter().map(|sealed| sealed.seal.clone()).collect();
        let joined = self.join_sealed(seals);
        self.sealer.sealed.clear();
        joined.is_ok() && !self.lock.seals.is_empty()
    }
}
