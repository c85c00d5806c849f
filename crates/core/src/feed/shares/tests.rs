use std::sync::Arc;

use super::*;
use crate::context::Context;
use crate::gateway::GuestPoll;
use crate::message::Request;
use crate::{Roster, Tuning};

const SECONDS: u64 = 10;

/// At one of 121 voters, each guest has a place and polls once in so many milliseconds. `homes` poll as often too.
/// Returns how many polls each guest has had made, and the longest that it has waited after the first second.
fn serve(guests: &[(usize, u64)], homes: Option<u64>) -> Vec<(u64, u64)> {
    let roster = Arc::new(Roster::stand_in(121, 1).0);
    let cx = Context::new(roster, 0, Tuning::default(), [0; 32], Time::ZERO);
    let (mut shares, mut budget) = (Shares::default(), Admission::default());
    budget.share_among(&cx, 0);
    let (nonce, singly, thorough, idle, guest) = Default::default();
    let request = Request { nonce, singly, thorough, idle, guest };
    let poll = || GuestPoll { request, effort: 0, is_urgent: true };
    let (mut outcomes, mut waits) = (vec![(0, 0); guests.len()], vec![None; guests.len()]);
    for millis in 0..SECONDS * 1000 {
        let now = Time::from_millis(millis + 5000);
        homes.filter(|gap| millis % gap == 0).map(|_| budget.admit(now, poll(), Budget::SAVED));
        for (at, &(place, gap)) in guests.iter().enumerate().rev() {
            let rank = Rank { place, guest: at as NodeId };
            if (millis + at as u64 * 7).is_multiple_of(gap) {
                shares.note_ask(now, rank.guest);
                waits[at].get_or_insert(millis);
            }
            let Some(since) = waits[at] else { continue };
            if let Ok(reach) = shares.take(now, rank, &budget) {
                budget.admit(now, poll(), reach);
                let waited = if since < 1000 { 0 } else { millis - since };
                (outcomes[at], waits[at]) =
                    ((outcomes[at].0 + 1, outcomes[at].1.max(waited)), None);
            }
        }
    }
    outcomes
}

const CORRECT: [(usize, u64); 5] = [(0, 200), (0, 200), (1, 200), (1, 200), (2, 200)];

/// Five correct followers, and a hundred that rank this voter lower and poll once in `gap` milliseconds.
fn among_hostile(gap: u64, homes: Option<u64>) -> Vec<(u64, u64)> {
    let hostile = (0..100).map(|at| (3 + at, gap));
    serve(&Vec::from_iter(CORRECT.into_iter().chain(hostile)), homes)
}

#[test]
fn no_rate_of_hostile_polls_holds_up_a_correct_follower_or_passes_the_budget() {
    for (gap, homes) in [10, 20, 130, 1000].into_iter().flat_map(|it| [(it, None), (it, Some(20))])
    {
        let outcomes = among_hostile(gap, homes);
        assert_eq!(outcomes[..5], [(5 * SECONDS, 0); 5], "{gap}, {homes:?}");
        let of_homes = homes.map_or(0, |gap| SECONDS * 1000 / gap);
        let all = outcomes.iter().map(|it| it.0).sum::<u64>() + of_homes;
        assert!(all < (SECONDS + 1) * 12_000 / 121, "{gap}, {homes:?}: {all}");
        assert!(outcomes.iter().all(|it| it.0 > 0), "{gap}, {homes:?}: one has starved");
    }
}

#[test]
fn a_flood_gets_less_than_one_that_keeps_to_its_share() {
    let flooders = Vec::from_iter((0..17).map(|place| (place * 7, 10)));
    let outcomes = serve(&[&CORRECT[..], &flooders].concat(), None);
    assert!(outcomes[5..].iter().all(|it| it.0 < 4 * SECONDS), "{outcomes:?}");
}

#[test]
fn a_follower_that_scans_without_pause_gets_what_is_spare_and_its_share_in_any_case() {
    let alone = serve(&[(0, 20)], None)[0];
    let hostile = (0..100).map(|at| (3 + at, 20));
    let crowded = serve(&Vec::from_iter([(0, 20)].into_iter().chain(hostile)), None)[0];
    assert!(alone.0 > 30 * SECONDS && crowded.0 >= 8 * SECONDS, "{alone:?}, {crowded:?}");
}

#[test]
fn a_follower_that_scans_five_times_a_second_gets_out_of_debt_while_nothing_is_spare() {
    let (mut shares, rank) = (Shares::default(), Rank { place: 0, guest: 4 });
    let roster = Arc::new(Roster::stand_in(121, 1).0);
    let mut budget = Admission::default();
    budget.share_among(&Context::new(roster, 0, Tuning::default(), [0; 32], Time::ZERO), 0);
    let (nonce, singly, thorough, idle, guest) = Default::default();
    let request = Request { nonce, singly, thorough, idle, guest };
    let (mut waits, mut is_waiting) = (Vec::new(), false);
    for millis in (0..4000).step_by(10) {
        let now = Time::from_millis(millis + 5000);
        while budget.ready_at(SPARE_REACH * 2) <= now {
            budget.admit(now, GuestPoll { request, effort: 0, is_urgent: true }, Budget::SAVED);
        }
        let asks = millis < 140 || millis % 200 == 0;
        asks.then(|| shares.note_ask(now, rank.guest));
        is_waiting = (is_waiting || asks) && shares.take(now, rank, &budget).is_err();
        waits.extend(asks.then_some(is_waiting));
    }
    assert!(waits[11] && !waits[16..].contains(&true), "{waits:?}");
}

#[test]
fn further_hubs_hold_up_no_share_however_low_its_guest_ranks_the_voter() {
    let roster = Arc::new(Roster::stand_in(121, 1).0);
    let (mut shares, mut budget, now) =
        (Shares::default(), Admission::default(), Time::from_secs(5));
    budget.share_among(&Context::new(roster, 0, Tuning::default(), [0; 32], Time::ZERO), 0);
    while budget.try_further(now, 1.0, Budget::SAVED) {}
    shares.note_ask(now, 4);
    assert!(shares.take(now, Rank { place: 100, guest: 4 }, &budget).unwrap() > SPARE_REACH);
}
