//! Decides which entries go in which batch, and when a wave is over.

use super::sealer::Track;
use super::voucher::REMEMBERED_MAX;
use crate::grid::Group;
use crate::lattice::{Entry, Published, Seq, SignedEntry};
use crate::lead::Role;
use crate::members::Members;
use crate::spread::{Check, ENTRY_OVERHEAD_BYTES};
use crate::{Node, NodeId, Time};

impl Node {
    /// `is_settled`: all that has been sealed is certified, so the next wave can be under way.
    pub(super) fn cut_batches(&mut self, role: Role, is_settled: bool) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let mut tracks = [const { Vec::new() }; 4];
        let (grace, mut look_at) = (self.fetch_grace() / 2, None);
        for (id, slot) in (0..).zip(&self.sealer.slots) {
            let covered = slot.batched.max(self.lock.contents.view.seq(id));
            let newest = self.pool.newest(id, round).map(|held| held.signed.entry);
            let Some(entry) = newest.filter(|entry| entry.seq > covered) else { continue };
            let track = match role {
                Role::Alone if id == self.cx.me => Track::Wave,
                Role::Alone => continue,
                _ if self.pool.is_proven_liar(id) => Track::Proven,
                _ if entry.seq + (REMEMBERED_MAX as Seq) / 2 < round => Track::Old,
                // Voters that have just restarted would refuse the whole batch (R11).
                _ if self.restart.floor().is_some_and(|floor| entry.seq < floor) => Track::Slow,
                _ if self.sealer.is_stuck && entry.seq < round => Track::Old,
                _ if now < slot.apart_until => Track::Slow,
                // The grid has not brought it here, so the voters may lack it too.
                _ if self.pool.pushed(id) < entry.seq || slot.offered == entry.seq => {
                    match self.sealer.offered.get(&id) {
                        Some((_, at)) if now < *at + grace => {
                            look_at.get_or_insert(*at + grace);
                            continue;
                        }
                        _ => Track::Slow,
                    }
                }
                // So may any voter that restarted later than this node, and it does not say so.
                _ if self.sealer.is_stuck && entry.seq < round => Track::Slow,
                _ => Track::Wave,
            };
            tracks[track as usize].push(entry);
        }
        look_at.into_iter().for_each(|at| _ = self.look_at(at));
        let [wave, slow, old, proven] = tracks;
        let term = role.term(self.follower.term);
        if wave.is_empty() || !is_settled || self.sealer.is_busy(Track::Wave) {
            self.sealer.first_entry_at = None;
        } else if role == Role::Alone || self.is_wave_here(&wave) {
            self.close_wave(term, &wave, role != Role::Alone);
        }
        let sides = [(Track::Slow, slow, 2), (Track::Old, old, 10), (Track::Proven, proven, 40)];
        for (side, (track, entries, gaps)) in sides.iter().enumerate() {
            let gap = self.cx.tuning.wave_gap_min * *gaps;
            if !entries.is_empty()
                && !self.sealer.is_busy(*track)
                && self.look_at(self.sealer.side_cut_at[side])
            {
                // Every head may have to fetch these values from here.
                let held = entries.iter().flat_map(|entry| self.pool.get(entry));
                let bytes =
                    held.map(|held| held.value.len()).sum::<usize>() * self.cx.grid.rows().len();
                let cost = (self.cx.time_for(bytes) * 2).min(self.wave_patience() / 2);
                self.sealer.side_cut_at[side] = now + gap.max(cost);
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
        // Whoever misses the wave waits a whole further one. Once every row has been heard from, those
        // still missing have probably nothing to send; until then a relay may be lingering.
        let awaited = &self.sealer.awaited;
        let is_heard = |row: &Group| {
            let members = self.cx.grid.members(row).iter().filter(|id| awaited.contains(**id));
            let (here, missing): (Vec<NodeId>, Vec<NodeId>) =
                members.partition(|id| in_time.contains(**id));
            missing.len() * 3 <= here.len()
        };
        let lingers = if self.cx.grid.rows().iter().all(is_heard) {
            1
        } else {
            2 * self.relay.levels.len() as u32
        };
        let reached_at =
            (started_at + self.peers.round_trip + self.peers.pings.near / 2).max(first_at);
        let quiet_at = reached_at.max(self.relay.arrived_at) + self.linger() * lingers;
        // Entries held up by lost packets can trickle in for longer than the next wave would take.
        let longest = self.fetch_grace() * 2
            + self.cx.time_for(self.pool.bytes())
            + self.peers.pings.stall() * 8;
        self.look_at(quiet_at.min(first_at + longest.min(self.wave_patience() / 3)))
    }

    fn close_wave(&mut self, term: u64, wave: &[Entry], is_lead: bool) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let held = wave.iter().flat_map(|entry| self.pool.get(entry));
        let bytes = held.map(|held| held.value.len() + ENTRY_OVERHEAD_BYTES).sum();
        let period = self.cx.time_for(bytes).max(self.cx.wave_gap(wave.len()));
        let sealer = &mut self.sealer;
        let announced_at = sealer.wave_at.max(self.chain.round_at);
        let first_at = sealer.first_entry_at.take().unwrap_or(now);
        sealer.wave_at =
            announced_at.max(first_at.saturating_sub(self.peers.round_trip * 2)) + period;
        sealer.awaited = wave.iter().filter(|e| e.seq == round).map(|e| e.slot).collect();
        sealer.closed_at = now;
        sealer.lacking.clear();
        self.cut(term, Track::Wave, wave, is_lead);
        self.blame_for_offers();
    }

    /// An offered entry that the grid never brought shows a failed source, or a lying owner.
    fn blame_for_offers(&mut self) {
        let (now, grace) = (self.cx.now, self.fetch_grace());
        let overdue: Vec<_> =
            self.sealer.offered.extract_if(.., |_, (_, at)| now > *at + grace).collect();
        for (id, _) in overdue {
            self.blame_source(id);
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
        self.sealer.slots[usize::from(signed.entry.slot)].offered = signed.entry.seq;
        if !self.pool.is_proven_liar(signed.entry.slot) {
            self.sealer.offered.entry(signed.entry.slot).or_insert((signed, self.cx.now));
        }
    }

    /// R4: a voter shows that the owner has signed something much newer than what was batched.
    pub(crate) fn on_outdated(&mut self, from: NodeId, newer: SignedEntry) {
        let Entry { slot, seq, .. } = newer.entry;
        let is_older =
            |entry: &Entry| entry.slot == slot && entry.seq + (REMEMBERED_MAX as Seq) / 2 < seq;
        let tracked = self.sealer.open.iter().filter(|open| open.track.is_some());
        // No voter has vouched for a seq from the future. An owner that had this node pass over all
        // below one could then turn the voters against it.
        let is_future = seq > self.chain.current_round();
        if is_future || !tracked.flat_map(|open| open.batch.entries()).any(is_older) {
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
