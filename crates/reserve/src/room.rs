//! Which claims are merged and which periods are dropped, so that a site's list stays small (C6).
//!
//! No node knows what time a period stands for. But periods rise with time, and one that has just
//! been granted is open, so each choice is made from that one. A wrong choice never oversells.

use std::cmp::Reverse;

use stillframe_kernel::roster::pools::Terms;

use crate::claims::{Book, CLAIMS_A_PERIOD_MAX, Claim, Claims, Page, sum};
use crate::extent::Extent;
use crate::{Name, Period};

/// No market is open further ahead than this many periods.
const REACH: u64 = Terms::PERIODS_MAX as u64;

/// The bytes that a site has for its claims.
pub(crate) struct Room<'a> {
    pub bytes: usize,
    /// Whether a call waits for the claim, which then keeps its place and its period.
    pub is_awaited: &'a dyn Fn(Name) -> bool,
}

impl Room<'_> {
    pub fn holds(&self, claims: &Claims) -> bool {
        claims.0.is_empty() || size(claims) <= self.bytes
    }

    /// Whether a twentieth is left for undecided claims, so that they need push nothing out.
    pub fn has_spare(&self, claims: &Claims) -> bool {
        size(claims) <= self.lasting_bytes()
    }

    /// A period that is listed again has left a span behind, which takes some of the spare room.
    pub fn has_half_its_spare(&self, claims: &Claims) -> bool {
        size(claims) <= self.lasting_bytes().midpoint(self.bytes)
    }

    /// `claims` and one more, if that fits with no period dropped, and its grant could make the spare
    /// room again.
    pub fn with(&self, claims: &Claims, name: Name, claim: Claim) -> Option<Claims> {
        let mut more = claims.clone();
        let page = more.own_page(name);
        (page.claims.len() < CLAIMS_A_PERIOD_MAX || self.sum_one(name.pool, page)).then_some(())?;
        page.claims.push(claim);
        (self.has_spare(&more) || self.holds(&more) && self.spared(&more, name).is_some())
            .then_some(more)
    }

    /// `claims` with their spare room, if that can be made for the sake of the claim `name`.
    pub fn spared(&self, claims: &Claims, name: Name) -> Option<Claims> {
        self.shrunk(claims, name, self.lasting_bytes())
    }

    fn lasting_bytes(&self) -> usize {
        self.bytes - self.bytes / 20
    }

    fn shrunk(&self, claims: &Claims, name: Name, bytes: usize) -> Option<Claims> {
        let mut fewer = claims.clone();
        while size(&fewer) > bytes {
            self.shrink(&mut fewer, Some(name)).then_some(())?;
        }
        Some(fewer)
    }

    /// After the grant of `name`: keeps `periods` periods up to its own, and all later ones.
    pub fn tidy(&self, claims: &mut Claims, name: Name, periods: usize) {
        let mut fewer = claims.clone();
        let book = fewer.0.entry(name.pool).or_default();
        let own = sorted(&book.pages[book.of_earlier_key..]);
        if let Some(first) = own.iter().rev().filter(|it| **it <= name.period).nth(periods - 1) {
            let past = book.pages.iter().filter(|it| it.period < *first);
            for period in sorted(past.filter(|it| self.may_go(name.pool, it))) {
                book.drop_period(period);
            }
        }
        let bytes = self.bytes.min(self.lasting_bytes() + undecided_bytes(&fewer));
        let fewer = self.shrunk(&fewer, name, bytes).unwrap_or(fewer);
        // A span can take more bytes than the period that it stands for.
        if self.holds(&fewer) {
            *claims = fewer;
        }
    }

    /// Makes claims fit that were written with more room, and says whether it could.
    pub fn squeeze(&self, claims: &mut Claims) -> bool {
        while !self.holds(claims) {
            if !self.shrink(claims, None) {
                return false;
            }
        }
        true
    }

    /// Gives up one claim, period or gap between spans, from the book whose lowest period ends first, or
    /// else the largest. An earlier key's go first.
    fn shrink(&self, claims: &mut Claims, wanted: Option<Name>) -> bool {
        let weight = |book: &Book| book.pages.iter().map(|it| it.claims.len() + 1).sum::<usize>();
        let largest = claims.0.values().max_by_key(|it| weight(it)).and_then(Extent::of);
        let age = |book: &Book| Extent::of(book)?.ends_before(largest?).map(Reverse);
        let mut books = Vec::from_iter(claims.0.iter_mut().map(|(pool, book)| {
            (*pool, book, wanted.filter(|it| it.pool == *pool).map(|it| it.period))
        }));
        books.sort_by_cached_key(|(_, book, _)| Reverse((age(book), weight(book))));
        let sum_in = |pool, pages: &mut [Page]| pages.iter_mut().any(|it| self.sum_one(pool, it));
        books.iter_mut().any(|(pool, it, _)| sum_in(*pool, &mut it.pages[..it.of_earlier_key]))
            || books.iter_mut().any(|(pool, it, open)| self.drop_of_earlier_key(*pool, it, *open))
            || books.iter_mut().any(|(pool, it, _)| sum_in(*pool, &mut it.pages))
            || books.iter_mut().any(|(_, it, open)| it.dropped.close_a_step(lowest(it, *open)))
            || books.iter_mut().any(|(pool, it, open)| self.drop_own(*pool, it, *open))
            || books.iter_mut().any(|(pool, it, open)| self.forget_one(*pool, it, *open))
            || {
                books.sort_by_key(|(_, book, _)| Reverse(book.dropped.0.len()));
                // A book's only gap may be the site's future, between its past and a wild period.
                let mut gapped = books.iter_mut().filter(|(_, book, _)| book.dropped.0.len() > 2);
                gapped.any(|(_, it, open)| it.dropped.close_a_gap(&[], lowest(it, *open)))
            }
    }

    /// Adds the oldest claim that no call can repeat or waits for to the page's sum, if there is one.
    fn sum_one(&self, pool: u16, page: &mut Page) -> bool {
        let is_done = |it: &Claim| {
            let name = Name { pool, period: page.period, tag: it.tag };
            !it.is_repeatable && it.since().is_none() && !(self.is_awaited)(name)
        };
        let found = page.claims.iter().position(is_done);
        found.map(|at| page.summed = sum([page.summed, page.claims.remove(at).amount])).is_some()
    }

    fn may_go(&self, pool: u16, Page { period, claims, .. }: &Page) -> bool {
        !claims.iter().any(|it| (self.is_awaited)(Name { pool, period: *period, tag: it.tag }))
    }

    /// C5: that key's past goes first. Its periods far ahead leave no span, which could come to cover
    /// the site's future. Those near at hand do, since they may be sales that no doubt covers.
    fn drop_of_earlier_key(&self, pool: u16, book: &mut Book, open: Option<Period>) -> bool {
        let (earlier, own) = book.pages.split_at(book.of_earlier_key);
        let periods =
            sorted(earlier.iter().filter(|it| Some(it.period) != open && self.may_go(pool, it)));
        let Some((&low, &high)) = periods.first().zip(periods.last()) else { return false };
        let first = book.dropped.0.first().map_or(low, |span| span.0.min(low));
        let now = open.or(own.last().map(|it| it.period));
        let period = if now.is_none_or(|now| low < now) { low } else { high };
        match is_near(now.unwrap_or(first), period) {
            true => book.drop_period(period),
            false => _ = book.remove(period),
        }
        true
    }

    /// Forgets the highest period in which all has been given back. Its ids are then new again.
    fn forget_one(&self, pool: u16, book: &mut Book, open: Option<Period>) -> bool {
        let is_spent = |it: &&Page| it.summed == 0 && it.claims.iter().all(|it| it.amount == 0);
        let pages = book.pages.iter().filter(|it| Some(it.period) != open && self.may_go(pool, it));
        let highest = pages.filter(is_spent).map(|it| it.period).max();
        highest.and_then(|period| book.remove(period)).is_some()
    }

    /// Drops a wild period, or else the lowest, but none that comes soon after the `open` one. A book
    /// in which no call names such a period goes by the last that it began.
    fn drop_own(&self, pool: u16, book: &mut Book, open: Option<Period>) -> bool {
        let Some(now) = open.or(book.pages.last().map(|it| it.period)) else { return false };
        let pages = book.pages.iter().filter(|it| Some(it.period) != open && self.may_go(pool, it));
        let periods = sorted(pages);
        let (earlier, later) = periods.split_at(periods.partition_point(|it| *it <= now));
        // One period alone does not show how far apart periods are.
        let lone = later.first().filter(|it| later.len() == 1 && **it - now > REACH);
        // Tomorrow looks as wild if periods are written as dates. So a period goes before the lowest
        // only if it is of another size altogether, or has been listed for longer.
        let place = |period| book.pages.iter().position(|it| Some(&it.period) == period);
        let wild = first_wild(now, later);
        let sure = wild.filter(|it| **it / 2 > now || place(wild) < place(earlier.first()));
        let chosen = sure.or(earlier.first()).or(wild).or(lone);
        chosen.map(|period| book.drop_period(*period)).is_some()
    }
}

/// Whether a market may be open that far ahead. If periods count from 1970, in any unit, that is about
/// ten days.
pub(crate) fn is_near(now: Period, period: Period) -> bool {
    period.saturating_sub(now) <= REACH + now / 2000
}

fn undecided_bytes(claims: &Claims) -> usize {
    size(claims).saturating_sub(size(&decided(claims)))
}

pub(crate) fn decided(claims: &Claims) -> Claims {
    let mut decided = claims.clone();
    for (&pool, book) in &claims.0 {
        for Page { period, claims, .. } in &book.pages {
            let open = claims.iter().filter(|it| it.since().is_some());
            open.for_each(|it| decided.withdraw(Name { pool, period: *period, tag: it.tag }));
        }
    }
    decided
}

/// The lowest period that the book lists, or that is `open`.
fn lowest(book: &Book, open: Option<Period>) -> Period {
    book.pages.iter().map(|it| it.period).chain(open).min().unwrap_or(Period::MAX)
}

/// An update has a roster's number besides.
fn size(claims: &Claims) -> usize {
    claims.encode().len() + size_of::<u32>()
}

fn sorted<'a>(pages: impl IntoIterator<Item = &'a Page>) -> Vec<Period> {
    let mut periods = Vec::from_iter(pages.into_iter().map(|it| it.period));
    periods.sort_unstable();
    periods
}

/// The first of the rising periods that is beyond [`REACH`] from `now`. Callers may count in steps of
/// any size, such as 900 for seconds, so it takes the largest step that meets each period so far.
fn first_wild(now: Period, later: &[Period]) -> Option<&Period> {
    let mut step = 0;
    later.iter().find(|period| {
        step = common_divisor(step, **period - now);
        (**period - now) / step > REACH
    })
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if a == 0 { b } else { common_divisor(b % a, a) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::claims::Stage;

    /// A light site is granted a claim.
    fn grant(claims: &mut Claims, pool: u16, period: Period) {
        let room = Room { bytes: 2048, is_awaited: &|_| false };
        let claim = Claim { tag: [0; 8], amount: 5, stage: Stage::Granted, is_repeatable: true };
        let name = Name { pool, period, tag: claim.tag };
        *claims = room.with(claims, name, claim).unwrap();
        room.tidy(claims, name, 200);
        assert!(!claims.has_dropped(pool, period + 1));
    }

    #[test]
    fn spans_of_dropped_periods_never_fill_the_room() {
        // Steps of one size, and steps that all differ.
        for (power, kept) in [(1, 2), (2, 0)] {
            let mut claims = Claims::default();
            for (at, pool) in (0..60_u64).flat_map(|at| (0..16).map(move |pool| (at, pool))) {
                grant(&mut claims, pool, 1_800_000_000 + 900 * at.pow(power));
            }
            assert!(claims.0.values().all(|book| book.pages.len() >= kept));
        }
    }

    #[test]
    fn an_idle_pools_past_leaves_before_another_pools_open_periods() {
        let mut claims = Claims::default();
        (1_990_000..1_990_096).for_each(|period| grant(&mut claims, 1, period));
        (2_000_000..2_000_096).for_each(|period| grant(&mut claims, 0, period));
        assert_eq!(claims.0[&0].pages.len(), 96);
    }

    #[test]
    fn a_quiet_pools_past_leaves_before_a_busy_pools_open_periods() {
        let hours = || (1_999_800..2_000_048).step_by(4).map(|period| (1, period));
        let quarters = || (2_000_000..2_000_080).map(|period| (0, period));
        for order in
            [Vec::from_iter(hours().chain(quarters())), quarters().chain(hours()).collect()]
        {
            let mut claims = Claims::default();
            order.into_iter().for_each(|(pool, period)| grant(&mut claims, pool, period));
            assert!(claims.has_dropped(1, 1_999_800));
            assert_eq!(claims.0[&0].pages.len(), 80);
        }
    }

    #[test]
    fn a_day_that_has_begun_outlasts_its_past_quarters_of_an_hour() {
        for days in [1, 2] {
            let (mut claims, today) = (Claims::default(), 1_799_971_200);
            (0..days).for_each(|day| grant(&mut claims, 1, today + 86_400 * day));
            (1..120).for_each(|quarter| grant(&mut claims, 0, today + 900 * quarter));
            assert!(claims.has_dropped(0, today + 900) && !claims.has_dropped(1, today));
        }
    }

    #[test]
    fn dates_weeks_and_months_that_are_open_outlast_past_shorter_periods() {
        for (long, count, first, step) in [
            (20_270_111, 2, 2_027_010_900, 1),
            (2976, 2, 2976 * 7 - 118, 1),
            (1_798_761_600, 1, 1_799_971_200, 3600),
        ] {
            let mut claims = Claims::default();
            (0..count).for_each(|it| grant(&mut claims, 1, long + it));
            (0..120).for_each(|it| grant(&mut claims, 0, first + step * it));
            assert!(claims.has_dropped(0, first) && !claims.has_dropped(1, long), "{long}");
        }
    }

    #[test]
    fn past_hours_leave_before_open_quarters_if_pools_count_in_their_own_units_or_from_0() {
        for (now, unit) in [(2_000_000, 4), (200, 1)] {
            let mut claims = Claims::default();
            (now - 200..now + 48).step_by(4).for_each(|it| grant(&mut claims, 1, it / unit));
            (now..now + 80).for_each(|it| grant(&mut claims, 0, it));
            assert!(claims.has_dropped(1, (now - 200) / unit));
            assert!(!claims.has_dropped(1, now / unit) && !claims.has_dropped(0, now));
        }
    }

    #[test]
    fn periods_between_those_that_were_set_aside_are_open_again() {
        let (room, mut claims) = (Room { bytes: 2048, is_awaited: &|_| false }, Claims::default());
        (0..90).for_each(|at| grant(&mut claims, 0, 2_000_000 + 2 * at));
        let name = Name { pool: 0, period: 2_000_191, tag: [0; 8] };
        let mut aside = room.shrunk(&claims, name, 1000).unwrap();
        // This one is granted and dropped meanwhile, within a span.
        aside.own_page(Name { period: 2_000_003, ..name });
        let mut shelf = crate::shelf::Shelf::default();
        shelf.keep(&claims, &aside);
        aside.0.get_mut(&0).unwrap().drop_period(2_000_003);
        assert!(aside.has_dropped(0, 2_000_001) && shelf.put_back(&mut aside, &room, true));
        assert!((2_000_000..2_000_192).filter(|it| aside.has_dropped(0, *it)).eq([2_000_003]));
    }
}
