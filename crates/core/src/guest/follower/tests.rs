//! One follower, whose voters the test plays.

use super::*;
use crate::crypto::SecretKeys;
use crate::message::feed::{Cell, CellBody};
use crate::message::guest::ToGuest;
use crate::roster::{self, GuestEdit};

const FIRST: LinkId = 1;

/// It has dialled the first of seven voters, which has answered.
fn follower() -> Guest {
    let keys = SecretKeys::stand_in(7, 0);
    let site = roster::Follower { keys: (&keys.public()).into(), location: Default::default() };
    let roster = Roster::stand_in_with(7, 1, vec![GuestEdit::Follow(vec![site])]).0;
    let mut guest = Guest::new(roster.into(), 7, keys, [0; 32]);
    outputs(&mut guest, Time::ZERO);
    guest.handle_opened(FIRST);
    guest
}

fn outputs(guest: &mut Guest, now: Time) -> Vec<GuestOutput> {
    guest.advance(now);
    std::iter::from_fn(|| guest.poll_output()).collect()
}

/// The seconds in which it dials, of 100. The first link brings a change for so many, and no other is answered.
fn dials_beside_a_change(seconds: u64) -> Vec<u64> {
    let mut guest = follower();
    let dials = |second: &u64| {
        let now = Time::from_secs(*second);
        (*second < seconds).then(|| guest.handle_part_of_change(now, FIRST, 2048));
        outputs(&mut guest, now).iter().any(|it| matches!(it, GuestOutput::Dial { .. }))
    };
    (0..100).filter(dials).collect()
}

#[test]
fn a_long_change_makes_dials_rare_and_stops_them_only_while_it_comes() {
    assert_eq!(dials_beside_a_change(100), [0, 2, 10, 42]);
    assert_eq!(dials_beside_a_change(12)[..4], [0, 2, 10, 19]);
}

#[test]
fn a_large_piece_is_checked_before_the_next_is_taken() {
    let is_checked = |count| {
        let mut guest = follower();
        guest.lend_unpacking();
        outputs(&mut guest, Time::ZERO);
        let cells = vec![Cell { cell: 0, seq: 0, body: CellBody::None }; count];
        let begin = Down::Begin { number: 1, has_base: false, receipt: 0 };
        let piece = ToGuest::from(Down::Cells { cells, receipt: None });
        guest.handle_message(Time::ZERO, FIRST, begin.into());
        guest.handle_message(Time::ZERO, FIRST, piece.clone());
        guest.must_wait(&piece)
    };
    assert_eq!([4000, 40_000].map(is_checked), [false, true]);
}
