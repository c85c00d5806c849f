use std::sync::Arc;

use stillframe_kernel::Roster;
use stillframe_kernel::crypto::SecretKeys;
use stillframe_kernel::lattice::Body;
use stillframe_kernel::roster::Edit;
use stillframe_kernel::roster::pools::{PoolEdit, Terms};

use super::*;
use crate::Stage::{Asked, GivenBack, Granted, Unsure, Waiting};
use crate::claims::{Encoding, Merged};
use crate::dropped::Dropped;
use crate::{Amount, Leg, Legs, Stage};

const PLACE: Place = (KEY.pool, KEY.period);
const KEY: Key = Key { pool: 0, period: 7, slot: 1 };
const RATING: Amount = 1_000_000;

/// The account of [`KEY`], which is shown one view after another, as an archive would.
struct Books {
    roster: Arc<Roster>,
    last: Option<Seen>,
    account: Account,
    follows: bool,
}

impl Books {
    fn new() -> Self {
        let pool = Edit::Pool(PoolEdit::Set(Terms::new("line", RATING, RATING)));
        let operator = SecretKeys::from_seed(&[0; 32]);
        let roster = Roster::stand_in(4, 1).0.founded(vec![pool], &operator).unwrap().into();
        Self { roster, last: None, account: Account::default(), follows: true }
    }

    /// Returns what was given back, is kept and is undecided.
    fn show_book(&mut self, book: Claims) -> [Amount; 3] {
        let mut seen = Seen::new(self.roster.clone(), 1).unwrap();
        let claims = &book.encode(Encoding::Compact).unwrap();
        seen.read(KEY.slot, 4, Some(Body { claims, ..Body::default() }), self.last.as_ref());
        if changed(self.last.as_ref(), &seen).contains(&KEY) {
            self.account.observe(KEY, &seen, [0; 2], std::mem::replace(&mut self.follows, true));
        }
        self.last = Some(seen);
        let Balance { given_back, kept, undecided, .. } = self.account.balance();
        [given_back, kept, undecided]
    }

    fn show(&mut self, summed: Amount, claims: &[(u64, Amount, Stage)]) -> [Amount; 3] {
        let claim = |&(id, amount, stage): &(u64, _, _)| {
            let name = Name { place: Some(PLACE), tag: id.to_le_bytes() };
            (name, Bid::new(None, Legs::one(PLACE, amount), stage))
        };
        let merged = [(PLACE, Merged { amount: summed, ..Merged::default() })].into();
        self.show_book(Claims {
            bids: claims.iter().map(claim).collect(),
            merged,
            ..Claims::default()
        })
    }

    fn drop_period(&mut self) -> [Amount; 3] {
        let dropped = [(KEY.pool, Dropped(vec![(KEY.period, KEY.period)]))].into();
        self.show_book(Claims { dropped, ..Claims::default() })
    }
}

#[test]
fn a_bid_that_is_first_seen_given_back_still_shows_what_it_claimed() {
    for first in [Some(Legs::one(PLACE, 400)), None] {
        let (mut books, mut claims, is_partial) =
            (Books::new(), Claims::default(), first.is_none());
        let bid = Bid::new(Some("day".into()), Legs::one(PLACE, 150), GivenBack);
        claims.insert(Name::of_bid(KEY.slot, "day"), Bid { first, ..bid });
        assert_eq!(books.show_book(claims), [if is_partial { 0 } else { 250 }, 150, 0]);
        assert_eq!(books.account.balance().is_partial, is_partial);
    }
}

#[test]
fn a_refused_claim_leaves_nothing_and_may_be_tried_with_another_amount() {
    let mut books = Books::new();
    assert_eq!(books.show(0, &[(1, 400, Asked(1))]), [0, 0, 400]);
    assert_eq!(books.show(0, &[(1, 400, Waiting(1))]), [0, 0, 0]);
    assert_eq!(books.account.undecided(), 0..=400);
    assert_eq!(books.show_book(Claims::default()), [0, 0, 0]);
    assert!(books.account.is_empty());
    books.show(0, &[(1, 400, Asked(1))]);
    assert_eq!(books.show(0, &[(1, 300, Granted)]), [0, 300, 0]);
    books.show(0, &[(1, 300, Granted), (2, 50, Waiting(1))]);
    assert_eq!(books.show(0, &[(1, 300, Granted), (2, 50, Granted)]), [0, 350, 0]);
    assert!(!books.account.balance().is_partial);
}

#[test]
fn a_grant_stays_one_when_its_node_restarts_but_an_unmarked_claim_stays_undecided() {
    let mut books = Books::new();
    books.show(0, &[(1, 400, Granted), (2, 30, Asked(1))]);
    assert_eq!(books.show(0, &[(1, 400, Unsure), (2, 30, Unsure)]), [0, 400, 30]);
    assert_eq!(books.drop_period(), [0, 400, 30]);
    // The period had only been set aside.
    assert_eq!(books.show(0, &[(1, 100, GivenBack), (2, 30, Granted)]), [300, 130, 0]);
    assert!(!books.account.balance().is_partial);
}

#[test]
fn merged_claims_count_once_whether_or_not_their_marks_were_seen() {
    let mut books = Books::new();
    books.show(0, &[(1, 400, Granted), (2, 30, Unsure), (3, 5, Asked(1))]);
    assert_eq!(books.show(430, &[(3, 5, Asked(1))]), [0, 400, 35]);
    assert!(!books.account.balance().is_partial);
    assert_eq!(books.show(435, &[]), [0, 405, 30]);
    assert!(books.account.balance().is_partial);
}

#[test]
fn endless_claims_keep_their_totals_in_a_bounded_account() {
    let mut books = Books::new();
    for id in 0..6000 {
        books.show(2 * id, &[(id, 3, Granted)]);
        assert_eq!(books.show(2 * id, &[(id, 2, GivenBack)]), [id + 1, 2 * id + 2, 0]);
        assert!(books.account.lines.len() <= account::UNLISTED_MAX + 1);
    }
}

#[test]
fn a_disaster_undoes_no_grant_or_give_back_and_refuses_nothing() {
    let mut books = Books::new();
    books.show(0, &[(1, 400, Granted)]);
    books.show(0, &[(1, 0, GivenBack), (2, 30, Granted), (3, 5, Asked(1))]);
    books.follows = false;
    assert_eq!(books.show(0, &[(1, 400, Granted)]), [400, 30, 5]);
    assert_eq!(books.show(0, &[(1, 400, Unsure), (2, 30, Granted)]), [400, 30, 5]);
}

#[test]
fn an_id_that_its_site_has_forgotten_makes_a_new_claim() {
    for sees_it_go in [true, false] {
        let mut books = Books::new();
        books.show(0, &[(1, 400, Granted)]);
        books.show(0, &[(1, 0, GivenBack)]);
        sees_it_go.then(|| books.show_book(Claims::default()));
        assert_eq!(books.show(0, &[(1, 70, Granted)]), [400, 70, 0]);
    }
}

#[test]
fn a_liars_amounts_overflow_nothing_and_are_called_doubtful() {
    let mut books = Books::new();
    books.show(0, &[(1, RATING, Granted)]);
    assert!(!books.account.balance().is_doubtful);
    let shown = books.show(0, &[(2, Amount::MAX, Granted), (3, 9, Asked(0))]);
    assert_eq!(shown, [0, Amount::MAX, 9]);
    assert!(books.account.balance().is_doubtful);
}

#[test]
fn what_a_site_lists_becomes_doubtful_once_its_key_is_caught_lying() {
    let mut books = Books::new();
    books.show(0, &[(1, 5, Granted)]);
    let mut caught = books.last.clone().unwrap();
    caught.disbelieve(KEY.slot);
    assert_eq!(changed(books.last.as_ref(), &caught), [KEY].into());
    assert!(changed(Some(&caught), &caught).is_empty());
    books.account.observe(KEY, &caught, [0, 1], true);
    assert_eq!(
        books.account.balance(),
        Balance { kept: 5, is_doubtful: true, ..Balance::default() }
    );
}

#[test]
fn what_a_site_has_listed_becomes_doubtful_once_its_slot_turns_void() {
    let mut books = Books::new();
    books.show(0, &[(1, 5, Granted)]);
    let mut void = Seen::new(books.roster.clone(), 1).unwrap();
    void.read(KEY.slot, 5, None, None);
    assert_eq!(changed(books.last.as_ref(), &void), [KEY].into());
    books.account.observe(KEY, &void, [0, 1], true);
    assert!(books.account.balance().is_doubtful);
}

#[test]
fn a_dropped_period_stays_as_it_was_under_a_new_key_that_keeps_its_zeros_and_not_its_spans() {
    let day = |amounts: [Amount; 2]| {
        let legs = |amounts: [Amount; 2]| {
            Legs::new(vec![Leg { pool: 0, from: KEY.period, amounts: amounts.into() }]).unwrap()
        };
        let (mut claims, bid) =
            (Claims::default(), Bid::new(Some("day".into()), legs(amounts), GivenBack));
        claims.insert(Name::of_bid(KEY.slot, "day"), Bid { first: Some(legs([400; 2])), ..bid });
        claims
    };
    let mut books = Books::new();
    assert_eq!(books.show_book(day([390, 390])), [10, 390, 0]);
    let dropped = [(KEY.pool, Dropped(vec![(KEY.period, KEY.period)]))].into();
    assert_eq!(books.show_book(Claims { dropped, ..day([0, 390]) }), [10, 390, 0]);
    assert_eq!(books.show_book(day([0, 100])), [10, 390, 0]);
}

#[test]
fn an_account_does_not_grow_with_the_revisions_of_a_bid() {
    let mut books = Books::new();
    for id in 0..100 {
        books.show(0, &[(id, 400, Granted)]);
        assert_eq!(books.show(0, &[(id, 0, GivenBack)]), [400 * (id + 1), 0, 0]);
        assert!(books.account.lines.len() <= 17);
    }
}

#[test]
fn a_bid_that_a_disaster_brings_back_is_no_new_one_at_a_later_change() {
    let mut books = Books::new();
    books.show(0, &[(1, 500, Granted)]);
    books.show(0, &[(1, 0, GivenBack)]);
    books.follows = false;
    assert_eq!(books.show(0, &[(1, 400, GivenBack)]), [500, 0, 0]);
    assert_eq!(books.show(0, &[(1, 400, GivenBack), (2, 10, Granted)]), [500, 10, 0]);
}

#[test]
fn what_stays_of_a_bid_that_was_never_seen_granted_is_undecided_until_it_is() {
    let rest = |is_unproven| {
        let (name, first) =
            (Name { place: Some(PLACE), tag: 1u64.to_le_bytes() }, Some(Legs::one(PLACE, 600)));
        let bid = Bid { first, is_unproven, ..Bid::new(None, Legs::one(PLACE, 400), GivenBack) };
        Claims { bids: [(name, bid)].into(), ..Claims::default() }
    };
    for (stage, amounts) in [(Unsure, [200, 0, 400]), (Granted, [200, 400, 0])] {
        let mut books = Books::new();
        books.show(0, &[(1, 600, stage)]);
        assert_eq!(books.show_book(rest(true)), amounts);
        assert_eq!(books.show_book(rest(false)), [200, 400, 0]);
    }
}

#[test]
fn an_id_that_was_used_again_unseen_makes_a_new_claim_or_a_mark() {
    let list = |stage, amount, first: Option<Amount>| {
        let bid = Bid::new(Some("day".into()), Legs::one(PLACE, amount), stage);
        let first = first.map(|it| Legs::one(PLACE, it));
        let bids = [(Name::of_bid(KEY.slot, "day"), Bid { first, ..bid })].into();
        Claims { bids, ..Claims::default() }
    };
    for (second, amounts, is_partial) in [
        (list(Unsure, 300, None), [500, 0, 300], false),
        (list(GivenBack, 0, Some(300)), [800, 0, 0], false),
        // This may be the first, taken over by a process that did not see the give-back.
        (list(Unsure, 500, None), [500, 0, 0], true),
    ] {
        let mut books = Books::new();
        books.show_book(list(GivenBack, 0, Some(500)));
        assert_eq!(books.show_book(second), amounts);
        assert_eq!(books.account.balance().is_partial, is_partial);
    }
}
