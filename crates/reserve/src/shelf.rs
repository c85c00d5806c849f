//! The periods that a list of wire version 8 has dropped for reservations which may yet be withdrawn (C6).
//!
//! A dropped period takes no claim and no give-back, so what is kept here stays exact.

use std::collections::VecDeque;

use crate::claims::{Claims, Merged};
use crate::room::Room;
use crate::{Bid, Name, Place};

/// More than any list holds. Under a load that never pauses, the periods before those stay dropped.
const PAGES_MAX: usize = 1024;

/// All that a site listed in one place.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Page {
    place: Place,
    reserved: Vec<(Name, Bid)>,
    merged: Option<Merged>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shelf {
    /// In the order in which they were dropped.
    pages: VecDeque<Page>,
    may_have_room: bool,
}

impl Shelf {
    /// Keeps the places that were dropped between the two lists.
    pub fn keep(&mut self, before: &Claims, after: &Claims) {
        for place in before.loose_places().into_iter().filter(|it| after.has_dropped(*it)) {
            let reserved = before.reserved(place, place).map(|(name, bid)| (*name, bid.clone()));
            let merged = before.merged.get(&place).copied();
            self.pages.push_back(Page { place, reserved: reserved.collect(), merged });
        }
        self.pages.drain(..self.pages.len().saturating_sub(PAGES_MAX));
    }

    pub fn note_withdrawal(&mut self) {
        self.may_have_room = !self.pages.is_empty();
    }

    /// Lists again what withdrawals have left room for, and says whether there was any.
    pub fn put_back(&mut self, claims: &mut Claims, room: &Room) -> bool {
        let count = self.pages.len();
        while self.may_have_room
            && let Some(Page { place, reserved, merged }) = self.pages.back()
        {
            let mut more = claims.clone();
            more.bids.extend(reserved.iter().cloned());
            more.merged.extend(merged.map(|it| (*place, it)));
            more.dropped.entry(place.0).and_modify(|spans| spans.take_back(place.1));
            more.dropped.retain(|_, spans| !spans.0.is_empty());
            if !room.holds(&more) {
                break;
            }
            *claims = more;
            self.pages.pop_back();
        }
        let has_any = self.pages.len() < count;
        self.may_have_room = false;
        if !self.pages.is_empty() && claims.bids.values().all(|it| it.stage.since().is_none()) {
            self.pages.clear();
        }
        has_any
    }
}
