//! What hubs say that the voters have stated on a guest's poll. Only the guest can check that.

use std::collections::BTreeMap;

use crate::lattice::Height;
use crate::members::Members;
use crate::message::{LastVote, Tags};

#[derive(Default)]
pub(crate) struct Claims(BTreeMap<LastVote, Members>);

impl Claims {
    /// Keeps at most one vote for each of the roster's `voters`, since liars can state any number. So can a correct
    /// voter, on a poll that is repeated as the rounds go on. Each voter's lowest stays, so none pushes out another's.
    pub fn add(&mut self, parts: &[Tags], voters: usize) {
        for part in parts {
            self.0.entry(part.voted).or_default().extend(part.voters.iter());
        }
        if self.0.len() > voters {
            let mut seen = Members::default();
            self.0.retain(|_, by| {
                let has_lowest = by.iter().any(|id| !seen.contains(id));
                seen.extend(by.iter());
                has_lowest
            });
        }
    }

    /// How many voters have stated a height that `is_low`.
    pub fn count(&self, is_low: impl Fn(Height) -> bool) -> usize {
        let low = self.0.iter().filter(|(voted, _)| is_low(voted.height));
        Members::from_iter(low.flat_map(|(_, by)| by.iter())).len()
    }

    /// R18: whether a `quorum` has named one ballot.
    pub fn confirm_a_ballot(&self, quorum: usize) -> bool {
        self.0.iter().any(|(voted, by)| voted.view.is_some() && by.len() >= quorum)
    }
}

#[test]
fn votes_that_a_few_have_stated_round_after_round_keep_out_no_other_voter() {
    let mut claims = Claims::default();
    for (round, voter) in (0..100).map(|round| (round, round as u32 % 2)).chain([(100, 2)]) {
        let voted = LastVote::from(Height { round, weight: 0 });
        claims.add(&[Tags { voted, voters: Members::from_iter([voter]), tags: vec![0] }], 4);
        assert!(claims.0.len() <= 4);
    }
    assert_eq!((claims.count(|_| true), claims.count(|it| it.round <= 1)), (3, 2));
}
