//! Periods that are set aside so that a full list can take undecided claims (C6).
//!
//! They count as dropped meanwhile, so nothing changes in them. If those claims are not granted, they
//! are listed again, and so are the claims that were merged.

use std::collections::{BTreeMap, BTreeSet};

use crate::claims::{CLAIMS_A_PERIOD_MAX, Claim, Claims, Page};
use crate::dropped::Dropped;
use crate::room::{Room, decided};
use crate::{Name, Period};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shelf {
    /// Each page with its pool. The last to leave is the first to return.
    pages: Vec<(u16, Page)>,
    /// Claims that have been added to their pages' sums.
    merged: Vec<(Name, Claim)>,
    /// By pool.
    spans: BTreeMap<u16, Spans>,
}

/// Spans are joined to make room, and then cover unclaimed periods too. This is how to part them again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Spans {
    before: Dropped,
    after: Dropped,
    /// Every period that had a page then. No other that `after` covers can get one.
    listed: BTreeSet<Period>,
}

impl Shelf {
    /// Keeps this key's pages that `after` has dropped, and its claims that were merged.
    pub fn keep(&mut self, before: &Claims, after: &Claims) {
        for (&pool, book) in &before.0 {
            for page @ &Page { period, .. } in &book.pages[book.of_earlier_key..] {
                if after.has_dropped(pool, period) {
                    self.pages.push((pool, page.clone()));
                } else if let Some(left) = after.page(pool, period).filter(|it| *it != page) {
                    let merged = page.claims.iter().filter(|it| !left.claims.contains(it));
                    self.merged.extend(merged.map(|it| (Name { pool, period, tag: it.tag }, *it)));
                }
            }
            let Some(new) = after.0.get(&pool).filter(|it| it.dropped != book.dropped) else {
                continue;
            };
            let earlier = self.spans.remove(&pool).filter(|it| it.after == book.dropped);
            let mut spans =
                earlier.unwrap_or(Spans { before: book.dropped.clone(), ..Spans::default() });
            spans.after = new.dropped.clone();
            spans.listed.extend(book.pages.iter().chain(&new.pages).map(|it| it.period));
            self.spans.insert(pool, spans);
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.pages.iter().any(|(pool, page)| (*pool, page.period) == (name.pool, name.period))
            || self.merged.iter().any(|(it, _)| *it == name)
    }

    /// The claim was withdrawn, and its period is left with none.
    pub fn note_unclaimed(&mut self, name: Name) {
        self.spans.entry(name.pool).and_modify(|it| _ = it.listed.remove(&name.period));
    }

    /// Lists again what has room, and says whether anything had. It gives up the rest, once that would
    /// not fit even if all undecided claims were refused.
    pub fn put_back(&mut self, claims: &mut Claims, room: &Room, is_idle: bool) -> bool {
        self.spans
            .retain(|pool, spans| claims.0.get(pool).is_some_and(|it| it.dropped == spans.after));
        let (fits, mut is_changed) = (|it: &Claims| room.has_half_its_spare(it), false);
        while let Some(more) = self.with_next(claims) {
            if !(fits(&more) || is_idle && fits(&self.parted(&more))) {
                if !fits(&decided(&self.parted(&more))) {
                    (self.pages, self.merged) = Default::default();
                }
                break;
            }
            (*claims, is_changed) = (more, true);
            if self.pages.pop().is_none() {
                self.merged.pop();
            }
        }
        if (is_idle || self.pages.is_empty())
            && !self.spans.is_empty()
            && let Some(parted) = Some(self.parted(claims)).filter(fits)
        {
            (*claims, self.spans, is_changed) = (parted, BTreeMap::new(), true);
        }
        if is_idle {
            *self = Self::default();
        }
        is_changed
    }

    /// `claims` and the next to return, which is a page if there is one.
    fn with_next(&self, claims: &Claims) -> Option<Claims> {
        if let Some((pool, page)) = self.pages.last() {
            let mut more = claims.clone();
            let book = more.0.entry(*pool).or_default();
            book.pages.insert(book.of_earlier_key, page.clone());
            return Some(more);
        }
        let ((name, claim), mut more) = (*self.merged.last()?, claims.clone());
        // A grant may have dropped its page since.
        if let Some(page) = more.page_mut(name)
            && page.summed >= claim.amount
            && page.claims.len() < CLAIMS_A_PERIOD_MAX
        {
            page.summed -= claim.amount;
            page.claims.insert(0, claim);
        }
        Some(more)
    }

    /// `claims` with their spans as before, but for the periods that are still without their pages.
    fn parted(&self, claims: &Claims) -> Claims {
        let mut parted = claims.clone();
        for (&pool, spans) in &self.spans {
            let book = parted.0.entry(pool).or_default();
            book.dropped = spans.before.clone();
            // C4: a period that has lost its page must still count in full.
            let gone = spans.listed.iter().filter(|it| claims.has_dropped(pool, **it));
            gone.for_each(|period| book.drop_period(*period));
        }
        parted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::claims::Stage;

    const ROOM: Room = Room { bytes: 2048, is_awaited: &|_| false };

    fn name(at: Period) -> Name {
        Name { pool: 0, period: 1_800_000_000 + 900 * at, tag: [0; 8] }
    }

    fn add(claims: &mut Claims, at: Period, stage: Stage, is_repeatable: bool) {
        claims.own_page(name(at)).claims.push(Claim {
            tag: [0; 8],
            amount: 5,
            stage,
            is_repeatable,
        });
    }

    /// A light site's full list, and the same with half of it set aside.
    fn halved(is_repeatable: bool) -> (Claims, Claims, Shelf) {
        let (mut full, mut shelf) = (Claims::default(), Shelf::default());
        (0..107).for_each(|at| add(&mut full, at * at, Stage::Granted, is_repeatable));
        let aside = Room { bytes: 1000, ..ROOM }.spared(&full, name(20_000)).unwrap();
        shelf.keep(&full, &aside);
        (full, aside, shelf)
    }

    #[test]
    fn all_returns_that_was_dropped_or_merged_for_claims_that_are_refused() {
        for is_repeatable in [true, false] {
            let (full, mut aside, mut shelf) = halved(is_repeatable);
            assert!(shelf.has(name(0)) && shelf.put_back(&mut aside, &ROOM, true));
            assert!(aside == full);
        }
    }

    #[test]
    fn a_busy_site_gives_up_what_grants_have_left_no_room_for() {
        for (stage, is_kept) in [(Stage::Granted, false), (Stage::Asked(1), true)] {
            let (_, mut aside, mut shelf) = halved(true);
            (20_000..20_030).for_each(|at| add(&mut aside, at, stage, true));
            shelf.put_back(&mut aside, &ROOM, false);
            assert_eq!(shelf.has(name(0)), is_kept);
        }
    }
}
