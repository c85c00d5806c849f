//! Tickets, which order updates by when they were begun and not by when they arrive.
//!
//! A client takes a ticket after it has begun an update, so whatever it began earlier has a lower
//! one. Taking a ticket changes nothing, so a late request for one does no harm. A ticket names the
//! run of the process that issued it, so a request from before a restart is known without a disk.
//!
//! An update can also **follow** its client's last one, with that ticket and the next step. If no higher ticket
//! has been issued by the time that it arrives, that is as good as a new one, and saves a request.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use axum::http::StatusCode;
use serde::Deserialize;
use stillframe_client::wire::{CANNOT_FOLLOW, Issued};

use crate::Handle;
use crate::clock::since_boot;
use crate::failure::Failure;
use crate::handle::Run;

/// A node that has yet to catch up cannot tell a standby's updates from those before its own start. So
/// once it has, it saves values on those tickets only up to this age, or a second more.
/// A standby waits longer before it writes.
const EARLY_SECONDS: u64 = 2;

/// No two processes have one name.
type Name = [u8; 16];

/// Written `NAME.NUMBER`, or `NAME.NUMBER.STEP` by a client whose overlapping updates share one.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Ticket {
    name: Name,
    position: Position,
    /// It was past [`EARLY_SECONDS`] when it came, or is of an earlier run, so its update can only be superseded.
    pub has_lapsed: bool,
    /// It was not taken for this update, which follows the step before.
    pub follows: bool,
}

/// Where an update stands among those of this process.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub run: Run,
    number: u64,
    step: u64,
}

impl TryFrom<String> for Ticket {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = |(name, rest): (&str, &str)| {
            let (number, step) = rest.split_once('.').unwrap_or((rest, "0"));
            let position =
                Position { run: 0, number: number.parse().ok()?, step: step.parse().ok()? };
            let name = hex::FromHex::from_hex(name).ok()?;
            Some(Self { name, position, has_lapsed: false, follows: false })
        };
        let advice = "it must be a `ticket` from POST /v1/ticket, with or without .STEP after it";
        text.split_once('.').and_then(parse).ok_or(advice)
    }
}

pub(crate) struct Tickets {
    handle: Handle,
    name: Name,
    issued: AtomicU64,
    /// The last run in which a number was issued or checked, and the last number from before that run.
    run: Mutex<(Run, u64)>,
    early: Mutex<Early>,
    /// The highest number and step that an update has brought.
    used: Mutex<(u64, u64)>,
}

/// The tickets that were issued before the node had caught up.
#[derive(Default)]
struct Early {
    /// The last number that was issued in each second since the boot.
    by_second: BTreeMap<u64, u64>,
    /// Those up to this number have lapsed.
    lapsed: u64,
}

impl Tickets {
    pub fn new(handle: Handle) -> Self {
        let mut name = Name::default();
        getrandom::fill(&mut name).expect("the operating system has a random source");
        let (issued, run, early, used) = Default::default();
        Self { handle, name, issued, run, early, used }
    }

    /// The present run, and the last number of the earlier ones. None is issued while this is held.
    fn run(&self) -> MutexGuard<'_, (Run, u64)> {
        let mut known = self.run.lock().expect("nothing panics under this lock");
        let run = self.handle.run();
        if known.0 != run {
            *known = (run, self.issued.load(Ordering::SeqCst));
        }
        known
    }

    fn early(&self) -> MutexGuard<'_, Early> {
        let mut early = self.early.lock().expect("nothing panics under this lock");
        let oldest = || since_boot().as_secs().saturating_sub(EARLY_SECONDS);
        while let Some(second) = early.by_second.first_entry().filter(|it| *it.key() < oldest()) {
            early.lapsed = second.remove();
        }
        early
    }

    /// A position above all earlier ones.
    pub fn next(&self) -> Position {
        let run = self.run();
        let number = self.issued.fetch_add(1, Ordering::SeqCst) + 1;
        Position { run: run.0, number, step: 0 }
    }

    pub fn issue(&self) -> Issued {
        let number = self.next().number;
        if !self.handle.has_rejoined() {
            self.early().by_second.insert(since_boot().as_secs(), number);
        }
        Issued { ticket: format!("{}.{number}", hex::encode(self.name)), may_follow: true }
    }

    /// Call this when the ticket's update arrives. One of an earlier run is refused if the update `is_ranked`
    /// by a stamp or a fence too, since those have been forgotten.
    pub fn check(&self, ticket: &mut Ticket, is_ranked: bool) -> Result<Position, Failure> {
        let (number, (run, last_of_earlier)) = (ticket.position.number, *self.run());
        ticket.has_lapsed = number <= last_of_earlier
            || self.handle.has_rejoined() && number <= self.early().lapsed;
        let first = if is_ranked { last_of_earlier + 1 } else { 1 };
        let valid = first..=self.issued.load(Ordering::SeqCst);
        let is_valid = ticket.name == self.name && valid.contains(&number);
        let (step, mut used) =
            (ticket.position.step, self.used.lock().expect("nothing panics under this lock"));
        // Once one is refused, so is each that follows it. So its client can send it again, and undo none of them.
        let is_next = used.0 == number && used.1.checked_add(1) == Some(step);
        let is_newest = is_valid && number == *valid.end() && !ticket.has_lapsed;
        if ticket.follows && !(is_next && is_newest) {
            return Err(cannot_follow());
        }
        if is_valid {
            *used = (*used).max((number, step));
        }
        is_valid.then_some(Position { run, ..ticket.position }).ok_or_else(stale)
    }
}

pub(crate) fn stale() -> Failure {
    let message = "this update's ticket is from before the node last caught up, as after a restart, \
                   or was never issued, so a newer update may be saved: try again with a new one";
    Failure::new(StatusCode::CONFLICT, "stale_ticket", message)
}

pub(crate) fn cannot_follow() -> Failure {
    let message = "this update cannot follow the step before it: take a ticket for it";
    Failure::new(StatusCode::CONFLICT, CANNOT_FOLLOW, message)
}
