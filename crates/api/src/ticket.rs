//! Tickets, which order updates by when they were begun and not by when they arrive.
//!
//! A client takes a ticket after it has begun an update, so whatever it began earlier has a lower
//! one. Taking a ticket changes nothing, so a late request for one does no harm. A ticket names the
//! run of the process that issued it, so a request from before a restart is known without a disk.

use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::StatusCode;
use serde::Deserialize;
use stillframe_client::wire::Issued;

use crate::failure::Failure;

type Run = [u8; 16];

/// Written `RUN.NUMBER`, or `RUN.NUMBER.STEP` by a client whose overlapping updates share one.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Ticket {
    run: Run,
    position: Position,
}

/// Where an update stands among those of this run.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    number: u64,
    step: u64,
}

impl TryFrom<String> for Ticket {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = |(run, rest): (&str, &str)| {
            let (number, step) = rest.split_once('.').unwrap_or((rest, "0"));
            let position = Position { number: number.parse().ok()?, step: step.parse().ok()? };
            Some(Self { run: hex::FromHex::from_hex(run).ok()?, position })
        };
        let advice = "it must be a `ticket` from POST /v1/ticket, with or without .STEP after it";
        text.split_once('.').and_then(parse).ok_or(advice)
    }
}

pub(crate) struct Tickets {
    run: Run,
    issued: AtomicU64,
}

impl Default for Tickets {
    fn default() -> Self {
        let mut run = Run::default();
        getrandom::fill(&mut run).expect("the operating system has a random source");
        Self { run, issued: AtomicU64::new(0) }
    }
}

impl Tickets {
    /// A position above all earlier ones.
    pub fn next(&self) -> Position {
        Position { number: self.issued.fetch_add(1, Ordering::SeqCst) + 1, step: 0 }
    }

    pub fn issue(&self) -> Issued {
        Issued { ticket: format!("{}.{}", hex::encode(self.run), self.next().number) }
    }

    pub fn check(&self, ticket: Ticket) -> Result<Position, Failure> {
        let issued = 1..=self.issued.load(Ordering::SeqCst);
        if ticket.run == self.run && issued.contains(&ticket.position.number) {
            return Ok(ticket.position);
        }
        let message = "the node has restarted since this update took its ticket, or never issued \
                       that ticket, so a newer update may be saved: try again with a new one";
        Err(Failure::new(StatusCode::CONFLICT, "stale_ticket", message))
    }
}
