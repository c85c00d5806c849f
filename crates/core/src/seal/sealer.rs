//! The proposer's side of sealing: cuts batches, gathers vouchers and paces the waves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::voucher::REMEMBERED_MAX;
use crate::calls::Tally;
use crate::lattice::{Batch, Entry, Published, Seal, Seq, SignedEntry};
use crate::lead::Role;
use crate::members::Members;
use crate::message::{Body, Wanted};
use crate::node::doubled;
use crate::spread::{Check, ENTRY_OVERHEAD_BYTES, Held};
use crate::{Node, NodeId, Time};

/// Batches that have lost their track stay open, but only this many in all.
const OPEN_MAX: usize = 6;
const APART_FOR: Duration = Duration::from_secs(20);
const BLAME_AGAIN_AFTER_MAX: Duration = Duration::from_secs(600);

/// R5: owners that could hold a batch up are batched apart from the rest.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Track {
    Wave,
    /// Old entries, and those of owners whose values have failed to reach the voters.
    Slow,
    /// Owners that have equivocated.
    Proven,
}

struct Open {
    batch: Arc<Batch>,
    /// The proposer supplies these, whatever its pool forgets.
    held: Vec<Held>,
    tally: Tally,
    /// While it has one, no other batch is cut for that track.
    track: Option<Track>,
}

#[derive(Clone, Default)]
struct Slot {
    /// No entry up to this seq is batched: it has been already, or is outdated.
    batched: Seq,
    apart_until: Time,
    /// When an offer that the grid never brought may next count against a source.
    blame_at: Time,
    blames: u32,
}

pub(crate) struct Sealer {
    slots: Vec<Slot>,
    open: Vec<Open>,
    /// Seals of side tracks wait for the wave's, to share its ballot.
    sealed: Vec<(Seal, Vec<Held>)>,
    /// Entries that came by offer, and not yet by the grid.
    offered: BTreeMap<NodeId, (SignedEntry, Time)>,
    /// Which heads lacked each slot's entry in the wave's batch.
    lacking: BTreeMap<NodeId, Members>,
    /// Owners that were in time for the last wave.
    awaited: Members,
    /// When the next wave may start, and when its first entry was here.
    wave_at: Time,
    first_entry_at: Option<Time>,
    /// The last wave could not be sealed. Its voters may need a new round first (R11).
    is_stuck: bool,
    side_cut_at: [Time; 2],
    /// The pool's count of changes at the last look, and when to look again regardless.
    looked: (u64, Time),
}

impl Sealer {
    pub fn new(slots: usize) -> Self {
        Self {
            slots: vec![Slot::default(); slots],
            open: Vec::new(),
            sealed: Vec::new(),
            offered: BTreeMap::new(),
            lacking: BTreeMap::new(),
            awaited: Members::default(),
            wave_at: Time::ZERO,
            first_entry_at: None,
            is_stuck: false,
            side_cut_at: [Time::ZERO; 2],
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
        lists.chain(self.sealed.iter().map(|(_, held)| held)).find_map(|held| {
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

    pub fn note_relayed(&mut self, signed: &SignedEntry) {
        if self.offered.get(&signed.entry.slot).is_some_and(|(offered, _)| offered == signed) {
            self.offered.remove(&signed.entry.slot);
        }
    }

    /// An owner whose entry many heads lack is withholding it.
    pub fn note_lacking(&mut self, head: NodeId, wanted: &[Wanted], heads: usize, now: Time) {
        let slots = self.slots.len();
        for wanted in wanted.iter().filter(|wanted| usize::from(wanted.slot) < slots) {
            let lacking = self.lacking.entry(wanted.slot).or_default();
            lacking.insert(head);
            if lacking.len() > heads.div_ceil(3) {
                self.slots[usize::from(wanted.slot)].apart_until = now + APART_FOR;
            }
        }
    }

    /// R4: the batches that hold this slot stay open, but their other entries are batched again.
    pub fn note_unsealable(&mut self, slot: NodeId) {
        let holds = |open: &Open| open.batch.entries().iter().any(|entry| entry.slot == slot);
        for at in 0..self.open.len() {
            if holds(&self.open[at]) && self.open[at].track != Some(Track::Proven) {
                self.give_up(at);
            }
        }
    }

    fn is_busy(&self, track: Track) -> bool {
        self.open.iter().any(|open| open.track == Some(track))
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
        self.count_vouchers();
        let is_settled = self.lock.seals.is_empty();
        let (changes, look_at) = self.sealer.looked;
        if changes != self.pool.changes + 1 || self.cx.is_due(look_at) {
            self.sealer.looked = (self.pool.changes + 1, self.cx.now + self.heartbeat());
            self.cut_batches(role, is_settled && self.sealer.sealed.is_empty());
        }
        if self.sealer.sealed.is_empty() || self.sealer.is_mid_wave() {
            return false;
        }
        let seals = self.sealer.sealed.iter().map(|(seal, _)| seal.clone()).collect();
        let joined = self.join_sealed(seals);
        self.sealer.sealed.clear();
        joined.is_ok() && !self.lock.seals.is_empty()
    }

    fn count_vouchers(&mut self) {
        let patience = self.wave_patience();
        let mut at = 0;
        while at < self.sealer.open.len() {
            let mut open = self.sealer.open.remove(at);
            if let Some(vouchers) = self.advance_tally(&mut open.tally) {
                self.sealer.is_stuck &= open.track != Some(Track::Wave);
                self.sealer.sealed.push((Seal { batch: open.batch, vouchers }, open.held));
                // A straggler that is here already belongs to the next wave.
                self.sealer.first_entry_at = None;
                self.sealer.looked.1 = Time::ZERO;
                continue;
            }
            let view = &self.lock.contents.view;
            if open.batch.entries().iter().any(|entry| view.is_raised_by(entry)) {
                let is_stuck =
                    open.track.is_some() && self.cx.is_due(open.tally.opened_at + patience);
                self.sealer.open.insert(at, open);
                if is_stuck {
                    self.sealer.is_stuck |= self.sealer.open[at].track == Some(Track::Wave);
                    self.sealer.give_up(at);
                }
                at += 1;
            }
        }
    }

    /// `is_settled`: all that has been sealed is certified, so the next wave can be under way.
    fn cut_batches(&mut self, role: Role, is_settled: bool) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let mut tracks = [Vec::new(), Vec::new(), Vec::new()];
        for (id, slot) in (0..).zip(&self.sealer.slots) {
            let covered = slot.batched.max(self.lock.contents.view.seq(id));
            let newest = self.pool.newest(id, round).map(|held| held.signed.entry);
            let Some(entry) = newest.filter(|entry| entry.seq > covered) else { continue };
            let track = match role {
                Role::Alone if id == self.cx.me => Track::Wave,
                Role::Alone => continue,
                _ if self.pool.is_proven_liar(id) => Track::Proven,
                _ if now < slot.apart_until => Track::Slow,
                _ if entry.seq + (REMEMBERED_MAX as Seq) / 2 < round => Track::Slow,
                // Voters that have just restarted would refuse the whole batch (R11).
                _ if self.restart.floor().is_some_and(|floor| entry.seq < floor) => Track::Slow,
                _ => Track::Wave,
            };
            tracks[track as usize].push(entry);
        }
        let [wave, slow, proven] = tracks;
        let term = role.term(self.follower.term);
        if wave.is_empty() || !is_settled || self.sealer.is_busy(Track::Wave) {
            self.sealer.first_entry_at = None;
        } else if role == Role::Alone || self.is_wave_here(&wave) {
            self.close_wave(term, &wave, role != Role::Alone);
        }
        for (side, (track, entries)) in
            [(Track::Slow, slow), (Track::Proven, proven)].iter().enumerate()
        {
            let gap = self.cx.tuning.wave_gap_min * if *track == Track::Slow { 2 } else { 20 };
            if !entries.is_empty()
                && !self.sealer.is_busy(*track)
                && self.look_at(self.sealer.side_cut_at[side] + gap)
            {
                self.sealer.side_cut_at[side] = now;
                self.cut(term, *track, entries, false);
            }
        }
    }

    /// Whether `at` has come. If not, the batches are looked at again then.
    fn look_at(&mut self, at: Time) -> bool {
        let is_due = self.cx.is_due(at);
        if !is_due {
            self.sealer.looked.1 = self.sealer.looked.1.min(at);
        }
        is_due
    }

    /// Whether the wave's entries have all come, or the rest are not worth waiting for.
    fn is_wave_here(&mut self, wave: &[Entry]) -> bool {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let started_at = self.sealer.wave_at.max(self.chain.round_at);
        let first_at = started_at.max(*self.sealer.first_entry_at.get_or_insert(now));
        let in_time: Members = wave.iter().filter(|e| e.seq == round).map(|e| e.slot).collect();
        if self.sealer.awaited.is_subset(&in_time)
            && (!in_time.is_empty() || now >= started_at + self.fetch_grace())
        {
            return self.look_at(started_at);
        }
        let reached_at = (started_at + self.peers.round_trip + self.linger()).max(first_at);
        let quiet_at = reached_at.max(self.relay.arrived_at) + self.linger();
        self.look_at(quiet_at.min(first_at + self.wave_patience() / 3))
    }

    fn close_wave(&mut self, term: u64, wave: &[Entry], is_lead: bool) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let held = wave.iter().flat_map(|entry| self.pool.get(entry));
        let bytes = held.map(|held| held.value.len() + ENTRY_OVERHEAD_BYTES).sum();
        let period = self.cx.time_for(bytes).max(self.cx.tuning.wave_gap_min);
        let sealer = &mut self.sealer;
        let announced_at = sealer.wave_at.max(self.chain.round_at);
        let first_at = sealer.first_entry_at.take().unwrap_or(now);
        sealer.wave_at =
            announced_at.max(first_at.saturating_sub(self.peers.round_trip * 2)) + period;
        sealer.awaited = wave.iter().filter(|e| e.seq == round).map(|e| e.slot).collect();
        sealer.lacking.clear();
        self.cut(term, Track::Wave, wave, is_lead);
        self.blame_for_offers();
    }

    fn cut(&mut self, term: u64, track: Track, entries: &[Entry], wave: bool) {
        self.check_signatures(entries);
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let held: Vec<_> = held.filter(|held| held.check == Check::Valid).cloned().collect();
        let entries: Vec<_> = held.iter().map(|held| held.signed.entry).collect();
        entries
            .iter()
            .for_each(|entry| self.sealer.slots[usize::from(entry.slot)].batched = entry.seq);
        let Some(batch) = Batch::new(entries).filter(|_| !held.is_empty()).map(Arc::new) else {
            return;
        };
        if let Some(same) = self.sealer.open.iter_mut().find(|open| open.batch == batch) {
            (same.track, same.tally.opened_at) = (Some(track), self.cx.now);
            return;
        }
        self.voucher.batches.insert(batch.id(), batch.clone());
        let body = Body::Vouch { batch: batch.name(), wave };
        let tally = self.open_tally(term, body, self.cx.roster.quorum());
        let open = &mut self.sealer.open;
        if open.len() >= OPEN_MAX {
            // The oldest has had the most time to gather vouchers, if the network is only slow.
            let idle: Vec<_> = (0..open.len()).filter(|at| open[*at].track.is_none()).collect();
            open.remove(idle[usize::from(self.cx.below(8) > 0)]);
        }
        open.push(Open { batch, held, tally, track: Some(track) });
    }

    /// An offered entry that the grid never brought shows a failed source, or a lying owner.
    fn blame_for_offers(&mut self) {
        let (now, grace) = (self.cx.now, self.fetch_grace());
        let overdue: Vec<_> =
            self.sealer.offered.extract_if(.., |_, (_, at)| now > *at + grace).collect();
        for (id, _) in overdue {
            let slot = &mut self.sealer.slots[usize::from(id)];
            if now >= slot.blame_at {
                slot.blame_at = now + doubled(grace * 4, slot.blames, BLAME_AGAIN_AFTER_MAX);
                slot.blames += 1;
                self.blame_source(id);
            }
        }
    }

    pub(crate) fn on_offer(&mut self, from: NodeId, entry: Published) {
        let seqs = self.lock.contents.view.seq(entry.slot) + 1..=self.chain.current_round();
        let is_wanted = self.role().is_some() && seqs.contains(&entry.seq);
        let Some(mut held) = is_wanted.then(|| self.unpack(entry)).flatten() else { return };
        let signed = held.signed;
        let is_known = self.pool.at(signed.entry.slot, signed.entry.seq).map(|held| held.signed);
        if is_known == Some(signed)
            || (is_known.is_some() && self.pool.is_proven_liar(signed.entry.slot))
        {
            return;
        }
        if !signed.is_valid(&self.cx.roster) {
            return self.shun(from);
        }
        held.check = Check::Valid;
        self.hold(held);
        self.sealer.offered.entry(signed.entry.slot).or_insert((signed, self.cx.now));
    }

    /// R4: a voter shows that the owner has signed something much newer than what was batched.
    pub(crate) fn on_outdated(&mut self, from: NodeId, newer: SignedEntry) {
        let Entry { slot, seq, .. } = newer.entry;
        let is_older =
            |entry: &Entry| entry.slot == slot && entry.seq + (REMEMBERED_MAX as Seq) / 2 < seq;
        let tracked = self.sealer.open.iter().filter(|open| open.track.is_some());
        if !tracked.flat_map(|open| open.batch.entries()).any(is_older) {
            return;
        }
        if !newer.is_valid(&self.cx.roster) {
            return self.shun(from);
        }
        self.sealer.note_unsealable(slot);
        let state = &mut self.sealer.slots[usize::from(slot)];
        state.batched = state.batched.max(seq - 1);
    }
}
