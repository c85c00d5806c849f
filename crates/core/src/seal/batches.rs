//! Takes each batch from its cut to its seal: first its owners' claims, then a quorum's vouchers.

use std::sync::Arc;
use std::time::Duration;

use super::sealer::{Sealer, Track};
use crate::calls::Tally;
use crate::crypto::MultiSignature;
use crate::lattice::{Batch, BatchName, Coding, Entry, Seal};
use crate::message::Body;
use crate::spread::{Check, Held};
use crate::{Node, Time};

/// Batches that have lost their track stay open, but only this many in all.
const OPEN_MAX: usize = 6;

pub(super) struct OpenBatch {
    pub(super) batch: Arc<Batch>,
    /// The proposer supplies these, whatever its pool forgets.
    pub(super) held: Vec<Held>,
    pub(super) tally: Tally,
    /// The term to call in next, while the tally is of owners' claims.
    claiming: Option<u64>,
    coding: Option<Coding>,
    /// While it has one, no other batch is cut for that track.
    pub(super) track: Option<Track>,
    /// One of its entries may be unsealable.
    pub(super) is_doubted: bool,
}

/// Its seal is not in the lock yet.
pub(super) struct SealedBatch {
    pub(super) seal: Seal,
    pub(super) held: Vec<Held>,
    pub(super) track: Option<Track>,
}

impl Sealer {
    /// Frees the batch's track, and lets its entries be batched again.
    fn give_up(&mut self, open: &mut OpenBatch) {
        if open.track.take().is_some() {
            for entry in open.batch.entries() {
                let slot = &mut self.slots[usize::from(entry.slot)];
                slot.batched -= u64::from(slot.batched == entry.seq);
            }
            self.look_again_at = Time::ZERO;
        }
    }

    fn note_sealed(&mut self, open: OpenBatch, vouchers: MultiSignature) {
        let OpenBatch { batch, coding, held, track, .. } = open;
        let seal = Seal { batch, coding, vouchers, origin: None };
        self.sealed.push(SealedBatch { seal, held, track });
        if track == Some(Track::Wave) {
            // A straggler that is here already belongs to the next wave.
            (self.is_stuck, self.first_entry_at) = (false, None);
        }
        self.look_again_at = Time::ZERO;
    }
}

impl Node {
    pub(super) fn advance_batches(&mut self) {
        let mut at = 0;
        while at < self.sealer.open.len() {
            let open = self.sealer.open.remove(at);
            let still_open = match open.claiming {
                Some(term) => self.count_claims(term, open),
                None => self.count_vouchers(open),
            };
            if let Some(open) = still_open {
                self.sealer.open.insert(at, open);
                at += 1;
            }
        }
    }

    /// Returns the batch if it stays open.
    fn count_claims(&mut self, term: u64, mut open: OpenBatch) -> Option<OpenBatch> {
        let Some(claims) = self.advance_claims(&mut open.tally) else {
            // The coding is worked out while the claims travel, once the call has left.
            let left_at = open.tally.opened_at + Duration::from_micros(500);
            if open.coding.is_none() && self.cx.is_due(left_at) {
                open.coding = self.code(&open.batch, &open.held);
            }
            return Some(open);
        };
        if self.call_vouchers(term, &mut open, claims) {
            return self.count_vouchers(open);
        }
        self.sealer.give_up(&mut open);
        // A second round of claims would cost more than the voters' checks do.
        self.open_batch(term, Track::Wave, open.batch.entries(), true, false);
        None
    }

    /// Returns the batch if it stays open.
    fn count_vouchers(&mut self, mut open: OpenBatch) -> Option<OpenBatch> {
        let is_wave = open.track == Some(Track::Wave);
        open.tally.is_aside = !is_wave && !self.sealer.is_stuck;
        if let Some(vouchers) = self.advance_tally(&mut open.tally) {
            self.chores.note_valid(open.tally.topic, &vouchers);
            self.sealer.note_sealed(open, vouchers);
            return None;
        }
        if !open.batch.entries().iter().any(|entry| self.lock.contents.view.is_raised_by(entry)) {
            return None;
        }
        let wait = if open.is_doubted { self.fetch_grace() * 2 } else { self.wave_patience() };
        if open.track.is_some() && self.cx.is_due(open.tally.opened_at + wait) {
            self.sealer.is_stuck |= is_wave && !open.is_doubted;
            self.sealer.give_up(&mut open);
        }
        Some(open)
    }

    pub(super) fn cut(&mut self, term: u64, track: Track, entries: &[Entry], wave: bool) {
        // Only for many entries is a round trip and a pairing cheaper than checking each.
        let is_far = self.peers.pings.is_row_far();
        // Updates have waited long enough for a successor.
        let is_pressed = is_far || term > self.follower.term;
        let is_claimed = wave && entries.len() >= self.cx.tuning.claims_from && !is_pressed;
        self.open_batch(term, track, entries, wave, is_claimed);
    }

    fn open_batch(
        &mut self,
        term: u64,
        track: Track,
        entries: &[Entry],
        wave: bool,
        is_claimed: bool,
    ) {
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
            let quick = batch.entries().iter().filter(|it| !self.is_in_slow_row(it.slot)).count();
            let needed = quick.max(held.len() * 2 / 3);
            self.open_tally(term, body, needed - needed / 16)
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
        open.push(OpenBatch {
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
        open: &mut OpenBatch,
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
