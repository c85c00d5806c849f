//! Where one of a site's lists cannot have come from an earlier one.
//!
//! A new process has then hidden the last entry of a dead one (C3), or the fleet has been restored. A ledger cannot
//! tell which of the two lists is true.

use std::collections::BTreeSet;

use crate::claims::Claims;
use crate::forgotten::Lapse;
use crate::{Amount, Bid, Place, Stage};

/// What the bid asked for there, if its site still says.
fn asked(bid: &Bid, place: Place) -> Option<Amount> {
    if bid.stage == Stage::GivenBack { bid.first.as_ref()?.at(place) } else { bid.legs.at(place) }
}

/// The places in which a decided bid of `old` has left no trace in `new`, or its id has another amount.
pub(super) fn undone(old: &Claims, new: &Claims) -> BTreeSet<Place> {
    let mut places = BTreeSet::new();
    let decided =
        old.bids.iter().filter(|(_, it)| it.stage.since().is_none() && !it.is_of_earlier_key);
    for (name, bid) in decided {
        let later = new.bids.get(name);
        if later.is_some_and(|it| it.legs == bid.legs && it.first == bid.first) {
            continue;
        }
        let is_undone = |&(place, amount): &(Place, Amount)| {
            let is_kept = match later.filter(|it| it.legs.at(place).is_some()) {
                Some(later) => {
                    asked(bid, place).zip(asked(later, place)).is_none_or(|(was, is)| was == is)
                }
                None => new.merged.get(&place).is_some_and(|it| it.amount >= amount),
            };
            !is_kept && !new.has_dropped(place)
        };
        places.extend(bid.legs.held().into_iter().filter(is_undone).map(|(place, _)| place));
    }
    places
}

/// Whether `new` has had fewer turns than `old`, or has forgotten less.
pub(super) fn has_gone_back(old: &Claims, new: &Claims) -> bool {
    let is_covered = |lapse: &Lapse| {
        let covers =
            |it: &Lapse| it.turn >= lapse.turn && it.first <= lapse.first && lapse.last <= it.last;
        new.forgotten.lapses.iter().any(covers)
    };
    new.forgotten.turns < old.forgotten.turns || !old.forgotten.lapses.iter().all(is_covered)
}
