//! Decides which entries go in which batch, and when a wave is over.

use std::time::Duration;

use super::gleaning::Spread;
use super::sealer::Track;
use super::vouched::REMEMBERED_MAX;
use crate::grid::Group;
use crate::lattice::{Entry, Round, Seq, SignedEntry};
use crate::lead::Role;
use crate::members::Members;
use crate::message::Wanted;
use crate::spread::ENTRY_OVERHEAD_BYTES;
use crate::{Node, NodeId, Time};

/// How much of the waves' budget a side batch may cost this node's link.
const SCARCE_TIME_MAX: Duration = Duration::from_millis(60);
const BUSY_WITHIN_ROUNDS: Round = 4;

impl Node {
    /// `is_settled`: all that has been sealed is certified, so the next wave can be under way.
    pub(super) fn cut_batches(&mut self, role: Role, is_settled: bool) {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let mut tracks = [const { Vec::new() }; 4];
        let (mut look_at, mut unknown) = (None, Vec::new());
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
                _ => match self.spread_of(&entry) {
                    Spread::Wide if now >= slot.apart_until => Track::Wave,
                    Spread::Wide | Spread::Narrow => Track::Slow,
                    Spread::Unknown(until) => {
                        look_at.get_or_insert(until);
                        unknown.push(Wanted::from(&entry));
                        continue;
                    }
                },
            };
            tracks[track as usize].push(entry);
        }
        look_at.into_iter().for_each(|at| _ = self.look_at(at));
        self.glean(unknown);
        let [wave, slow, old, proven] = tracks;
        let term = role.term(self.follower.term);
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
            // Liars stay on a side track, where a correct owner is a newcomer.
            let is_new = |slot: NodeId| self.sealer.slots[usize::from(slot)].is_new_aside(now);
            let is_urged = entries.iter().any(|it| self.is_seconded(it.slot) || is_new(it.slot));
            let gap = self.cx.tuning.wave_gap_min * if is_urged { 10 } else { 40 };
            if !entries.is_empty()
                && !self.sealer.is_busy(track)
                && self.look_at(self.sealer.side_cut_at[side] + gap)
            {
                self.sealer.side_cut_at[side] = now;
                let entries = self.ration(entries);
                self.cut(term, track, &entries, false);
            }
        }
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
        let has_gaps = !self.cx.grid.rows().iter().all(is_heard);
        let lingers = if has_gaps { 2 * self.relay.levels.len() as u32 } else { 1 };
        let reached_at =
            (started_at + self.calm_round_trip() + self.peers.pings.near / 2).max(first_at);
        let quiet_at = reached_at.max(self.relay.arrived_at) + self.linger() * lingers;
        if has_gaps && self.look_at(reached_at.max(self.relay.arrived_at) + self.linger()) {
            let missing = self.sealer.awaited.iter().filter(|id| !in_time.contains(*id));
            self.glean(missing.map(|slot| Wanted { slot, seq: round, digest: None }).collect());
        }
        // Entries held up by lost packets can trickle in for longer than the next wave would take.
        let longest = self.fetch_grace() * 2
            + self.cx.time_for(self.pool.bytes())
            + self.peers.pings.stall() * 8;
        let mut latest = first_at + longest.min(self.wave_patience() / 3);
        // Liars could trickle in theirs for ever, but do not set the pace of most.
        if in_time.len() * 3 >= self.sealer.awaited.len() * 2 {
            let most_at = reached_at.max(*self.sealer.most_here_at.get_or_insert(now));
            // A few stragglers are more likely busy than lying, and are the slowest 1% of updates.
            let missing = self.sealer.awaited.iter().filter(|id| !in_time.contains(*id)).count();
            let extra = match missing * 8 <= self.sealer.awaited.len() {
                true => most_at - started_at + self.calm_linger() * 2,
                false => (most_at - started_at) / 3 + self.calm_linger(),
            };
            latest = latest.min(most_at + extra);
        } else {
            self.sealer.most_here_at = None;
        }
        self.look_at(quiet_at.min(latest))
    }

    /// The owners in the last wave that any lead has sealed, for a successor to await.
    pub(super) fn last_wave(&self) -> Members {
        let view = &self.lock.contents.view;
        let is_recent = |entry: &Entry| entry.seq + 1 >= self.chain.current_round();
        view.entries().filter(is_recent).map(|entry| entry.slot).collect()
    }

    /// An owner that was late is slow, unless most of its row were too. Then the last wave was cut too
    /// soon for them, and so would every later one be.
    fn worth_awaiting(&self, wave: &[Entry]) -> Members {
        let is_in_time = |entry: &Entry| entry.seq == self.chain.current_round();
        let mut balance = vec![0; self.cx.grid.rows().len()];
        for entry in wave.iter().filter(|entry| !self.peers.laggards.contains(entry.slot)) {
            balance[self.cx.grid.row_of(entry.slot)] += if is_in_time(entry) { 1 } else { -1 };
        }
        let is_awaited = |it: &&Entry| is_in_time(it) || balance[self.cx.grid.row_of(it.slot)] < 0;
        wave.iter().filter(is_awaited).map(|entry| entry.slot).collect()
    }

    /// How many entries the wave would have if no owner were dead or set apart. With fewer, waves
    /// would come sooner, be smaller still, and end up costing every node twice the processor.
    fn as_if_full(&mut self, wave: &[Entry]) -> usize {
        let (round, slots) = (self.chain.current_round(), &mut self.sealer.slots);
        wave.iter().for_each(|entry| slots[usize::from(entry.slot)].waved = round);
        let busy = slots.iter().filter(|slot| slot.waved + BUSY_WITHIN_ROUNDS > round).count();
        wave.len() * self.cx.roster.voters().len() / busy.max(self.cx.roster.correct())
    }

    fn close_wave(&mut self, term: u64, wave: &[Entry], is_lead: bool) {
        let now = self.cx.now;
        let held = wave.iter().flat_map(|entry| self.pool.get(entry));
        let bytes = held.map(|held| held.value.len() + ENTRY_OVERHEAD_BYTES).sum();
        let entries = self.as_if_full(wave);
        let period = self.cx.time_for(bytes).max(self.cx.wave_gap(entries));
        let awaited = self.worth_awaiting(wave);
        let sealer = &mut self.sealer;
        let announced_at = sealer.wave_at.max(self.chain.round_at);
        let first_at = sealer.first_entry_at.take().unwrap_or(now);
        // A successor's first wave has long been spread, so the next need not wait for it.
        let first_at = if term > self.follower.term { announced_at } else { first_at };
        sealer.wave_at =
            announced_at.max(first_at.saturating_sub(self.peers.round_trip * 2)) + period;
        sealer.awaited = awaited;
        (sealer.closed_at, sealer.most_here_at) = (now, None);
        sealer.lacking.clear();
        self.cut(term, Track::Wave, wave, is_lead);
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
