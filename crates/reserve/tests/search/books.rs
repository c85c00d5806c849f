//! Plain books that forget nothing. They hold only what callers sent and were told, and judge each answer.

use std::collections::BTreeMap;

use stillframe_kernel::NodeId;
use stillframe_reserve::{Amount, Holding, Keep, Leg, Legs, Period, Remainder, Standing};

pub type Amounts = BTreeMap<Period, Amount>;

pub fn amounts<'a>(legs: impl IntoIterator<Item = &'a Leg>) -> Amounts {
    legs.into_iter().flat_map(|leg| (leg.from..).zip(leg.amounts.iter().copied())).collect()
}

/// A bid or a reservation, in the first pool. All its calls ask for the same.
pub struct Claim {
    pub site: NodeId,
    pub id: String,
    /// That of a reservation.
    pub period: Option<Period>,
    pub legs: Legs,
    /// Its site has let it be sold.
    pub was_granted: bool,
    /// A disaster or a new key has come since it was made.
    pub is_shaken: bool,
    /// The lives of its site's process in which it was made, and first given back.
    pub made_in: u32,
    pub given_back_in: Option<u32>,
    /// The give-backs that may have had an effect, by their calls, each with the first period that it may lower.
    pub sent: BTreeMap<u64, (Keep, Period)>,
    /// What the give-backs that were answered have left at most.
    pub most: Amounts,
    /// What a program with no disk would sell now, by all that its site has told it.
    pub for_sale: Amounts,
}

impl std::fmt::Display for Claim {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { site, period, legs, is_shaken, sent, .. } = self;
        let id = self.id.trim_end_matches('-');
        write!(
            out,
            "{id} at {site}, {period:?}, {legs:?}, shaken: {is_shaken}, given back: {sent:?}"
        )
    }
}

impl Claim {
    pub fn new(site: NodeId, id: String, period: Option<Period>, legs: Legs) -> Self {
        let (most, sent, for_sale) = (amounts(legs.iter()), BTreeMap::new(), Amounts::new());
        let (was_granted, is_shaken, given_back_in) = (false, false, None);
        Self {
            site,
            id,
            period,
            legs,
            made_in: 0,
            was_granted,
            is_shaken,
            given_back_in,
            sent,
            most,
            for_sale,
        }
    }

    pub fn asked(&self, period: Period) -> Amount {
        self.legs.at((0, period)).unwrap_or(0)
    }

    /// What it surely holds.
    pub fn least(&self, period: Period) -> Amount {
        let sent = self.sent.values().filter(|(_, first)| period >= *first);
        let left = sent.map(|(keep, _)| keep.at((0, period))).fold(self.asked(period), Amount::min);
        if self.was_granted { left } else { 0 }
    }

    pub fn most(&self, period: Period) -> Amount {
        if self.is_shaken {
            self.asked(period)
        } else {
            self.most.get(&period).copied().unwrap_or(0)
        }
    }

    /// `most` gives the upper bounds. Each amount that a site tells of the claim lies within its bounds.
    pub fn check_amounts(&self, told: &Amounts, most: impl Fn(Period) -> Amount) {
        for (&period, &amount) in told {
            let bounds = self.least(period)..=most(period);
            assert!(
                bounds.contains(&amount),
                "{amount} is told of period {period}, not {bounds:?}: {self}"
            );
        }
    }

    /// Its site lists it so, or not at all. Periods from `open` on cannot have been dropped.
    pub fn check_holding(&mut self, holding: Option<&Holding>, open: Period) {
        let told = amounts(holding.iter().flat_map(|it| &it.legs));
        self.check_amounts(&told, |period| self.most(period));
        if !self.is_shaken {
            let lacks = |period: &&Period| **period >= open && !told.contains_key(period);
            let lost = self.most.keys().filter(lacks).find(|it| self.least(**it) > 0);
            assert_eq!(lost, None, "the list lacks a grant for an open period: {self}");
        }
        match holding.map(|it| it.standing) {
            Some(Standing::Unsure) | None => {}
            Some(standing) => {
                let is_whole = told.iter().all(|(period, it)| *it == self.asked(*period));
                assert!(is_whole || standing == Standing::Kept, "a part is called the whole grant");
                // It may have been granted to a caller who had gone, and a give-back may have cancelled it since.
                self.for_sale.extend(told);
            }
        }
    }

    /// A give-back has had that answer. It could lower the periods from `first` on, and found `before` at most.
    pub fn check_remainder(
        &mut self,
        rest: &Remainder,
        keep: &Keep,
        first: Period,
        before: &Amounts,
    ) {
        let mut told = amounts(&rest.legs);
        told.retain(|period, _| self.period.is_none_or(|it| it == *period));
        let left = |period| if period >= first { keep.at((0, period)) } else { Amount::MAX };
        let was = |period| if self.is_shaken { self.asked(period) } else { before[&period] };
        self.check_amounts(&told, |period| left(period).min(was(period)));
        // A reservation that it does not name may have been granted only after it.
        if !rest.is_partial && self.period.is_none_or(|it| keep.at((0, it)) < Amount::MAX) {
            let lacks = |period: &&Period| !told.contains_key(period) && self.least(**period) > 0;
            assert_eq!(
                self.most.keys().find(lacks),
                None,
                "what stays is left out, with no word: {self}"
            );
        }
        for (period, most) in &mut self.most {
            // An answer that does not know a period promises nothing there.
            if told.contains_key(period) || !rest.is_partial {
                *most = left(*period).min(*most);
            }
        }
    }
}

/// What the operator last said of each period's limit. A rise may hold only later, so this is the most.
pub struct Limits {
    pub own: Amount,
    /// Each with whether the last change of the pool's own limit was a cut that came after it.
    ranges: BTreeMap<Period, (Amount, bool)>,
}

impl Limits {
    pub fn new(own: Amount) -> Self {
        Self { own, ranges: BTreeMap::new() }
    }

    pub fn set(&mut self, own: Amount) {
        self.ranges.values_mut().for_each(|(_, is_cut)| *is_cut = own < self.own);
        self.own = own;
    }

    pub fn set_in(&mut self, period: Period, limit: Amount) {
        self.ranges.insert(period, (limit, false));
    }

    pub fn at(&self, period: Period) -> Amount {
        match self.ranges.get(&period) {
            None => self.own,
            Some((limit, true)) => self.own.min(*limit),
            Some((limit, false)) => *limit,
        }
    }
}
