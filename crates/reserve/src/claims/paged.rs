//! The list of wire version 8, which has a page of reservations for each period.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillframe_kernel::crypto::Digest;

use super::{CLAIMS_A_PERIOD_MAX, Claims, Merged};
use crate::bid::{Bid, Name, Stage, Tag};
use crate::dropped::{Dropped, SPANS_MAX};
use crate::legs::sum;
use crate::{Amount, Legs, Period};

/// No pool has a number with this bit. A book under such a number is the [`Book::note`] of another.
const NOTE: u16 = 1 << 15;

#[derive(PartialEq, Serialize, Deserialize)]
struct Claim {
    tag: Tag,
    amount: Amount,
    stage: Stage,
    is_repeatable: bool,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Page {
    period: Period,
    merged: Amount,
    claims: Vec<Claim>,
}

/// All of a site's claims on one pool.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Book {
    pages: Vec<Page>,
    dropped: Dropped,
}

impl Book {
    /// Says that the first `count` pages are an earlier key's, in a form that every release reads as
    /// a book and counts for nothing. Its hash makes it void if one that does not know it adds a claim
    /// to those pages.
    fn note(&self, count: usize) -> Option<Self> {
        let hash = Digest::plain(&postcard::to_allocvec(self.pages.get(..count)?).ok()?).0;
        let merged = Amount::from_le_bytes(std::array::from_fn(|at| hash[at]));
        let page = Page { period: count as Period, merged, claims: Vec::new() };
        Some(Self { pages: vec![page], ..Self::default() })
    }

    /// How many of its pages are an earlier key's.
    fn read_note(&self, note: Self) -> usize {
        let count = note.pages.first().map_or(0, |page| page.period as usize);
        if self.note(count) == Some(note) { count } else { 0 }
    }
}

pub(super) fn decode(bytes: &[u8]) -> Option<Claims> {
    let is_bounded = |book: &Book| {
        book.dropped.0.len() <= SPANS_MAX
            && book.pages.iter().all(|page| page.claims.len() <= CLAIMS_A_PERIOD_MAX)
    };
    let (mut books, rest): (BTreeMap<u16, Book>, _) = postcard::take_from_bytes(bytes).ok()?;
    (rest.is_empty() && books.values().all(is_bounded)).then_some(())?;
    let (mut notes, mut claims) = (books.split_off(&NOTE), Claims::default());
    for (pool, book) in books {
        let earlier = notes.remove(&(pool | NOTE)).map_or(0, |note| book.read_note(note));
        // Only a period's first page counts.
        let mut periods = BTreeSet::new();
        for (at, page) in book.pages.iter().enumerate().filter(|it| periods.insert(it.1.period)) {
            read_page(&mut claims, pool, page, at < earlier);
        }
        claims.dropped.extend((!book.dropped.0.is_empty()).then_some((pool, book.dropped)));
    }
    Some(claims)
}

fn read_page(claims: &mut Claims, pool: u16, page: &Page, is_of_earlier_key: bool) {
    let (place, mut amount) = ((pool, page.period), page.merged);
    for (turn, claim) in (0..).zip(&page.claims) {
        let name = Name { place: Some(place), tag: claim.tag };
        if claims.bids.contains_key(&name) {
            amount = sum([amount, if claim.stage.counts() { claim.amount } else { 0 }]);
            continue;
        }
        let bid = Bid::new(None, Legs::one(place, claim.amount), claim.stage);
        let (is_repeatable, is_unproven) = (claim.is_repeatable, claim.stage != Stage::Granted);
        claims
            .bids
            .insert(name, Bid { is_repeatable, is_unproven, is_of_earlier_key, turn, ..bid });
    }
    if amount > 0 || page.claims.is_empty() {
        claims.merged.insert(place, Merged { amount, had_ids: false, is_of_earlier_key });
    }
}

pub(super) fn encode(claims: &Claims) -> Option<Vec<u8>> {
    // Each with whether it has a claim of the present key.
    let mut pages = BTreeMap::<_, (bool, Page)>::new();
    for (name, bid) in &claims.bids {
        let (is_own, page) = pages.entry(name.place?).or_default();
        let Bid { stage, is_repeatable, .. } = *bid;
        page.claims.push(Claim { tag: name.tag, amount: bid.legs.total(), stage, is_repeatable });
        *is_own |= !bid.is_of_earlier_key;
    }
    for (place, merged) in &claims.merged {
        let (is_own, page) = pages.entry(*place).or_default();
        (*is_own, page.merged) = (*is_own || !merged.is_of_earlier_key, merged.amount);
    }
    pages.values().all(|it| it.1.claims.len() <= CLAIMS_A_PERIOD_MAX).then_some(())?;
    let mut pages = Vec::from_iter(pages);
    pages.sort_by_key(|(_, (is_own, _))| *is_own);
    let (mut books, mut earlier) = (BTreeMap::<u16, Book>::new(), BTreeMap::<u16, usize>::new());
    for ((pool, period), (is_own, page)) in pages {
        books.entry(pool).or_default().pages.push(Page { period, ..page });
        *earlier.entry(pool).or_default() += usize::from(!is_own);
    }
    for (pool, spans) in &claims.dropped {
        books.entry(*pool).or_default().dropped = spans.clone();
    }
    for (pool, count) in earlier.into_iter().filter(|(_, count)| *count > 0) {
        books.insert(pool | NOTE, books[&pool].note(count)?);
    }
    postcard::to_allocvec(&books).ok()
}
