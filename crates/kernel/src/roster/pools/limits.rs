//! C9: the limit of each period of a pool, from all that the operator has signed.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Amount, Period};

/// One of the limits that the pool itself has had.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Step {
    limit: Amount,
    /// It holds below this period, or in all. Only a higher limit leaves its forerunner any.
    end: Option<Period>,
    /// The number of the roster that replaced it, by which a word can bring its end forward.
    replaced_by: Option<u32>,
    /// It is a cut that caps the ranges until the pool's limit is back at the one before. The cuts of
    /// release 0.5.0 are not, and the receipts that it gave after them stay valid.
    is_lasting: bool,
}

impl Step {
    fn new(limit: Amount) -> Self {
        Self { limit, end: None, replaced_by: None, is_lasting: false }
    }

    fn holds_in(&self, period: Period) -> bool {
        self.end.is_none_or(|end| period < end)
    }
}

/// A limit for a range of periods.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Range {
    periods: RangeInclusive<Period>,
    limit: Amount,
    /// Which step was the last when it was signed.
    step: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Limits {
    /// In the order of their signing. The last is that of the pool's terms.
    steps: Vec<Step>,
    /// The last that has a period counts there.
    ranges: Vec<Range>,
}

impl Limits {
    pub fn new(limit: Amount) -> Self {
        Self { steps: vec![Step::new(limit)], ranges: Vec::new() }
    }

    /// The lowest limit that may hold in the period.
    ///
    /// A range replaces all that was signed before it. A later step caps it if that is a cut, or has not
    /// yet made up for one.
    pub fn limit_in(&self, period: Period) -> Amount {
        let Some(range) = self.range_with(period) else {
            let holding = self.steps.iter().filter(|it| it.holds_in(period));
            return holding.map(|it| it.limit).fold(Amount::MAX, Amount::min);
        };
        let steps = &self.steps[range.step..];
        let (mut limit, mut whole_from) = (range.limit, steps[0].limit);
        for (before, step) in steps.iter().zip(&steps[1..]) {
            if step.is_lasting {
                whole_from = whole_from.max(before.limit);
            }
            if step.holds_in(period) && step.limit < before.limit.max(whole_from) {
                limit = limit.min(step.limit);
            }
        }
        limit
    }

    fn range_with(&self, period: Period) -> Option<&Range> {
        self.ranges.iter().rfind(|it| it.periods.contains(&period))
    }

    pub fn has_range_with(&self, period: Period) -> bool {
        self.range_with(period).is_some()
    }

    pub fn has_ranges(&self) -> bool {
        !self.ranges.is_empty()
    }

    fn present(&self) -> Amount {
        self.steps[self.steps.len() - 1].limit
    }

    /// The longest spans in which `figure` is the same, in order. It may change only where a range or a step does.
    pub fn spans(
        &self,
        figure: impl Fn(Period) -> Option<Amount>,
    ) -> Vec<(RangeInclusive<Period>, Amount)> {
        let ranges = self.ranges.iter().map(|it| &it.periods);
        let edges = ranges.flat_map(|it| [Some(*it.start()), it.end().checked_add(1)]);
        let steps = self.steps.iter().map(|it| it.end);
        let starts = BTreeSet::from_iter(edges.chain(steps).flatten().chain([0]));
        let mut starts = Vec::from_iter(starts.into_iter().map(|it| (it, figure(it))));
        starts.dedup_by_key(|(_, figure)| *figure);
        let ends = starts.iter().skip(1).map(|(next, _)| next - 1).chain([Period::MAX]);
        let spans = starts.iter().zip(ends);
        spans.filter_map(|((start, figure), end)| Some((*start..=end, (*figure)?))).collect()
    }

    /// Where a range is above `cut` and was signed under a lower limit than the present, each with its present limit.
    pub fn ranges_older_than_a_rise(&self, cut: Amount) -> Vec<(RangeInclusive<Period>, Amount)> {
        let is_missed = |it: &&Range| self.steps[it.step].limit < self.present() && cut < it.limit;
        self.spans(|period| {
            self.range_with(period).filter(is_missed).map(|_| self.limit_in(period))
        })
    }

    /// The earlier steps that are the lowest in any period, in rising order, each with its end.
    pub fn timetable(&self) -> Vec<(Amount, Option<Period>)> {
        let earlier = self.steps.iter().filter(|it| it.replaced_by.is_some() && it.holds_in(0));
        let mut steps = Vec::from_iter(earlier.map(|it| (it.limit, it.end)));
        let end = |step: &(Amount, Option<Period>)| (step.1.is_none(), step.1);
        steps.sort_by_key(|step| (step.0, Reverse(end(step))));
        steps.dedup_by(|higher, lower| end(higher) <= end(lower));
        steps
    }

    /// A lower limit holds at once, and a higher one from the period `from`, if that is known.
    pub fn set(&mut self, limit: Amount, roster: u32, from: Option<Period>) {
        let Some(last) = self.steps.last_mut().filter(|it| it.limit != limit) else { return };
        (last.end, last.replaced_by) =
            (if last.limit < limit { from } else { Some(0) }, Some(roster));
        self.steps.push(Step::new(limit));
    }

    pub fn set_range(&mut self, periods: RangeInclusive<Period>, limit: Amount) {
        self.ranges.push(Range { periods, limit, step: self.steps.len() - 1 });
    }

    /// The limits that roster number `since` and later ones have raised end by `period`.
    pub fn bring_forward(&mut self, period: Period, since: u32) {
        for step in self.steps.iter_mut().filter(|it| it.replaced_by >= Some(since)) {
            step.end = Some(step.end.map_or(period, |end| end.min(period)));
        }
    }

    /// Each limit that was raised with no period gets this end.
    pub fn end_unended(&mut self, end: Option<Period>) {
        let unended =
            self.steps.iter_mut().filter(|it| it.replaced_by.is_some() && it.end.is_none());
        unended.for_each(|step| step.end = end);
    }

    /// Leaves out what the change to `roster` has only signed again. These were the limits `before` it.
    pub fn undo_repetition(&mut self, before: Self, roster: u32) {
        self.undo_repeated_ranges(&before);
        self.undo_repeated_steps(before, roster);
    }

    /// Those ahead of a cut are for nodes of 0.5.0. Taken as news, they would keep an earlier cap for good.
    fn undo_repeated_ranges(&mut self, before: &Self) {
        let added =
            self.ranges[before.ranges.len()..].iter().map(|it| (it.periods.clone(), it.limit));
        let (added, cut) = (Vec::from_iter(added), self.present());
        if let [step] = &mut self.steps[before.steps.len()..]
            && cut < before.present()
            && !added.is_empty()
            && added == before.ranges_older_than_a_rise(cut)
        {
            step.is_lasting = true;
            self.ranges.truncate(before.ranges.len());
        }
    }

    /// Ranges would take a timetable that is signed again for cuts that came after them.
    fn undo_repeated_steps(&mut self, mut before: Self, roster: u32) {
        let outline = |it: &Self| (it.present(), it.timetable(), it.ranges.len());
        if outline(self) == outline(&before) {
            // A later word names the number of the repetition, and must reach the steps that this hides too.
            let timetable = before.timetable();
            for (step, repeated) in before.steps.iter_mut().zip(&self.steps) {
                if step.end != repeated.end || !timetable.contains(&(step.limit, step.end)) {
                    step.replaced_by = step.replaced_by.map(|_| roster);
                }
            }
            *self = before;
        }
    }
}
