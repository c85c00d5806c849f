//! What a vote rests on (R7, R8).

use stillframe_core::{Message, NodeId, Tuning};
use stillframe_sim::{Verdict, World, ms, wire};

use crate::lies;
use crate::script::{carries_entry_of, cluster, cluster_with, is, proposals_of, votes_of};

#[test]
fn no_one_votes_for_a_sealed_entry_without_its_value() {
    let (mut script, [b, x, y, z]) = cluster();
    let weight = script.watch.height().weight;
    let is_for_it = lies::outweighs(weight);
    script.block(Verdict::Drop, move |_, to, message| {
        to == z && carries_entry_of(message, b) || is_for_it(message)
    });
    script.update(b);
    script.until("X and Y seal it", |world| proposals_of(world, b).any(|it| it.weight > weight));

    // X forgets the value, and musters with Y and Z while B is out of earshot.
    script.block(Verdict::Drop, move |from, to, message| {
        from == b || to == b || carries_entry_of(message, b)
    });
    script.restart(x);
    script.until("X votes again", |world| is(world, x, stillframe_core::io::Standing::Voting));
    script.block(Verdict::Drop, move |_, to, message| to != y && carries_entry_of(message, b));
    let has_voted = |world: &World, pid| votes_of(world, pid).any(|it| it.weight > weight);
    script.scan(b);
    script.until("Y votes for it", |world| has_voted(world, y));
    script.wait(ms(5000));
    assert!(!has_voted(&script, x) && !has_voted(&script, z));
    assert_eq!(script.watch.height().weight, weight);

    script.swap_disk(y, Vec::new());
    script.start(y);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_vote_is_stored_with_the_certificate_that_allowed_its_round() {
    let (mut script, [b, x, y, z]) = cluster();
    let k = script.round() + 2;
    script.block(Verdict::Drop, move |_, to, message| {
        (to == y || to == z) && wire::certificates(message).any(|it| it.ballot.round >= k - 1)
    });
    lies::ask_for_round(&mut script, x, b, k - 1);
    script.until("X holds round k-1", |world| world.status(x).unwrap().round == k - 1);
    lies::ask_for_round(&mut script, x, b, k);
    script.until("X votes in round k", |world| votes_of(world, x).any(|it| it.round == k));
    assert!([y, z].iter().all(|pid| script.status(*pid).unwrap().round == k - 2));

    script.crash(b);
    script.restart(x);
    script.finish(&[x, y, z]);
}

#[test]
fn a_lock_that_grew_without_a_vote_is_written_before_the_next_vote() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    let (k, weight) = (script.round() + 1, script.watch.height().weight);
    let is_heavy = lies::outweighs(weight);
    let is_in_k = move |message: &Message| wire::proposal(message).is_some_and(|it| it.round == k);
    script.block(Verdict::Drop, move |_, to, message| {
        is_in_k(message) && (to != x || is_heavy(message))
    });
    lies::ask_for_round(&mut script, x, b, k);
    script.until("X votes in round k", |world| votes_of(world, x).any(|it| it.round == k));
    script.update(b);
    script
        .until("B proposes its entry", |world| proposals_of(world, b).any(|it| it.weight > weight));
    script.wait(ms(10));
    script.set_paused(b, true);
    script.set_disk(x, ms(2), true);
    script.unblock();

    // X joins the entry, but has voted in a higher round. Then only the round is put right.
    lies::recall(&mut script, b, &[x], is_heavy, |call| lies::set_round(call, k - 1));
    script.wait(ms(10));
    lies::recall(&mut script, b, &[x], is_heavy, |call| lies::set_round(call, k));
    script.wait(ms(20));
    let has_voted = |world: &World| votes_of(world, x).any(|it| it.weight > weight);
    assert!(!has_voted(&script));
    assert!(script.processes[x].disk.unsynced() > 0);
    script.set_disk(x, ms(2), false);
    script.until("X votes", has_voted);

    script.crash(b);
    script.restart(x);
    script.finish(&[x, y, z]);
}

/// The voters' locks have moved on, so the view is covered everywhere and held nowhere.
#[test]
fn a_certificate_whose_view_no_one_holds_stalls_nothing() {
    let (mut script, [b, x, y, z]) = cluster_with(Tuning { leaderless: true, ..Tuning::default() });
    let weight = script.watch.height().weight;
    let voted_above = |world: &World, weight| {
        [x, z].iter().all(|pid| votes_of(world, *pid).any(|it| it.weight > weight))
    };
    script.block(Verdict::Drop, move |from, _, message| {
        from == y && lies::outweighs(weight)(message)
    });
    script.update(b);
    script.update(y);
    script.until("B proposes", |world| proposals_of(world, b).any(|it| it.weight > weight));
    script.set_paused(b, true);
    script.until("X and Z vote", |world| voted_above(world, weight));
    let orphan = *proposals_of(&script, b).last().unwrap();

    script.block(Verdict::Drop, move |_, to, message| {
        to == b || to == y && wire::signatures(message).is_some()
    });
    script.until("the locks move on", |world| voted_above(world, orphan.weight));
    [x, y, z].into_iter().for_each(|pid| script.restart(pid));
    script.set_paused(b, false);
    script.until("B certifies", |world| world.watch.height() == orphan.height());
    script.crash(b);
    script.wait(ms(10));
    assert!([x, y, z].iter().all(|pid| script.status(*pid).unwrap().round < orphan.round));
    script.finish(&[x, y, z]);
}

/// The voters hold the view in their locks, and X alone knows that it was certified.
#[test]
fn a_node_that_asks_for_a_view_in_vain_shows_its_certificate() {
    let (mut script, [b, x, y, z]) = cluster();
    let (round, weight) = (script.round(), script.watch.height().weight);
    let shows_it =
        move |message: &Message| wire::certificates(message).any(|it| it.ballot.weight > weight);
    script.block(Verdict::Drop, move |_, to, message| match to == x {
        true => carries_entry_of(message, b) || lies::outweighs(weight)(message),
        false => shows_it(message),
    });
    let update = script.update(b);
    script.answer(update);
    script.crash(b);
    script.wait(ms(1));
    assert!([x, y, z].iter().all(|pid| script.status(*pid).unwrap().round == round));

    // Neither pings nor a new ballot may come to the rescue.
    script.block(Verdict::Drop, |_, _, message| {
        wire::call(message).is_some() || matches!(message, Message::Ping { .. } | Message::Plea(_))
    });
    script.until("X holds the view", |world| world.status(x).unwrap().round > round);
    script.finish(&[x, y, z]);
}
