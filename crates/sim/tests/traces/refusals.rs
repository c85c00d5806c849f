//! What a correct node refuses, whoever asks.

use bytes::Bytes;
use stillframe_core::NodeId;
use stillframe_core::lattice::{Ballot, Published};
use stillframe_sim::{Verdict, World, ms, wire};

use crate::lies;
use crate::script::{Script, cluster, entries_of, has_vouched, proposals_of, sent_by, votes_of};

/// Whether X signs what the lead, B, asks of it in `ask`.
fn signs(script: &mut Script, b: usize, x: usize, ask: impl FnOnce(&mut Script)) -> bool {
    script.watch.dishonest.insert(b as NodeId);
    script
        .block(Verdict::Drop, move |_, to, message| to == b && !wire::entries(message).is_empty());
    script.wait(ms(100));
    let before = sent_by(script, x).count();
    ask(script);
    script.wait(ms(50));
    has_vouched(script, x, before)
}

fn vouches(script: &mut Script, b: usize, x: usize, entry: &Published) -> bool {
    signs(script, b, x, |script| lies::call_for_vouchers(script, b, &[x], entry))
}

#[test]
fn a_second_value_for_one_seq() {
    let (mut script, [b, x, ..]) = cluster();
    let seq = script.round() + 1;
    let [first, second] = ["first", "second"].map(|it| lies::entry(&script, b, seq, it.into()));
    assert!(vouches(&mut script, b, x, &first));
    assert!(!vouches(&mut script, b, x, &second));
    assert_eq!(script.status(x).unwrap().equivocations.len(), 1);
}

#[test]
fn a_second_value_for_one_seq_after_a_restart() {
    let (mut script, [b, x, ..]) = cluster();
    let seq = script.round() + 1;
    let [first, second] = ["first", "second"].map(|it| lies::entry(&script, b, seq, it.into()));
    assert!(vouches(&mut script, b, x, &first));
    script.restart(x);
    script.until("X is ready", |world| world.status(x).unwrap().ready);
    assert!(!vouches(&mut script, b, x, &second));
    let next = lies::entry(&script, b, script.round() + 1, "next".into());
    assert!(vouches(&mut script, b, x, &next));
}

#[test]
fn an_entry_that_its_owner_did_not_sign() {
    let (mut script, [b, x, y, _]) = cluster();
    let own = lies::entry(&script, b, script.round() + 1, Bytes::from_static(b"forged"));
    assert!(!vouches(&mut script, b, x, &Published { slot: y as NodeId, ..own.clone() }));
    assert!(vouches(&mut script, b, x, &own));
}

#[test]
fn a_seq_above_its_current_round() {
    let (mut script, [b, x, ..]) = cluster();
    let [now, early] =
        [1, 2].map(|ahead| lies::entry(&script, b, script.round() + ahead, "".into()));
    assert!(!vouches(&mut script, b, x, &early));
    assert!(vouches(&mut script, b, x, &now));
}

/// B has proposed its own update, and no one has heard of that. Returns the weight before it.
fn unheard_proposal() -> (Script, [usize; 4], u64) {
    let (mut script, cast @ [b, ..]) = cluster();
    let weight = script.watch.height().weight;
    script.watch.dishonest.insert(b as NodeId);
    script.block(Verdict::Drop, move |_, _, message| lies::outweighs(weight)(message));
    script.update(b);
    script.until("B proposes", |world| proposals_of(world, b).any(|it| it.weight > weight));
    script.set_paused(b, true);
    script.unblock();
    (script, cast, weight)
}

#[test]
fn a_round_that_no_certificate_allows() {
    let (mut script, [b, x, ..], weight) = unheard_proposal();
    let round = script.round() + 1;
    for round in [round + 1, round] {
        lies::recall(&mut script, b, &[x], lies::outweighs(weight), |call| {
            lies::set_round(call, round)
        });
        script.wait(ms(20));
    }
    let rounds = votes_of(&script, x).filter(|it| it.weight > weight).map(|it| it.round);
    assert_eq!(Vec::from_iter(rounds), [round]);
}

#[test]
fn a_seal_that_no_quorum_signed() {
    let (mut script, [b, x, y, _], weight) = unheard_proposal();
    lies::recall(&mut script, b, &[y], lies::outweighs(weight), |_| {});
    lies::recall(&mut script, b, &[x], lies::outweighs(weight), lies::spoil_seals);
    script.wait(ms(20));
    // X may go on to vote for B's successor, who has the true seal from Y.
    let is_bs = |it: &Ballot| it.weight > weight && usize::from(it.proposer) == b;
    let has_voted = |pid| votes_of(&script, pid).any(is_bs);
    assert!(has_voted(y) && !has_voted(x));
}

#[test]
fn a_certificate_that_no_quorum_signed() {
    let (mut script, [b, x, ..]) = cluster();
    let round = script.round();
    script.watch.dishonest.insert(b as NodeId);
    script.wait(ms(200));
    lies::recall(&mut script, b, &[x], |_| true, |call| call.certificate.ballot.round += 1);
    script.wait(ms(20));
    let status = script.status(x).unwrap();
    assert_eq!((status.round, status.shunned), (round, vec![b as NodeId]));
}

#[test]
fn a_view_below_its_lock() {
    let (mut script, [b, x, ..], weight) = unheard_proposal();
    let (round, base) =
        (script.round() + 1, lies::last_call(&script, b, |_| true).certificate.ballot);
    lies::recall(&mut script, b, &[x], lies::outweighs(weight), |_| {});
    script.until("X votes", |world| votes_of(world, x).any(|it| it.weight > weight));
    lies::recall(&mut script, b, &[x], lies::outweighs(weight), |call| {
        lies::propose_only(call, base)
    });
    script.wait(ms(20));
    assert!(votes_of(&script, x).all(|it| it.round < round || it.weight > weight));
}

/// The node was paused while an update was acknowledged, and is then fed all that it ever heard.
#[test]
fn old_replies_for_a_new_scan() {
    let (mut script, [b, x, y, z]) = cluster();
    let scan = script.scan(x);
    script.answer(scan);
    let old = script.transport.log.clone().unwrap();
    script.block(Verdict::Drop, move |from, to, _| from == x || to == x);
    let update = script.update(y);
    let (seq, _) = script.answer(update).saved.unwrap();

    let scan = script.scan(x);
    script.wait(ms(1));
    old.iter().filter(|it| usize::from(it.from) != x).for_each(|parcel| script.deliver(x, parcel));
    script.wait(ms(100));
    assert!(script.clients.answer(scan).is_none());
    script.unblock();
    assert!(script.answer(scan).view.seq(y as NodeId) >= seq);
    script.finish(&[b, x, y, z]);
}

#[test]
fn a_claim_that_the_owner_did_not_make() {
    for is_forged in [false, true] {
        let (mut script, [b, x, y, _]) = cluster();
        let unsigned = Published {
            slot: y as NodeId,
            ..lies::entry(&script, b, script.round() + 1, "".into())
        };
        let claim = lies::claimed(&script, &unsigned, if is_forged { b } else { y });
        let ask = |script: &mut Script| lies::call_for_batch(script, b, &[x], &[unsigned], claim);
        assert_eq!(signs(&mut script, b, x, ask), !is_forged);
    }
}

#[test]
fn to_claim_an_entry_that_it_did_not_sign() {
    let (mut script, [b, x, y, z]) = cluster();
    // A batch that never becomes whole leaves the forgery in X's pool, unchecked.
    let own = lies::entry(&script, b, script.round() + 1, "forged".into());
    let entries = [Published { slot: x as NodeId, ..own.clone() }, own];
    assert!(!signs(&mut script, b, x, |script| {
        lies::call_for_batch(script, b, &[x], &entries, |_| {});
        script.wait(ms(1));
        lies::call_for_claim(script, b, x, &entries[0]);
    }));

    script.update(x);
    script.until("X signs an entry", |world| !entries_of(world, x).is_empty());
    let signed = entries_of(&script, x).remove(0);
    script.block(Verdict::Drop, move |from, _, _| from == y || from == z);
    let before = sent_by(&script, x).count();
    lies::call_for_claim(&mut script, b, x, &signed);
    script.until("X claims that one", |world| has_vouched(world, x, before));
}

#[test]
fn shards_that_are_not_the_batchs() {
    let (mut script, [b, x, ..]) = cluster();
    let round = script.round() + 1;
    let entries = [lies::entry(&script, b, round, "value".into())];
    let ask = |script: &mut Script| {
        lies::call_for_batch(script, b, &[x], &entries, lies::miscoded(round))
    };
    assert!(!signs(&mut script, b, x, ask));
    assert_eq!(script.status(x).unwrap().shunned, [b as NodeId]);
}

#[test]
fn answers_to_a_poll_that_the_voters_did_not_give() {
    for singly in [false, true] {
        let (mut script, [b, x, ..]) = cluster();
        script.watch.dishonest.insert(b as NodeId);
        script.block(Verdict::Drop, move |from, _, _| from == x);
        let scan = script.scan(x);
        let forge =
            |world: &World| sent_by(world, x).find_map(|it| lies::answer_poll(world, it, singly));
        script.until("X polls", |world| forge(world).is_some());
        let forgery = forge(&script).unwrap();
        script.send(b, &[x as NodeId], forgery);
        script.wait(ms(100));
        assert!(script.clients.answer(scan).is_none());
    }
}
