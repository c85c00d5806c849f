//! What a vote rests on (R6 to R8).

use stillframe_core::io::Standing;
use stillframe_core::message::{Answer, Read, Subject};
use stillframe_core::{Message, NodeId};
use stillframe_sim::{Verdict, World, ms, wire};

use crate::polls::witness;
use crate::script::{Mode, carries_entry_of, cluster, is, sent_by, votes_of};

#[test]
fn no_one_votes_for_a_sealed_entry_without_its_value() {
    let (mut script, [b, x, y, z]) = cluster();
    let weight = script.watch.height().weight;
    let has_voted = |world: &World, pid| votes_of(world, pid).any(|it| it.weight > weight);
    script.block(Verdict::Drop, move |_, to, message| {
        let seals = matches!(message, Message::Share(_) | Message::Seal(_));
        (to == z && carries_entry_of(message, b)) || (to == x && seals)
    });
    script.update(b);
    script.until("B, X and Y seal it", |world| has_voted(world, y));

    // X forgets the value, and musters with Z and a lock that B has from before.
    script.block(Verdict::Drop, move |_, to, message| {
        (to == x || to == z) && carries_entry_of(message, b)
    });
    script.cast(&[b], Mode::Silent);
    script.restart(x);
    let asks = |it: &Message| if let Message::Inquiry(nonce) = it { Some(*nonce) } else { None };
    script.forget();
    script.until("X asks", |world| sent_by(world, x).any(|it| asks(it).is_some()));
    let (nonce, base) = (sent_by(&script, x).find_map(asks).unwrap(), script.watch.height());
    let answer = Answer {
        nonce,
        voted: base,
        counts: true,
        is_wary: false,
        base,
        seals: Vec::new(),
        tag: 0,
    };
    let answer = witness(&script, b).forge_answer(x as NodeId, answer);
    script.send(b, &[x as NodeId], Message::Answer(Box::new(answer)));
    script.until("X votes again", |world| is(world, x, Standing::Mustered));
    script.wait(ms(5000));
    assert!(sent_by(&script, y).any(|it| matches!(it, Message::Seal(_))));
    assert!(sent_by(&script, y).any(|it| carries_entry_of(it, b)), "they have asked for it");
    assert!(!has_voted(&script, x) && !has_voted(&script, z));
    assert_eq!({ script.watch.height().weight }, weight);
    script.finish(&[x, y, z]);
}

#[test]
fn a_sealed_value_outlasts_a_voucher_that_forgets_it_and_a_voter_that_is_wiped() {
    let (mut script, [b, x, y, z]) = cluster();
    script.block(Verdict::Drop, move |_, to, message| {
        let seals = matches!(message, Message::Share(_) | Message::Seal(_));
        (to == z && carries_entry_of(message, b)) || (to == x && seals)
    });
    let update = script.update(b);
    script.until("B, X and Y seal it", |world| votes_of(world, y).any(|it| it.weight > 0));
    script.restart(x);
    script.swap_disk(y, Vec::new());
    script.start(y);
    assert!(script.clients.answer(update).is_none());
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_vote_is_stored_with_the_certificate_that_allowed_its_round() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let k = script.round() + 2;
    let entry = script.entry(b, script.seq(), "value");
    let seal = script.seal(b, &[x, y], &[entry]);
    let empty = script.seal(b, &[x, y], &[]);
    let certificate = script.lock(b, &[x, y], &[empty]);
    script.announce(b, &[x], &certificate);
    script.until("X holds round k-1", |world| world.status(x).unwrap().round == k - 1);
    assert_eq!(script.lock(b, &[x], &[seal]).ballot.round, k);
    assert!([y, z].iter().all(|pid| script.status(*pid).unwrap().round == k - 2));

    script.hoard();
    script.restart(x);
    script.finish(&[x, y, z]);
}

#[test]
fn a_lock_that_grows_within_a_round_is_written_before_the_next_vote() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let entry = script.entry(b, script.seq(), "value");
    let seals = [script.seal(b, &[x, y], &[]), script.seal(b, &[x, y], &[entry])];
    let first = script.lock(b, &[x], &seals[..1]).height();
    script.set_disk(x, ms(2), true);
    script.show(b, &[x], &seals[1]);
    script.wait(ms(20));
    script.forget();
    script.scan(y);
    script.wait(ms(20));
    assert!(!votes_of(&script, x).any(|it| it.height() > first));
    assert!(script.processes[x].disk.unsynced() > 0);
    let stated = sent_by(&script, x).find_map(|it| match it {
        Message::Read(Read::Stated { voted, .. }) => Some(voted.height),
        _ => None,
    });
    assert_eq!(stated, Some(first), "a vote that a power cut can undo must hold up no scan");
    script.set_disk(x, ms(2), false);
    script.sum(&[x], Subject::Ballot(script.ballot(&seals).0));

    script.hoard();
    script.restart(x);
    script.finish(&[x, y, z]);
}

#[test]
fn a_voter_does_not_go_back_below_its_lock_even_after_a_restart() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let [low, high] = [2, 0].map(|below| {
        let entry = script.entry(b, script.seq() - below, "value");
        script.seal(b, &[y, z], &[entry])
    });
    let locked = script.lock(b, &[x], &[high]).ballot;
    script.restart(x);
    script.until("X votes from its disk", |world| is(world, x, Standing::Mustered));
    script.show(b, &[x], &low);
    script.lock(b, &[y], &[low]);
    script.wait(ms(2000));
    assert!(votes_of(&script, x).all(|it| *it == locked));
    script.finish(&[x, y, z]);
}

/// The voters' locks have moved on, so the view is covered everywhere and held nowhere.
#[test]
fn a_certificate_whose_view_no_one_holds_stalls_nothing() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let seals = [2, 0].map(|below| {
        let entry = script.entry(b, script.seq() - below, format!("{below} below"));
        script.seal(b, &[x, z], &[entry])
    });
    let orphan = script.lock(b, &[x, z], &seals[..1]);
    script.lock(b, &[x, z], &seals);
    script.hoard();
    [x, y, z].into_iter().for_each(|pid| script.restart(pid));
    script.announce(b, &[x, y, z], &orphan);
    script.wait(ms(1000));
    assert_eq!(script.watch.height(), orphan.height());
    assert!([x, y, z].iter().all(|pid| script.status(*pid).unwrap().round < orphan.ballot.round));
    script.finish(&[x, y, z]);
}

/// The voters hold the view in their locks, and X alone knows that it was certified.
#[test]
fn a_node_that_alone_has_a_certificate_gets_its_view_from_the_voters() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let (round, entry) = (script.round(), script.entry(b, script.seq(), "value"));
    let seal = script.seal(b, &[y, z], &[entry]);
    let certificate = script.lock(b, &[y, z], &[seal]);
    script.hoard();
    script.announce(b, &[x], &certificate);
    script.wait(ms(20));
    assert!([x, y, z].iter().all(|pid| script.status(*pid).unwrap().round == round));

    // Neither polls nor a new ballot may come to the rescue.
    script.block(Verdict::Drop, |_, _, message| {
        wire::share(message).is_some() || matches!(message, Message::Read(_))
    });
    script.until("X holds the view", |world| world.status(x).unwrap().round > round);
    script.finish(&[x, y, z]);
}
