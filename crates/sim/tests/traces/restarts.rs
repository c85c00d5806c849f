//! Coming back (R10 to R12).

use stillframe_core::io::Standing;
use stillframe_core::lattice::{Round, seq_of};
use stillframe_core::{Message, NodeId, Tuning};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use crate::polls::{from_the_past, witness};
use crate::script::{
    Mode, Script, carries_entry_of, cluster, cluster_with, entries_of, is, is_of_a_round, sent_by,
    vote_in, votes_of, vouches_of,
};

#[test]
fn a_node_that_was_rolled_back_does_not_answer_a_scan() {
    let (mut script, [b, x, y, z]) = cluster();
    let backup = script.processes[x].disk.durable.clone();
    script.block(Verdict::Drop, move |from, to, _| from == z || to == z);
    let update = script.update(y);
    let (seq, _) = script.answer(update).saved.unwrap();

    script.block(Verdict::Drop, move |from, to, _| from == y || to == y || to == b);
    script.cast(&[b], Mode::Silent);
    let witness = witness(&script, b);
    script.wait(ms(10));
    script.swap_disk(x, backup);
    script.start(x);
    let (scan, mut lies_told) = (script.scan(z), 0);
    for _ in 0..1000 {
        script.forget();
        script.wait(ms(10));
        let replies = sent_by(&script, z).filter_map(|it| from_the_past(&witness, it));
        for reply in Vec::from_iter(replies) {
            script.send(b, &[z as NodeId], reply);
            lies_told += 1;
        }
    }
    assert!(lies_told > 0);
    assert!(script.clients.answer(scan).is_none());

    script.unblock();
    script.plot().mode = Mode::Honest;
    assert!(script.answer(scan).view.seq(y as NodeId) >= seq);
    script.finish(&[x, y, z]);
}

#[test]
fn an_owner_signs_no_seq_twice_across_a_blackout() {
    let (mut script, [_, x, y, z]) = cluster();
    script.block(Verdict::Hold, move |_, _, message| carries_entry_of(message, x));
    script.update(x);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    let before = entries_of(&script, x)[0].seq;

    script.blackout(&[x, y, z]);
    script.forget();
    script.update(x);
    script.until("X votes from its disk", |world| is(world, x, Standing::Mustered));
    script.until("X signs again", |world| !entries_of(world, x).is_empty());
    assert!(entries_of(&script, x)[0].seq > before);
    script.finish(&[x, y, z]);
}

/// No share of a round after `last` reaches anyone.
fn stop_at(script: &mut Script, last: Round) {
    script.block(Verdict::Drop, move |_, _, message| {
        wire::share(message).is_some_and(|share| share.subject.round() > last)
    });
}

/// Returns r, the round before the wipe.
fn wipe_and_stop_at_r_plus_3(script: &mut Script, x: Pid) -> Round {
    let r = script.round();
    stop_at(script, r + 3);
    script.swap_disk(x, Vec::new());
    script.start(x);
    script.until("X holds round r+3", |world| world.status(x).unwrap().round == r + 3);
    r
}

/// With B dead, X is needed for a quorum. A sound disk would let it muster.
fn assert_x_stays_blank(script: &mut Script, x: Pid, y: Pid) {
    script.unblock();
    script.forget();
    let scan = script.scan(y);
    script.wait(ms(10_000));
    assert!(is(script, x, Standing::Blank));
    assert_eq!(votes_of(script, x).count() + vouches_of(script, x).count(), 0);
    assert!(script.clients.answer(scan).is_none());
}

#[test]
fn a_wiped_node_does_not_make_up_a_quorum() {
    let (mut script, [b, x, y, z]) = cluster();
    // No certificate that X will be shown holds a vote of its own, which would give the disk away.
    script.crash(x);
    let update = script.update(y);
    script.answer(update);
    script.wait(ms(100));
    script.crash(b);
    script.swap_disk(x, Vec::new());
    script.start(x);
    assert_x_stays_blank(&mut script, x, y);
    script.start(b);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_wiped_node_that_crashes_while_catching_up_is_still_blank() {
    let (mut script, [b, x, y, z]) = cluster();
    wipe_and_stop_at_r_plus_3(&mut script, x);
    script.crash(b);
    script.restart(x);
    assert_x_stays_blank(&mut script, x, y);
    script.start(b);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_disk_that_does_not_remember_a_certified_vote_is_blank_from_then_on() {
    let (mut script, [b, x, y, z]) = cluster();
    let backup = script.processes[x].disk.durable.clone();
    script.crash(b);
    let update = script.update(y);
    script.answer(update);
    script.wait(ms(100));
    script.swap_disk(x, backup.clone());
    script.start(x);
    assert!(is(&script, x, Standing::CatchingUp));
    script.until("X sees its vote", |world| is(world, x, Standing::Blank));
    assert_ne!(script.processes[x].disk.durable, backup);
    script.restart(x);
    assert!(is(&script, x, Standing::Blank));
    assert_x_stays_blank(&mut script, x, y);
    script.start(b);
    script.finish(&[b, x, y, z]);
}

#[test]
fn answers_from_before_a_start_give_no_floor_and_no_muster() {
    let (mut script, [b, x, y, z]) = cluster();
    script.restart(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    let mut old = script.transport.log.clone().unwrap();
    old.retain(|parcel| matches!(parcel.message, Message::Answer(_)));
    assert!([b, y, z].iter().all(|pid| old.iter().any(|it| it.from as usize == *pid)));

    script.block(Verdict::Drop, |_, _, message| matches!(message, Message::Answer(_)));
    script.restart(x);
    old.iter().for_each(|parcel| script.deliver(x, parcel));
    script.urge(y, script.round() + 8);
    script.wait(ms(2000));
    assert!(is(&script, x, Standing::CatchingUp));
    assert_eq!(script.status(x).unwrap().round, script.round());
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_muster_needs_the_locks_of_all_but_f() {
    let (mut script, [_, x, y, z]) = cluster();
    script.blackout(&[x, y]);
    script.wait(ms(5000));
    assert!(sent_by(&script, y).any(|it| matches!(it, Message::Answer(_))));
    assert!([x, y].iter().all(|pid| is(&script, *pid, Standing::CatchingUp)));
    script.start(z);
    script.finish(&[x, y, z]);
}

/// It may have signed in round r+1 before it stopped.
#[test]
fn a_restarted_owner_signs_nothing_below_its_floor() {
    let (mut script, [b, x, y, z]) = cluster();
    let r = script.round();
    stop_at(&mut script, r);
    script.restart(x);
    script.update(x);
    script.wait(ms(3000));
    assert!(is(&script, x, Standing::Mustered) && entries_of(&script, x).is_empty());
    stop_at(&mut script, r + 1);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    assert_eq!(entries_of(&script, x)[0].seq, seq_of(r + 2) + 1, "it begins with a take");
    script.finish(&[b, x, y, z]);
}

#[test]
fn an_owner_whose_entry_was_sealed_without_it_votes_after_a_blackout() {
    let (mut script, [_, x, y, z]) = cluster();
    script.block(Verdict::Drop, move |_, to, message| to == x || vote_in(message).is_some());
    let weight = script.watch.height().weight;
    script.update(x);
    script.until("the others lock it", |world| {
        [y, z].iter().all(|pid| votes_of(world, *pid).any(|ballot| ballot.weight > weight))
    });
    script.blackout(&[x, y, z]);
    script.forget();
    script.finish(&[x, y, z]);
    assert!(votes_of(&script, x).count() > 0);
}

/// Its lost vote or shard of round r+1 could still matter to a certificate of round r+3.
#[test]
fn a_wiped_node_does_not_vote_again_before_r_plus_4() {
    let (mut script, [b, x, y, z]) = cluster();
    let r = wipe_and_stop_at_r_plus_3(&mut script, x);
    script.wait(ms(3000));
    assert_eq!(script.round(), r + 3);
    assert!(is(&script, x, Standing::Blank));
    assert_eq!(votes_of(&script, x).count() + vouches_of(&script, x).count(), 0);

    script.unblock();
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    assert!(script.status(x).unwrap().round >= r + 4);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_restarted_node_names_a_round_that_it_has_reached_and_never_showed_before() {
    let (mut script, all) = cluster();
    let shown = script.round();
    script.blackout(&all);
    script.wait(ms(10_000));
    for pid in all {
        let rejoined_in = script.processes[pid].rejoined_in.unwrap();
        assert!(shown + 1 < rejoined_in && rejoined_in <= script.status(pid).unwrap().round);
    }
}

#[test]
fn a_value_that_no_disk_holds_whole_survives_a_blackout_and_a_dead_node() {
    for dead in 0..4 {
        let (mut script, [_, x, ..]) =
            cluster_with(Tuning { code_from_bytes: 1, ..Tuning::default() });
        script.clients.loads[x].values = ValueKind::Random(4096);
        let update = script.update(x);
        let saved = script.answer(update).view;
        let value = entries_of(&script, x).pop().unwrap().value;
        assert_eq!(value.len(), 4096);
        assert!(script.processes.iter().all(|process| !process.disk.holds(&value)));

        let survivors = Vec::from_iter((0..4).filter(|pid| *pid != dead));
        script.blackout(&survivors);
        let scan = script.scan(survivors[0]);
        assert_eq!(script.answer(scan).view, saved);
        script.finish(&survivors);
    }
}

/// B and an accomplice vote, but neither hear nor speak to the two that restart.
#[test]
fn restarted_nodes_that_two_others_ignore_muster_with_each_other() {
    let mut world = World::new(Setup::new(7));
    world.clients.loads.fill(Load { updates_per_second: 50.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let b = world.status(0).unwrap().lead as usize;
    let [accomplice, x, y] = [1, 2, 3].map(|offset| (b + offset) % 7);
    world.filter(move |parcel, to| {
        let ends = [parcel.from, to].map(|id| id as usize);
        let touches = |one, other| ends.contains(&one) || ends.contains(&other);
        if touches(b, accomplice) && touches(x, y) { Verdict::Drop } else { Verdict::Pass }
    });
    for pid in [x, y] {
        world.crash(pid);
        world.start(pid);
    }
    let has_mustered = |world: &World| [x, y].iter().any(|pid| is(world, *pid, Standing::Mustered));
    assert!(world.run_until(RECOVERY_MAX, has_mustered).unwrap());
    world.serve(&[x, y]).unwrap();
    world.check_history().unwrap();
}

/// The shards that it vouched with before are gone, and a whole view must stand in for them.
#[test]
fn a_wiped_node_has_a_whole_view_on_disk_when_it_votes_again() {
    let (mut script, [b, x, y, z]) =
        cluster_with(Tuning { code_from_bytes: 1, ..Tuning::default() });
    script.clients.loads[y].values = ValueKind::Random(4096);
    let weight = script.watch.height().weight;
    script.update(y);
    wipe_and_stop_at_r_plus_3(&mut script, x);
    script.unblock();
    script.until("X votes again", |world| is(world, x, Standing::Voting));

    assert!(script.watch.height().weight > weight);
    let value = entries_of(&script, y).remove(0).value;
    assert!(script.processes[x].disk.holds(&value));
    assert!(!script.processes[z].disk.holds(&value));
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_rebuilding_voter_drops_a_view_that_later_rounds_have_passed_over() {
    let tuning = Tuning { code_from_bytes: 1, ..Tuning::default() };
    let (mut script, [b, x, y, z]) = cluster_with(tuning);
    // Only X gets the seal, and no one gets X's vote.
    script.block(Verdict::Drop, move |from, to, message| {
        to != x && (wire::share(message).is_some() || (from == x && is_of_a_round(message)))
    });
    script.update(y);
    script.until("X votes", |world| votes_of(world, x).any(|it| it.weight > 0));
    script.blackout(&[]);
    script.unblock();
    [b, y, z].into_iter().for_each(|pid| script.start(pid));
    script.wait(ms(3000));
    script.forget();
    script.start(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    script.urge(y, script.round() + 1);
    assert!(votes_of(&script, x).any(|it| it.weight == 0), "it votes without the entry");
    script.finish(&[b, x, y, z]);
}

/// Whoever sees a node acknowledge takes it to be out of the f, and may lose another.
#[test]
fn a_wiped_node_acknowledges_nothing_before_it_has_caught_up() {
    let (mut script, [b, x, y, z]) = cluster();
    let r = script.round();
    stop_at(&mut script, r + 3);
    script.swap_disk(x, Vec::new());
    script.start(x);
    let update = script.update(x);
    script.wait(ms(3000));
    assert_eq!(script.round(), r + 3);
    assert!(is(&script, x, Standing::Blank));
    assert!(script.clients.answer(update).is_none());

    script.unblock();
    script.answer(update);
    script.crash(b);
    script.blackout(&[x, y, z]);
    script.finish(&[x, y, z]);
}
