//! Decides which entries go in which batch.

use std::time::Duration;

use super::gleaning::Spread;
use super::sealer::Track;
use super::vouched::REMEMBERED_MAX;
use crate::lattice::{Entry, Seq, SignedEntry};
use crate::lead::Role;
use crate::message::Wanted;
use crate::{Node, NodeId, Time};

/// How much of the waves' budget a side batch may cost this node's link.
const SCARCE_TIME_MAX: Duration = Duration::from_millis(60);

impl Node {
    /// `is_settled`: all that has been sealed is certified, so the next wave can be under way.
    pub(super) fn cut_batches(&mut self, role: Role, is_settled: bool) {
        let round = self.chain.current_round();
        let mut tracks = [const { Vec::new() }; 4];
        let (mut look_at, mut unknown) = (None, Vec::new());
        for (id, slot) in (0..).zip(&self.sealer.slots) {
            let covered = slot.batched.max(self.lock.contents.view.seq(id));
            let newest = self.pool.newest(id, round).map(|held| held.signed.entry);
            let Some(entry) = newest.filter(|entry| entry.seq > covered) else { continue };
            if role == Role::Alone {
                tracks[Track::Wave as usize].extend((id == self.cx.me).then_some(entry));
                continue;
            }
            match self.track_for(&entry) {
                Ok(track) => tracks[track as usize].push(entry),
                Err(known_at) => {
                    look_at.get_or_insert(known_at);
                    unknown.push(Wanted::from(&entry));
                }
            }
        }
        look_at.into_iter().for_each(|at| _ = self.look_at(at));
        self.glean(unknown);
        let [wave, slow, old, proven] = tracks;
        self.await_near_misses(&wave);
        let term = self.term_as(role);
        // Several successors may stand at once, and a wave from each would swamp the voters.
        let is_next = term <= self.follower.term + 1;
        if wave.is_empty() || !is_settled || !is_next || self.sealer.is_busy(Track::Wave) {
            self.sealer.first_entry_at = None;
        } else if role == Role::Alone || self.is_wave_here(&wave) {
            self.close_wave(term, &wave, role != Role::Alone);
        }
        if matches!(role, Role::Candidate(_)) {
            return;
        }
        let sides = [(Track::Slow, slow), (Track::Old, old), (Track::Proven, proven)];
        for (side, (track, entries)) in sides.into_iter().enumerate() {
            if !entries.is_empty()
                && !self.sealer.is_busy(track)
                && self.look_at(self.sealer.side_cut_at[side] + self.side_gap(&entries))
            {
                self.sealer.side_cut_at[side] = self.cx.now;
                let entries = self.ration(entries);
                self.cut(term, track, &entries, false);
            }
        }
    }

    /// An owner that only just missed the wave would otherwise miss every later one too.
    fn await_near_misses(&mut self, uncut: &[Entry]) {
        if self.cx.now < self.sealer.closed_at + self.calm_linger() * 2 {
            let in_round = uncut.iter().filter(|entry| entry.seq == self.chain.current_round());
            self.sealer.awaited.extend(in_round.map(|entry| entry.slot));
        }
    }

    /// The entry's track, or else the time by which it will be known whether the entry has spread.
    fn track_for(&self, entry: &Entry) -> Result<Track, Time> {
        let round = self.chain.current_round();
        let is_apart = self.cx.now < self.sealer.slots[usize::from(entry.slot)].apart_until;
        Ok(match self.spread_of(entry) {
            _ if self.peers.is_proven_liar(entry.slot) => Track::Proven,
            _ if is_outdated(entry.seq, round) => Track::Old,
            // Voters that have just restarted would refuse the whole batch (R11).
            _ if self.restart.floor().is_some_and(|floor| entry.seq < floor) => Track::Slow,
            _ if self.sealer.is_stuck && entry.seq < round => Track::Old,
            Spread::Wide if !is_apart => Track::Wave,
            Spread::Wide | Spread::Narrow => Track::Slow,
            Spread::Unknown(until) => return Err(until),
        })
    }

    /// The least time from a side track's last batch to one of `entries`.
    fn side_gap(&self, entries: &[Entry]) -> Duration {
        // Liars stay on a side track, where a correct owner is a newcomer.
        let is_new = |slot: NodeId| self.sealer.slots[usize::from(slot)].is_new_aside(self.cx.now);
        let is_urged = entries.iter().any(|it| self.is_seconded(it.slot) || is_new(it.slot));
        self.urgent_side_gap() * if is_urged { 1 } else { 4 }
    }

    /// Every head has to fetch from here the values that have not spread, and a voter that lacks them
    /// once they are sealed falls behind. So a batch has only a few, and their owners take turns.
    fn ration(&mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        entries.sort_by_key(|entry| self.sealer.slots[usize::from(entry.slot)].aside_at);
        let mut bytes = 0;
        entries.retain(|entry| {
            let held = self.pool.get(entry).filter(|_| self.is_scarce(entry));
            let fits = held.is_none()
                || self.cx.time_for(bytes * self.cx.grid.rows().len()) < SCARCE_TIME_MAX;
            if fits {
                bytes += held.map_or(0, |held| held.value.len());
                self.sealer.slots[usize::from(entry.slot)].aside_at = Some(self.cx.now);
            }
            fits
        });
        entries.sort_unstable();
        entries
    }

    /// Whether `at` has come. If not, the batches are looked at again then.
    pub(super) fn look_at(&mut self, at: Time) -> bool {
        let is_due = self.cx.is_due(at);
        if !is_due {
            self.sealer.look_again_at = self.sealer.look_again_at.min(at);
        }
        is_due
    }

    /// R4: a voter shows that the owner has signed something much newer than what was batched.
    pub(crate) fn on_outdated(&mut self, from: NodeId, newer: SignedEntry) {
        let Entry { slot, seq, .. } = newer.entry;
        let is_older = |entry: &Entry| entry.slot == slot && is_outdated(entry.seq, seq);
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

/// Whether voters that have vouched for `newest` may soon have forgotten `seq` (R4).
fn is_outdated(seq: Seq, newest: Seq) -> bool {
    seq + (REMEMBERED_MAX as Seq) / 2 < newest
}
