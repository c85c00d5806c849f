//! Changes of roster (H1 to H9).

use std::sync::Arc;

use stillframe_core::crypto::{Digest, SecretKeys, Statement, encode};
use stillframe_core::handover::{Bid, Decision, Listed, Note, Pledge, Progress};
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Ballot, Certificate, Published, Seal, Warrant};
use stillframe_core::message::{Read, Subject};
use stillframe_core::roster::{Change, number_at};
use stillframe_core::{Message, NodeId, Roster, Site, Time};
use stillframe_sim::changes::Step;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use crate::script::{
    Mode, Script, cluster, cluster_of_writers, is, sent_by, vote_in, votes_of, vouch_in,
};

/// The next roster, with the same members.
fn renewal(world: &World) -> Arc<Roster> {
    world.sign(&world.roster, &[]).unwrap()
}

fn is_under(world: &World, pid: Pid, number: u32) -> bool {
    world.processes[pid].roster.number() == number
}

fn note_in(message: &Message) -> Option<&Note> {
    if let Message::Handover(note) = message { Some(note) } else { None }
}

fn is_decision(message: &Message) -> bool {
    matches!(note_in(message), Some(Note::Chosen(..)))
}

fn hand_over_in(message: &Message) -> Option<&Certificate> {
    wire::certificate(message).filter(|it| it.ballot.successor.is_some())
}

fn votes_to_hand_over(message: &Message) -> bool {
    vote_in(message).is_some_and(|ballot| ballot.successor.is_some())
}

/// `maker` alone gets the votes for a hand-over, and nothing that it says after that gets out.
fn hide_hand_over(script: &mut Script, maker: Pid, next: &Roster) {
    script.block(Verdict::Hold, move |from, to, message| {
        let is_later = hand_over_in(message).is_some() || matches!(message, Message::Under(..));
        (from == maker && is_later) || (to != maker && votes_to_hand_over(message))
    });
    script.submit(maker, next);
    script.until("a hand-over", |world| is_under(world, maker, 1));
}

#[test]
fn updates_that_wait_across_a_change_keep_their_order() {
    let (mut script, [b, x, y, z]) = cluster();
    let next = renewal(&script);
    script.submit(b, &next);
    script.until("B closes", |world| sent_by(world, b).any(is_decision));
    script.wait(ms(1));
    let [first, second, third] = [(); 3].map(|()| script.update(x));
    script.cancel(third);
    let (first, second) = (script.answer(first), script.answer(second));
    assert_eq!(number_at(first.round), 1);
    assert!(first.saved.unwrap().1 && second.saved == first.saved, "the third replaced both");
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_member_that_hears_of_no_change_gets_no_fresh_view_of_the_old_roster() {
    let (mut script, [b, x, y, z]) = cluster();
    let next = renewal(&script);
    // Y and Z have closed, and neither they nor X learn of the hand-over that B has made.
    script.block(Verdict::Hold, move |from, to, message| match message {
        _ if hand_over_in(message).is_some() => true,
        Message::Handover(_) => to == x,
        Message::Under(..) => from == b,
        _ => to != b && votes_to_hand_over(message),
    });
    script.submit(b, &next);
    script.until("a hand-over", |world| is_under(world, b, 1));
    script.forget();
    let (scan, update) = (script.scan(x), script.update(x));
    script.wait(ms(5000));
    let tags = |it: &Message| match it {
        Message::Read(Read::Stated { tags, .. }) => Some(tags.len()),
        _ => None,
    };
    for pid in [y, z] {
        assert_eq!(sent_by(&script, pid).filter_map(tags).max(), Some(0), "it is asked in vain");
    }
    assert!(script.clients.answer(scan).is_none() && script.clients.answer(update).is_none());
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_larger_hand_over_that_surfaces_late_is_joined() {
    let (mut script, [b, x, y, z]) = cluster_of_writers();
    let first = script.snapshot().view.seq(x as NodeId);
    let (next, early) = (renewal(&script), script.update(y));
    script.answer(early);

    // All are ready to commit, and no pledge to do so arrives.
    let commits = |message: &Message| matches!(note_in(message), Some(Note::Pledge(it)) if it.commitment.is_some());
    script.block(Verdict::Drop, move |_, _, message| commits(message));
    script.submit(b, &next);
    script.until("they commit", |world| {
        [x, y, z].iter().all(|pid| sent_by(world, *pid).any(commits))
    });
    script.wait(ms(200));

    // Z alone has a seal on an entry of X's, so the others hand over without it.
    let (maker, weight) = (z, script.watch.height().weight);
    let hides_seal = move |from, to, message: &Message| {
        (to != z && vouch_in(message).is_some())
            || (from == z && matches!(message, Message::Seal(_)))
    };
    script.block(Verdict::Drop, move |from, to, it| hides_seal(from, to, it) || commits(it));
    let late = script.update(x);
    script.until("Z votes for it", |world| votes_of(world, z).any(|it| it.weight > weight));
    script.cancel(late);
    let hides_hand_overs = move |maker, to, message: &Message| {
        hand_over_in(message).is_some()
            || matches!(message, Message::Under(..))
            || (to != maker && votes_to_hand_over(message))
    };
    script.block(Verdict::Drop, move |from, to, message| {
        hides_seal(from, to, message) || hides_hand_overs(b, to, message)
    });
    script.until("a hand-over", |world| is_under(world, b, 1));

    // The other three then come to Z's ballot, and only Z learns that.
    script.block(Verdict::Drop, move |_, to, message| to == b || hides_hand_overs(z, to, message));
    script.until("another hand-over", |world| is_under(world, maker, 1));
    let weight = |pid| sent_by(&script, pid).find_map(hand_over_in).unwrap().ballot.weight;
    assert!(weight(maker) > weight(b));

    // The new roster begins on the smaller one.
    script.block(Verdict::Hold, move |from, to, _| from == maker || to == maker);
    let scan = script.scan(b);
    let scan = script.answer(scan);
    assert_eq!((number_at(scan.round), scan.view.seq(x as NodeId)), (1, first));

    // The maker's lock holds the larger one, and its vote is needed.
    script.crash(b);
    script.unblock();
    let update = script.update(y);
    let seq = script.answer(update).view.seq(x as NodeId);
    assert!(seq > first && number_at(seq) == 0);
    script.finish(&[x, y, z]);
}

#[test]
fn the_rest_make_another_hand_over_after_a_blackout_that_takes_the_first() {
    let (mut script, [b, x, y, z]) = cluster();
    let (next, update) = (renewal(&script), script.update(x));
    let (seq, _) = script.answer(update).saved.unwrap();
    hide_hand_over(&mut script, b, &next);
    script.blackout(&[x, y, z]);
    script.block(Verdict::Hold, move |from, _, _| from == b);
    let scan = script.scan(z);
    let scan = script.answer(scan);
    assert_eq!((number_at(scan.round), scan.view.seq(x as NodeId)), (1, seq));
    script.finish(&[x, y, z]);
}

#[test]
fn a_hand_over_replayed_to_a_wiped_member_does_not_let_it_vote() {
    let (mut script, [b, x, y, z]) = cluster();
    let next = renewal(&script);
    script.submit(b, &next);
    script.until("all have entered", |world| (0..4).all(|pid| is_under(world, pid, 1)));
    let proof =
        (0..4).flat_map(|pid| sent_by(&script, pid)).find_map(hand_over_in).unwrap().clone();
    let replay = Message::from(Note::InForce { changes: next.changes().to_vec(), proof });
    let update = script.update(x);
    script.answer(update);

    script.swap_disk(x, Vec::new());
    script.processes[x].listed = script.roster.clone();
    script.start(x);
    let only = replay.clone();
    script.block(Verdict::Drop, move |_, to, message| to == x && *message != only);
    script.send(b, &[x as NodeId], replay);
    script.until("X enters", |world| is_under(world, x, 1));
    script.wait(ms(2000));
    assert!(is(&script, x, Standing::Blank));
    script.finish(&[b, x, y, z]);
}

/// The votes sign the view's hash, and not the batch that the seal names.
#[test]
fn a_hand_over_that_is_shown_with_another_batch_is_no_seal() {
    let (mut script, [b, x, y, z]) = cluster();
    let (next, update) = (renewal(&script), script.update(y));
    script.answer(update);
    script.cast(&[b], Mode::Honest);
    script.submit(b, &next);
    script.until("all have entered", |world| (0..4).all(|pid| is_under(world, pid, 1)));
    script.wait(ms(500));
    let Certificate { ballot, votes: vouchers } =
        (0..4).flat_map(|pid| sent_by(&script, pid)).find_map(hand_over_in).unwrap().clone();
    let forged = Published { slot: y as NodeId, ..script.entry(b, script.seq(), "forged") };
    let batch = script.cut_of(&[forged]).batch;
    let seal = Seal { warrant: Warrant::HandOver { ballot, batch }, vouchers };
    script.send(b, &[x as NodeId], Message::Seal(Box::new(seal)).under(1));
    script.until("X shuns B", |world| world.status(x).unwrap().shunned == [b as NodeId]);
    script.finish(&[x, y, z]);
}

#[test]
fn of_two_rosters_with_one_number_only_one_comes_into_force() {
    let (mut script, [b, x, y, z]) = cluster();
    let (one, other) = (renewal(&script), script.sign(&script.roster, &[Step::Retire(0)]).unwrap());
    script.block(Verdict::Hold, move |from, to, _| from == z || to == z);
    script.submit(b, &one);
    script.submit(z, &other);
    script.until("a roster is in force", |world| world.roster_in_force() == 1);
    script.finish(&[b, x, y, z]);
    assert!(script.processes.iter().all(|process| process.roster.digest() == one.digest()));
}

/// Two rivals, the one with the lower digest first.
fn rivals(world: &World) -> [Arc<Roster>; 2] {
    let mut rivals = [0, 1].map(|id| world.sign(&world.roster, &[Step::Move(id)]).unwrap());
    rivals.sort_by_key(|roster| roster.digest());
    rivals
}

#[test]
fn rivals_that_each_reach_half_of_the_members_stall_nothing() {
    let (mut script, [b, x, y, z]) = cluster();
    let ([one, other], update) = (rivals(&script), script.update(x));
    let (seq, _) = script.answer(update).saved.unwrap();
    let is_left = move |pid| pid == b || pid == x;
    script.block(Verdict::Drop, move |from, to, _| is_left(from) != is_left(to));
    [(b, &one), (x, &one), (y, &other), (z, &other)]
        .into_iter()
        .for_each(|(pid, roster)| script.submit(pid, roster));
    script.wait(ms(2000));
    script.unblock();
    script.until("a roster is in force", |world| world.roster_in_force() == 1);
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).view.seq(x as NodeId), seq);
    script.finish(&[b, x, y, z]);
}

/// A quorum of `roster` shows it in force. Its ballot names no roster, as before disk format 4, or `named`.
fn shown_in_force(script: &Script, roster: &Roster, named: Option<&Roster>) -> Note {
    let Ballot { view, weight, .. } = script.snapshot().certificate.ballot;
    let bare = Ballot::new(roster.first_round() + 1, view, weight, None);
    let ballot = named.map_or(bare, |named| bare.under(named));
    let topic = Statement::Vote(&ballot).topic(roster);
    let shares = [0, 1, 2].map(|id: NodeId| script.keys[id as usize].share(id, topic));
    let proof = Certificate { ballot, votes: roster.add_up(shares.iter()) };
    Note::InForce { changes: roster.changes().to_vec(), proof }
}

/// The same note, with `teller`'s signature on having entered `roster`.
fn on_the_word_of(script: &Script, teller: usize, roster: &Roster, shown: Note) -> Message {
    let Note::InForce { changes, proof } = shown else { unreachable!() };
    let word = script.keys[teller].sign(Statement::Entered(roster.digest()).topic(roster));
    Note::Unnamed { changes, proof, hand_over: None, word: Some(word) }.into()
}

#[test]
fn a_certificate_puts_no_rival_of_its_roster_in_force() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    let [chosen, rival] = rivals(&script);
    script.block(Verdict::Drop, move |_, to, it| {
        let is_lie = matches!(note_in(it), Some(Note::InForce { changes, .. }) if changes == rival.changes());
        to == z && !is_lie
    });
    script.submit(x, &chosen);
    script.until("it is in force", |world| world.roster_in_force() == 1);
    script.wait(ms(100));
    let [_, rival] = rivals(&script);
    let proof = script.status(x).unwrap().snapshot.certificate.clone();
    assert!(proof.proves(&chosen) && !proof.is_valid(&rival));
    let lie = Note::InForce { changes: rival.changes().to_vec(), proof };
    for lie in [shown_in_force(&script, &rival, None), lie] {
        // As a visitor brings it, and then as a member does.
        script.hand_note(z, lie.clone());
        script.wait(ms(100));
        script.send(b, &[z as NodeId], lie.clone().into());
        script.wait(ms(100));
        let signed = on_the_word_of(&script, b, &rival, lie);
        script.send(b, &[z as NodeId], signed);
        script.wait(ms(100));
        assert!(is_under(&script, z, 0));
    }
    script.unblock();
    script.finish(&[x, y, z]);
    assert_eq!(script.processes[z].roster.digest(), chosen.digest());
}

#[test]
fn a_certificate_that_names_no_roster_is_followed_on_the_word_of_more_than_f() {
    let (mut script, [b, x, _, z]) = cluster();
    let next = renewal(&script);
    let shown = shown_in_force(&script, &next, None);
    script.block(Verdict::Drop, move |from, _, _| from == z);
    for (teller, number) in [(b, 0), (b, 0), (x, 1)] {
        let word = on_the_word_of(&script, teller, &next, shown.clone());
        script.send(teller, &[z as NodeId], word);
        script.wait(ms(100));
        assert!(is_under(&script, z, number));
    }
}

#[test]
fn the_word_of_a_new_member_counts_for_such_a_certificate_and_a_strangers_does_not() {
    let (mut script, [.., z]) = cluster();
    let next = script.sign(&script.roster, &[Step::Rekey(3 - z as NodeId)]).unwrap();
    let new = SecretKeys::stand_in(3 - z as NodeId, 1);
    let Note::InForce { changes, mut proof } = shown_in_force(&script, &next, None) else {
        unreachable!()
    };
    let staying = Vec::from_iter(next.staying().iter().map(|id| id as usize));
    let topic = Statement::Vote(&proof.ballot).topic(&next);
    let shares =
        Vec::from_iter(staying.iter().map(|id| script.keys[*id].share(*id as NodeId, topic)));
    proof.votes = next.add_up(shares.iter());
    let stayer = script.keys[*staying.iter().find(|id| **id != z).unwrap()].clone();
    script.block(Verdict::Drop, move |from, _, _| from == z);
    for (keys, number) in [(stayer, 0), (SecretKeys::from_seed(&[9; 32]), 0), (new, 1)] {
        script.hand_note(z, Note::Shown(keys.public().signing, changes.clone(), proof.clone()));
        script.wait(ms(2000));
        assert!(is_under(&script, z, number));
    }
}

#[test]
fn a_strangers_false_proof_does_not_take_a_visitors_turn() {
    let (mut script, [b, .., z]) = cluster();
    let next = renewal(&script);
    let Note::InForce { changes, proof } = shown_in_force(&script, &next, Some(&next)) else {
        unreachable!()
    };
    let stranger = SecretKeys::from_seed(&[9; 32]);
    let forged = vec![changes[0].change.clone().sign(&stranger)];
    script.hand_note(z, Note::Shown(stranger.public().signing, forged, proof.clone()));
    let visitor = script.keys[b].public().signing;
    script.hand_note(z, Note::Shown(visitor, changes, proof));
    script.wait(ms(2000));
    assert!(is_under(&script, z, 1));
}

/// X's disk has such a certificate after an upgrade, and the fleet may need Z to make a better one.
#[test]
fn a_certificate_that_names_no_roster_is_followed_on_one_members_hand_over() {
    let (mut script, [b, x, _, z]) = cluster();
    let [next, rival] = rivals(&script);
    let hand_over_to = |roster: &Roster| {
        let Ballot { view, weight, .. } = script.snapshot().certificate.ballot;
        let ballot = Ballot::new(script.round() + 1, view, weight, Some(roster.digest()));
        Certificate { ballot, votes: script.forged_sum(&[0, 1, 2], Subject::Ballot(ballot)) }
    };
    let Note::InForce { proof, .. } = shown_in_force(&script, &next, None) else { unreachable!() };
    let hand_over = Box::new(hand_over_to(&next));
    script.block(Verdict::Drop, move |from, _, _| from == z);
    for (teller, roster, number) in [(b, rival, 0), (x, next, 1)] {
        let (changes, proof) = (roster.changes().to_vec(), proof.clone());
        let word = Note::Unnamed { changes, proof, hand_over: Some(hand_over.clone()), word: None };
        script.send(teller, &[z as NodeId], word.into());
        script.wait(ms(100));
        assert!(is_under(&script, z, number));
    }
}

#[test]
fn a_folders_proof_that_names_no_roster_is_followed_unless_the_file_has_a_rival() {
    let (script, [.., z]) = cluster();
    let [one, other] = rivals(&script);
    let start = |file: &Arc<Roster>, named| {
        let proof = shown_in_force(&script, &one, named).into_proof();
        let records = script.processes[z].disk.durable.iter().map(|it| it.to_vec()).collect();
        let (keys, tuning) = (script.keys[z].clone(), script.setup.tuning.clone());
        let folder = Listed { proof, ..file.clone().into() };
        Site::new(folder, z as NodeId, keys, tuning, records, [0; 32], Time::ZERO).roster().digest()
    };
    assert_eq!(start(&script.roster, None), one.digest());
    assert_eq!(start(&one, None), one.digest());
    assert_eq!(start(&other, None), script.roster.digest());
    assert_eq!(start(&other, Some(&one)), one.digest());
    assert_eq!(start(&one, Some(&other)), script.roster.digest());
}

#[test]
fn the_roster_serves_until_one_rival_is_chosen() {
    let (mut script, [b, x, y, z]) = cluster();
    let [one, other] = rivals(&script);
    let is_left = move |pid| pid == b || pid == x;
    script.block(Verdict::Drop, move |from, to, message| {
        note_in(message).is_some() && is_left(from) != is_left(to)
    });
    script.submit(b, &one);
    script.submit(z, &other);
    script.wait(ms(2000));
    script.serve(&[b, x, y, z]).unwrap();
    assert_eq!(script.roster_in_force(), 0);
    script.unblock();
    script.until("a roster is in force", |world| world.roster_in_force() == 1);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_hidden_decision_outlasts_a_blackout_and_a_rival_that_would_outbid_it() {
    let (mut script, [b, x, y, z]) = cluster();
    let [low, high] = rivals(&script);
    script.block(Verdict::Drop, |_, _, message| is_decision(message));
    script.submit(b, &low);
    script.until("B closes", |world| sent_by(world, b).any(is_decision));
    script.blackout(&[x, y, z]);
    script.wait(ms(1));
    [x, y, z].into_iter().for_each(|pid| script.submit(pid, &high));
    script.unblock();
    script.until("a roster is in force", |world| world.roster_in_force() == 1);
    script.start(b);
    script.finish(&[b, x, y, z]);
    assert!(script.processes.iter().all(|process| process.roster.digest() == low.digest()));
}

#[test]
fn the_rest_choose_a_change_whose_submitter_has_died() {
    let (mut script, [b, x, y, z]) = cluster();
    let next = renewal(&script);
    script.block(Verdict::Drop, move |_, to, message| to == x && note_in(message).is_some());
    script.submit(x, &next);
    script.wait(ms(50));
    script.crash(x);
    script.until("it is in force", |world| world.roster_in_force() == 1);
    script.finish(&[b, y, z]);
}

/// The header of such a store names the change, and holds neither a bid nor a decision.
#[test]
fn a_change_finishes_that_half_have_closed_for_without_a_decision() {
    let (mut script, [b, x, y, z]) = cluster();
    let next = renewal(&script);
    let header = encode(&(0xff_u8, 0_u32, None::<Certificate>, next.changes().last()));
    script.blackout(&[]);
    for pid in [b, x] {
        let record = &mut script.processes[pid].disk.durable[0];
        *record = [&header[..], &record[..]].concat().into();
    }
    script.start_all();
    script.until("it is in force", |world| world.roster_in_force() == 1);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_bid_that_was_taken_under_a_wrong_file_is_dropped() {
    let (mut script, [b, x, y, z]) = cluster();
    let change = Change { previous: Digest::of(b"edited"), ..script.roster.propose(Vec::new()) };
    let bid = Bid::first(change.sign(&SecretKeys::from_seed(&[0; 32])));
    // No changes, proof or successor, and then the bid with no rival or decision.
    let header = encode(&(0xfe_u8, 0_u32, [0_u8; 2], Some(bid), [0_u8; 2]));
    script.blackout(&[]);
    for pid in [b, x] {
        let record = &mut script.processes[pid].disk.durable[0];
        *record = [&header[..], &record[..]].concat().into();
    }
    script.start_all();
    script.wait(ms(5000));
    assert!((0..4).all(|pid| script.status(pid).unwrap().shunned.is_empty()));
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_change_finishes_after_a_blackout_at_any_step_though_every_file_lists_it() {
    for millis in (0..60).step_by(2) {
        let (mut script, [b, x, y, z]) = cluster();
        let next = renewal(&script);
        script.processes.iter_mut().for_each(|process| process.listed = next.clone());
        script.submit(b, &next);
        script.wait(ms(millis));
        script.blackout(&[x, y, z]);
        script.until("X could take a change", |world| is(world, x, Standing::Voting));
        script.submit(x, &next);
        script.until("it is in force", |world| world.roster_in_force() == 1);
        script.finish(&[x, y, z]);
    }
}

#[test]
fn a_restart_waits_for_no_added_site_that_has_never_run() {
    let (mut world, founders) = (World::new(Setup { spare: 2, ..Setup::new(6) }), [0, 1, 2, 3]);
    world.start_all();
    world.serve(&founders).unwrap();
    let next = world.sign(&world.roster, &[Step::Add, Step::Add]).unwrap();
    world.submit(0, &next);
    assert!(world.run_until(ms(9000), |it| it.roster_in_force() == 1).unwrap());
    for restarted in [&founders[1..2], &founders] {
        restarted.iter().for_each(|pid| world.crash(*pid));
        restarted.iter().for_each(|pid| world.start(*pid));
        world.serve(&founders).unwrap();
    }
    world.check_history().unwrap();
}

#[test]
fn no_member_can_speak_for_another_to_a_node_in_doubt() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    let next = script.sign(&script.roster, &[Step::Rekey(z as NodeId)]).unwrap();
    script.processes[x].listed = next;
    script.blackout(&[b, x, z]);
    script.wait(ms(10));
    let word = Note::Met(script.keys[y].public().signing, Progress::default());
    script.send(b, &[x as NodeId], word.into());
    script.wait(ms(5000));
    assert!(is(&script, x, Standing::CatchingUp), "the key that may be stolen is no witness");
    script.start(y);
    script.finish(&[x, y, z]);
}

#[test]
fn a_bid_or_decision_that_no_quorum_signed_closes_no_one() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    let first = Bid::first(renewal(&script).changes()[0].clone());
    let second = Bid { level: 1, ..first.clone() };
    let sign = |it: Statement| script.keys[b].share(b as NodeId, it.topic(&script.roster));
    let decision = Decision { level: 1, commitments: sign(Statement::Commit(second.rank())) };
    let bid = Bid { backing: sign(Statement::Back(first.rank())), ..second };
    script.send(b, &[x as NodeId], Note::Bid(bid).into());
    script.send(b, &[y as NodeId], Note::Chosen(first.next, decision).into());
    script.wait(ms(5000));
    assert!([x, y].iter().all(|pid| script.status(*pid).unwrap().shunned == [b as NodeId]));
    script.finish(&[x, y, z]);
    assert_eq!(script.roster_in_force(), 0);
}

#[test]
fn a_false_pledge_is_found_and_delays_no_change() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(z as NodeId);
    let next = renewal(&script);
    let rank = Bid::first(next.changes()[0].clone()).rank();
    let backing = script.keys[z].share(z as NodeId, Digest::of(b"something else"));
    let lie = Message::from(Note::Pledge(Pledge { rank, backing, commitment: None }));
    let first = lie.clone();
    script.block(Verdict::Hold, move |_, to, it| to == x && note_in(it).is_some() && *it != first);
    script.submit(x, &next);
    script.until("X asks", |world| sent_by(world, x).any(|it| note_in(it).is_some()));
    script.send(z, &[x as NodeId], lie);
    script.wait(ms(20));
    script.unblock();
    script.until("X finds it", |world| world.status(x).unwrap().shunned == [z as NodeId]);
    assert!(script.run_until(ms(150), |world| world.roster_in_force() == 1).unwrap());
    script.finish(&[b, x, y]);
}

#[test]
fn a_change_that_the_operator_did_not_sign_closes_no_one() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    let forged = script.roster.propose(Vec::new()).sign(&SecretKeys::from_seed(&[1; 32]));
    script.send(b, &[x, y, z].map(|pid| pid as NodeId), Note::Next(forged).into());
    script.wait(ms(500));
    assert_eq!(script.status(x).unwrap().shunned, [b as NodeId]);
    script.finish(&[x, y, z]);
    assert_eq!(script.roster_in_force(), 0);
}

#[test]
fn no_wait_exceeds_a_second_while_a_hundred_sites_change_under_load() {
    let geography = Geography { regions: 4, round_trip_near: ms(1), round_trip_far: ms(20) };
    let mut world = World::new(Setup { spare: 10, geography, grain: ms(1), ..Setup::new(110) });
    world.start_all();
    assert!(
        world.run_until(ms(9000), |it| (0..100).all(|pid| is(it, pid, Standing::Voting))).unwrap()
    );
    let values = ValueKind::Random(2048);
    world.clients.loads.fill(Load {
        updates_per_second: 20.0,
        scans_per_second: 5.0,
        values,
        impatience: 0.0,
    });
    (0..100).for_each(|pid| world.begin_load(pid));

    let mut roster = world.roster.clone();
    for steps in [vec![Step::Add; 10], (10..20).map(Step::Retire).collect(), vec![Step::Rekey(20)]]
    {
        world.run_for(ms(300)).unwrap();
        roster = world.sign(&roster, &steps).unwrap();
        world.submit(0, &roster);
        assert!(world.run_until(ms(9000), |it| it.roster_in_force() == roster.number()).unwrap());
        world.install(&roster);
        world.run_for(ms(700)).unwrap();
    }
    world.clients.loads.fill(Load::default());
    world.serve(&Vec::from_iter(roster.voters().iter().map(|id| id as usize))).unwrap();
    world.check_history().unwrap();
    let operations = world.clients.operations.iter().filter(|op| !(10..=20).contains(&op.pid));
    let longest = operations.map(|op| op.answer.as_ref().unwrap().at - op.start).max().unwrap();
    println!("the longest wait was {longest:?} of simulated time");
    assert!(longest < ms(1000));
}

/// B gathers backing from X and Y, level after level, and gives no pledge.
#[test]
fn a_liar_that_bids_faster_than_one_disk_syncs_does_not_hold_up_a_change() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    [(x, 1), (y, 1), (z, 10)].into_iter().for_each(|(pid, it)| script.set_disk(pid, ms(it), false));
    script.block(Verdict::Drop, move |_, to, it| to == b && note_in(it).is_some());
    let next = renewal(&script);
    let mut bid = Bid::first(next.changes()[0].clone());
    let (all, start) = ([x, y, z].map(|pid| pid as NodeId), script.now());
    script.submit(x, &next);
    while script.roster_in_force() == 0 {
        assert!(script.now() < start + ms(3000), "the bids have reached level {}", bid.level);
        let rank = bid.rank();
        script.forget();
        script.send(b, &all, Note::Bid(bid.clone()).into());
        script.send(b, &all[..2], Note::WantPledge(rank).into());
        let share = |world: &World, pid| {
            sent_by(world, pid).find_map(|it| match note_in(it)? {
                Note::Pledge(it) if it.rank == rank => Some(it.backing.clone()),
                _ => None,
            })
        };
        if script.run_until(ms(20), |world| share(world, x).and(share(world, y)).is_some()).unwrap()
        {
            script.wait(ms(1) / 3);
            let own =
                script.keys[b].share(b as NodeId, Statement::Back(rank).topic(&script.roster));
            let shares = [own, share(&script, x).unwrap(), share(&script, y).unwrap()];
            bid = Bid { level: bid.level + 1, backing: script.roster.add_up(shares.iter()), ..bid };
        }
    }
    assert!(bid.level > 1);
    script.finish(&[x, y, z]);
}
