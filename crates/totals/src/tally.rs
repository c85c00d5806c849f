//! Adds up view after view, and remembers each slot's number until the slot changes.
//!
//! Only parsed numbers are kept. Every sum begins from zero, so no error can build up in it.

use std::collections::HashMap;

use crate::{Decimal, Exclusion, Pointer, Sum, Totals};

/// The sum of this many numbers cannot overflow.
pub const SLOTS_MAX: usize = 1 << 20;
const _: () = assert!(Decimal::TERM_LIMIT.0.checked_mul(SLOTS_MAX as i128).is_some());

/// What to add up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Formula {
    pub field: Pointer,
    /// A lower number is not added.
    pub min: Option<Decimal>,
    /// A higher number is not added.
    pub max: Option<Decimal>,
    /// The label that puts sites into groups.
    pub by: Option<String>,
    /// The label that gives each site a bound of its own, which holds on both sides of zero.
    pub bound_by: Option<String>,
}

/// One slot of a view.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// Below [`SLOTS_MAX`].
    pub slot: u32,
    /// It must differ whenever the slot's value does, as the seq with the start of the digest does.
    pub version: (u64, u64),
    /// A reason not to read the value, such as a mark or its age.
    pub excluded: Option<Exclusion>,
}

/// A slot's number at one version, or the reason why it is not added.
#[derive(Clone, Copy)]
pub struct Parsed {
    version: (u64, u64),
    term: Result<Decimal, Exclusion>,
}

/// It takes 48 bytes a slot, 4 more with `by`, and 32 more with `bound_by`.
pub struct Tally {
    formula: Formula,
    parsed: Vec<Option<Parsed>>,
    group_names: Vec<String>,
    /// For each slot, 0 or 1 + its group's place in `group_names`.
    groups: Vec<u32>,
    bounds: Vec<Option<Decimal>>,
}

impl Tally {
    pub fn new(formula: Formula) -> Self {
        Self { formula, parsed: vec![], group_names: vec![], groups: vec![], bounds: vec![] }
    }

    /// Call this at first, and whenever the roster has changed. `label` gives a slot's label by its heading.
    pub fn set_labels<'a>(&mut self, slots: u32, label: impl Fn(u32, &str) -> Option<&'a str>) {
        let column = |heading| (0..slots).map(|slot| label(slot, heading)).collect::<Vec<_>>();
        if let Some(by) = &self.formula.by {
            let (mut numbers, mut names) = (HashMap::new(), Vec::new());
            let mut number = |name: &'a str| {
                *numbers.entry(name).or_insert_with(|| {
                    names.push(name.to_owned());
                    names.len() as u32
                })
            };
            self.groups = column(by).into_iter().map(|name| name.map_or(0, &mut number)).collect();
            self.group_names = names;
        }
        if let Some(bound_by) = &self.formula.bound_by {
            let bound = |text: Option<&str>| Decimal::parse(text?).filter(|bound| bound.0 >= 0);
            self.bounds = column(bound_by).into_iter().map(bound).collect();
            self.parsed.clear();
        }
    }

    /// Adds up `slots`, which come in rising order. `value` gives a slot's value, if it has one. It
    /// is called only for slots that have changed since they were last read.
    pub fn add_up<'a>(
        &mut self,
        round: u64,
        slots: impl IntoIterator<Item = Slot>,
        mut value: impl FnMut(u32) -> Option<&'a [u8]>,
    ) -> Totals {
        let is_grouped = self.formula.by.is_some();
        let (mut all, mut sums) =
            (Sum::default(), vec![Sum::default(); 1 + self.group_names.len()]);
        for shown @ Slot { slot, .. } in slots {
            let at = slot as usize;
            assert!(at < SLOTS_MAX, "no roster has slot {slot}");
            let term = self.known_term(&shown).unwrap_or_else(|| {
                let parsed = self.parse(&shown, value(slot));
                self.remember(slot, parsed);
                parsed.term
            });
            all.take(slot, term);
            if is_grouped {
                sums[self.groups.get(at).map_or(0, |it| *it as usize)].take(slot, term);
            }
        }
        let mut sums = sums.into_iter().map(|sum| Some(sum).filter(|it| *it != Sum::default()));
        let ungrouped = sums.next().flatten();
        let groups = self.group_names.iter().zip(sums).flat_map(|(name, sum)| Some((name, sum?)));
        let groups = is_grouped.then(|| groups.map(|(name, sum)| (name.clone(), sum)).collect());
        Totals { round, all, groups, ungrouped }
    }

    /// Whether [`Tally::add_up`] would read the slot's value. Other threads can [`Tally::parse`] it first.
    pub fn would_read(&self, slot: &Slot) -> bool {
        self.known_term(slot).is_none()
    }

    pub fn parse(&self, slot: &Slot, value: Option<&[u8]>) -> Parsed {
        Parsed { version: slot.version, term: self.term(slot.slot as usize, value) }
    }

    /// The labels must not have been set since it was `parsed`.
    pub fn remember(&mut self, slot: u32, parsed: Parsed) {
        let at = slot as usize;
        self.parsed.resize(self.parsed.len().max(at + 1), None);
        self.parsed[at] = Some(parsed);
    }

    #[inline]
    fn known_term(&self, slot: &Slot) -> Option<Result<Decimal, Exclusion>> {
        match (slot.excluded, self.parsed.get(slot.slot as usize)) {
            (Some(reason), _) => Some(Err(reason)),
            (None, Some(Some(known))) if known.version == slot.version => Some(known.term),
            (None, _) => None,
        }
    }

    fn term(&self, slot: usize, value: Option<&[u8]>) -> Result<Decimal, Exclusion> {
        let Formula { field, min, max, bound_by, .. } = &self.formula;
        let number =
            field.number_in(value.ok_or(Exclusion::Unwritten)?).ok_or(Exclusion::Invalid)?;
        let own = bound_by.as_ref().map(|_| self.bounds.get(slot).copied().flatten());
        let own = own.map(|bound| bound.ok_or(Exclusion::Unbounded)).transpose()?;
        if min.iter().any(|min| number < *min) || own.is_some_and(|bound| number.0 < -bound.0) {
            return Err(Exclusion::TooLow);
        }
        if max.iter().chain(&own).any(|max| number > *max) {
            return Err(Exclusion::TooHigh);
        }
        Ok(number)
    }
}
