//! Writes records, and holds each vote back until its record is synced (R8).

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::record::{Record, State};
use crate::crypto::{Digest, encode};
use crate::io::Write;
use crate::lattice::Height;
use crate::{Message, Node, NodeId, Output, Time};

/// With this many writes unsynced, the node votes for nothing new until the disk catches up.
const UNSYNCED_MAX: usize = 4;
const HELD_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Disk {
    written: u64,
    /// The number and time of each write that is not known to be synced, and the last vote then.
    unsynced: VecDeque<(u64, Time, Height)>,
    /// Replies that wait for the write with this number.
    held: VecDeque<(u64, NodeId, Message)>,
    /// The last vote and the lock's hash in the last state written, and that write's number.
    saved: Option<((Height, Digest), u64)>,
    /// The values written since the last checkpoint, and the bytes.
    values: HashSet<Digest>,
    appended_bytes: u64,
    /// A moving average of the time that a sync takes.
    pub sync_time: Duration,
}

impl Disk {
    pub fn is_backlogged(&self) -> bool {
        self.unsynced.len() >= UNSYNCED_MAX
    }

    pub fn is_synced(&self, number: u64) -> bool {
        self.unsynced.front().is_none_or(|(first, ..)| *first > number)
    }

    fn unwritten<'a>(&mut self, values: impl Iterator<Item = (Digest, &'a Bytes)>) -> Vec<Bytes> {
        values.filter(|(digest, _)| self.values.insert(*digest)).map(|(_, v)| v.clone()).collect()
    }
}

impl Node {
    /// R3: starts writing values that a vote is likely to need.
    pub(crate) fn save_values<'a>(&mut self, values: impl Iterator<Item = (Digest, &'a Bytes)>) {
        if self.disk.is_backlogged() {
            return;
        }
        if self.is_checkpoint_due() {
            self.save_state();
        }
        let values = self.disk.unwritten(values);
        self.write(false, &Record::Values(values));
    }

    /// R8: sends `message` once the lock, its values and the last vote are on disk.
    pub(crate) fn send_when_saved(&mut self, to: NodeId, message: Message) {
        let state = (self.lock.voted, self.lock.contents.hash);
        let number = match self.disk.saved {
            Some((saved, number)) if saved == state => number,
            _ => self.save_state(),
        };
        if self.disk.is_synced(number) {
            self.cx.send(to, message);
        } else if self.disk.held.len() < HELD_MAX {
            self.disk.held.push_back((number, to, message));
        }
    }

    /// Returns the write's number.
    pub(crate) fn save_state(&mut self) -> u64 {
        let checkpoint = self.is_checkpoint_due();
        if checkpoint {
            self.disk.values.clear();
        }
        let (base, lock) = (&self.chain.snapshot, &self.lock);
        let views = [(&base.view, &base.values), (&lock.contents.view, &lock.contents.values)];
        let values = self.disk.unwritten(views.into_iter().flat_map(|(view, values)| {
            view.entries().map(|entry| (entry.digest, &values[usize::from(entry.slot)]))
        }));
        let seals = lock.seals.iter();
        let state = State {
            sound: self.restart.is_sound(),
            voted: lock.voted,
            best: self.chain.best.clone(),
            base: (base.certificate.clone(), base.view.clone()),
            seals: seals
                .map(|seal| (seal.batch.entries().to_vec(), seal.vouchers.clone()))
                .collect(),
        };
        self.disk.saved = Some(((lock.voted, lock.contents.hash), self.disk.written + 1));
        self.write(checkpoint, &Record::State(values, Box::new(state)));
        self.disk.written
    }

    /// The first write after a start is one too, so that restarts cannot make the store grow.
    fn is_checkpoint_due(&self) -> bool {
        self.disk.written == 0 || self.disk.appended_bytes >= self.cx.tuning.checkpoint_after_bytes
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
