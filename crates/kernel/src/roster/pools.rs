//! The pools that sites reserve from, and the doubts that the roster's past casts on their periods.
//!
//! `docs/dev/spec.md` has the rules. All of this follows from what the operator has signed, so
//! every site that reads one view counts by the same figures.

mod limits;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use self::limits::Limits;
use super::{Edit, NodeId, Roster, number_at};
use crate::ids;
use crate::lattice::Seq;
use crate::members::Members;

/// A number that callers give to a span of time. Only a [`Calendar`] says which span.
pub type Period = u64;
pub type Amount = u64;

/// The highest limit or rating: every JSON reader gets this right.
pub const AMOUNT_MAX: Amount = (1 << 53) - 1;
pub const POOLS_MAX: usize = 1024;
const NAME_BYTES_MAX: usize = 32;

/// What the operator says of one pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub name: String,
    /// The most that all sites together are granted in one period.
    pub limit: Amount,
    /// The most that one site is, unless `ratings` has it. A site with a rating of 0 is not in the pool.
    pub rating: Amount,
    /// The rosters and doubts that have the same ones share them.
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub ratings: Arc<BTreeMap<NodeId, Amount>>,
    /// How many periods a site lists.
    pub periods: u16,
}

impl Terms {
    /// Today and tomorrow in quarter hours, also when the clocks go back.
    pub const PERIODS_DEFAULT: u16 = 200;
    pub const PERIODS_MAX: u16 = 400;

    pub fn new(name: &str, limit: Amount, rating: Amount) -> Self {
        let (ratings, periods) = (Arc::default(), Self::PERIODS_DEFAULT);
        Self { name: name.into(), limit, rating, ratings, periods }
    }

    pub fn rating_of(&self, slot: NodeId) -> Amount {
        self.ratings.get(&slot).copied().unwrap_or(self.rating)
    }

    /// Gives each site the rating that it has under this pool's name, if any. That is its own even if it
    /// equals the pool's, which may change.
    pub fn rate<'a>(
        &mut self,
        sites: impl Iterator<Item = (NodeId, &'a BTreeMap<String, Amount>)>,
    ) {
        let given = sites.filter_map(|(slot, ratings)| Some((slot, *ratings.get(&self.name)?)));
        Arc::make_mut(&mut self.ratings).extend(given);
    }

    pub fn lowers_a_rating_of(&self, old: &Self) -> bool {
        let mut rated = old.ratings.keys().chain(self.ratings.keys());
        self.rating < old.rating || rated.any(|slot| self.rating_of(*slot) < old.rating_of(*slot))
    }

    fn raise_ratings_to(&mut self, other: &Self) {
        let rated = self.ratings.keys().chain(other.ratings.keys());
        let higher = rated.map(|it| (*it, self.rating_of(*it).max(other.rating_of(*it))));
        self.ratings = Arc::new(higher.collect());
        self.rating = self.rating.max(other.rating);
    }

    pub fn check(&self) -> Result<(), PoolError> {
        let is_plain = self.name.chars().all(|it| it.is_alphanumeric() || "-_.".contains(it));
        if !is_plain || !(1..=NAME_BYTES_MAX).contains(&self.name.len()) {
            return Err(PoolError::Name(self.name.clone()));
        }
        if self.ratings.values().chain([&self.limit, &self.rating]).any(|it| *it > AMOUNT_MAX) {
            return Err(PoolError::Amount);
        }
        (1..=Self::PERIODS_MAX).contains(&self.periods).then_some(()).ok_or(PoolError::Periods)
    }
}

/// Ties a pool's periods to each site's own clock, on which nothing that is safe rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Calendar {
    /// How long a period lasts. Period 0 began with 1970, in UTC.
    pub seconds: u32,
    /// How many periods are on sale after the present one.
    pub ahead: u32,
}

impl Calendar {
    /// The periods that are on sale so many seconds after 1970.
    pub fn on_sale(self, now: u64) -> RangeInclusive<Period> {
        let present = now / u64::from(self.seconds);
        present..=present.saturating_add(self.ahead.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PoolEdit {
    /// Makes the pool of that name, or replaces its terms.
    Set(Terms),
    /// The operator's word that `period` and all later ones are free of the doubts that roster
    /// number `since` and later ones have cast so far: nothing had been granted for them by then.
    /// It also brings forward the limits that those rosters raised, so sign [`Pool::settling`].
    FreeFrom {
        pool: String,
        period: Period,
        since: u32,
    },
    /// That limit holds from one period to another, both included. This edit and those below need wire
    /// version 9.
    Limit {
        pool: String,
        from: Period,
        until: Period,
        limit: Amount,
    },
    Calendar {
        pool: String,
        calendar: Calendar,
    },
    /// C5: gives the pool its horizon, or raises that. An old pool's first is the operator's last word:
    /// nothing has been granted past it.
    Open {
        pool: String,
        until: Period,
    },
}

impl From<Terms> for Edit {
    fn from(terms: Terms) -> Self {
        Self::Pool(PoolEdit::Set(terms))
    }
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum PoolError {
    #[error(
        "{0:?} is no name for a pool: use up to {NAME_BYTES_MAX} bytes of letters, digits, '-', '_' \
         and '.'"
    )]
    Name(String),
    #[error("a limit or a rating is at most {AMOUNT_MAX}")]
    Amount,
    #[error("a site lists from 1 to {} periods of a pool", Terms::PERIODS_MAX)]
    Periods,
    #[error("a roster has at most {POOLS_MAX} pools")]
    TooMany,
    #[error("there is no pool {0:?}")]
    Unknown(String),
    #[error("pool {0:?} is given twice")]
    Twice(String),
    #[error("a range of periods cannot end before it begins")]
    Range,
    #[error("a period lasts at least a second")]
    Length,
    #[error(
        "the pool's periods last {0} s, and another length would give what is sold new numbers, \
         and free it: make a new pool"
    )]
    OtherLength(u32),
    #[error("the pool is open up to period {0} already, and that can only be raised")]
    Horizon(Period),
    #[error(
        "pool {0:?} has --open-until, so it works out its doubts' ends and takes no --free-from"
    )]
    Word(String),
    #[error(
        "a calendar, --open-until or a limit for a range of periods needs wire version 9, and a fleet \
         that has had one cannot go back to version 8"
    )]
    TooOld,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A restart after a disaster may have lost any claim.
    Disaster,
    /// The slot's key was replaced or retired, and a thief may have lowered its claims before that.
    Key(NodeId),
    /// This limit was raised, and may be the one that holds.
    Limit(Amount),
    /// One of these ratings was lowered, and its site may have been granted all of it.
    Ratings(Terms),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub cause: Cause,
    /// The number of the roster that cast it.
    pub roster: u32,
    /// It is on every period below this one, or on all until the operator names one.
    pub free_from: Option<Period>,
}

impl Doubt {
    pub fn is_on(&self, period: Period) -> bool {
        self.free_from.is_none_or(|first| period < first)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pool {
    /// Claims name it by this. A pool is never removed.
    pub number: u16,
    pub terms: Terms,
    pub doubts: Vec<Doubt>,
    pub calendar: Option<Calendar>,
    /// C5: its horizon. No later period has ever been granted, or is now.
    pub open_until: Option<Period>,
    limits: Limits,
    /// It has each site's highest rating so far, which a call looks up for every site.
    highest: Terms,
}

impl Pool {
    /// The highest rating that the site has ever had.
    pub fn highest_rating(&self, slot: NodeId) -> Amount {
        self.highest.rating_of(slot)
    }

    /// The sites that are in the pool or have been, of a roster with that many slots.
    pub fn sites(&self, slots: usize) -> impl Iterator<Item = NodeId> {
        (0..slots as NodeId).filter(|slot| self.highest_rating(*slot) > 0)
    }

    /// C5: in a pool with a horizon, a doubt is on just the periods that are open.
    fn first_unopened(&self) -> Option<Period> {
        self.open_until.and_then(|until| until.checked_add(1))
    }

    fn doubt(&mut self, roster: u32, cause: Cause) {
        self.doubts.push(Doubt { cause, roster, free_from: self.first_unopened() });
    }

    pub fn doubts_on(&self, period: Period) -> impl Iterator<Item = &Cause> {
        self.doubts.iter().filter(move |it| it.is_on(period)).map(|doubt| &doubt.cause)
    }

    /// The lowest limit that may hold in the period.
    pub fn limit_in(&self, period: Period) -> Amount {
        self.limits.limit_in(period)
    }

    /// The periods that ranges have, in order, with their limits.
    pub fn range_limits(&self) -> Vec<(RangeInclusive<Period>, Amount)> {
        self.limits
            .spans(|period| self.limits.has_range_with(period).then(|| self.limit_in(period)))
    }

    /// The ranges of periods whose limit is not that of the terms, in order.
    pub fn other_limits(&self) -> Vec<(RangeInclusive<Period>, Amount)> {
        let mut spans = self.limits.spans(|period| Some(self.limit_in(period)));
        spans.retain(|(_, limit)| *limit != self.terms.limit);
        spans
    }

    /// The earlier limits that still hold, in rising order, each with the period in which it ends.
    pub fn timetable(&self) -> Vec<(Amount, Option<Period>)> {
        self.limits.timetable()
    }

    /// The edits that give the pool these terms.
    ///
    /// Release 0.5.0 takes a cut to cap a range only if it goes below the limit that the pool had when
    /// the range was signed. So each range that is older than a rise is signed again first, and the cut holds at every node.
    pub fn setting(&self, terms: Terms) -> Vec<PoolEdit> {
        let again = self.limits.ranges_older_than_a_rise(terms.limit).into_iter();
        let again = again.filter(|_| terms.limit < self.terms.limit).map(|(periods, limit)| {
            let (pool, (from, until)) = (terms.name.clone(), periods.into_inner());
            PoolEdit::Limit { pool, from, until, limit }
        });
        again.chain([PoolEdit::Set(terms.clone())]).collect()
    }

    /// C5: the edits that free `period` and all later ones of the doubts on past grants from roster
    /// number `since` on, and leave every period's limit as it is. They go into one change, and `next`
    /// is the number of the first roster that this pool has not seen.
    ///
    /// A word that reaches back to a doubt also ends each limit that was raised since. Those are raised
    /// again behind it, so that every release reads the same limits from the change. Such a change must
    /// cast no doubt of its own.
    pub fn settling(&self, period: Period, since: u32, next: u32) -> Vec<PoolEdit> {
        let word =
            |period, since| PoolEdit::FreeFrom { pool: self.terms.name.clone(), period, since };
        let open = self.doubts.iter().filter(|it| it.roster >= since && it.is_on(period));
        let (limits, doubts): (Vec<_>, Vec<_>) =
            open.partition(|it| matches!(it.cause, Cause::Limit(_)));
        let since = doubts.first().map_or(next, |it| it.roster);
        let mut edits = vec![word(period, since)];
        if limits.iter().any(|it| it.roster >= since) {
            let set = |limit| PoolEdit::Set(Terms { limit, ..self.terms.clone() });
            let mut ahead = self.timetable();
            ahead.retain(|(_, end)| end.is_none_or(|end| period < end));
            let top = ahead.iter().map(|(limit, _)| limit + 1).fold(self.terms.limit, Amount::max);
            if top > self.terms.limit {
                // The present limit was lowered, and must not become a step that outlasts it.
                edits.extend([set(top), word(0, next)]);
            }
            for (limit, end) in ahead {
                edits.extend([set(limit), set(top)]);
                edits.extend(end.map(|end| word(end, next)));
            }
            edits.push(set(self.terms.limit));
        }
        edits
    }
}

/// Some pools' limits from before a change, by the pools' numbers.
pub(super) struct EarlierLimits(Vec<(u16, Limits)>);

#[derive(Clone, Debug, Default)]
pub struct Pools {
    all: Vec<Pool>,
    /// For each slot that has lost a key, the number of the first roster without that key.
    key_ends: BTreeMap<NodeId, u32>,
}

impl Pools {
    pub fn all(&self) -> &[Pool] {
        &self.all
    }

    pub fn names(&self) -> Vec<&str> {
        self.all.iter().map(|pool| pool.terms.name.as_str()).collect()
    }

    pub fn named(&self, name: &str) -> Option<&Pool> {
        self.all.iter().find(|pool| pool.terms.name == name)
    }

    pub fn numbered(&self, number: u16) -> Option<&Pool> {
        self.all.get(usize::from(number))
    }

    /// The pools that the site is in, or has been.
    pub fn of(&self, slot: NodeId) -> impl Iterator<Item = &Pool> {
        self.all.iter().filter(move |pool| pool.highest_rating(slot) > 0)
    }

    /// The sites that are in any pool or have been, of a roster with that many slots.
    pub(super) fn sellers(&self, slots: usize) -> Members {
        let mut sellers = Members::default();
        for pool in &self.all {
            let rated = pool.highest.ratings.iter().filter(|(_, rating)| **rating > 0);
            match pool.highest.rating {
                0 => sellers.extend(rated.map(|(slot, _)| *slot)),
                _ => sellers.extend(pool.sites(slots)),
            }
        }
        sellers
    }

    /// Whether the slot's entry at `seq` was signed by a key that has been replaced or retired.
    pub fn is_of_earlier_key(&self, slot: NodeId, seq: Seq) -> bool {
        self.key_ends.get(&slot).is_some_and(|end| number_at(seq) < *end)
    }

    /// H13: a release of wire version 8 cannot read a history that has the later kinds of edit.
    pub(super) fn check_version(&self, version: u16) -> Result<(), PoolError> {
        let is_new =
            |it: &Pool| it.limits.has_ranges() || it.calendar.is_some() || it.open_until.is_some();
        if self.all.iter().any(is_new) && version <= super::FIRST_WIRE_VERSION {
            Err(PoolError::TooOld)
        } else {
            Ok(())
        }
    }

    /// C5: the roster with that number casts this doubt on every pool that it can concern.
    pub(super) fn doubt(&mut self, roster: u32, cause: &Cause) {
        if let Cause::Key(slot) = cause {
            self.key_ends.insert(*slot, roster);
        }
        let concerns =
            |pool: &Pool| !matches!(cause, Cause::Key(slot) if pool.highest_rating(*slot) == 0);
        for pool in self.all.iter_mut().filter(|pool| concerns(pool)) {
            pool.doubt(roster, cause.clone());
        }
    }

    /// The limits of each pool that these edits may repeat some of, for [`Pools::undo_repetitions`].
    pub(super) fn limits_before(&self, edits: &[Edit]) -> EarlierLimits {
        let named = edits.iter().filter_map(|edit| match edit {
            Edit::Pool(PoolEdit::FreeFrom { pool, .. } | PoolEdit::Limit { pool, .. })
                if edits.len() > 1 =>
            {
                self.named(pool)
            }
            _ => None,
        });
        let pools = BTreeMap::from_iter(named.map(|pool| (pool.number, &pool.limits)));
        EarlierLimits(pools.into_iter().map(|(number, it)| (number, it.clone())).collect())
    }

    /// C9: what [`Pool::settling`] and [`Pool::setting`] have signed again in the change to `roster` is no news.
    pub(super) fn undo_repetitions(&mut self, roster: u32, before: EarlierLimits) {
        for (number, limits) in before.0 {
            self.all[usize::from(number)].limits.undo_repetition(limits, roster);
        }
    }

    pub(super) fn edit(&mut self, roster: u32, edit: &PoolEdit) -> Result<(), PoolError> {
        let (PoolEdit::Set(Terms { name, .. })
        | PoolEdit::FreeFrom { pool: name, .. }
        | PoolEdit::Limit { pool: name, .. }
        | PoolEdit::Calendar { pool: name, .. }
        | PoolEdit::Open { pool: name, .. }) = edit;
        let count = self.all.len();
        match (edit, self.all.iter_mut().find(|pool| pool.terms.name == *name)) {
            (PoolEdit::Set(_), None) if count == POOLS_MAX => return Err(PoolError::TooMany),
            (PoolEdit::Set(terms), None) => {
                terms.check()?;
                let (terms, highest) = (terms.clone(), terms.clone());
                let (doubts, calendar, open_until) = Default::default();
                let limits = Limits::new(terms.limit);
                self.all.push(Pool {
                    number: count as u16,
                    terms,
                    doubts,
                    calendar,
                    open_until,
                    limits,
                    highest,
                });
            }
            (PoolEdit::Set(_), Some(_)) if roster == 0 => {
                return Err(PoolError::Twice(name.clone()));
            }
            (PoolEdit::Set(terms), Some(pool)) => {
                terms.check()?;
                pool.highest.raise_ratings_to(terms);
                pool.limits.set(terms.limit, roster, pool.first_unopened());
                let old = std::mem::replace(&mut pool.terms, terms.clone());
                let is_lowered = terms.lowers_a_rating_of(&old);
                let limit = (old.limit < terms.limit).then_some(Cause::Limit(old.limit));
                let causes = limit.into_iter().chain(is_lowered.then_some(Cause::Ratings(old)));
                causes.for_each(|cause| pool.doubt(roster, cause));
            }
            (_, None) => return Err(PoolError::Unknown(name.clone())),
            (&PoolEdit::Limit { from, until, limit, .. }, Some(pool)) => {
                (from <= until).then_some(()).ok_or(PoolError::Range)?;
                (limit <= AMOUNT_MAX).then_some(()).ok_or(PoolError::Amount)?;
                pool.limits.set_range(from..=until, limit);
            }
            (&PoolEdit::Calendar { calendar, .. }, Some(pool)) => {
                if let Some(old) = pool.calendar.filter(|old| old.seconds != calendar.seconds) {
                    return Err(PoolError::OtherLength(old.seconds));
                }
                pool.calendar =
                    Some((calendar.seconds > 0).then_some(calendar).ok_or(PoolError::Length)?);
            }
            (&PoolEdit::Open { until, .. }, Some(pool)) => {
                if let Some(old) = pool.open_until.replace(until).filter(|old| until < *old) {
                    return Err(PoolError::Horizon(old));
                }
                // A restart can so allow for a horizon that it is not sure came into force.
                let is_restart = |it: &Doubt| it.roster == roster && it.cause == Cause::Disaster;
                let open =
                    pool.doubts.iter_mut().filter(|it| it.free_from.is_none() || is_restart(it));
                open.for_each(|doubt| doubt.free_from = until.checked_add(1));
                pool.limits.end_unended(until.checked_add(1));
            }
            (PoolEdit::FreeFrom { .. }, Some(pool)) if pool.open_until.is_some() => {
                return Err(PoolError::Word(name.clone()));
            }
            (PoolEdit::FreeFrom { period, since, .. }, Some(pool)) => {
                for doubt in pool.doubts.iter_mut().filter(|doubt| doubt.roster >= *since) {
                    doubt.free_from = Some(doubt.free_from.map_or(*period, |it| it.min(*period)));
                }
                pool.limits.bring_forward(*period, *since);
            }
        }
        Ok(())
    }
}

impl Roster {
    pub fn pools(&self) -> &Pools {
        &self.edition.pools
    }
}
