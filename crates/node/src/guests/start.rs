//! Keeps a light site's first updates back until it knows whether another copy has written (R19).

use stillframe_api::Command;
use stillframe_core::lattice::Seq;
use stillframe_core::{RequestId, Time};

use super::last_seq::Noted;
use crate::driver::Arrival;
use crate::transport::PROBATION;

pub(super) struct Start {
    noted: Noted,
    /// It lasts until the first scan.
    arrival: Option<Arrival>,
    pub updates: Vec<Command>,
    /// The process's age when they may go to the core.
    pub ends_at: Time,
}

impl Start {
    pub fn new(noted: Noted) -> Self {
        Self {
            noted,
            arrival: Some(Arrival::new(noted.seq)),
            updates: Vec::new(),
            ends_at: Time::MAX,
        }
    }

    /// Keeps an update, and returns any other command.
    pub fn sift(&mut self, command: Command) -> Option<Command> {
        self.arrival.iter_mut().for_each(|it| it.note(&command));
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

    /// Takes the `seq` of the slot's value in a scan. Says whether that has overtaken the waiting values.
    pub fn handle_scan(&mut self, seq: Seq, age: Time) -> bool {
        let Some(mut arrival) = self.arrival.take() else { return false };
        arrival.shown_seq = seq;
        let is_alone = seq == 0 || self.noted.is_from_here && seq <= self.noted.seq;
        // Another copy may still run. It must have time to show itself, or both could sign one seq.
        self.ends_at = if is_alone { Time::ZERO } else { age + PROBATION };
        // A value above a whole note is a spare's, and one that was running already does not wait.
        let age = if self.noted.is_from_here { Time::MAX } else { age };
        arrival.overtaken(age).map(|values| self.drop_if(|it| values.contains(&it))).is_some()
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
        (0, false, Time::ZERO),
    ] {
        let mut start = Start::new(Noted { seq: 10, is_from_here });
        for request in [1, 2] {
            assert!(start.sift(Command::Update { request, value: "v".into() }).is_none());
        }
        assert!(start.sift(Command::Cancel { request: 1 }).is_some());
        assert_eq!(start.handle_scan(shown, PROBATION), shown > 10);
        assert_eq!((start.ends_at, start.updates.len()), (wait, usize::from(shown <= 10)));
    }
}

#[test]
fn only_a_note_that_must_be_whole_fails_the_updates_of_a_young_process() {
    let fails = |is_from_here| {
        [(10, 60), (12, 1), (12, 60)].map(|(shown, seconds)| {
            let mut start = Start::new(Noted { seq: 10, is_from_here });
            start.sift(Command::Update { request: 1, value: "v".into() });
            start.handle_scan(shown, Time::from_secs(seconds)) && start.updates.is_empty()
        })
    };
    assert_eq!([true, false].map(fails), [[false, true, true], [false, false, true]]);
}
