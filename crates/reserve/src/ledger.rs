//! What each site has claimed, given back and kept, worked out from a series of views.
//!
//! Sites forget what was given back and drop old periods, once they need the room. So an [`Account`] remembers
//! what earlier views showed. All of it is the site's own word (C7), which a quorum has certified.

mod account;
mod misses;
mod replay;
mod undone;

use std::collections::BTreeSet;

use stillframe_kernel::NodeId;

pub use self::account::{Account, Balance, ReleasedAccount};
pub use self::misses::{Absence, Miss, missed, unmarked};
pub use self::replay::replay;
use crate::claims::Claims;
use crate::{Bid, Name, Period, Place, Seen, Stage};

/// The caller's name for a view.
pub type ViewName = u64;

/// Names an [`Account`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub pool: u16,
    pub period: Period,
    pub slot: NodeId,
}

fn listers(earlier: Option<&Seen>, seen: &Seen) -> BTreeSet<NodeId> {
    earlier.into_iter().chain([seen]).flat_map(Seen::listers).collect()
}

/// The accounts for which `seen` shows something else than `earlier`, or anything if there is none.
/// Those include all that a site lists when its key is caught lying, or its slot turns void.
pub fn changed(earlier: Option<&Seen>, seen: &Seen) -> BTreeSet<Key> {
    listers(earlier, seen).into_iter().flat_map(|slot| changed_in(slot, earlier, seen)).collect()
}

/// Those of one slot.
fn changed_in(slot: NodeId, earlier: Option<&Seen>, seen: &Seen) -> impl Iterator<Item = Key> {
    let none = Claims::default();
    let [old, new] =
        [earlier, Some(seen)].map(|it| it.and_then(|it| it.listed(slot)).unwrap_or(&none));
    let is_caught =
        earlier.is_some_and(|it| it.claims(slot).is_some()) && seen.claims(slot).is_none();
    let pairs =
        [(old, new), (new, old)].into_iter().filter(|_| is_caught || !std::ptr::eq(old, new));
    let places = pairs.flat_map(|(one, other)| only_in(one, if is_caught { &none } else { other }));
    let is_in =
        |pool| seen.roster.pools().numbered(pool).is_some_and(|it| it.highest_rating(slot) > 0);
    let places = BTreeSet::from_iter(places.filter(|it| is_in(it.0)));
    places.into_iter().map(move |(pool, period)| Key { pool, period, slot })
}

/// The places of the claims that `other` lacks, or has otherwise.
fn only_in<'a>(claims: &'a Claims, other: &'a Claims) -> impl Iterator<Item = Place> + 'a {
    let differs = |(name, bid): &(&Name, &Bid)| {
        other.bids.get(name).is_none_or(|it| (it.stage, &it.legs) != (bid.stage, &bid.legs))
            || bid.stage == Stage::GivenBack && other.bids[name].is_unproven != bid.is_unproven
            || bid.first.is_some() && other.bids[name].first != bid.first
    };
    let listed = claims.bids.iter().filter(differs).flat_map(|(_, bid)| bid.legs.places());
    let merged = claims.merged.iter().filter(|(place, it)| other.merged.get(place) != Some(it));
    listed.map(|(place, _)| place).chain(merged.map(|(place, _)| *place))
}

/// Whether any site still lists the period.
pub fn is_listed(seen: &Seen, pool: u16, period: Period) -> bool {
    let mut lists = seen.listers().filter_map(|slot| seen.listed(slot));
    let place = (pool, period);
    lists.any(|claims| claims.merged.contains_key(&place) || claims.at(place).next().is_some())
}

/// Whether the site has dropped the period, so that no later view changes its account.
pub fn is_closed(seen: &Seen, key: Key) -> bool {
    seen.listed(key.slot).is_some_and(|it| it.has_dropped((key.pool, key.period)))
}

#[cfg(test)]
mod tests;
