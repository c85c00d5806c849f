//! The three parts that a member can play, each with its own type of set.
//!
//! A voter plays all three. A light site is only an owner, and an observer plays none.

use std::marker::PhantomData;

use crate::members::Members;
use crate::{NodeId, Roster};

/// Counts in quorums and among the f: it vouches, votes, answers polls and holds shards.
pub enum Voter {}
/// Has a slot, and signs its entries.
pub enum Owner {}
/// May connect, ask and scan.
pub enum Peer {}

pub type Voters<'a> = Role<'a, Voter>;
pub type Owners<'a> = Role<'a, Owner>;
pub type Peers<'a> = Role<'a, Peer>;

/// The members of one roster that play the part `R`.
pub struct Role<'a, R>(&'a Members, PhantomData<R>);

impl<R> Clone for Role<'_, R> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<R> Copy for Role<'_, R> {}

impl<'a, R> Role<'a, R> {
    pub fn contains(self, id: NodeId) -> bool {
        self.0.contains(id)
    }

    pub fn contains_all(self, ids: &Members) -> bool {
        ids.is_subset(self.0)
    }

    #[expect(clippy::len_without_is_empty, reason = "a roster has someone in each part")]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The ids, in rising order.
    pub fn iter(self) -> impl Iterator<Item = NodeId> + 'a {
        self.0.iter()
    }

    /// The same ids, as a plain set.
    pub fn to_members(self) -> Members {
        self.0.clone()
    }
}

impl Roster {
    pub fn voters(&self) -> Voters<'_> {
        Role(&self.edition.voters, PhantomData)
    }

    pub fn owners(&self) -> Owners<'_> {
        Role(&self.edition.owners, PhantomData)
    }

    /// Guests are not among them. They reach the voters through a gateway.
    pub fn peers(&self) -> Peers<'_> {
        Role(&self.edition.voters, PhantomData)
    }
}
