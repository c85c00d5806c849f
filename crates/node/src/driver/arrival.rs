//! Keeps an update that has waited since before the node caught up from replacing a standby's (R19).
//!
//! Until then the kernel takes all that the slot holds for an earlier process's work. But the disk says how
//! far its own last process came, and peers say whether the key has been elsewhere.

use std::collections::BTreeSet;

use stillframe_api::Command;
use stillframe_core::lattice::{Body, Round, Seq, seq_of};
use stillframe_core::{RequestId, Time};

use crate::transport::PROBATION;

/// What the driver keeps until the node has first caught up.
pub struct Arrival {
    /// The disk knows of no higher one in the slot.
    stored_seq: Seq,
    /// The slot's, in the newest view.
    pub shown_seq: Seq,
    /// The waiting updates that set a value.
    values: BTreeSet<RequestId>,
    /// The process began under wire version 8, where a folder's note says too little (R24).
    pub began_without_takes: bool,
}

impl Arrival {
    /// For a disk whose last vote was in that round. The folder's note (R24) has the values up to `known`,
    /// also if the disk is lost or the voter was away.
    pub fn after(voted: Round, known: Seq, has_takes: bool) -> Self {
        Self { began_without_takes: !has_takes, ..Self::new(seq_of(voted).max(known)) }
    }

    pub fn new(stored_seq: Seq) -> Self {
        Self { stored_seq, shown_seq: 0, values: BTreeSet::new(), began_without_takes: false }
    }

    /// Whether the slot has a value that this folder cannot account for. Its own last process may have signed for
    /// the round after its last vote.
    pub fn is_behind(&self) -> bool {
        self.shown_seq > self.stored_seq + (seq_of(1) - seq_of(0))
    }

    pub fn note(&mut self, command: &Command) {
        match command {
            Command::Update { request, value } if Body::of(value).value.is_some() => {
                self.values.insert(*request);
            }
            Command::Cancel { request } => _ = self.values.remove(request),
            _ => {}
        }
    }

    /// The updates to drop, if a standby may have written in the life of a process of that `age`. The
    /// server may hold more. A standby waits before it writes, so none can have passed a young process.
    pub fn overtaken(&mut self, age: Time) -> Option<BTreeSet<RequestId>> {
        (age > PROBATION && self.shown_seq > self.stored_seq)
            .then(|| std::mem::take(&mut self.values))
    }
}

#[test]
fn only_updates_that_have_long_waited_give_way_and_only_to_an_entry_that_the_disk_lacks() {
    let dropped = |(shown_round, seconds)| {
        let mut arrival = Arrival { shown_seq: seq_of(shown_round), ..Arrival::after(9, 0, false) };
        for (request, value) in [(1, "value".into()), (2, Body::setting_claims(0, b"claims"))] {
            arrival.note(&Command::Update { request, value });
        }
        arrival.overtaken(Time::from_secs(seconds))
    };
    assert_eq!([(10, 60), (9, 60), (10, 1)].map(dropped), [Some([1].into()), None, None]);
}

#[test]
fn a_disk_or_a_note_tells_of_a_standby_that_no_peer_has_met() {
    let is_behind = |(voted, noted, shown)| {
        let arrival = Arrival::after(voted, seq_of(noted), false);
        Arrival { shown_seq: seq_of(shown), ..arrival }.is_behind()
    };
    let cases = [(9, 0, 11), (9, 0, 10), (0, 9, 11), (0, 11, 11), (0, 0, 11)];
    assert_eq!(cases.map(is_behind), [true, false, true, false, true]);
}
