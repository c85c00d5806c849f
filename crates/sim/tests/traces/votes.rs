//! What a vote rests on (R7, R8).

use stillframe_core::{Message, NodeId};
use stillframe_sim::{Verdict, World, ms, wire};

use crate::lies;
use crate::script::{carries_entry_of, cluster, is, proposals_of, votes_of};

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
