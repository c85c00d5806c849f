//! What a site may sell (C10). Grants, repeats, the list of its bids, give-backs and receipts all go by this.

use std::collections::BTreeSet;
use std::sync::Arc;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Cause;

use crate::claims::Claims;
use crate::held::Held;
use crate::legs::sum;
use crate::short::is_over;
use crate::{Amount, Basis, Bid, Leg, Name, Period, Place, Seen, Stage, Tallies, Tally};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// All that it asked for may be sold.
    Granted,
    /// What stays of it may be sold.
    Kept,
    /// It counts, but nothing of it may be sold until a repeat has settled it.
    Unsure,
}

impl Standing {
    /// Its name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Granted => "granted",
            Self::Kept => "kept",
            Self::Unsure => "unsure",
        }
    }
}

/// One bid that a site holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holding {
    pub name: Name,
    /// A reservation may have only its tag.
    pub id: Option<Arc<str>>,
    /// They name no period in which it is not known.
    pub legs: Vec<Leg>,
    pub standing: Standing,
}

/// What stays under an id after a give-back, in one view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Remainder {
    /// They name no period in which that is not known.
    pub legs: Vec<Leg>,
    /// More may stay in periods that the site no longer lists, or that a disaster or a thief took from it.
    pub is_partial: bool,
    /// Some of it may never have been granted, or is in doubt.
    pub is_unsure: bool,
    /// The view shows one bid with the id, so a receipt can tell of that.
    pub is_provable: bool,
}

impl Remainder {
    /// Of the bids with those `names`. `was_granted` may know of grants that the list does not show.
    pub(crate) fn of(
        (seen, slot): (&Seen, NodeId),
        claims: &Claims,
        names: &[Name],
        was_granted: impl Fn(Name) -> bool,
    ) -> Self {
        let (mut all, doubts) = (Self::default(), Doubts::of(seen, slot));
        let bids = Vec::from_iter(names.iter().filter_map(|it| Some((*it, claims.bids.get(it)?))));
        for (name, bid) in &bids {
            all.legs.extend(claims.known(bid));
            all.is_partial |= bid.is_cut || claims.unknown(bid).next().is_some();
            let is_proven = !bid.is_unproven || was_granted(*name);
            all.is_unsure |= bid.legs.held().iter().any(|it| !is_proven || doubts.cover(it.0));
        }
        // Only a bid lists all its periods. Any other claim with the id may have left without a trace.
        let is_listed =
            bids.iter().any(|(name, bid)| name.place.is_none() && !bid.is_cancellation());
        all.is_partial |= !is_listed && (claims.has_lost_any() || !doubts.0.is_empty());
        all.is_provable =
            matches!(bids[..], [(Name { place: None, .. }, _)]) && (is_listed || !all.is_partial);
        all
    }

    /// What the view of a give-back's receipt shows of its bid.
    pub fn shown(seen: &Seen, slot: NodeId, id: &str) -> Option<Self> {
        Some(Self::of((seen, slot), seen.listed(slot)?, &[Name::of_bid(slot, id)], |_| false))
    }

    pub fn total(&self) -> Amount {
        sum(self.legs.iter().flat_map(|leg| leg.amounts.iter().copied()))
    }
}

/// C5: for each pool, the first period from which no disaster or earlier key may have changed a site's
/// claims. `None` if there is no such period.
pub(crate) struct Doubts(Vec<(u16, Option<Period>)>);

impl Doubts {
    pub fn of(seen: &Seen, slot: NodeId) -> Self {
        let ends = seen.roster.pools().of(slot).flat_map(|pool| {
            let own = pool.doubts.iter().filter(move |it| {
                matches!(it.cause, Cause::Disaster) || it.cause == Cause::Key(slot)
            });
            own.map(|it| (pool.number, it.free_from))
        });
        Self(ends.collect())
    }

    pub fn cover(&self, (pool, period): Place) -> bool {
        self.0.iter().any(|(it, end)| *it == pool && end.is_none_or(|end| period < end))
    }
}

/// What the site holds by `claims`, in the order in which it made its bids or gave them back, and then
/// its reservations. It leaves out what has ended, so many seconds after 1970.
pub(crate) fn holdings(seen: &Seen, slot: NodeId, claims: &Claims, now: u64) -> Vec<Holding> {
    let doubts = Doubts::of(seen, slot);
    let is_open = |(place, amount)| amount > 0 && !is_over(seen.roster.pools(), place, now);
    let is_held = |bid: &Bid| bid.stage.counts() && bid.legs.places().any(is_open);
    let mut bids = Vec::from_iter(claims.bids.iter().filter(|(_, bid)| is_held(bid)));
    bids.sort_by_key(|(name, bid)| (name.place, bid.turn));
    let holding = |(name, bid): (&Name, &Bid)| {
        let is_left_out = |place| bid.leave.as_ref().is_some_and(|it| it.except.contains(&place));
        let is_told = |place| !is_left_out(place) && claims.held(bid, place) != Some(Held::Unknown);
        let is_in_doubt = |(place, _): &(Place, _)| !is_left_out(*place) && doubts.cover(*place);
        let standing = match &bid.leave {
            None => Standing::Unsure,
            Some(_) if bid.legs.held().iter().any(is_in_doubt) => Standing::Unsure,
            Some(it) if bid.stage == Stage::Granted && it.except.is_empty() => Standing::Granted,
            Some(_) => Standing::Kept,
        };
        Holding { name: *name, id: bid.id.clone(), legs: bid.legs.cut(is_told), standing }
    };
    bids.into_iter().map(holding).collect()
}

/// This process has seen that a bid may be sold. No list has this, so each process must see it afresh (C3).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Leave {
    /// Periods that are over or no longer listed, and in which it may never have been granted.
    pub except: BTreeSet<Place>,
}

/// What one view says of a decided bid of this site that a caller has repeated.
pub(crate) struct Review<'a> {
    /// It holds for the bid if nothing `blocks` it.
    pub leave: Leave,
    /// The open periods in which it may not be sold.
    pub blocks: Vec<&'a Tally>,
}

impl<'a> Review<'a> {
    /// `shown` are the tallies of the places where it holds anything, in a view in which it counts for that.
    /// Its repeat asks for the `unlisted` amounts too, which need the process that saw it whole, or its fingerprint.
    ///
    /// Periods that are over keep no open one from being sold. But a clock can be wrong, so none is
    /// sold on a clock's word: the bid needs room there, or the mark of its grant. That excuses no rival's
    /// listed claim, which may have been granted on a give-back that this process has hidden.
    pub fn of(
        (seen, slot): (&Seen, NodeId),
        bid: &Bid,
        shown: &'a Tallies,
        unlisted: impl Iterator<Item = Place>,
        now: u64,
    ) -> Self {
        let doubts = Doubts::of(seen, slot);
        let pools = seen.roster.pools();
        let is_checked = bid.asked.is_some() || bid.fingerprint.is_some();
        let is_vouched_for = |place| is_checked && !bid.is_unproven && !doubts.cover(place);
        let except = unlisted.filter(|it| !is_vouched_for(*it)).collect();
        let mut review = Self { leave: Leave { except }, blocks: Vec::new() };
        for tally in shown.0.iter().filter(|tally| !tally.has_room_at(slot)) {
            let is_over = is_over(pools, tally.place, now);
            let is_own = bid.leave.as_ref().is_some_and(|it| !it.except.contains(&tally.place));
            let is_past = is_over || tally.worst_basis() == Basis::Dropped;
            let is_excused = is_past && !bid.is_unproven && tally.has_room_for_listed();
            if tally.believes(slot) && (is_own || is_excused) {
                continue;
            }
            match is_over {
                true => _ = review.leave.except.insert(tally.place),
                false => review.blocks.push(tally),
            }
        }
        review
    }
}
