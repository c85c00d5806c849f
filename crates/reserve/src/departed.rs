//! The claims that a process has taken off its list for room, so that no late call makes them afresh (C6).
//!
//! The node saves them in its folder, since a caller may repeat a bid after a restart.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::crypto::encode;

use crate::claims::Claims;
use crate::{Legs, Name, Period, Refusal, Stage};

/// How many a site remembers. They take about 2 MiB.
pub const DEPARTED_MAX: usize = 16_384;

/// Its encoding is stored, after the claim's place and tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) enum Departure {
    /// A give-back had overtaken its claim.
    Cancellation { stops_reservations: bool },
    /// Its legs lay within these periods.
    Claim { first: Period, last: Period, is_given_back: bool },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Departed {
    by_name: BTreeMap<Name, Departure>,
    /// The oldest first.
    order: VecDeque<Name>,
    /// How many of the last of those have yet to be given out for saving.
    unsaved: usize,
}

impl Departed {
    /// Notes the claims that making room has taken off the list.
    pub fn note(&mut self, before: &Claims, after: &Claims) {
        let gone = before.bids.iter().filter(|(name, _)| !after.bids.contains_key(name));
        for (name, bid) in gone.filter(|(_, bid)| !bid.is_of_earlier_key) {
            let is_given_back = bid.stage == Stage::GivenBack;
            let departure = match bid.legs.extent() {
                None => Departure::Cancellation { stops_reservations: !bid.is_repeatable },
                Some(_) if !bid.is_repeatable => continue,
                // The list says by itself that it has lost the ids there.
                Some(_) if name.place.is_some_and(|it| after.has_lost_ids(it)) => continue,
                Some((first, last)) => Departure::Claim { first, last, is_given_back },
            };
            self.insert(*name, departure);
            self.unsaved = self.order.len().min(self.unsaved + 1);
        }
    }

    fn insert(&mut self, name: Name, departure: Departure) {
        if self.by_name.insert(name, departure).is_some() {
            self.order.retain(|it| *it != name);
        }
        self.order.push_back(name);
        for name in self.order.drain(..self.order.len().saturating_sub(DEPARTED_MAX)) {
            self.by_name.remove(&name);
        }
    }

    /// A record of each that is new since the last call, oldest first.
    pub fn take_unsaved(&mut self) -> Vec<Vec<u8>> {
        let new = self.order.range(self.order.len() - std::mem::take(&mut self.unsaved)..);
        new.map(|name| encode(&(name.place, name.tag, self.by_name[name]))).collect()
    }

    /// Takes in one of those, unless it is garbled.
    pub fn recall(&mut self, record: &[u8]) {
        if let Ok((place, tag, departure)) = borsh::from_slice(record) {
            self.insert(Name { place, tag }, departure);
        }
    }

    pub fn get(&self, name: Name) -> Option<Departure> {
        self.by_name.get(&name).copied()
    }

    /// Why a claim with that name is not new. An id may come back for other periods.
    pub fn refusal(&self, name: Name, legs: &Legs) -> Option<Refusal> {
        let (Departure::Claim { first, last, is_given_back }, asked) =
            (self.get(name)?, legs.extent()?)
        else {
            return None;
        };
        let why = if is_given_back { Refusal::GivenBack } else { Refusal::Dropped };
        (asked.0 <= last && first <= asked.1).then_some(why)
    }
}
