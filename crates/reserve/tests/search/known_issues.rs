//! Open bugs, each of which is expected to fail. `journal/bugs/claims-rest-on-words.md` says why.

use stillframe_reserve::Outcome::Granted;

use crate::waves::Fleet;
use crate::world::Change::{Rating, Rekey};
use crate::world::Step::{Change, Steal};
use crate::{LIMIT, RATING, reserve, terms};

/// Site 0 has sold its rating in period 1.
fn after_a_sale() -> Fleet {
    let mut fleet = Fleet::new(3, terms());
    assert_eq!(fleet.call(reserve(0, 1, 0, RATING)), Granted);
    fleet
}

#[test]
#[should_panic(expected = "sold power is free")]
fn a_thief_gives_back_what_the_site_has_sold() {
    let mut fleet = after_a_sale();
    fleet.take(Steal(0, Some("no claims".into())));
    assert_eq!(fleet.free(1), LIMIT - RATING, "sold power is free");
}

#[test]
#[should_panic(expected = "sold power is free")]
fn a_word_that_overrules_its_check_frees_what_a_thief_hid() {
    let mut fleet = after_a_sale();
    fleet.take(Steal(0, Some("no claims".into())));
    fleet.take(Change(Rekey(0), Some(0)));
    assert_eq!(fleet.free(1), LIMIT - RATING, "sold power is free");
}

#[test]
#[should_panic(expected = "it keeps back more than its rating")]
fn a_liar_keeps_back_a_rating_that_was_lowered() {
    let claims = after_a_sale().body(0);
    let mut fleet = Fleet::new(3, terms());
    fleet.take(Change(Rating(1), Some(0)));
    fleet.take(Steal(0, claims));
    assert_eq!(fleet.free(1), LIMIT - 1, "it keeps back more than its rating");
}
