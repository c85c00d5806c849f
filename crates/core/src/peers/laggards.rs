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
struct Attendance {
    /// A bit for each certificate that had its row's votes and not its own.
    missed: u16,
    lags: bool,
}

pub(crate) struct Laggards {
    members: Vec<Attendance>,
    round: Round,
}

impl Laggards {
    pub fn new(slots: usize) -> Self {
        Self { members: vec![Attendance::default(); slots], round: 0 }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.members[usize::from(id)].lags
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
                let member = &mut self.members[usize::from(id)];
                member.missed = member.missed << 1 | u16::from(!signers.contains(id));
                let limit = if member.lags { LAGS_UNTIL + 1 } else { LAGS_FROM };
                member.lags = member.missed.count_ones() >= limit;
            }
        }
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::Roster;

    #[test]
    fn only_a_member_that_keeps_missing_its_rows_certificates_lags() {
        let roster = Roster::stand_in(100, 1).0;
        let (grid, mut certificate) = (Grid::new(&roster), Certificate::genesis(&roster));
        let mut laggards = Laggards::new(100);
        let mut lagging_after = |is_absent: fn(NodeId, Round) -> bool| {
            for _ in 0..16 {
                certificate.ballot.round += 1;
                let round = certificate.ballot.round;
                certificate.votes.signers = (0..100).filter(|id| !is_absent(*id, round)).collect();
                laggards.note(&grid, &certificate);
            }
            Vec::from_iter((0..100).filter(|id| laggards.contains(*id)))
        };
        // The last row is far away as a whole, and member 20 is late every other time.
        assert_eq!(
            lagging_after(|id, round| id == 7 || id >= 90 || (id, round % 2) == (20, 0)),
            [7]
        );
        assert_eq!(lagging_after(|_, _| false), [0; 0]);
    }
}
