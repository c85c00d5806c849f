//! A store that syncs in order. A crash keeps every synced write and any prefix of the others.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::Time;
use stillframe_core::io::Write;
use stillframe_core::lattice::{Height, Round};

/// What a store holds: its last checkpoint and all that follows.
pub type Image = Vec<Bytes>;

#[derive(Debug, Default)]
pub struct Disk {
    pub durable: Image,

    /// How long one sync takes.
    pub latency: Duration,
    /// No sync completes while this is set.
    pub hung: bool,
    /// Counts bytes but keeps none, for runs with no restart.
    pub(crate) forgetful: bool,
    unsynced: VecDeque<(Time, Write)>,
    /// How many of the unsynced writes the running sync covers.
    syncing: usize,
}

impl Disk {
    pub(crate) fn write(&mut self, now: Time, mut write: Write) {
        if self.forgetful {
            write.record = Vec::new();
        }
        self.unsynced.push_back((now, write));
    }

    /// Starts a sync of all that has been written, if there is a need and none is running.
    pub(crate) fn begin_sync(&mut self) -> bool {
        let begins = self.syncing == 0 && !self.unsynced.is_empty() && !self.hung;
        if begins {
            self.syncing = self.unsynced.len();
        }
        begins
    }

    /// The number of the last write that the running sync made durable.
    pub(crate) fn end_sync(&mut self) -> Option<u64> {
        let count = std::mem::take(&mut self.syncing);
        self.persist(if self.hung { 0 } else { count })
    }

    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    /// Whether `bytes` stand in one of the durable records.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        self.durable.iter().rev().any(|record| memchr::memmem::find(record, bytes).is_some())
    }

    /// The round of the durable checkpoint's snapshot.
    pub fn checkpoint_round(&self) -> Option<Round> {
        Some(stillframe_core::kernel::Kernel::stated_in(self.durable.first()?)?.1.round)
    }

    /// The last vote in the durable records.
    pub fn voted(&self) -> Option<Height> {
        Some(
            self.durable
                .iter()
                .rev()
                .find_map(|record| stillframe_core::kernel::Kernel::stated_in(record))?
                .0,
        )
    }

    pub(crate) fn has_synced_up_to(&self, time: Time) -> bool {
        self.unsynced.front().is_none_or(|(at, _)| *at > time)
    }

    pub(crate) fn cut_power(&mut self, survivors: usize) {
        self.persist(survivors.min(self.unsynced.len()));
        self.unsynced.clear();
        self.syncing = 0;
    }

    fn persist(&mut self, count: usize) -> Option<u64> {
        let mut last = None;
        for (_, write) in self.unsynced.drain(..count) {
            if write.checkpoint {
                self.durable.clear();
            }
            self.durable.push(write.record.into());

            last = Some(write.number);
        }
        last
    }
}
