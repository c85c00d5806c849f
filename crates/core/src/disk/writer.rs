//! Writes records, and holds each reply back until the records that it rests on are synced (R8).

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::record::{Record, State};
use crate::crypto::{Digest, encode};
use crate::io::{DISK_HANGS_AFTER, Write};
use crate::lattice::{BatchName, Entry, Height, Round, Seal, Seq};
use crate::{Message, Node, NodeId, Output, Snapshot, Time};

/// With this many writes unsynced, the node signs nothing new until the disk catches up.
const UNSYNCED_MAX: usize = 4;
const HELD_MAX: usize = 64;
/// A value that has rested on shards for this many rounds is written whole. That bounds the
/// batches that a restarted node must decode.
const SETTLE_AFTER_ROUNDS: Round = 16;

/// How the store has one slot of the snapshot.
#[derive(Clone, Copy, Default)]
struct Kept {
    seq: Seq,
    /// The round of the coded batch that it rests on, if its value is not in the store.
    coded_in: Option<Round>,
}

#[derive(Default)]
pub(crate) struct Disk {
    written: u64,
    /// The number and time of each write that is not known to be synced, and the last vote then.
    unsynced: VecDeque<(u64, Time, Height)>,
    /// Replies that wait for the write with this number.
    held: VecDeque<(u64, NodeId, Message)>,
    /// The last vote and the lock's hash in the last state written, and that write's number.
    saved: Option<((Height, Digest), u64)>,
    // Since the last checkpoint:
    kept: Vec<Kept>,
    values: HashSet<Digest>,
    appended_bytes: u64,
    /// Coded batches that the snapshot has taken in since the last state was written.
    certified: Vec<BatchName>,
    /// A moving average of the time that a sync takes.
    pub sync_time: Duration,
}

impl Disk {
    pub fn is_backlogged(&self) -> bool {
        self.unsynced.len() >= UNSYNCED_MAX
    }

    pub fn hangs(&self, now: Time) -> bool {
        self.unsynced.front().is_some_and(|(_, at, _)| now > *at + DISK_HANGS_AFTER)
    }

    pub fn is_synced(&self, number: u64) -> bool {
        self.unsynced.front().is_none_or(|(first, ..)| *first > number)
    }

    /// R15: a batch that was certified in the round of its coding is in every later round's view,
    /// so its shards are dropped only for a snapshot that covers it.
    pub fn note_certified(&mut self, seals: &[Seal], snapshot: &Snapshot) {
        let is_in_time =
            |seal: &&Seal| seal.coding.is_some_and(|coding| coding.round == snapshot.round());
        let is_covered =
            |seal: &&Seal| !seal.batch.entries().iter().any(|e| snapshot.view.is_raised_by(e));
        self.certified.extend(
            seals.iter().filter(is_in_time).filter(is_covered).map(|seal| seal.name().batch),
        );
        self.certified.drain(..self.certified.len().saturating_sub(SETTLE_AFTER_ROUNDS as usize));
    }

    fn unwritten<'a>(&mut self, values: impl Iterator<Item = (Digest, &'a Bytes)>) -> Vec<Bytes> {
        values.filter(|(digest, _)| self.values.insert(*digest)).map(|(_, v)| v.clone()).collect()
    }

    /// What the store lacks of `snapshot`: entries to write whole, and batches to name.
    fn take_changes(&mut self, snapshot: &Snapshot) -> (Vec<Entry>, Vec<BatchName>) {
        let slots = snapshot.values.len();
        self.kept.resize(slots, Kept::default());
        let coded = std::mem::take(&mut self.certified);
        for name in &coded {
            let coded_in = name.coding.map(|coding| coding.round);
            for (slot, seq) in name.places(slots).unwrap_or_default() {
                let kept = &mut self.kept[usize::from(slot)];
                if seq > kept.seq {
                    *kept = Kept { seq, coded_in };
                }
            }
        }
        let mut is_due = |entry: &Entry| {
            let kept = &mut self.kept[usize::from(entry.slot)];
            let is_old =
                kept.coded_in.is_some_and(|round| round + SETTLE_AFTER_ROUNDS <= snapshot.round());
            let is_due = entry.seq > kept.seq || is_old;
            if is_due {
                *kept = Kept { seq: entry.seq, coded_in: None };
            }
            is_due
        };
        (snapshot.view.entries().filter(|entry| is_due(entry)).collect(), coded)
    }
}

impl Node {
    /// R3: starts writing values that a vote is likely to need.
    pub(crate) fn save_values(&mut self, entries: &[Entry], values: &[Bytes]) {
        if !self.disk.is_backlogged() {
            self.checkpoint_if_due();
            let values = self.disk.unwritten(entries.iter().map(|entry| entry.digest).zip(values));
            self.write(false, &Record::Values(values));
        }
    }

    pub(super) fn append(&mut self, record: &Record) {
        self.checkpoint_if_due();
        self.write(false, record);
    }

    /// R8: sends `message` once the lock, its values and the last vote are on disk.
    pub(crate) fn send_when_saved(&mut self, to: NodeId, message: Message) {
        let state = (self.lock.voted, self.lock.contents.hash);
        let number = match self.disk.saved {
            Some((saved, number)) if saved == state => number,
            _ => self.save_state(),
        };
        self.send_after(number, to, message);
    }

    /// R15: sends `message` once all that has been written is on disk.
    pub(crate) fn send_when_synced(&mut self, to: NodeId, message: Message) {
        self.send_after(self.disk.written, to, message);
    }

    fn send_after(&mut self, write: u64, to: NodeId, message: Message) {
        if self.disk.is_synced(write) {
            self.cx.send(to, message);
        } else if self.disk.held.len() < HELD_MAX {
            self.disk.held.push_back((write, to, message));
        }
    }

    fn checkpoint_if_due(&mut self) {
        if self.is_checkpoint_due() {
            self.save_state();
        }
    }

    /// Replaces the whole store. The next vote has a write of its own, which follows this one.
    pub(crate) fn save_checkpoint(&mut self) -> u64 {
        self.disk.appended_bytes = u64::MAX;
        self.save_state();
        self.disk.saved = None;
        self.disk.written
    }

    /// Returns the write's number.
    pub(crate) fn save_state(&mut self) -> u64 {
        assert!(self.rebuild.is_none(), "the store holds more of the lock than memory does");
        let is_checkpoint = self.is_checkpoint_due();
        let (disk, lock, snapshot) = (&mut self.disk, &self.lock, &self.chain.snapshot);
        if is_checkpoint {
            (disk.kept, disk.values, disk.certified) = Default::default();
        }
        let (entries, coded) = disk.take_changes(snapshot);
        let value = |entry: &Entry| (entry.digest, &snapshot.values[usize::from(entry.slot)]);
        let mut values = disk.unwritten(entries.iter().map(value));
        let mut seals = Vec::new();
        for seal in &lock.seals {
            // R15: its shards last until some node has a snapshot of a round after this vote's.
            let is_coded = seal.coding.is_some_and(|coding| coding.round >= lock.voted.round);
            let (entries, held) = (seal.batch.entries(), &lock.contents);
            if !is_coded {
                let value =
                    |entry: &Entry| Some((entry.digest, held.view.value(&held.values, entry)?));
                let above = entries.iter().filter(|entry| snapshot.view.is_raised_by(entry));
                values.extend(disk.unwritten(above.flat_map(value)));
            }
            seals.push((seal.name(), (!is_coded).then(|| entries.to_vec())));
        }
        disk.saved = Some(((lock.voted, lock.contents.hash), disk.written + 1));
        let (sound, voted, best) = (self.restart.is_sound(), lock.voted, self.chain.best.clone());
        let snapshot = snapshot.certificate.clone();
        let state = Box::new(State { values, sound, voted, best, snapshot, entries, coded, seals });
        let record = match is_checkpoint {
            true => Record::Checkpoint(state, self.shards.held().to_vec()),
            false => Record::State(state),
        };
        self.write(is_checkpoint, &record);
        self.disk.written
    }

    /// The first write after a start is one too, so that restarts cannot make the store grow. The
    /// size differs from node to node, so that a quorum never rewrites its stores at once.
    fn is_checkpoint_due(&self) -> bool {
        let least = self.cx.tuning.checkpoint_after_bytes.max(2 * self.chain.wave_bytes as u64);
        let spread = least / 64 * (u64::from(self.cx.me) * 37 % 64);
        self.disk.written == 0 || self.disk.appended_bytes >= least + spread
    }

    fn write(&mut self, checkpoint: bool, record: &Record) {
        let (disk, record) = (&mut self.disk, encode(record));
        disk.appended_bytes =
            if checkpoint { 0 } else { disk.appended_bytes + record.len() as u64 };
        disk.written += 1;
        disk.unsynced.push_back((disk.written, self.cx.now, self.lock.voted));
        self.cx.outputs.push_back(Output::Write(Write {
            number: disk.written,
            checkpoint,
            record,
        }));
    }

    pub(crate) fn on_synced(&mut self, number: u64) {
        let disk = &mut self.disk;
        while let Some((_, at, voted)) = disk.unsynced.pop_front_if(|(write, ..)| *write <= number)
        {
            self.lock.stated = self.lock.stated.max(voted);
            let took = self.cx.now.saturating_sub(at).min(Duration::from_secs(1));
            disk.sync_time = (disk.sync_time * 7 + took) / 8;
        }
        while let Some((_, to, reply)) = disk.held.pop_front_if(|(write, ..)| *write <= number) {
            self.cx.send(to, reply);
        }
        self.jobs.retry();
    }
}
