//! The amounts that a bid names: for each of its legs, a pool and a range of periods.

use std::sync::Arc;

use stillframe_kernel::roster::pools::AMOUNT_MAX;

use stillframe_kernel::crypto::hash_of;

use crate::{Amount, Period};

/// The most legs of one bid.
pub const LEGS_MAX: usize = 256;
/// The most periods of one bid, in all its legs together.
pub const BID_PERIODS_MAX: usize = 4096;

/// One period of the pool with that number.
pub type Place = (u16, Period);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leg {
    pub pool: u16,
    pub from: Period,
    /// One for each period from `from` on. A 0 claims nothing.
    pub amounts: Vec<Amount>,
}

impl Leg {
    /// `None` if it has no period, or runs past the last.
    fn checked_last(&self) -> Option<Period> {
        self.from.checked_add((self.amounts.len() as Period).checked_sub(1)?)
    }

    pub(crate) fn last(&self) -> Period {
        self.checked_last().unwrap_or(self.from)
    }

    pub(crate) fn at(&self, (pool, period): Place) -> Option<Amount> {
        let offset = period.checked_sub(self.from).filter(|_| pool == self.pool)?;
        self.amounts.get(usize::try_from(offset).ok()?).copied()
    }

    fn places(&self) -> impl Iterator<Item = (Place, Amount)> {
        (self.from..=self.last()).zip(&self.amounts).map(|(at, it)| ((self.pool, at), *it))
    }
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum LegError {
    #[error("a bid has at most {LEGS_MAX} legs, with {BID_PERIODS_MAX} periods in all")]
    TooLong,
    #[error("each leg needs at least one amount, and must end below period 2^64")]
    Range,
    #[error("an amount is at most {AMOUNT_MAX}")]
    Amount,
    #[error("two legs name period {0} of one pool: add their amounts")]
    Overlap(Period),
}

/// In the caller's order. No two share a place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Legs(Arc<[Leg]>);

impl Legs {
    pub fn new(legs: Vec<Leg>) -> Result<Self, LegError> {
        let legs = Self(legs.into());
        if legs.0.len() > LEGS_MAX || legs.periods() > BID_PERIODS_MAX {
            return Err(LegError::TooLong);
        }
        if legs.iter().any(|leg| leg.checked_last().is_none()) {
            return Err(LegError::Range);
        }
        if legs.places().any(|(_, amount)| amount > AMOUNT_MAX) {
            return Err(LegError::Amount);
        }
        let mut ranges = Vec::from_iter(legs.iter().map(|it| (it.pool, it.from, it.last())));
        ranges.sort_unstable();
        match ranges.windows(2).find(|it| it[0].0 == it[1].0 && it[1].1 <= it[0].2) {
            Some(pair) => Err(LegError::Overlap(pair[1].1)),
            None => Ok(legs),
        }
    }

    pub fn one((pool, from): Place, amount: Amount) -> Self {
        Self([Leg { pool, from, amounts: vec![amount] }].into())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.0.iter()
    }

    /// How many amounts it has, with those of 0.
    pub(crate) fn periods(&self) -> usize {
        self.iter().map(|leg| leg.amounts.len()).sum()
    }

    /// Each of its places with the amount, even if that is 0.
    pub fn places(&self) -> impl Iterator<Item = (Place, Amount)> {
        self.iter().flat_map(Leg::places)
    }

    /// Its first and its last period, in any pool.
    pub(crate) fn extent(&self) -> Option<(Period, Period)> {
        self.iter().map(|it| (it.from, it.last())).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// The places in which it holds anything, in order.
    pub fn held(&self) -> Vec<(Place, Amount)> {
        let mut held = Vec::from_iter(self.places().filter(|(_, amount)| *amount > 0));
        held.sort_unstable();
        held
    }

    pub fn is_nothing(&self) -> bool {
        self.places().all(|(_, amount)| amount == 0)
    }

    /// Whether both hold the same, however they are cut into legs.
    pub fn holds_same(&self, other: &Self) -> bool {
        self == other || self.held() == other.held()
    }

    pub fn at(&self, place: Place) -> Option<Amount> {
        self.iter().find_map(|leg| leg.at(place))
    }

    /// Tells a caller's other amounts from these. It need not stop a liar.
    pub(crate) fn fingerprint(&self) -> u32 {
        let hash = hash_of("legs", &self.held()).0;
        u32::from_le_bytes(std::array::from_fn(|at| hash[at]))
    }

    pub fn total(&self) -> Amount {
        sum(self.places().map(|(_, amount)| amount))
    }

    /// The same ranges, with no more than `keep` allows.
    pub fn lowered(&self, keep: &Keep) -> Self {
        self.changed(|place, amount| amount.min(keep.at(place)))
    }

    /// The parts of its legs that have only places which `stay`.
    pub(crate) fn cut(&self, stay: impl Fn(Place) -> bool) -> Vec<Leg> {
        let mut parts = Vec::<Leg>::new();
        for leg in self.iter() {
            let mut follows = false;
            for ((pool, from), amount) in leg.places() {
                let stays = stay((pool, from));
                match parts.last_mut().filter(|_| follows) {
                    _ if !stays => {}
                    Some(part) => part.amounts.push(amount),
                    None => parts.push(Leg { pool, from, amounts: vec![amount] }),
                }
                follows = stays;
            }
        }
        parts
    }

    /// The same ranges, with other amounts.
    pub(crate) fn changed(&self, change: impl Fn(Place, Amount) -> Amount) -> Self {
        let amounts = |leg: &Leg| leg.places().map(|(place, it)| change(place, it)).collect();
        Self(self.iter().map(|leg| Leg { amounts: amounts(leg), ..*leg }).collect())
    }
}

/// The most that stays of a bid. It names what stays and not what goes, so that a repeat frees no more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keep {
    pub legs: Legs,
    /// In each period that `legs` does not name.
    pub elsewhere: Amount,
}

impl Keep {
    pub fn everywhere(amount: Amount) -> Self {
        Self { legs: Legs::default(), elsewhere: amount }
    }

    pub fn at(&self, place: Place) -> Amount {
        self.legs.at(place).unwrap_or(self.elsewhere)
    }

    /// Whether it says anything of the reservation in that place. It always does of a bid, which has none.
    pub(crate) fn concerns(&self, place: Option<Place>) -> bool {
        place.is_none_or(|place| self.at(place) < Amount::MAX)
    }
}

/// A liar's amounts can be any.
pub(crate) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(0, Amount::saturating_add)
}
