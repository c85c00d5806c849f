//! The periods that a list of wire version 8 has dropped for reservations which may yet be withdrawn (C6).
//!
//! A dropped period takes no claim and no give-back, so what is kept here stays exact.

use std::collections::{BTreeMap, VecDeque};

use crate::Place;
use crate::claims::Claims;
use crate::dropped::Dropped;
use crate::room::Room;

/// More than any list has periods. Under a load that never pauses, the losses before those stay.
const LOSSES_MAX: usize = 1024;

/// What one reservation has cost.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Loss {
    /// The claims on the places that were dropped, and all spans as they were.
    before: Claims,
    spans_after: BTreeMap<u16, Dropped>,
    /// The places that those cover, but that stayed listed. One may be dropped with no change to the spans.
    covered: Vec<Place>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shelf {
    /// The latest last.
    losses: VecDeque<Loss>,
    may_have_room: bool,
}

impl Shelf {
    /// Keeps the places that were dropped between the two lists.
    pub fn keep(&mut self, before: &Claims, after: &Claims) {
        let mut before = before.clone();
        before.bids.retain(|name, _| name.place.is_some_and(|it| after.has_dropped(it)));
        before.merged.retain(|place, _| after.has_dropped(*place));
        let spans_after = after.dropped.clone();
        let is_covered =
            |it: &Place| spans_after.get(&it.0).is_some_and(|spans| spans.contains(it.1));
        let covered = after.loose_places().into_iter().filter(is_covered).collect();
        self.losses.push_back(Loss { before, spans_after, covered });
        self.losses.drain(..self.losses.len().saturating_sub(LOSSES_MAX));
    }

    /// Whether the place may yet be listed again.
    pub fn has(&self, place: Place) -> bool {
        let lists = |it: &Claims| it.merged.contains_key(&place) || it.at(place).next().is_some();
        self.losses.iter().any(|it| lists(&it.before))
    }

    pub fn note_withdrawal(&mut self) {
        self.may_have_room = !self.losses.is_empty();
    }

    /// Lists again what withdrawals have left room for, and says whether there was any.
    pub fn put_back(&mut self, claims: &mut Claims, room: &Room) -> bool {
        let count = self.losses.len();
        while self.may_have_room
            && let Some(Loss { before, spans_after, covered }) = self.losses.back()
        {
            let mut more = claims.clone();
            more.bids.extend(before.bids.clone());
            more.merged.extend(&before.merged);
            // If more has been dropped since, the spans stay. A period that is listed is exact all the same.
            if more.dropped == *spans_after && !covered.iter().any(|it| more.has_dropped(*it)) {
                more.dropped = before.dropped.clone();
            }
            if !room.holds(&more) {
                break;
            }
            *claims = more;
            self.losses.pop_back();
        }
        let has_any = self.losses.len() < count;
        self.may_have_room = false;
        if !self.losses.is_empty() && claims.bids.values().all(|it| it.stage.since().is_none()) {
            self.losses.clear();
        }
        has_any
    }
}
