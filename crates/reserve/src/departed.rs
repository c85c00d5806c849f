//! The claims that a process has taken off its list for room, so that no late call makes them afresh (C6).
//!
//! A request that is held up on its way comes to the process that it was sent to, or to none.

use std::collections::{BTreeMap, VecDeque};

use crate::claims::Claims;
use crate::{Legs, Name, Period, Refusal, Stage};

/// They take about 2 MiB.
const DEPARTED_MAX: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Departure {
    /// A give-back had overtaken its claim.
    Cancellation { stops_reservations: bool },
    /// Its legs lay within these periods, and a repeat is refused for that reason.
    Claim { first: Period, last: Period, why: Refusal },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Departed {
    by_name: BTreeMap<Name, Departure>,
    /// The oldest first.
    order: VecDeque<Name>,
}

impl Departed {
    /// Notes the claims that making room has taken off the list.
    pub fn note(&mut self, before: &Claims, after: &Claims) {
        let gone = before.bids.iter().filter(|(name, _)| !after.bids.contains_key(name));
        for (name, bid) in gone.filter(|(_, bid)| !bid.is_of_earlier_key) {
            let why =
                if bid.stage == Stage::GivenBack { Refusal::GivenBack } else { Refusal::Dropped };
            let departure = match bid.legs.extent() {
                None => Departure::Cancellation { stops_reservations: !bid.is_repeatable },
                Some(_) if !bid.is_repeatable => continue,
                // The list says by itself that it has lost the ids there.
                Some(_) if name.place.is_some_and(|it| after.has_lost_ids(it)) => continue,
                Some((first, last)) => Departure::Claim { first, last, why },
            };
            if self.by_name.insert(*name, departure).is_none() {
                self.order.push_back(*name);
            }
        }
        for name in self.order.drain(..self.order.len().saturating_sub(DEPARTED_MAX)) {
            self.by_name.remove(&name);
        }
    }

    pub fn get(&self, name: Name) -> Option<Departure> {
        self.by_name.get(&name).copied()
    }

    /// Why a claim with that name is not new. An id may come back for other periods.
    pub fn refusal(&self, name: Name, legs: &Legs) -> Option<Refusal> {
        let (Departure::Claim { first, last, why }, asked) = (self.get(name)?, legs.extent()?)
        else {
            return None;
        };
        (asked.0 <= last && first <= asked.1).then_some(why)
    }
}
