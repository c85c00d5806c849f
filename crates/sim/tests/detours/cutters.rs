//! A cutter that fails or lies costs its own round a little, and no owner is left out for long.

use std::collections::BTreeSet;

use rayon::prelude::*;
use stillframe_core::Message;
use stillframe_core::lattice::round_of;
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, ms, wire};

use crate::fleet::{Fleet, MEMBERS, X, count, cuts, views_wanted};

#[test]
fn a_censored_owner_gets_in_though_voters_hear_its_pleas_at_different_times() {
    let mut fleet = Fleet::busy();
    let victim = fleet.corrupt("censor-slot").dupes()[0];
    // Only pleas show the entry. Half of the voters hear only the first, and that late.
    fleet.world.filter(move |parcel, to| match parcel.message {
        Message::Bundle(_) if parcel.from == victim => Verdict::Drop,
        Message::Plea(_) if parcel.from == victim && to % 2 == 0 => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let request = fleet.world.update(victim as usize);
    while count(&fleet.watch(10), Some(victim), "Plea") == 0 {}
    fleet.watch(500);
    fleet.drop_if(move |from, to, message| {
        from == victim && to % 2 == 1 && matches!(message, Message::Plea(_))
    });
    fleet.world.release();
    fleet.drop_if(move |from, _, message| {
        from == victim && matches!(message, Message::Plea(_) | Message::Bundle(_))
    });
    fleet.watch(1200);
    assert!(fleet.world.clients.answer(request).is_some());
}

#[test]
fn a_censored_owner_gets_in_though_no_plea_is_heard() {
    let mut fleet = Fleet::busy();
    fleet.corrupt("censor-slot");
    fleet.drop_if(|_, _, message| matches!(message, Message::Plea(_)));
    fleet.watch(5000);
    fleet.finish();
}

#[test]
fn a_cutter_that_cuts_no_wave_is_stood_in_for_before_any_update_is_overdue() {
    let mut fleet = Fleet::busy();
    let first = fleet.line()[0];
    let round = fleet.round();
    fleet.corrupt_one(first, "stall");
    let log = fleet.watch(250);
    assert!(cuts(&log).all(|(from, it)| from != first || it.cut.round != round + 1));
    assert!(fleet.round() > round && count(&log, None, "Plea") == 0);
}

#[test]
fn an_entry_that_only_its_rounds_cutter_lacks_needs_no_plea() {
    let mut fleet = Fleet::busy();
    let (orders, before) = (fleet.orders(), fleet.round());
    fleet.drop_if(move |_, to, message| {
        let cuts = |seq| orders(round_of(seq)).members()[0] == to;
        matches!(message, Message::Plea(_))
            || matches!(message, Message::Bundle(_))
                && wire::carried(message).any(|it| it.slot == X && cuts(it.seq))
    });
    fleet.watch(4000);
    assert!(fleet.round() > before + 20);
    fleet.finish();
}

#[test]
fn lying_owners_and_relays_hold_up_no_correct_owner() {
    let mut fleet = Fleet::busy();
    fleet.corrupt("bad-signature+bad-delta+withhold+stale-seq+bloat+swallow+skim+corrupt");
    fleet.watch(8000);
    fleet.finish();
}

#[test]
fn cutters_that_stay_just_inside_the_timeout_cannot_stretch_it() {
    let mut fleet = Fleet::busy();
    let calm = fleet.median_update(1000);
    fleet.corrupt("dawdle");
    let first = fleet.median_update(2000);
    fleet.watch(3000);
    let later = fleet.median_update(2000);
    assert!(later < first * 5 / 4 && later < calm * 3 / 2, "{calm:?}, {first:?}, {later:?}");
    fleet.finish();
}

#[test]
fn a_member_that_alone_has_caught_the_cutter_lying_is_not_cut_off() {
    let mut fleet = Fleet::busy();
    let forged = fleet.forged_certificate();
    let cutter = fleet.line().into_iter().find(|id| *id != X).unwrap();
    fleet.world.watch.dishonest.insert(cutter);
    fleet.world.send(cutter as usize, &[X], forged);
    fleet.watch(100);
    assert_eq!(fleet.world.status(X as usize).unwrap().shunned, [cutter]);
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(X), "Share") > 0 && views_wanted(&log, X) == 0);
    fleet.finish();
}

#[test]
fn a_cutter_that_names_a_false_batch_is_stood_in_for_within_100_ms() {
    let mut fleet = Fleet::busy();
    let (line, round) = (fleet.line(), fleet.round());
    fleet.corrupt_one(line[0], "abandon");
    while cuts(&fleet.watch(1)).next().is_none() {}
    fleet.watch(100);
    assert!(fleet.round() > round);
    fleet.watch(1000);
    fleet.finish();
}

#[test]
fn no_proven_equivocator_is_waited_for() {
    let mut fleet = Fleet::busy();
    let calm = fleet.median_update(1000);
    let liars = Vec::from_iter(fleet.corrupt("equivocate").liars().iter());
    fleet.watch(1000);
    // They still answer polls, so only the proofs tell against them.
    fleet.drop_if(move |from, _, it| liars.contains(&from) && matches!(it, Message::Cut(_)));
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

#[test]
fn a_cutter_whose_own_shares_are_bad_costs_no_time() {
    let mut fleet = Fleet::busy();
    let calm = *fleet.waits(true, 1000).last().unwrap();
    let first = fleet.line()[0];
    fleet.corrupt_one(first, "bad-share");
    let longest = *fleet.waits(true, 3000).last().unwrap();
    assert!(longest < calm * 5 / 4, "{longest:?} against {calm:?}");
    fleet.finish();
}

#[test]
fn no_one_stands_in_when_polls_are_as_slow_as_ballots() {
    (0..24).into_par_iter().for_each(no_one_stands_in);
}

fn no_one_stands_in(seed: u64) {
    let mut fleet = Fleet::loaded(Fleet::settled(Setup { seed, ..Setup::new(MEMBERS) }, 5000));
    // Pings leave out the slowest, but a quorum needs some of these.
    (0..MEMBERS).filter(|pid| pid % 5 < 2).for_each(|pid| fleet.world.network.lag[pid] = ms(10));
    fleet.watch(2000);
    let log = fleet.watch(2000);
    let rounds = BTreeSet::from_iter(cuts(&log).map(|(_, it)| it.cut.round));
    assert!(
        cuts(&log).count() <= rounds.len() * 5 / 4,
        "seed {seed}: {} in {rounds:?}",
        cuts(&log).count()
    );
    fleet.finish();
}

#[test]
fn a_third_that_cut_no_wave_are_stood_in_for_before_any_update_is_overdue() {
    let mut fleet = Fleet::busy();
    let plot = fleet.corrupt("stall");
    for _ in 0..20 {
        let (round, log) = (fleet.round(), fleet.watch(250));
        assert!(fleet.round() > round);
        assert!(plot.dupes().into_iter().all(|id| count(&log, Some(id), "Plea") == 0));
    }
    fleet.finish();
}

/// The slow one's machine stalls for 24 ms at a time, which is too short for anyone to stand in.
#[test]
fn an_incumbent_that_is_slower_than_other_cutters_resigns_and_a_quick_one_stays() {
    for is_slow in [false, true] {
        let geography = Geography { regions: 4, round_trip_far: ms(20), ..Geography::default() };
        let mut setup = Setup { geography, ..Setup::new(MEMBERS) };
        setup.tuning.wave_gap_min = ms(90);
        let mut fleet = Fleet::settled(setup, 5000);
        // The member after one that is known to be absent becomes the incumbent.
        fleet.hang(&[fleet.orders()(fleet.round() + 30).drawn()]);
        fleet.watch(6000);
        let (round, mut fleet) = (fleet.round() + 32, Fleet::loaded(fleet));
        fleet.world.clients.loads.iter_mut().for_each(|it| it.updates_per_second = 40.0);
        while fleet.round() < round {
            fleet.watch(10);
        }
        let (incumbent, _) = cuts(&fleet.watch(200)).last().unwrap();
        let log = Vec::from_iter((0..80).flat_map(|_| {
            fleet.world.set_paused(incumbent as usize, is_slow);
            let mut log = fleet.watch(24);
            fleet.world.set_paused(incumbent as usize, false);
            log.extend(fleet.watch(2));
            log
        }));
        let turns = BTreeSet::from_iter(cuts(&log).map(|(from, it)| (it.cut.round, from)));
        let rounds = BTreeSet::from_iter(turns.iter().map(|(round, _)| round));
        assert_eq!(turns.len(), rounds.len(), "not all agree on the turns: {turns:?}");
        let own = turns.iter().take_while(|(_, id)| *id == incumbent).count();
        assert!(if is_slow { (1..10).contains(&own) } else { own == turns.len() }, "{turns:?}");
        fleet.finish();
    }
}
