//! Finds the members that answer much later than their rows do, as those on slow links will.
//!
//! A certificate holds the votes that came first, and every node sees it. So all nodes find the same
//! laggards, at no cost in messages, and where every link is slow they find none. A lying lead can
//! frame a member, which only spares that member the work of a relay.

use crate::NodeId;
use crate::grid::Grid;
use crate::lattice::{Certificate, Round};

/// A member lags once it has missed this many of its row's last 16 certificates, and until it has
/// missed no more than the second number.
const LAGS_FROM: u32 = 14;
const LAGS_UNTIL: u32 = 10;

#[derive(Clone, Copy, Default)]
struct Record {
    /// A bit for each certificate that had its row's votes and not its own.
    missed: u16,
    lags: bool,
}

pub(crate) struct Laggards {
    records: Vec<Record>,
    round: Round,
}

impl Laggards {
    pub fn new(slots: usize) -> Self {
        Self { records: vec![Record::default(); slots], round: 0 }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.records[usize::from(id)].lags
    }

    /// Counts the first certificate of each round.
    pub fn note(&mut self, grid: &Grid, certificate: &Certificate) {
        if std::mem::replace(&mut self.round, certificate.ballot.round) == self.round {
            return;
        }
        let signers = &certificate.votes.signers;
        for row in grid.rows().iter().map(|row| grid.members(row)) {
            // A far row may be left out as a whole, or have only its head's vote in time.
            let present = row.iter().filter(|id| signers.contains(**id)).count();
            if present < 2 || present * 4 < row.len() {
                continue;
            }
            for &id in row {
                let record = &mut self.records[usize::from(id)];
                record.missed = record.missed << 1 | u16::from(!signers.contains(id));
                let limit = if record.lags { LAGS_UNTIL + 1 } else { LAGS_FROM };
                record.lags = record.missed.count_ones() >= limit;
            }
        }
    }
}
