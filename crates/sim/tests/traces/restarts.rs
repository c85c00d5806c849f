//! Coming back (R10 to R12).

use stillframe_core::io::Standing;
use stillframe_core::{Message, NodeId, Tuning};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use crate::lies;
use crate::script::{
    Script, carries_entry_of, cluster, cluster_with, entries_of, is, sent_by, votes_of,
};

#[test]
fn a_node_that_was_rolled_back_does_not_answer_a_scan() {
    let (mut script, [b, x, y, z]) = cluster();
    let backup = script.processes[x].disk.durable.clone();
    script.block(Verdict::Drop, move |from, to, _| from == z || to == z);
    let update = script.update(y);
    let (seq, _) = script.answer(update).saved.unwrap();

    script.block(Verdict::Drop, move |from, to, _| from == y || to == y || to == b);
    script.set_paused(b, true);
    script.watch.dishonest.insert(b as NodeId);
    script.wait(ms(10));
    script.swap_disk(x, backup);
    script.start(x);
    let (scan, mut lies_told) = (script.scan(z), 0);
    for _ in 0..1000 {
        script.forget();
        script.wait(ms(10));
        let replies =
            sent_by(&script, z).filter_map(|it| lies::answer_from_the_past(&script, b, it));
        for reply in Vec::from_iter(replies) {
            script.send(b, &[z as NodeId], reply);
            lies_told += 1;
        }
    }
    assert!(lies_told > 0);
    assert!(script.clients.answer(scan).is_none());

    script.unblock();
    script.set_paused(b, false);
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

/// Returns r. No ballot of a round after r+1 reaches anyone.
fn wipe_and_stop_at_r_plus_1(script: &mut Script, x: Pid) -> u64 {
    let r = script.round();
    script.block(Verdict::Drop, move |_, _, message| {
        wire::proposal(message).is_some_and(|ballot| ballot.round > r + 1)
    });
    script.swap_disk(x, Vec::new());
    script.start(x);
    script.until("X holds round r+1", |world| world.status(x).unwrap().round == r + 1);
    r
}

/// With B dead, X is needed for a quorum. A sound disk would let it muster.
fn assert_x_stays_blank(script: &mut Script, x: Pid, y: Pid) {
    script.unblock();
    script.forget();
    let scan = script.scan(y);
    script.wait(ms(10_000));
    assert!(is(script, x, Standing::Blank));
    assert_eq!(votes_of(script, x).count(), 0);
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
    wipe_and_stop_at_r_plus_1(&mut script, x);
    script.update(y);
    script.until("X has half a disk", |world| !world.processes[x].disk.durable.is_empty());
    script.crash(b);
    script.restart(x);
    assert_x_stays_blank(&mut script, x, y);
    script.start(b);
    script.finish(&[b, x, y, z]);
}

#[test]
fn an_owner_whose_entry_was_sealed_without_it_votes_after_a_blackout() {
    let (mut script, [_, x, y, z]) = cluster();
    script.block(Verdict::Drop, move |_, to, _| to == x);
    let weight = script.watch.height().weight;
    script.update(x);
    script.until("the others lock it", |world| {
        [y, z].iter().all(|pid| votes_of(world, *pid).any(|ballot| ballot.weight > weight))
    });
    script.blackout(&[x, y, z]);
    script.forget();
    script.finish(&[x, y, z]);
    assert!(script.status(x).unwrap().lead == x as NodeId || votes_of(&script, x).count() > 0);
}

/// Its lost vote in round r+1 could still complete a certificate that its new lock does not cover.
#[test]
fn a_wiped_node_does_not_vote_again_at_r_plus_1() {
    let (mut script, [b, x, y, z]) = cluster();
    let r = wipe_and_stop_at_r_plus_1(&mut script, x);
    script.wait(ms(3000));
    assert_eq!(script.round(), r + 1);
    assert!(is(&script, x, Standing::Blank));

    script.unblock();
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    assert!(script.status(x).unwrap().round >= r + 2);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_value_that_no_disk_holds_whole_survives_a_blackout_and_a_dead_node() {
    for dead in 0..4 {
        let (mut script, [_, x, ..]) =
            cluster_with(Tuning { code_from_bytes: 1, ..Tuning::default() });
        script.clients.loads[x].values = ValueKind::Random(4096);
        let update = script.update(x);
        let saved = script.answer(update).view;
        let value = entries_of(&script, x).remove(0).value;
        assert!(script.processes.iter().all(|process| !process.disk.holds(&value)));

        let survivors = Vec::from_iter((0..4).filter(|pid| *pid != dead));
        script.blackout(&survivors);
        let scan = script.scan(survivors[0]);
        assert_eq!(script.answer(scan).view, saved);
        script.finish(&survivors);
    }
}

/// B is the lead and votes, but neither hears nor calls the two that restart.
#[test]
fn restarted_nodes_that_the_lead_ignores_muster_with_each_other() {
    let mut world = World::new(Setup::new(7));
    world.clients.loads.fill(Load { updates_per_second: 50.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let b = usize::from(world.status(0).unwrap().lead);
    let [accomplice, x, y] = [1, 2, 3].map(|offset| (b + offset) % 7);
    world.filter(move |parcel, to| {
        let ends = [parcel.from, to].map(usize::from);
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
    wipe_and_stop_at_r_plus_1(&mut script, x);
    script.update(y);
    // Its first write is a checkpoint in any case, so that must come earlier.
    script.until("X stores a shard", |world| !world.processes[x].disk.durable.is_empty());
    let weight = script.watch.height().weight;
    script.block(Verdict::Drop, move |_, _, message| {
        wire::proposal(message).is_some_and(|it| it.weight == weight)
    });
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
    let is_sealed = |it: &Message| wire::proposal(it).is_some() && !wire::seals(it).is_empty();
    script.block(Verdict::Drop, move |_, to, message| to != x && is_sealed(message));
    script.set_disk(b, ms(1), true);
    script.update(y);
    script.until("X votes", |world| votes_of(world, x).any(|it| it.weight > 0));
    script.blackout(&[]);
    script.set_disk(b, ms(1), false);
    [b, y, z].into_iter().for_each(|pid| script.start(pid));
    script.wait(ms(3000));
    script.forget();
    script.start(x);
    script.until("X votes without the entry", |world| votes_of(world, x).any(|it| it.weight == 0));
    script.finish(&[b, x, y, z]);
}
