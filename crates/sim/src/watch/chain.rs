//! Ballots that must form one rising chain: all certified ones, or all that one voter signed.

use std::collections::BTreeMap;

use stillframe_core::Roster;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Ballot, Height, Round};
use stillframe_core::roster::number_at;

#[derive(Clone, Default)]
pub(super) struct Chain(BTreeMap<Height, Link>);

/// A view's hash, and whether its roster has takes.
type Link = (Digest, bool);

fn rises(low: (&Height, &Link), high: (&Height, &Link)) -> bool {
    // A later roster may have more slots, and so another hash for the same entries.
    let is_later = number_at(low.0.round) < number_at(high.0.round);
    // R23: and it has none of the takes, so only the views themselves can be compared.
    low.0.weight < high.0.weight + u128::from(is_later)
        || low.1.0 == high.1.0
        || is_later && low.1.1
}

impl Chain {
    pub fn top(&self) -> Height {
        self.0.last_key_value().map_or(Height::default(), |(height, _)| *height)
    }

    pub fn holds(&self, ballot: &Ballot) -> bool {
        self.0.get(&ballot.height()).is_some_and(|it| it.0 == ballot.view)
    }

    /// The lowest ballot of `round`.
    pub fn first_in(&self, round: Round) -> Option<Height> {
        let (height, _) = self.0.range(Height { round, weight: 0 }..).next()?;
        (height.round == round).then_some(*height)
    }

    /// R7: forgets the ballots that are no higher than one of `certified` from before `round`.
    pub fn forget_passed_over(&mut self, certified: &Self, round: Round) {
        let passed = certified.0.range(..Height { round, weight: 0 }).next_back();
        self.0.retain(|height, _| passed.is_none_or(|(certified, _)| height > certified));
    }

    /// A higher ballot's view must weigh more, or be the same. The error names both ballots.
    pub fn add(&mut self, roster: &Roster, ballot: &Ballot) -> Result<(), String> {
        let new = (&ballot.height(), &(ballot.view, roster.has_takes()));
        let below = self.0.range(..=new.0).next_back().filter(|below| !rises(*below, new));
        let above = self.0.range(new.0..).next().filter(|above| !rises(new, *above));
        if let Some(rival) = below.or(above) {
            return Err(format!("both {new:?} and {rival:?}"));
        }
        self.0.insert(*new.0, *new.1);
        Ok(())
    }
}
