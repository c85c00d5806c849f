//! Every order of a few calls and faults among three sites, and of all that the store does meanwhile.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use stillframe_kernel::lattice::Body;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::{Action, Haste, Outcome, STALE_ROUNDS};

use crate::waves::Fleet;
use crate::world::Change::{Disaster, Limit, Rating, Rekey, Retire, Settle};
use crate::world::Step::{self, Age, Backup, Cancel, Change, Crash, Hurry, Steal, Swap, Telemetry};
use crate::world::World;
use crate::{LIMIT, RATING, give_back, reserve, terms};

/// The steps of each of `threads` come in order, and anything else may come between them.
/// `at_rest` is given each state in which nothing more can happen.
pub fn search(
    start: World,
    threads: &[&[Step]],
    mut at_rest: impl FnMut(&World) -> Result<(), String>,
) {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let (mut known, mut path, mut has_granted) = (HashSet::new(), Vec::new(), false);
    let mut open = vec![(start, vec![0; threads.len()], 0, None)];
    while let Some((world, places, depth, step)) = open.pop() {
        path.truncate(depth);
        path.extend(step);
        let scripted = (threads.iter().zip(&places).enumerate())
            .filter_map(|(at, (thread, place))| Some((thread.get(*place)?.clone(), Some(at))));
        let own = |id| world.due(id).into_iter().chain([Step::Surface(id), Step::Look(id)]);
        let steps = scripted.chain(world.ids().flat_map(own).map(|step| (step, None)));
        let (here, mut is_at_rest) = (hasher.hash_one((&world, &places)), true);
        for (step, thread) in steps.filter(|(step, _)| world.allows(step)) {
            let (mut next, mut places) = (world.clone(), places.clone());
            thread.inspect(|at| places[*at] += 1);
            let number = thread.map_or(0, |at| 1000 * (at + 1) + places[at]);
            if let Err(broken) = next.take(number as u64, &step) {
                panic!("{broken}, after {path:?} and {step:?}");
            }
            let there = hasher.hash_one((&next, &places));
            is_at_rest &= there == here;
            if known.insert(there) {
                open.push((next, places, path.len(), Some(step)));
            }
        }
        if is_at_rest {
            has_granted |= world.calls.range(1000..).any(|(_, it)| it.1 == Some(Outcome::Granted));
            at_rest(&world).unwrap_or_else(|broken| panic!("{broken}, after {path:?}"));
        }
        assert!(known.len() < 20_000_000, "the search is too large, or has no end: {path:?}");
    }
    println!("{} states", known.len());
    assert!(has_granted, "no order grants anything, so the search shows nothing");
}

/// Under both wire versions.
fn never_oversells(terms: Terms, threads: &[&[Step]]) {
    search(World::new(3, terms.clone()), threads, |_| Ok(()));
    search(World::with_bids(3, terms), threads, |_| Ok(()));
}

pub fn nobody_starves(world: &World) -> Result<(), String> {
    for (call, outcome) in world.calls.values() {
        let outcome = outcome.ok_or_else(|| format!("{call:?} never ends"))?;
        let Action::Claim { legs, .. } = call.request().action else { continue };
        let left = |place| LIMIT - world.sold_in(place, |_| true);
        let own = |place| RATING - world.sold_in(place, |site| site == call.site);
        let fits = legs.places().all(|(place, amount)| amount <= left(place).min(own(place)));
        if fits && matches!(outcome, Outcome::Refused(_)) {
            return Err(format!("{call:?} was refused, and fits in what is left"));
        }
        if legs.places().any(|(place, _)| world.view.free_in(place) != left(place)) {
            return Err("a loser still counts".into());
        }
    }
    Ok(())
}

#[test]
fn rivals_all_end_and_no_refused_amount_would_fit() {
    for [a, b, c] in [[6, 6, 4], [3, 5, 6], [5, 6, 5]] {
        let threads = [&[reserve(0, 1, 0, a)][..], &[reserve(1, 1, 0, b)], &[reserve(2, 1, 0, c)]];
        search(World::new(3, terms()), &threads, nobody_starves);
    }
}

#[test]
fn rivals_wait_for_a_slow_one_however_many_rounds_go_by() {
    let threads = [
        &[reserve(0, 1, 0, 6)][..],
        &[reserve(1, 1, 0, 5)],
        &[Age(STALE_ROUNDS), reserve(2, 1, 0, 4)],
    ];
    search(World::new(3, terms()), &threads, nobody_starves);
}

#[test]
fn rivals_at_one_site_share_its_rating() {
    let threads = [&[reserve(0, 1, 0, 5), reserve(0, 1, 1, 4)][..], &[reserve(1, 1, 0, 6)]];
    search(World::new(3, terms()), &threads, nobody_starves);
}

#[test]
fn a_site_that_loses_its_disk_carries_its_claims_on() {
    let restarted = [reserve(0, 1, 0, 5), Crash(0), Telemetry(0), reserve(0, 1, 1, 1)];
    never_oversells(terms(), &[&restarted, &[reserve(1, 1, 0, 6)]]);
}

#[test]
fn a_process_that_served_an_ended_roster_erases_no_later_claim() {
    let stray =
        [Backup, Change(Settle, Some(0)), reserve(0, 1, 0, 6), Step::Stray(0), Telemetry(0)];
    never_oversells(terms(), &[&stray, &[reserve(1, 1, 0, 6)]]);
}

#[test]
fn rivals_end_as_well_through_a_change_of_the_roster() {
    let threads = [&[reserve(0, 1, 0, 6)][..], &[reserve(1, 1, 0, 6)], &[Change(Settle, Some(0))]];
    search(World::new(3, terms()), &threads, nobody_starves);
}

#[test]
fn a_repeated_id_claims_once_and_undoes_no_grant() {
    let (call, rival) = (reserve(0, 1, 0, 6), [reserve(1, 1, 0, 6)]);
    search(World::new(3, terms()), &[&[call.clone(), call.clone()], &rival], nobody_starves);
    for end in [Cancel(0), Hurry(0, Haste::Out), Hurry(0, Haste::Last)] {
        never_oversells(terms(), &[&[call.clone(), Crash(0), call.clone(), end.clone()], &rival]);
        never_oversells(terms(), &[&[call.clone(), call.clone(), end], &rival]);
    }
}

#[test]
fn a_claim_that_was_withdrawn_is_not_granted_on_a_view_from_before() {
    let again = [reserve(0, 1, 0, 6), Cancel(0), reserve(0, 1, 0, 6)];
    let rival = [reserve(1, 1, 0, 6), Cancel(1), reserve(1, 1, 1, 6)];
    never_oversells(terms(), &[&again, &rival]);
}

#[test]
fn giving_back_frees_no_more_however_often_it_is_repeated() {
    let (call, back) = (reserve(0, 1, 0, 6), give_back(0, 1, 0, 5));
    for amount in [5, 6] {
        let own = [call.clone(), back.clone(), Crash(0), back.clone(), call.clone()];
        never_oversells(terms(), &[&own, &[reserve(1, 1, 0, amount)]]);
    }
}

#[test]
fn a_dropped_period_counts_in_full() {
    let terms = Terms { periods: 1, ..terms() };
    for wild in [0, 2, u64::MAX] {
        let own = [reserve(0, 1, 0, 5), reserve(0, wild, 0, 1), reserve(0, 1, 1, 4)];
        never_oversells(terms.clone(), &[&own, &[reserve(1, 1, 0, 6)]]);
    }
}

#[test]
fn a_claim_counts_however_old_it_is() {
    let rounds = [Age(STALE_ROUNDS), Hurry(1, Haste::Impatient)];
    never_oversells(terms(), &[&[reserve(0, 1, 0, 6), Step::Die(0), reserve(1, 1, 0, 6)], &rounds]);
}

#[test]
fn a_liar_cannot_make_others_oversell() {
    let mut fleet = Fleet::new(3, Terms::new("line", u32::MAX.into(), u32::MAX.into()));
    fleet.call(reserve(2, 1, 0, 1000));
    let bodies = [fleet.body(2), Some(Body::setting_claims(0, b"\xff")), None];
    for body in bodies {
        let lies = [Steal(2, body), Steal(2, Some("nothing".into()))];
        never_oversells(terms(), &[&[reserve(0, 1, 0, 6)], &[reserve(1, 1, 0, 5)], &lies]);
    }
}

#[test]
fn a_thiefs_claims_are_not_believed_under_a_new_key() {
    for free_from in [None, Some(2)] {
        let (theft, rekey) = (Steal(0, Some("nothing".into())), Change(Rekey(0), free_from));
        let own = [reserve(0, 1, 0, 6), theft, rekey, Telemetry(0), reserve(0, 1, 1, 4)];
        never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
    }
}

#[test]
fn a_retired_site_counts_for_what_it_may_have_sold() {
    for left in [Some("nothing".into()), Some(Body::setting_claims(0, b"\xff")), None] {
        let (theft, retire) = (Steal(0, left), Change(Retire(0), None));
        let own = [reserve(0, 1, 0, 6), theft, retire, Change(Settle, Some(2))];
        never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
    }
}

#[test]
fn an_honest_keys_claims_count_although_the_operator_names_too_early_a_period() {
    for change in [Rekey(0), Retire(0)] {
        let own = [reserve(0, 1, 0, 6), Change(change, Some(0)), Telemetry(0), reserve(0, 1, 1, 4)];
        never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
    }
    let own = [reserve(0, 1, 0, 6), Change(Rating(4), Some(0)), Telemetry(0)];
    never_oversells(Terms { limit: 9, ..terms() }, &[&own, &[reserve(1, 1, 0, 4)]]);
}

#[test]
fn a_dropped_period_counts_at_the_rating_that_it_may_have_had() {
    let own =
        [reserve(0, 1, 0, 6), reserve(0, 2, 0, 1), Change(Rating(4), None), reserve(1, 1, 0, 4)];
    never_oversells(Terms { limit: 9, periods: 1, ..terms() }, &[&own]);
}

#[test]
fn a_changed_limit_or_rating_is_settled_upward() {
    for change in [Limit(12), Limit(7), Rating(5)] {
        for free_from in [None, Some(2)] {
            let operator = [Change(change, free_from)];
            never_oversells(terms(), &[&[reserve(0, 1, 0, 6)], &[reserve(1, 1, 0, 5)], &operator]);
        }
    }
}

#[test]
fn nothing_that_a_disaster_may_have_lost_is_granted_again() {
    let operator = [Backup, Change(Disaster, None), Change(Settle, Some(2))];
    never_oversells(terms(), &[&[reserve(0, 1, 0, 6)], &[reserve(1, 1, 0, 6)], &operator]);
}

#[test]
fn a_give_back_that_lands_after_a_crash_is_not_undone_by_a_repeat() {
    let (call, back) = (reserve(0, 1, 0, 6), give_back(0, 1, 0, 0));
    for first in [give_back(0, 1, 9, 0), reserve(0, 2, 0, 1)] {
        let own = [call.clone(), back.clone(), Crash(0), first, call.clone()];
        never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
    }
}

#[test]
fn two_processes_with_one_key_erase_no_grant_if_they_run_in_turn() {
    let own = [reserve(0, 2, 0, 1), Swap(0), reserve(0, 1, 0, 6), Swap(0), reserve(0, 2, 1, 1)];
    never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
    let own = [reserve(0, 1, 0, 6), Swap(0), give_back(0, 1, 0, 0), Swap(0), reserve(0, 1, 0, 6)];
    never_oversells(terms(), &[&own, &[reserve(1, 1, 0, 6)]]);
}

/// The world checks both at each change. This tries every run of four changes.
#[test]
fn no_doubt_frees_power_and_no_settling_moves_a_limit() {
    fn go_on(world: &World, path: &[Step]) {
        let changes = [
            Change(Limit(12), Some(5)),
            Change(Limit(14), Some(8)),
            Change(Limit(16), None),
            Change(Limit(9), None),
            Change(Rating(2), Some(0)),
            Change(Rating(1), None),
            Change(Rekey(0), None),
            Change(Retire(0), Some(4)),
            Change(Settle, Some(2)),
            Change(Settle, Some(6)),
        ];
        for step in changes.into_iter().filter(|it| path.len() < 4 && world.allows(it)) {
            let (mut next, path) = (world.clone(), [path, std::slice::from_ref(&step)].concat());
            next.take(0, &step).unwrap_or_else(|broken| panic!("{broken}, after {path:?}"));
            go_on(&next, &path);
        }
    }
    let mut fleet = Fleet::new(3, terms());
    assert_eq!(fleet.call(reserve(0, 1, 0, 6)), Outcome::Granted);
    go_on(&fleet.world, &[]);
}
