//! Decides when a wave is over, whom the next awaits, and when that may start.

use super::sealer::Track;
use crate::grid::Group;
use crate::lattice::{Entry, Round};
use crate::members::Members;
use crate::message::Wanted;
use crate::spread::ENTRY_OVERHEAD_BYTES;
use crate::{Node, NodeId, Time};

const BUSY_WITHIN_ROUNDS: Round = 4;
/// A row is slow once it has been late for this many waves on end, and is then awaited only now and then.
const SLOW_AFTER_WAVES: u8 = 6;
const RETRY_EVERY_ROUNDS: Round = 64;

/// For each row, how many waves it has missed as a whole since it was last in time for one.
#[derive(Default)]
pub(super) struct SlowRows(Vec<u8>);

impl SlowRows {
    /// `balance` is each row's owners in time, less those that were late. A wave that lacked most
    /// owners was cut too soon, and shows no row to be slow.
    fn note_wave(&mut self, balance: &[i32], has_most: bool) {
        self.0.resize(balance.len(), 0);
        for (missed, balance) in self.0.iter_mut().zip(balance) {
            let has_missed = *balance < 0 && has_most;
            *missed = if *balance > 0 { 0 } else { missed.saturating_add(has_missed.into()) };
        }
    }

    fn contains(&self, row: usize) -> bool {
        self.0.get(row).is_some_and(|missed| *missed >= SLOW_AFTER_WAVES)
    }
}

impl Node {
    /// Whether the wave's entries have all come, or the rest are not worth waiting for.
    pub(super) fn is_wave_here(&mut self, wave: &[Entry]) -> bool {
        let (now, round) = (self.cx.now, self.chain.current_round());
        let started_at = self.sealer.wave_at.max(self.chain.round_at);
        let first_at = started_at.max(*self.sealer.first_entry_at.get_or_insert(now));
        // Owners that miss this cut sign during the votes from then on, and so are here before the next.
        if self.peers.pings.is_fleet_far() {
            return self.look_at(started_at);
        }
        let in_time: Members = wave.iter().filter(|e| e.seq == round).map(|e| e.slot).collect();
        if self.sealer.awaited.is_subset(&in_time)
            && (!in_time.is_empty() || now >= started_at + self.fetch_grace())
        {
            return self.look_at(started_at);
        }
        // Whoever misses the wave waits a whole further one. Once every row has been heard from, those
        // still missing have probably nothing to send; until then a relay may be lingering.
        let has_gaps = !self.is_every_row_heard(&in_time);
        let lingers = if has_gaps { 2 * self.relay.levels.len() as u32 } else { 1 };
        let reached_at =
            (started_at + self.calm_round_trip() + self.peers.pings.near / 2).max(first_at);
        let quiet_at = reached_at.max(self.relay.arrived_at) + self.linger() * lingers;
        if has_gaps && self.look_at(reached_at.max(self.relay.arrived_at) + self.linger()) {
            let missing = self.sealer.awaited.iter().filter(|id| !in_time.contains(*id));
            self.glean(missing.map(|slot| Wanted { slot, seq: round, digest: None }).collect());
        }
        let latest = first_at + self.spread_max(self.pool.bytes());
        let by_most = self.deadline_by_most(&in_time, started_at, reached_at);
        let latest = by_most.map_or(latest, |at| at.min(latest));
        self.look_at(quiet_at.min(latest))
    }

    fn is_every_row_heard(&self, in_time: &Members) -> bool {
        let awaited = &self.sealer.awaited;
        let is_heard = |row: &Group| {
            let members = self.cx.grid.members(row).iter().filter(|id| awaited.contains(**id));
            let (here, missing): (Vec<NodeId>, Vec<NodeId>) =
                members.partition(|id| in_time.contains(**id));
            missing.len() * 3 <= here.len()
        };
        self.cx.grid.rows().iter().all(is_heard)
    }

    /// Liars could trickle in their entries for ever, but do not set the pace of most.
    fn deadline_by_most(
        &mut self,
        in_time: &Members,
        started_at: Time,
        reached_at: Time,
    ) -> Option<Time> {
        if in_time.len() * 3 < self.sealer.awaited.len() * 2 {
            self.sealer.most_here_at = None;
            return None;
        }
        let most_at = reached_at.max(*self.sealer.most_here_at.get_or_insert(self.cx.now));
        // A few stragglers are more likely busy than lying, and are the slowest 1% of updates.
        let missing = self.sealer.awaited.iter().filter(|id| !in_time.contains(*id)).count();
        let extra = match missing * 8 <= self.sealer.awaited.len() {
            true => most_at - started_at + self.calm_linger() * 2,
            false => (most_at - started_at) / 3 + self.calm_linger(),
        };
        Some(most_at + extra)
    }

    /// The owners in the last wave that any lead has sealed, for a successor to await.
    pub(super) fn last_wave(&self) -> Members {
        let view = &self.lock.contents.view;
        let is_recent = |entry: &Entry| entry.seq + 1 >= self.chain.current_round();
        view.entries().filter(is_recent).map(|entry| entry.slot).collect()
    }

    /// An owner that was late is slow, unless most of its row were too. Then the last wave may have been
    /// cut too soon for them, and so would every later one be.
    fn worth_awaiting(&mut self, wave: &[Entry]) -> Members {
        let (round, grid) = (self.chain.current_round(), &self.cx.grid);
        let is_in_time = |entry: &&Entry| entry.seq == round;
        let mut balance = vec![0; grid.rows().len()];
        for entry in wave.iter().filter(|entry| !self.peers.laggards.contains(entry.slot)) {
            balance[grid.row_of(entry.slot)] += if is_in_time(&entry) { 1 } else { -1 };
        }
        let has_most = wave.iter().filter(is_in_time).count() * 3 >= wave.len() * 2;
        let slow_rows = &mut self.sealer.slow_rows;
        slow_rows.note_wave(&balance, has_most);
        let is_awaited = |entry: &&Entry| {
            let row = grid.row_of(entry.slot);
            let is_tried = !slow_rows.contains(row) || round.is_multiple_of(RETRY_EVERY_ROUNDS);
            is_in_time(entry) || (balance[row] < 0 && is_tried)
        };
        wave.iter().filter(is_awaited).map(|entry| entry.slot).collect()
    }

    /// Whether `owner`'s row is too slow to be waited for.
    pub(super) fn is_in_slow_row(&self, owner: NodeId) -> bool {
        self.sealer.slow_rows.contains(self.cx.grid.row_of(owner))
    }

    /// How many entries the wave would have if no owner were dead or set apart. With fewer, waves
    /// would come sooner, be smaller still, and end up costing every node twice the processor.
    fn as_if_full(&mut self, wave: &[Entry]) -> usize {
        let (round, slots) = (self.chain.current_round(), &mut self.sealer.slots);
        wave.iter().for_each(|entry| slots[usize::from(entry.slot)].waved = round);
        let busy = slots.iter().filter(|slot| slot.waved + BUSY_WITHIN_ROUNDS > round).count();
        wave.len() * self.cx.roster.voters().len() / busy.max(self.cx.roster.correct())
    }

    pub(super) fn close_wave(&mut self, term: u64, wave: &[Entry], is_lead: bool) {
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
}
