//! Keeps a light site's first updates back until it knows whether another copy has written (R19).

use std::collections::BTreeSet;

use stillframe_api::Command;
use stillframe_core::lattice::Seq;
use stillframe_core::{RequestId, Time};

use super::last_seq::Noted;
use crate::driver::Arrival;
use crate::transport::PROBATION;

/// It lasts until a view shows this process's own value. Above that, R2 finds any other copy's.
pub(super) struct Start {
    noted: Noted,
    arrival: Arrival,
    /// That of the slot's value in the last scan, and that of this process's first entry.
    shown_seq: Option<Seq>,
    first_signed: Seq,
    updates: Vec<Command>,
    /// The process's age when they may go to the core.
    waits_until: Time,
}

impl Start {
    pub fn new(noted: Noted) -> Self {
        Self {
            noted,
            arrival: Arrival::new(noted.seq),
            shown_seq: None,
            first_signed: Seq::MAX,
            updates: Vec::new(),
            waits_until: Time::MAX,
        }
    }

    /// Keeps an update, and returns any other command.
    pub fn sift(&mut self, command: Command) -> Option<Command> {
        self.arrival.note(&command);
        match command {
            Command::Update { .. } => {
                self.updates.push(command);
                return None;
            }
            Command::Cancel { request } => self.drop_if(|it| it == request),
            _ => {}
        }
        Some(command)
    }

    pub fn note_signed(&mut self, seq: Seq) {
        self.first_signed = self.first_signed.min(seq);
    }

    /// Takes the `seq` of the slot's value in the first scan, or in any view since. Returns the
    /// updates that it has overtaken, if it is another copy's. The core may have some of them.
    pub fn handle_scan(&mut self, seq: Seq, age: Time) -> Option<BTreeSet<RequestId>> {
        let before = self.shown_seq.replace(seq);
        if before == Some(seq) || seq >= self.first_signed {
            return None;
        }
        // Another copy may still run. It must have time to show itself, or both could sign one seq.
        if seq > self.noted.seq || before.is_none() && !self.noted.is_from_here {
            self.waits_until = age + PROBATION;
        } else if before.is_none() {
            self.waits_until = Time::ZERO;
        }
        // A spare that was running already does not wait. Its value is above a whole note, or is
        // new since the first scan.
        let age = if self.noted.is_from_here || before.is_some() { Time::MAX } else { age };
        self.arrival.shown_seq = seq;
        self.arrival.overtaken(age).inspect(|values| self.drop_if(|it| values.contains(&it)))
    }

    /// The updates that may go to the core at that age.
    pub fn release(&mut self, age: Time) -> Vec<Command> {
        if age < self.waits_until { Vec::new() } else { std::mem::take(&mut self.updates) }
    }

    /// When [`Start::release`] next has an update.
    pub fn deadline(&self) -> Time {
        if self.updates.is_empty() { Time::MAX } else { self.waits_until }
    }

    pub fn is_over(&self) -> bool {
        self.shown_seq >= Some(self.first_signed) && self.updates.is_empty()
    }

    fn drop_if(&mut self, is_gone: impl Fn(RequestId) -> bool) {
        self.updates
            .retain(|it| !matches!(it, Command::Update { request, .. } if is_gone(*request)));
    }
}

#[test]
fn a_site_waits_for_another_copy_unless_its_value_was_written_here() {
    for (shown, is_from_here, wait) in [
        (10, true, Time::ZERO),
        (12, true, 2 * PROBATION),
        (10, false, 2 * PROBATION),
        (0, true, Time::ZERO),
        (0, false, 2 * PROBATION),
    ] {
        let mut start = Start::new(Noted { seq: 10, is_from_here });
        for request in [1, 2] {
            assert!(start.sift(Command::Update { request, value: "v".into() }).is_none());
        }
        assert!(start.sift(Command::Cancel { request: 1 }).is_some());
        assert_eq!(start.handle_scan(shown, PROBATION).is_some(), shown > 10);
        assert_eq!((start.waits_until, start.updates.len()), (wait, usize::from(shown <= 10)));
    }
}

#[test]
fn only_a_note_that_must_be_whole_fails_the_updates_of_a_young_process() {
    let fails = |is_from_here| {
        [(10, 60), (12, 1), (12, 60)].map(|(shown, seconds)| {
            let mut start = Start::new(Noted { seq: 10, is_from_here });
            start.sift(Command::Update { request: 1, value: "v".into() });
            start.handle_scan(shown, Time::from_secs(seconds)).is_some() && start.updates.is_empty()
        })
    };
    assert_eq!([true, false].map(fails), [[false, true, true], [false, false, true]]);
}

#[test]
fn a_value_that_lands_after_the_first_scan_overtakes_updates_unless_this_folder_signed_it() {
    let overtaken = |later| {
        let mut start = Start::new(Noted { seq: 10, is_from_here: false });
        assert_eq!(start.handle_scan(8, Time::ZERO), None);
        start.sift(Command::Update { request: 1, value: "v".into() });
        assert_eq!(start.release(PROBATION).len(), 1);
        start.note_signed(20);
        (start.handle_scan(later, PROBATION), start.is_over())
    };
    let expected = [(None, false), (Some([1].into()), false), (None, true)];
    assert_eq!([10, 12, 20].map(overtaken), expected);
}
