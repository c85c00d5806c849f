//! Lets the answers to one poll stand in for a certificate, in scans only (R18).
//!
//! A liar that names a ballot in its answer could as well have signed it. So a ballot that a quorum names
//! is as good as one whose certificate only the scanner has seen, and the other rules allow for those.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Ballot, Certificate, Height};
use crate::members::Members;
use crate::{Contents, Kernel, NodeId, Snapshot};

/// What a voter tells a poll.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LastVote {
    pub height: Height,
    /// The hash of the view, if the height is that of a vote which this process has synced.
    pub view: Option<Digest>,
}

impl From<Ballot> for LastVote {
    /// A vote to hand over names no view, since a hand-over answers no scan (H2).
    fn from(ballot: Ballot) -> Self {
        Self { height: ballot.height(), view: ballot.successor.is_none().then_some(ballot.view) }
    }
}

impl From<Height> for LastVote {
    fn from(height: Height) -> Self {
        Self { height, view: None }
    }
}

/// The member's last ballot with its values, while that is above the snapshot.
#[derive(Clone)]
pub(crate) struct OpenVote {
    pub ballot: Ballot,
    pub contents: Arc<Contents>,
}

impl OpenVote {
    /// Its certificate has no votes, so it convinces no one and cannot be adopted.
    pub fn to_snapshot(&self) -> Snapshot {
        self.contents
            .to_snapshot(Certificate { ballot: self.ballot, votes: MultiSignature::none() })
    }
}

/// The ballots that voters named in answer to one nonce.
#[derive(Clone, Default)]
pub(crate) struct Named(BTreeMap<LastVote, Members>);

impl Named {
    /// Keeps only each voter's highest, so that a liar takes one place.
    pub fn insert(&mut self, voter: NodeId, voted: LastVote) {
        if self.0.range(voted..).all(|(_, voters)| !voters.contains(voter)) {
            self.0.retain(|_, voters| {
                voters.remove(voter);
                !voters.is_empty()
            });
            self.0.entry(voted).or_default().insert(voter);
        }
    }

    pub fn heights_with(&self, view: Digest) -> impl Iterator<Item = Height> {
        self.0.keys().filter(move |it| it.view == Some(view)).map(|it| it.height)
    }

    pub fn voters_for(&self, ballot: Ballot) -> usize {
        let wanted = LastVote::from(ballot);
        let named = self.0.iter().filter(|(it, _)| it.view.is_some() && **it == wanted);
        named.map(|(_, voters)| voters.len()).sum()
    }
}

impl Kernel {
    /// R18: a height that the member got from R11, R12, H3 or its disk names no view.
    pub(crate) fn last_vote(&self) -> LastVote {
        let (cast, stated) = (self.acceptor.cast, self.acceptor.stated);
        if cast.height == stated { cast } else { stated.into() }
    }

    /// `None` too while watches are kept from the snapshot (R11). A client that gets this view may go
    /// on to wait for its certificate there.
    pub(crate) fn open_vote(&self) -> Option<OpenVote> {
        let snapshot = self.snapshot();
        let is_open =
            |it: &Ballot| it.height() > snapshot.height() && self.is_past_earlier_lives(snapshot);
        let ballot = self.acceptor.last_ballot.filter(is_open)?;
        Some(OpenVote { ballot, contents: self.acceptor.voted_contents(&ballot)? })
    }
}
