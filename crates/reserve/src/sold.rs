//! How far a slot's claims show that periods have been on sale.

use stillframe_kernel::lattice::Body;

use crate::Period;
use crate::claims::{Book, Claims};

/// The last period of `pool` that the slot with this `body` shows to have been on sale.
pub fn last_sold(body: &[u8], pool: u16) -> Option<Period> {
    last_in(Claims::decode(Body::of(body).claims)?.0.get(&pool)?)
}

/// Any claim shows it, even one that was given back, since other sites may have been granted theirs.
/// Wild periods are dropped too, so only the lowest span counts, and only if nothing is listed.
fn last_in(book: &Book) -> Option<Period> {
    book.pages.iter().map(|page| page.period).max().or(book.dropped.0.first().map(|it| it.1))
}

#[test]
fn a_period_was_on_sale_although_its_claim_is_given_back_or_dropped() {
    use crate::claims::{Claim, Page, Stage};

    let claim = Claim { tag: [0; 8], amount: 0, stage: Stage::GivenBack, is_repeatable: true };
    let page = Page { period: 7, summed: 0, claims: vec![claim] };
    let mut book = Book { pages: vec![page], ..Book::default() };
    assert_eq!(last_in(&book), Some(7));
    book.drop_period(7);
    book.drop_period(1 << 40);
    assert_eq!(last_in(&book), Some(7));
}
