//! The part that a folder's roster file gives its key. A process plays one part for its whole life.

use std::sync::Arc;

use stillframe_core::crypto::PublicKeys;
use stillframe_core::handover::Listed;
use stillframe_core::{NodeId, Roster};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Voter,
    /// With the address at which it feeds others.
    Follower(Option<String>),
    Light,
    Observer,
}

impl Role {
    /// That of a member of `roster`.
    pub fn of(roster: &Roster, id: NodeId) -> Self {
        match roster.limits(id) {
            _ if roster.voters().contains(id) => Self::Voter,
            _ if roster.is_follower(id) => Self::Follower(roster.address(id).map(String::from)),
            Some(_) => Self::Light,
            None => Self::Observer,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Voter => "voter",
            Self::Follower(_) => "follower",
            Self::Light => "light site",
            Self::Observer => "observer",
        }
    }
}

/// The id of the guest that holds `keys`, unless their holder is to run as a voter.
///
/// H17: a site keeps the role that it has in the roster with the number `settled`, or else the one that it arrives in.
pub(crate) fn guest_id(roster: &Roster, settled: u32, keys: &PublicKeys) -> Option<NodeId> {
    let key = &keys.signing;
    let id = roster.guest_id(key)?;
    let votes = match roster.arrival_of(keys) {
        Some(first_vote) if first_vote > settled => {
            roster.earlier(first_vote - 1).is_some_and(|it| it.guest_id(key).is_none())
        }
        _ => roster.last_vote_by(key, settled) == Some(settled),
    };
    (!votes).then_some(id)
}

/// The first roster, from the one in force on, that lists that guest.
pub(crate) fn guest_roster(listed: &Listed, id: NodeId, keys: &PublicKeys) -> Option<Arc<Roster>> {
    let Listed { roster: last, fate, .. } = listed;
    let earlier = (fate.in_force()..last.number()).flat_map(|it| last.earlier(it));
    earlier.map(Arc::new).chain([last.clone()]).find(|roster| lists(roster, id, keys))
}

fn lists(roster: &Roster, id: NodeId, keys: &PublicKeys) -> bool {
    roster.guest(id).is_some_and(|it| it.keys == keys.into())
}
