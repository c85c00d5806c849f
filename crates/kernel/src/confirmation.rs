//! Lets answers to polls stand in for a certificate (R16).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Ballot, Certificate, Height};
use crate::{Contents, NodeId, Roster, Snapshot};

/// What a voter tells a scan.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LastVote {
    pub height: Height,
    /// The view's hash, if the voter has signed and synced an ordinary vote of just that height. R11,
    /// R12 and H3 raise a height without one.
    pub view: Option<Digest>,
}

impl From<Height> for LastVote {
    fn from(height: Height) -> Self {
        Self { height, view: None }
    }
}

/// An ordinary ballot that this member has voted for, with its view.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub ballot: Ballot,
    pub contents: Arc<Contents>,
}

/// The votes that voters have stated to this member, in whichever poll: a vote counts for ever.
pub(crate) struct Confirmation {
    /// Each slot's highest.
    stated: Vec<LastVote>,
    confirmed: Option<Arc<Snapshot>>,
}

impl Confirmation {
    pub fn new(roster: &Roster) -> Self {
        Self { stated: vec![LastVote::default(); roster.slots()], confirmed: None }
    }

    pub fn insert(&mut self, voter: NodeId, voted: LastVote) {
        let stated = &mut self.stated[usize::from(voter)];
        *stated = voted.max(*stated);
    }

    /// R16: the higher of `snapshot` and the last candidate that a quorum has stated.
    pub fn highest(
        &mut self,
        quorum: usize,
        snapshot: Arc<Snapshot>,
        candidate: Option<Candidate>,
    ) -> Arc<Snapshot> {
        self.confirmed.take_if(|it| it.height() <= snapshot.height());
        let known = self.confirmed.as_ref().unwrap_or(&snapshot).height();
        let is_confirmed = |Candidate { ballot, .. }: &Candidate| {
            let vote = LastVote::of(ballot);
            vote.height > known && self.stated.iter().filter(|it| **it == vote).count() >= quorum
        };
        if let Some(Candidate { ballot, contents }) = candidate.filter(is_confirmed) {
            let certificate = Certificate { ballot, votes: MultiSignature::none() };
            let (view, values) = (contents.view().clone(), contents.values().to_vec());
            self.confirmed = Some(Arc::new(Snapshot { certificate, view, values }));
        }
        self.confirmed.clone().unwrap_or(snapshot)
    }
}

impl LastVote {
    /// A vote for `ballot`. That for a hand-over names no view, since it answers no scan (H2).
    pub fn of(ballot: &Ballot) -> Self {
        Self { height: ballot.height(), view: ballot.successor.is_none().then_some(ballot.view) }
    }
}
