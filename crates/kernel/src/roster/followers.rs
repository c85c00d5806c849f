//! Followers: guests that own a slot as large as a voter's, and are fed every view.
//!
//! The rules treat a follower as a light site, so it has [`Limits`] too. But its entries travel with the
//! waves, one a round, and count for nothing in the light sites' total.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{GuestKeys, Limits, NodeId, Roster, RosterError};
use crate::members::Members;

/// The first wire version in which a voter's bundles may hold its followers' entries.
pub const FOLLOWERS_FROM_VERSION: u16 = 9;

/// A new follower's. The largest number stands for a voter's limit, which is one byte more.
pub(super) const FOLLOWER_LIMITS: Limits = Limits { value_bytes: u16::MAX, gap_ms: 0 };

/// The rounds alone set a follower's rate.
pub(super) fn checked_for_follower(limits: Limits) -> Result<Limits, RosterError> {
    (limits.gap_ms == 0).then_some(limits).ok_or(RosterError::FollowersRate)
}

/// Where a follower is. This affects only speed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// Where other followers can dial it to be fed, as `host:port`. It feeds none if this is empty.
    pub address: String,
    /// It dials the voters of this region first.
    pub region: String,
}

/// A follower as the operator admits it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Follower {
    pub keys: GuestKeys,
    pub location: Location,
}

impl Roster {
    pub fn is_follower(&self, slot: NodeId) -> bool {
        self.edition.guests.followers.contains(slot)
    }

    /// Whether the slot's owner is a follower, or has been one.
    pub fn has_followed(&self, slot: NodeId) -> bool {
        self.edition.guests.locations.contains_key(&slot)
    }

    pub fn followers(&self) -> usize {
        self.edition.guests.followers.len()
    }

    /// Whether the slot's entries travel in the waves: its owner is a voter or a follower.
    pub fn keeps_beat(&self, slot: NodeId) -> bool {
        self.voters().contains(slot) || self.is_follower(slot)
    }

    /// The slot's limits, unless they are those of a follower that has none.
    pub fn cap(&self, slot: NodeId) -> Option<Limits> {
        self.limits(slot).filter(|it| *it != FOLLOWER_LIMITS)
    }

    /// The slots that have ever been a voter's or a follower's.
    pub fn main_slots(&self) -> Members {
        let seated = self.listing().seated().map(|(slot, _)| slot);
        seated.chain(self.edition.guests.locations.keys().copied()).collect()
    }

    /// `None` unless the slot's owner is a follower.
    pub fn location(&self, slot: NodeId) -> Option<&Location> {
        self.edition.guests.locations.get(&slot).filter(|_| self.is_follower(slot))
    }

    /// Where the slot's voter or follower listens, if anywhere.
    pub fn address(&self, slot: NodeId) -> Option<&str> {
        let member = self.keys(slot).map(|_| &self.listing().members[slot as usize].address);
        let follower = || self.location(slot).map(|it| &it.address).filter(|it| !it.is_empty());
        member.or_else(follower).map(String::as_str)
    }

    /// The longest value that the slot's owner may sign (G5).
    pub fn value_bytes_max(&self, slot: NodeId) -> usize {
        let limits = self.cap(slot);
        limits.map_or(crate::VALUE_BYTES_MAX, |it| it.value_bytes.into())
    }
}

#[cfg(feature = "stand-in")]
#[test]
fn voters_allow_a_follower_no_more_than_its_cap() {
    use super::GuestEdit;

    let follower = |id| Follower {
        keys: (&crate::crypto::SecretKeys::stand_in(id, 0).public()).into(),
        location: Location::default(),
    };
    let cap = GuestEdit::Limit(vec![4], Limits { value_bytes: 3000, gap_ms: 0 });
    let edits = vec![GuestEdit::Follow([4, 5].map(follower).into()), cap];
    let roster = Roster::stand_in_with(4, 1, edits).0;
    let allows = |(slot, bytes)| roster.allows(slot, 4, &vec![0; bytes]);
    assert_eq!(
        [(4, 3000), (4, 3001), (5, crate::VALUE_BYTES_MAX)].map(allows),
        [true, false, true]
    );
}
