//! One claim of one site. A reservation is a bid of one period, whose id holds only in that period.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::ids::Id;
use stillframe_kernel::lattice::Round;

use crate::holding::Leave;
use crate::{Legs, Period, Place};

/// A hash of a bid's id. It also orders rivals of one age, differently for each id.
pub(crate) type Tag = [u8; 8];

/// Names one bid of one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// That of a reservation.
    pub place: Option<Place>,
    pub(crate) tag: Tag,
}

impl Name {
    pub fn of_bid(slot: NodeId, id: &str) -> Self {
        Self { place: None, tag: tag(hash_of("bid", &(Id(slot), id))) }
    }

    pub fn of_reservation(slot: NodeId, pool: u16, period: Period, id: &str) -> Self {
        Self {
            place: Some((pool, period)),
            tag: tag(hash_of("claim", &(Id(slot), pool, period, id))),
        }
    }

    pub(crate) fn of(slot: NodeId, place: Option<Place>, id: &str) -> Self {
        match place {
            Some((pool, period)) => Self::of_reservation(slot, pool, period, id),
            None => Self::of_bid(slot, id),
        }
    }

    /// Whether `bid`, which has this name, has that id. Its site may have kept only the tag.
    pub fn has_id(self, bid: &Bid, slot: NodeId, id: &str) -> bool {
        bid.id.as_deref().map_or_else(|| Self::of(slot, self.place, id) == self, |it| it == id)
    }
}

fn tag(hash: Digest) -> Tag {
    std::array::from_fn(|at| hash.0[at])
}

/// The list of wire version 8 has this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// It has a place in the queue since that round, and counts for nothing.
    Waiting(#[serde(with = "postcard::fixint::le")] Round),
    /// It has that place and counts, since it may have been granted by now.
    Asked(#[serde(with = "postcard::fixint::le")] Round),
    /// This process or an earlier one has granted it.
    Granted,
    /// An earlier process may have granted it with no mark, or an earlier key.
    Unsure,
    /// It holds what its caller has kept.
    GivenBack,
}

impl Stage {
    /// Its place in the queue, while it is undecided.
    pub fn since(self) -> Option<Round> {
        match self {
            Self::Waiting(since) | Self::Asked(since) => Some(since),
            Self::Granted | Self::Unsure | Self::GivenBack => None,
        }
    }

    pub fn counts(self) -> bool {
        !matches!(self, Self::Waiting(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bid {
    /// A reservation may have only its tag.
    pub id: Option<Arc<str>>,
    /// What it counts for. A 0 may stand for a period that was dropped: see `held`.
    pub legs: Legs,
    pub stage: Stage,
    /// What it held before it was given back, in the same ranges. Only ledgers need it.
    pub(crate) first: Option<Legs>,
    /// The site's present key is not known to have granted it.
    pub(crate) is_unproven: bool,
    /// While it is undecided: its process tells of no grant before the mark is saved. One of 0.5.0 does.
    pub(crate) is_marked_first: bool,
    pub(crate) leave: Option<Leave>,
    /// All that it first asked for, if this process has seen that. No list has it.
    pub(crate) asked: Option<Legs>,
    /// That of all that it first asked for, once it has lost a period. Release 0.5.0 makes none.
    pub(crate) fingerprint: Option<u32>,
    /// Periods that were no longer known may have been taken out of its legs.
    pub(crate) is_cut: bool,
    /// A give-back came after some of its periods were dropped, and no calendar said that those were over.
    pub(crate) has_late_give_back: bool,
    /// Its caller gave the id, and so may repeat the call. Of a cancellation: reservations may have its id.
    pub(crate) is_repeatable: bool,
    pub(crate) is_of_earlier_key: bool,
    /// It is higher for a bid that was made or given back later.
    pub(crate) turn: u64,
}

impl Bid {
    pub(crate) fn new(id: Option<Arc<str>>, legs: Legs, stage: Stage) -> Self {
        Self {
            id,
            legs,
            stage,
            first: None,
            is_unproven: !matches!(stage, Stage::Granted | Stage::GivenBack),
            is_marked_first: false,
            leave: None,
            asked: None,
            fingerprint: None,
            is_cut: false,
            has_late_give_back: false,
            is_repeatable: true,
            is_of_earlier_key: false,
            turn: 0,
        }
    }

    /// Whether it is marked as granted, or is what a list of wire version 8 had kept of a reservation. That has
    /// room neither for the mark nor for the first amount, and nothing stays of a claim that is undecided.
    pub(crate) fn may_have_been_marked(&self, name: Name) -> bool {
        let is_bare_rest = self.stage == Stage::GivenBack && self.first.is_none();
        !self.is_unproven || is_bare_rest && name.place.is_some()
    }

    /// Whether it stands for a give-back that found nothing with its id.
    pub(crate) fn is_cancellation(&self) -> bool {
        self.stage == Stage::GivenBack && self.legs.iter().next().is_none()
    }

    /// Whether a place that it does not name may have been cut from it. The lowest periods go first.
    pub(crate) fn may_have_lost(&self, (pool, period): Place) -> bool {
        self.is_cut && self.legs.iter().all(|leg| leg.pool != pool || period < leg.from)
    }

    /// Whether all of it has been given back, so that it only keeps its id from being used again.
    pub fn is_spent(&self) -> bool {
        self.stage == Stage::GivenBack && self.legs.is_nothing()
    }
}
