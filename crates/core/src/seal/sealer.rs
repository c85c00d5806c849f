//! The proposer's side of sealing: gathers owners' claims and voters' vouchers for each batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::gleaning::Gleaning;
use crate::calls::Tally;
use crate::crypto::MultiSignature;
use crate::lattice::{Batch, BatchName, Coding, Entry, Round, Seal, Seq, SignedEntry};
use crate::lead::Role;
use crate::members::Members;
use crate::message::{Body, Wanted};
use crate::spread::{Check, Held};
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

/// Batches that have lost their track stay open, but only this many in all.
const OPEN_MAX: usize = 6;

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

pub(super) struct Open {
    pub(super) batch: Arc<Batch>,
    /// The proposer supplies these, whatever its pool forgets.
    held: Vec<Held>,
    tally: Tally,
    /// The term to call in next, while the tally is of owners' claims.
    claiming: Option<u64>,
    coding: Option<Coding>,
    /// While it has one, no other batch is cut for that track.
    pub(super) track: Option<Track>,
    /// One of its entries may be unsealable.
    is_doubted: bool,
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
    pub(super) open: Vec<Open>,
    /// Seals of side tracks wait for the wave's, to share its ballot.
    sealed: Vec<(Seal, Vec<Held>, Option<Track>)>,
    pub(super) gleaning: Gleaning,
    /// Which heads lacked each slot's entry in the wave's batch.
    pub(super) lacking: BTreeMap<NodeId, Members>,
    /// Owners that were in time for the last wave.
    pub(super) awaited: Members,
    /// When the next wave may start, and when its first entry was here.
    pub(super) wave_at: Time,
    pub(super) first_entry_at: Option<Time>,
    /// When two thirds of the awaited entries were.
    pub(super) most_here_at: Option<Time>,
    pub(super) closed_at: Time,
    /// The last wave could not be sealed. Its voters may need a new round first (R11).
    pub(super) is_stuck: bool,
    pub(super) side_cut_at: [Time; 3],
    /// The pool's count of changes at the last look, and when to look again regardless.
    pub(super) looked: (u64, Time),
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
            wave_at: Time::ZERO,
            first_entry_at: None,
            most_here_at: None,
            closed_at: Time::ZERO,
            is_stuck: false,
            side_cut_at: [Time::ZERO; 3],
            looked: (0, Time::ZERO),
        }
    }

    /// This node no longer proposes.
    pub fn resign(&mut self) {
        if self.looked.0 > 0 {
            *self = Self::new(self.slots.len());
        }
    }

    pub fn tallies(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.open.iter_mut().map(|open| &mut open.tally)
    }

    /// The entry that an unfinished batch has for this slot and seq.
    pub fn at(&self, slot: NodeId, seq: Seq) -> Option<&Held> {
        let lists = self.open.iter().map(|open| &open.held);
        lists.chain(self.sealed.iter().map(|(_, held, _)| held)).find_map(|held| {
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
        let holds = |open: &Open| open.batch.entries().iter().any(|entry| entry.slot == slot);
        for open in &mut self.open {
            open.is_doubted |= holds(open) && open.track != Some(Track::Proven);
        }
    }

    pub(super) fn is_busy(&self, track: Track) -> bool {
        self.open.iter().any(|open| open.track == Some(track))
            || (track != Track::Wave && self.sealed.iter().any(|sealed| sealed.2 == Some(track)))
    }

    fn give_up(&mut self, at: usize) {
        if self.open[at].track.take().is_some() {
            for entry in self.open[at].batch.entries() {
                let slot = &mut self.slots[usize::from(entry.slot)];
                slot.batched -= u64::from(slot.batched == entry.seq);
            }
            self.looked.1 = Time::ZERO;
        }
    }
}

impl Node {
    /// Says whether it has added seals to the lock.
    pub(crate) fn advance_sealer(&mut self, role: Role) -> bool {
        if self.sealer.looked.0 == 0 {
            self.sealer.awaited = self.last_wave();
        }
        self.count_vouchers();
        self.blame_for_missed();
        let has_wave = self.sealer.sealed.iter().any(|(.., track)| *track == Some(Track::Wave));
        let is_settled = self.lock.seals.is_empty() && !has_wave;
        let (changes, look_at) = self.sealer.looked;
        if changes != self.pool.changes + 1 || self.cx.is_due(look_at) {
            self.sealer.looked = (self.pool.changes + 1, self.cx.now + self.heartbeat());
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
        let seals = self.sealer.sealed.iter().map(|(seal, ..)| seal.clone()).collect();
        let joined = self.join_sealed(seals);
        self.sealer.sealed.clear();
        joined.is_ok() && !self.lock.seals.is_empty()
    }

    fn count_vouchers(&mut self) {
        let patience = self.wave_patience();
        let mut at = 0;
        while at < self.sealer.open.len() {
            let mut open = self.sealer.open.remove(at);
            if let Some(term) = open.claiming {
                let Some(claims) = self.advance_claims(&mut open.tally) else {
                    // The coding is worked out while the claims travel, once the call has left.
                    if open.coding.is_none()
                        && self.cx.is_due(open.tally.opened_at + Duration::from_micros(500))
                    {
                        open.coding = self.code(&open.batch, &open.held);
                    }
                    self.sealer.open.insert(at, open);
                    at += 1;
                    continue;
                };
                if !self.call_vouchers(term, &mut open, claims) {
                    self.sealer.open.insert(at, open);
                    self.sealer.give_up(at);
                    let spoilt = self.sealer.open.remove(at).batch;
                    self.cut(term, Track::Wave, spoilt.entries(), true);
                    continue;
                }
            }
            open.tally.is_aside = open.track != Some(Track::Wave) && !self.sealer.is_stuck;
            if let Some(vouchers) = self.advance_tally(&mut open.tally) {
                self.chores.note_valid(open.tally.topic, &vouchers);
                self.sealer.is_stuck &= open.track != Some(Track::Wave);
                self.sealer.sealed.push((
                    Seal { batch: open.batch, coding: open.coding, vouchers, origin: None },
                    open.held,
                    open.track,
                ));
                // A straggler that is here already belongs to the next wave.
                self.sealer.first_entry_at.take_if(|_| open.track == Some(Track::Wave));
                self.sealer.looked.1 = Time::ZERO;
                continue;
            }
            let view = &self.lock.contents.view;
            if open.batch.entries().iter().any(|entry| view.is_raised_by(entry)) {
                let wait = if open.is_doubted { self.fetch_grace() * 2 } else { patience };
                let is_stuck = open.track.is_some() && self.cx.is_due(open.tally.opened_at + wait);
                self.sealer.open.insert(at, open);
                if is_stuck {
                    let open = &self.sealer.open[at];
                    self.sealer.is_stuck |= open.track == Some(Track::Wave) && !open.is_doubted;
                    self.sealer.give_up(at);
                }
                at += 1;
            }
        }
    }

    pub(super) fn cut(&mut self, term: u64, track: Track, entries: &[Entry], wave: bool) {
        // Only for many entries is a round trip and a pairing cheaper than checking each.
        let is_far = self.peers.pings.is_row_far();
        // Updates have waited long enough for a successor.
        let is_pressed = is_far || term > self.follower.term;
        let is_claimed = wave && entries.len() >= self.cx.tuning.claims_from && !is_pressed;
        if !is_claimed {
            self.check_signatures(entries);
        }
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let held: Vec<_> = held.filter(|held| held.check != Check::Invalid).cloned().collect();
        let entries: Vec<_> = held.iter().map(|held| held.signed.entry).collect();
        entries
            .iter()
            .for_each(|entry| self.sealer.slots[usize::from(entry.slot)].batched = entry.seq);
        let Some(batch) = Batch::new(entries).filter(|_| !held.is_empty()).map(Arc::new) else {
            return;
        };
        if let Some(same) = self.sealer.open.iter_mut().find(|open| open.batch == batch) {
            (same.track, same.is_doubted, same.tally.opened_at) = (Some(track), false, self.cx.now);
            return;
        }
        self.voucher.batches.insert(batch.id(), batch.clone());
        let mut coding = None;
        let tally = if is_claimed {
            let body = Body::Claim { batch: batch.name(), parts: batch.parts() };
            self.open_tally(term, body, held.len() - held.len() / 16)
        } else {
            // A side track's seal often waits for a later round, and then saves nothing by its coding.
            coding = (track == Track::Wave).then(|| self.code(&batch, &held)).flatten();
            let body =
                Body::Vouch { batch: BatchName { coding, ..batch.name() }, wave, claims: None };
            self.open_tally(term, body, self.cx.roster.quorum())
        };
        let open = &mut self.sealer.open;
        if open.len() >= OPEN_MAX {
            // The oldest has had the most time to gather vouchers, if the network is only slow.
            let idle: Vec<_> = (0..open.len()).filter(|at| open[*at].track.is_none()).collect();
            open.remove(idle[usize::from(self.cx.below(8) > 0)]);
        }
        open.push(Open {
            batch,
            held,
            tally,
            claiming: is_claimed.then_some(term),
            coding,
            track: Some(track),
            is_doubted: false,
        });
    }

    fn code(&mut self, batch: &Batch, held: &[Held]) -> Option<Coding> {
        self.choose_coding(
            batch.id(),
            &held.iter().map(|held| held.value.clone()).collect::<Vec<_>>(),
        )
    }

    /// False if an owner that did not claim its entry turns out not to have signed it either.
    fn call_vouchers(
        &mut self,
        term: u64,
        open: &mut Open,
        claims: Option<MultiSignature>,
    ) -> bool {
        let is_claimed = |entry: &Entry| {
            claims.as_ref().is_some_and(|claims| claims.signers.contains(entry.slot))
        };
        let unclaimed: Vec<_> =
            open.batch.entries().iter().copied().filter(|entry| !is_claimed(entry)).collect();
        self.check_signatures(&unclaimed);
        let is_bad = |entry| self.pool.get(entry).is_none_or(|held| held.check != Check::Valid);
        if unclaimed.iter().any(is_bad) {
            return false;
        }
        claims.iter().for_each(|claims| self.chores.note_valid(open.tally.topic, claims));
        open.coding = self.code(&open.batch, &open.held);
        let body = Body::Vouch {
            batch: BatchName { coding: open.coding, ..open.batch.name() },
            wave: true,
            claims,
        };
        (open.tally, open.claiming) = (self.open_tally(term, body, self.cx.roster.quorum()), None);
        true
    }
}
