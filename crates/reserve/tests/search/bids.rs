//! Every order of a few bids with several legs, among faults and all that the store does meanwhile.

use stillframe_kernel::lattice::Body;
use stillframe_reserve::Outcome::{self, Granted, Kept, Refused};
use stillframe_reserve::{Haste, Keep, Refusal, Tallies};

use crate::orders::{nobody_starves, search};
use crate::waves::Fleet;
use crate::world::Change::{Disaster, Limit, LimitIn, Rating, Rekey, Retire, Settle, Version};
use crate::world::Step::{self, Backup, Cancel, Change, Crash, Hurry, Steal, Swap, Telemetry};
use crate::world::{Request, World};
use crate::{LIMIT, bid, cancel, keep, legs, reserve, terms};

fn fleet() -> Fleet {
    Fleet::of(World::with_bids(3, terms()))
}

/// Each site has made its first write, which only reads its slot.
fn start() -> World {
    let mut fleet = fleet();
    (0..3).for_each(|site| assert_eq!(fleet.call(cancel(site, 99)), Kept(0)));
    fleet.world
}

fn never_oversells(threads: &[&[Step]]) {
    search(start(), threads, |_| Ok(()));
}

/// It meets [`rival`] only in the last period of its second leg.
fn own() -> Step {
    bid(0, 1, &[(1, 1, &[6, 6]), (0, 1, &[2, 6])])
}

fn rival() -> [Step; 1] {
    [bid(1, 1, &[(0, 2, &[5, 6]), (1, 1, &[4, 0])])]
}

#[test]
fn of_rivals_with_room_for_one_just_one_wins() {
    let one_wins = |world: &World| {
        let winners = world.calls.values().filter(|(_, outcome)| *outcome == Some(Granted)).count();
        nobody_starves(world).and((winners == 1).then_some(()).ok_or(format!("{winners} won")))
    };
    search(World::with_bids(3, terms()), &[&[own()], &rival()], one_wins);
    // Each pair meets in another place.
    let ring =
        [0, 1, 2].map(|site| [bid(site.into(), 1, &[(site, 1, &[6]), ((site + 1) % 3, 1, &[6])])]);
    search(start(), &ring.each_ref().map(|it| &it[..]), one_wins);
}

#[test]
fn a_chain_of_bids_and_a_reservation_ends_and_no_refused_one_would_fit() {
    let threads = [
        &[bid(0, 1, &[(0, 1, &[6, 6])])][..],
        &[bid(1, 1, &[(0, 2, &[6, 6])])],
        &[reserve(2, 3, 0, 6)],
    ];
    search(start(), &threads, nobody_starves);
    let two = [bid(0, 1, &[(0, 1, &[4, 4])]), bid(0, 2, &[(0, 2, &[4, 4])])];
    search(start(), &[&two, &[bid(1, 1, &[(0, 3, &[6])])]], nobody_starves);
}

#[test]
fn a_repeated_bid_claims_once_whatever_ends_its_calls() {
    search(start(), &[&[own(), own()], &rival()], nobody_starves);
    for end in [Cancel(0), Hurry(0, Haste::Last)] {
        never_oversells(&[&[own(), Crash(0), Telemetry(0), own(), end], &rival()]);
    }
}

#[test]
fn a_give_back_frees_just_what_it_does_not_keep() {
    let elsewhere = Keep { legs: legs(&[(0, 1, &[0])]), elsewhere: u64::MAX };
    for kept in [Keep::everywhere(5), Keep::default(), elsewhere] {
        let back = keep(0, 1, kept);
        never_oversells(&[&[own(), back.clone(), Crash(0), back, own()], &rival()]);
    }
}

#[test]
fn a_give_back_that_overtakes_its_bid_cancels_it() {
    let nothing_is_held = |world: &World| {
        let is_saved = |(call, outcome): &(crate::world::Call, Option<Outcome>)| {
            matches!(call.request, Request::Keep(_)) && *outcome == Some(Kept(0))
        };
        let is_held = world.view.free_in((1, 2)) < LIMIT;
        (!is_held || !world.calls.values().any(is_saved)).then_some(()).ok_or("it is held".into())
    };
    search(start(), &[&[own()], &[cancel(0, 1)], &rival()], nothing_is_held);
    search(start(), &[&[own(), Crash(0), own()], &[cancel(0, 1)]], nothing_is_held);
}

#[test]
fn two_processes_with_one_key_erase_no_bid_if_they_run_in_turn() {
    let other = |id| bid(0, id, &[(2, 1, &[1])]);
    never_oversells(&[&[other(2), Swap(0), own(), Swap(0), other(3)], &rival()]);
}

#[test]
fn a_liar_cannot_make_bids_oversell() {
    let mut liar = fleet();
    liar.call(bid(2, 1, &[(0, 1, &[1, 4, 1])]));
    let garbled = Body { claims: b"\xff\xfe\x01\xff", ..Body::default() }.encode();
    for body in [liar.body(2), Some(garbled), None] {
        never_oversells(&[&[own()], &rival(), &[Steal(2, body), Steal(2, Some("nothing".into()))]]);
    }
}

#[test]
fn no_new_key_or_disaster_frees_a_bid() {
    for change in [Change(Rekey(0), Some(3)), Change(Retire(0), None)] {
        never_oversells(&[&[own(), Steal(0, Some("nothing".into())), change], &rival()]);
    }
    never_oversells(&[&[own(), Change(Rekey(0), Some(0)), Telemetry(0), cancel(0, 2)], &rival()]);
    never_oversells(&[
        &[own()],
        &rival(),
        &[Backup, Change(Disaster, None), Change(Settle, Some(3))],
    ]);
}

#[test]
fn a_bid_goes_by_the_terms_of_its_view() {
    for change in [
        Change(Limit(12), Some(3)),
        Change(Rating(5), None),
        Change(LimitIn(2, 5), None),
        Change(LimitIn(2, 11), None),
    ] {
        never_oversells(&[&[own()], &rival(), &[change]]);
    }
}

#[test]
fn claims_outlast_both_switches_of_the_wire_version() {
    let sales = [own(), reserve(0, 5, 0, 6), Change(Version(8), None), cancel(0, 1)];
    never_oversells(&[&sales, &[reserve(1, 5, 0, 6)]]);
    never_oversells(&[
        &[own(), Change(Version(8), None), reserve(0, 5, 0, 1)],
        &[reserve(1, 2, 0, 6)],
    ]);
    let sales = [reserve(0, 2, 0, 6), Change(Version(9), None), bid(0, 1, &[(0, 1, &[1])])];
    search(World::new(3, terms()), &[&sales, &rival_in_one_pool()], |_| Ok(()));
}

fn rival_in_one_pool() -> [Step; 1] {
    [bid(1, 1, &[(0, 2, &[5, 6])])]
}

#[test]
fn the_way_back_writes_the_old_list_once_that_loses_no_bid() {
    let mut fleet = fleet();
    assert_eq!([fleet.call(own()), fleet.call(reserve(0, 5, 0, 6))], [Granted; 2]);
    fleet.take(Change(Version(8), None));
    assert_eq!(fleet.call(reserve(0, 5, 0, 6)), Granted);
    assert_eq!(fleet.call(bid(0, 2, &[(0, 9, &[1])])), Outcome::NeedsNewerVersion);
    assert!(fleet.world.view.seen().needs_version_9(0) && fleet.free(2) == 4);
    assert_eq!(fleet.call(cancel(0, 1)), Kept(0));
    assert_eq!(fleet.call(reserve(0, 5, 0, 6)), Granted);
    assert!(!fleet.world.view.seen().needs_version_9(0));
    assert_eq!([fleet.free(2), fleet.free(5)], [10, 4]);
}

#[test]
fn a_bid_takes_two_acknowledgments_and_a_refusal_names_what_is_short() {
    let mut fleet = Fleet::of(start());
    fleet.take(own());
    assert_eq!(fleet.finish(), 2);
    let asked = [(1, 0, &[6, 5, 4, 7][..])];
    assert_eq!(fleet.call(bid(1, 1, &asked)), Refused(Refusal::Limit));
    let (seen, asked) = (fleet.world.view.seen(), legs(&asked));
    let name = stillframe_reserve::Name::of_bid(1, "bid-1");
    let short = Tallies::of(&seen, 1, &asked).unwrap().shortfalls(1, name, &asked);
    let short = Vec::from_iter(short.iter().map(|it| (it.place.1, it.free, it.reason)));
    assert_eq!(short, [(1, 4, Refusal::Limit), (3, 6, Refusal::Rating)]);
    assert_eq!(fleet.world.view.free_in((1, 0)), LIMIT);
}

#[test]
fn an_id_names_one_bid_however_its_legs_are_cut() {
    let mut fleet = fleet();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 1, &[2, 3])])), Granted);
    assert_eq!(fleet.call(bid(0, 1, &[(0, 2, &[3, 0]), (0, 1, &[2])])), Granted);
    assert_eq!(fleet.call(bid(0, 1, &[(0, 1, &[3, 2])])), Outcome::OtherAmount(5));
    assert_eq!(fleet.call(keep(0, 1, Keep::everywhere(2))), Kept(4));
    assert_eq!(fleet.call(bid(0, 1, &[(0, 1, &[2, 3])])), Refused(Refusal::GivenBack));
}

#[test]
fn many_rivals_for_ranges_all_end_and_no_refused_bid_fits() {
    let mut rng = fastrand::Rng::with_seed(60);
    for _ in 0..200 {
        let sites = rng.u32(2..30);
        let mut fleet = Fleet::of(World::with_bids(sites as usize, terms()));
        for site in 0..sites {
            let amounts = Vec::from_iter((0..rng.u8(1..9)).map(|_| rng.u64(1..=6)));
            let from = rng.u64(..12);
            fleet.take(bid(
                site,
                1,
                &[(rng.u16(..2), from, &amounts), (rng.u16(2..4), from, &amounts)],
            ));
        }
        fleet.finish();
        nobody_starves(&fleet.world).unwrap();
    }
}

#[test]
fn a_limit_for_a_range_reopens_no_period_that_was_closed_since() {
    let mut fleet = fleet();
    [LimitIn(1, 5), LimitIn(2, 20), LimitIn(4, 20), Limit(0)]
        .into_iter()
        .for_each(|it| _ = fleet.take(Change(it, None)));
    fleet.take(Change(Limit(LIMIT), Some(4)));
    fleet.take(Change(LimitIn(3, 7), None));
    assert_eq!([0, 1, 2, 3, 4, 5].map(|it| fleet.free(it)), [0, 0, 0, 7, 20, LIMIT]);
}
