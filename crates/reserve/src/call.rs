//! What a caller asks of its site, and what it is told.

use std::sync::Arc;

use stillframe_kernel::NodeId;

use crate::{Amount, Bid, Keep, Legs, Name, Place};

pub type CallId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// `is_repeatable` says that the caller chose the id. The legs must hold something.
    Claim {
        legs: Legs,
        is_repeatable: bool,
    },
    GiveBack(Keep),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub name: Name,
    pub(crate) id: Arc<str>,
    pub action: Action,
}

impl Request {
    pub fn bid(slot: NodeId, id: &str, legs: Legs) -> Self {
        Self::new(slot, None, id, Action::Claim { legs, is_repeatable: true })
    }

    pub fn reserve(
        slot: NodeId,
        place: Place,
        id: &str,
        amount: Amount,
        is_repeatable: bool,
    ) -> Self {
        Self::new(
            slot,
            Some(place),
            id,
            Action::Claim { legs: Legs::one(place, amount), is_repeatable },
        )
    }

    /// Of all that has the id, or of the reservation in that `place`.
    pub fn give_back(slot: NodeId, place: Option<Place>, id: &str, keep: Keep) -> Self {
        Self::new(slot, place, id, Action::GiveBack(keep))
    }

    fn new(slot: NodeId, place: Option<Place>, id: &str, action: Action) -> Self {
        Self { name: Name::of(slot, place, id), id: id.into(), action }
    }

    /// Whether this give-back at `slot` is one of that claim. One that names no place is for all with its id.
    pub(crate) fn applies_to(&self, slot: NodeId, name: Name, bid: &Bid) -> bool {
        name == self.name || self.name.place.is_none() && name.has_id(bid, slot, &self.id)
    }

    /// Whether this is a give-back that ends that `claim` while it is undecided.
    pub(crate) fn cancels(&self, claim: &Self) -> bool {
        let (Action::GiveBack(keep), Action::Claim { .. }) = (&self.action, &claim.action) else {
            return false;
        };
        self.name == claim.name
            || self.name.place.is_none() && self.id == claim.id && keep.concerns(claim.name.place)
    }

    /// The numbers of the pools that the site must be in. Some may come more than once.
    pub fn pools(&self) -> Vec<u16> {
        match &self.action {
            Action::Claim { legs, .. } => legs.iter().map(|leg| leg.pool).collect(),
            Action::GiveBack(_) => self.name.place.iter().map(|(pool, _)| *pool).collect(),
        }
    }
}

/// How long a caller will still wait for rivals. Only its time can tell a slow rival from a dead one:
/// rounds go by at any speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Haste {
    #[default]
    Patient,
    /// It takes what they leave, but keeps its turn: slow ones have had no time to step back.
    Firm,
    /// It takes what they leave, and makes way for claims that fit there.
    Impatient,
    /// It would rather be refused than wait.
    Out,
    /// Its time has run out, so later calls for its claim cannot make it wait longer.
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// It rests on the view of the last [`Desk::advance`](crate::Desk::advance).
    Granted,
    Refused(Refusal),
    /// The give-back is saved, and so much stays in all the periods that are still listed.
    Kept(Amount),
    /// The id is that of another bid, which holds so much.
    OtherAmount(Amount),
    /// There is no such reservation to give back.
    Unknown,
    /// The site has no room to list it.
    Full,
    /// The roster's wire version has only reservations.
    NeedsNewerVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the pool has less than that left")]
    Limit,
    #[error("this site's rating has less than that left")]
    Rating,
    #[error("this site no longer lists its claims on that period")]
    Dropped,
    #[error(
        "a new key or a disaster has put the period in doubt. `stillframe pools` says until when, and \
         `stillframe roster settle` ends a doubt that has no end"
    )]
    InDoubt,
    #[error("this site's key has been misused, so its claims are unknown: replace the key")]
    Lying,
    #[error("other claims had neither won nor stepped back when the time ran out")]
    Contested,
    #[error("a period is over, by this site's clock")]
    Over,
    #[error(
        "a period is not on sale yet, by the pool's --open-until, or its --ahead and this site's clock"
    )]
    NotOpen,
    #[error("the claim with this id has been given back")]
    GivenBack,
    #[error(
        "it does not fit now, but the node may have granted it before it restarted, so it still \
         counts. Give it back unless it was sold"
    )]
    Unsure,
}

impl Refusal {
    /// Its name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Limit => "limit",
            Self::Rating => "rating",
            Self::Dropped => "dropped",
            Self::InDoubt => "in_doubt",
            Self::Lying => "lying",
            Self::Contested => "contested",
            Self::Over => "over",
            Self::NotOpen => "not_open",
            Self::GivenBack => "given_back",
            Self::Unsure => "unsure",
        }
    }
}
