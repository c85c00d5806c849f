//! Some correct member ends each round, though those before it hang, liars push in and voters disagree.

use stillframe_core::io::Standing;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, Sum};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use crate::fleet::{Fleet, MEMBERS, cuts};

#[test]
fn a_round_ends_though_its_cutter_lies_and_the_next_eight_hang() {
    let mut fleet = Fleet::busy();
    let line = fleet.line();
    fleet.corrupt_one(line[0], "usurp");
    fleet.hang(&line[1..=8]);
    fleet.watch(4000);
    fleet.finish();
}

#[test]
fn a_liar_far_down_the_line_does_not_keep_the_correct_members_from_their_turns() {
    let mut fleet = Fleet::idle();
    let line = fleet.line();
    fleet.hang(&line[..12]);
    fleet.corrupt_one(line[40], "usurp");
    assert!(fleet.serves(&line[12..40], 7000));
    assert!(fleet.serves(&line[12..40], 1000));
    fleet.finish();
}

#[test]
fn a_voter_that_was_away_soon_serves_a_stand_in_far_down_the_line() {
    for is_restarted in [false, true] {
        let mut fleet = Fleet::idle();
        let line = fleet.line();
        // What is left is a quorum only with the late one.
        let (hung, live) = line.split_at(fleet.world.faults_max);
        let late = live[0] as usize;
        fleet.hang(hung);
        if is_restarted {
            fleet.world.crash(late)
        } else {
            fleet.world.set_paused(late, true)
        }
        assert!(!fleet.serves(&live[1..], 30_000));
        fleet.world.start(late);
        fleet.world.set_paused(late, false);
        assert!(fleet.serves(live, 5000), "restarted: {is_restarted}");
        fleet.finish();
    }
}

#[test]
fn stand_ins_cut_again_for_a_voter_whose_clock_is_slow() {
    let mut fleet = Fleet::idle();
    let line = fleet.line();
    let (live, hung) = line[4..].split_at(fleet.world.roster.quorum());
    let slow = live[20];
    fleet.world.set_clock(slow as usize, ms(0), 10);
    fleet.hang(&line[..4]);
    fleet.hang(hung);
    // Until the first turns are over, it hears no cutter, and no one hears its own cut.
    fleet.drop_if(move |from, to, message| {
        (to == slow || from == slow) && matches!(message, Message::Cut(_))
    });
    assert!(!fleet.serves(live, 15_000));
    fleet.drop_if(|_, _, _| false);
    assert!(fleet.serves(live, 10_000));
    fleet.finish();
}

#[test]
fn a_certificate_that_is_shown_to_one_voter_becomes_known_to_all() {
    let mut fleet = Fleet::busy();
    let (line, round) = (fleet.line(), fleet.round());
    fleet.world.clients.loads.fill(Load::default());
    // One member adds up the votes, and no one hears of that.
    let collector = fleet.orders()(round + 1).collectors(Sum::Certificate)[0];
    fleet.world.watch.dishonest.insert(collector);
    fleet.drop_if(move |_, to, message| match wire::share(message) {
        Some(share) => to != collector && matches!(share.subject, Subject::Ballot(_)),
        None => wire::certificate(message).is_some_and(|it| it.ballot.round > round),
    });
    fleet.world.update(line[1] as usize);
    let won = std::iter::repeat_with(|| fleet.watch(5)).take(200).find_map(|log| {
        let mut shown = log.iter().flat_map(|parcel| wire::certificate(&parcel.message));
        shown.find(|it| it.ballot.round > round).cloned()
    });
    fleet.hang(&[collector]);
    fleet.drop_if(|_, _, message| wire::share(message).is_some());
    fleet.watch(1000);
    let rest = Vec::from_iter(line.into_iter().filter(|id| *id != collector));
    assert!(rest.iter().all(|id| fleet.round_at(*id) == round));

    fleet.world.send(
        collector as usize,
        &rest[20..21],
        Message::Certificate(Box::new(won.unwrap())),
    );
    fleet.watch(2000);
    assert!(rest.iter().all(|id| fleet.round_at(*id) > round));
    fleet.drop_if(|_, _, _| false);
    assert!(fleet.serves(&rest, 1000));
    fleet.finish();
}

#[test]
fn a_bare_quorum_goes_on_while_only_pleas_show_some_entries() {
    let mut fleet = Fleet::busy();
    let (line, quorum) = (fleet.line(), fleet.world.roster.quorum());
    fleet.hang(&line[1..=1]);
    fleet.hang(&line[quorum + 1..]);
    fleet.watch(3000);
    // One voter of the quorum is shown none of them unless it asks.
    let (pleaders, deaf) = (line[20..28].to_vec(), line[0]);
    fleet.drop_if(move |from, to, message| match message {
        Message::Plea(_) => to == deaf,
        Message::Bundle(_) => pleaders.contains(&from),
        _ => false,
    });
    let mut rounds = Vec::new();
    for _ in 0..60 {
        fleet.watch(100);
        rounds.push(fleet.round_at(deaf));
    }
    assert!(rounds.windows(11).all(|it| it[0] < it[10]), "{rounds:?}");
}

#[test]
fn a_censored_owner_gets_in_though_that_takes_a_far_voter() {
    let mut world = World::new(Setup::new(4));
    world.clients.loads.fill(Load { updates_per_second: 5.0, ..Load::default() });
    world.start_all();
    let mut fleet = Fleet::of(world);
    fleet.watch(5000);
    let plot = fleet.corrupt("censor-slot");
    let (liar, victim) = (plot.liars().iter().next().unwrap(), plot.dupes()[0]);
    fleet.world.network.lag[victim as usize] = ms(200);
    fleet.drop_if(move |from, _, message| from == liar && wire::share(message).is_some());
    for _ in 0..60 {
        fleet.watch(1000);
        let mut waiting = fleet.world.clients.pending().filter(|(_, op)| op.node != liar);
        assert!(waiting.all(|(_, op)| fleet.world.now() < op.start + ms(10_000)));
    }
    assert!(fleet.world.told.count() > 0);
    fleet.world.check_history().unwrap();
}

#[test]
fn a_stand_in_is_given_time_for_the_wave_that_it_cut() {
    let mut fleet = Fleet::busy();
    fleet.world.clients.loads.iter_mut().for_each(|load| load.updates_per_second = 200.0);
    fleet.watch(1000);
    let (line, round) = (fleet.line(), fleet.round());
    fleet.corrupt_one(line[0], "stall");
    fleet.world.filter(|it, _| if it.kind == "Share" { Verdict::Hold } else { Verdict::Pass });
    let first = loop {
        if let Some((from, proposal)) = cuts(&fleet.watch(1)).next() {
            assert_eq!(from, line[1]);
            break proposal.cut;
        }
    };
    fleet.watch(150);
    fleet.drop_if(|_, _, _| false);
    fleet.world.release();
    let seals = |it: &Message| matches!(it, Message::Seal(it) if it.warrant.cut() == Some(&first));
    assert!(fleet.watch(50).iter().any(|it| seals(&it.message)) && fleet.round() > round);
}

#[test]
fn cutters_that_were_passed_over_long_ago_do_not_slow_a_stand_in() {
    let mut fleet = Fleet::idle();
    for _ in 0..6 {
        let line = fleet.line();
        line[..2].iter().for_each(|id| fleet.world.set_paused((*id) as usize, true));
        assert!(fleet.serves(&line[2..], 5000));
        line[..2].iter().for_each(|id| fleet.world.set_paused((*id) as usize, false));
        fleet.watch(6000);
    }
    fleet.watch(30_000);
    let line = fleet.line();
    fleet.hang(&line[..2]);
    assert!(fleet.serves(&line[2..], 400));
}

#[test]
fn a_dead_owners_entry_from_before_many_restarts_costs_one_cut_at_most() {
    let mut fleet = Fleet::idle();
    let line: Vec<NodeId> = fleet.line();
    let owner = line[48];
    for pid in line[..48].iter().map(|id| *id as usize) {
        fleet.world.clients.loads[pid] = Load { updates_per_second: 4.0, ..Load::default() };
        fleet.world.begin_load(pid);
    }
    fleet.watch(500);
    fleet.world.filter(move |it, _| if it.from == owner { Verdict::Hold } else { Verdict::Pass });
    fleet.world.update(owner as usize);
    fleet.watch(100);
    fleet.world.watch.dishonest.insert(owner);
    fleet.world.crash(owner as usize);
    // The entry is now below the floors of f+1 members.
    for pid in line[30..47].iter().map(|id| *id as usize) {
        fleet.world.crash(pid);
        fleet.world.start(pid);
        while fleet.world.status(pid).unwrap().standing != Standing::Voting {
            fleet.watch(50);
        }
    }
    fleet.watch(1000);
    fleet.drop_if(|_, _, _| false);
    fleet.world.release();
    let log = fleet.watch(12_000);
    let has_it = |places: Vec<(NodeId, _)>| places.iter().any(|(slot, _)| *slot == owner);
    assert!(cuts(&log).filter(|(_, it)| has_it(it.places.list(line.len()).unwrap())).count() <= 1);
    fleet.finish();
}

/// Each such seal once ended a round of its own, and held back the vouches for the next wave.
#[test]
fn small_seals_hold_up_no_wave() {
    for lies in ["fork", "usurp", "rival"] {
        let mut fleet = Fleet::loaded(Fleet::settled(Setup::new(MEMBERS), 1000));
        fleet.corrupt(lies);
        let longest = fleet.waits(true, 3000).pop().unwrap();
        assert!(longest < ms(400), "{lies}: {longest:?}");
        fleet.finish();
    }
}

#[test]
fn stand_ins_leap_over_a_long_run_of_cutters_that_fail() {
    let mut fleet = Fleet::idle();
    let line = fleet.line();
    let failing = line[..32].to_vec();
    fleet.drop_if(move |from, _, it| failing.contains(&from) && matches!(it, Message::Cut(_)));
    let request = fleet.world.update(line[48] as usize);
    let mut cutters = Vec::new();
    while fleet.world.clients.answer(request).is_none() {
        cutters.extend(cuts(&fleet.watch(5)).map(|(from, _)| from));
        assert!(!cutters.contains(&line[21]), "they took their turns one by one");
    }
    assert!(cutters.contains(&line[32]));
}
