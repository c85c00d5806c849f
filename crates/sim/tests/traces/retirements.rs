//! What a site can still do once it has been retired.

use stillframe_core::Message;
use stillframe_core::lattice::{Ballot, Certificate, Published};
use stillframe_core::message::Subject;
use stillframe_sim::changes::Step;
use stillframe_sim::{Setup, Verdict, ms, wire};

use crate::script::{Mode, Script, entries_of, has_signed, vote_in, votes_of, vouch_in};

/// Whether it shows that the first roster has a hand-over.
fn has_ended(message: &Message) -> bool {
    matches!(message, Message::Under(..))
        || wire::certificate(message).is_some_and(|it| it.ballot.successor.is_some())
}

/// Nobody lies. Sites 3 to 5 are retired, and with site 2, which lags, they are a quorum of the old roster.
#[test]
fn an_update_that_begins_at_a_retired_site_gets_into_no_second_hand_over() {
    let mut script = Script::settled(Setup::new(6));
    let early = script.update(5);
    script.answer(early);
    script.wait(ms(500));
    let next = script.sign(&script.roster, &[3, 4, 5].map(Step::Retire)).unwrap();
    // Sites 0 to 3 close, and only 0 and 1 learn of the hand-over. Sites 4 and 5 hear nothing.
    script.block(Verdict::Drop, |from, to, message| {
        from > 3 || to > 3 || (to > 1 && (has_ended(message) || vote_in(message).is_some()))
    });
    script.submit(0, &next);
    script.until("a hand-over", |world| world.processes[0].roster.number() == 1);
    let is_across = |from, to| (from < 2) != (to < 2);
    script.block(Verdict::Drop, move |from, to, message| {
        is_across(from, to) || (from > 1 && matches!(message, Message::Handover(_)))
    });
    script.until("the new roster serves", |world| world.roster_in_force() == 1);
    let seq = script.snapshot().view.seq(5);
    assert!((2..6).all(|pid| script.processes[pid].roster.number() == 0));

    script.forget();
    let late = script.update(5);
    script.wait(ms(3000));
    assert!(entries_of(&script, 5).iter().any(|it| it.seq > seq), "it was signed");
    script.cancel(late);
    script.block(Verdict::Drop, move |from, to, _| is_across(from, to));
    script.until("a second hand-over", |world| world.processes[2].roster.number() == 1);
    script.finish(&[0, 1, 2]);
    script.wait(ms(3000));
    assert_eq!(script.snapshot().view.seq(5), seq);
}

/// Sites 4 and 5 are retired, and site 3 lies. It has a guess at site 5's next entry vouched for, `is_early`
/// or when the others hold the bid. If that entry could then make a second hand-over, it makes one.
fn guess_at_a_retired_sites_entry(is_early: bool) {
    let mut script = Script::settled(Setup::new(6));
    script.take_slots(&[5]).unwrap();
    script.wait(ms(200));
    let next = script.sign(&script.roster, &[4, 5].map(Step::Retire)).unwrap();
    script.cast(&[3], Mode::Honest);
    let (round, value) =
        (script.round() + 1, format!("{{\"n\":{:10}", script.clients.operations.len()));
    let guess = Published { signature: [0; 64], ..script.entry(5, script.seq(), value) };
    let cut = script.cut_of(&[guess]);
    // Sites 0 to 3 close, and site 2 does not learn of the hand-over. Sites 4 and 5 hear nothing.
    let is_lost = move |from, to, message: &Message| {
        let ends = has_ended(message) || vote_in(message).is_some_and(|it| it.successor.is_some());
        from > 3 || to > 3 || (to == 2 && ends) || vouch_in(message) == Some(&cut)
    };
    if is_early {
        script.block(Verdict::Drop, is_lost);
        script.seal_cut(3, &[0, 1, 2], cut);
        script.submit(0, &next);
    } else {
        script.freeze_and(move |from, to, it| is_lost(from, to, it) || vouch_in(it).is_some());
        script.submit(0, &next);
        script.wait(ms(50));
        script.propose(3, &[0, 1, 2], cut);
        script.wait(ms(3000));
        assert!(script.was_asked_by(2), "the cut was looked at");
        assert!((0..3).all(|pid| !has_signed(&script, &[pid], Subject::Cut(cut))));
        script.block(Verdict::Drop, is_lost);
    }
    script.until("the new roster serves", |world| world.roster_in_force() == 1);
    let seq = script.snapshot().view.seq(5);

    script.forget();
    let late = script.update(5);
    script.until("it is signed", |world| !entries_of(world, 5).is_empty());
    script.cancel(late);
    let signed = entries_of(&script, 5);
    assert_eq!(script.cut_of(&signed).batch, cut.batch, "the guess was right");
    script.plot().mode = Mode::Silent;
    script.block(Verdict::Drop, |from, to, _| (from < 2) != (to < 2));
    if is_early {
        let seal = script.forged_seal(&[0, 1, 2, 3], cut);
        script.show(3, &[2, 4, 5], &seal);
    }
    script.wait(ms(3000));
    let mut view = script.watch.snapshot(2).unwrap().view.clone();
    view.join(&signed[0].signed_entry().entry);
    for round in round..=script.watch.snapshot(2).unwrap().round() + 1 {
        let ballot = Ballot::new(round, view.hash(), view.weight(), Some(next.digest()));
        if has_signed(&script, &[2, 4, 5], Subject::Ballot(ballot)) {
            let votes = script.sum(&[2, 4, 5], Subject::Ballot(ballot));
            script.announce(3, &[2], &Certificate { ballot, votes });
            script.until("a second hand-over", |world| world.processes[2].roster.number() == 1);
        }
    }
    script.finish(&[0, 1, 2]);
    assert_eq!(script.snapshot().view.seq(5), seq, "the late update took effect");
}

#[test]
fn nor_does_one_that_a_liar_has_guessed_and_had_vouched_for() {
    guess_at_a_retired_sites_entry(true);
}

#[test]
fn no_one_who_holds_a_bid_vouches_for_a_guess() {
    guess_at_a_retired_sites_entry(false);
}

#[test]
fn a_change_waits_for_no_round_when_every_cut_has_been_sealed() {
    let mut script = Script::settled(Setup::new(4));
    for number in [1, 2] {
        let update = script.update(0);
        script.answer(update);
        script.wait(ms(200));
        script.forget();
        let next = script.sign(&script.processes[0].roster, &[]).unwrap();
        script.submit(0, &next);
        script.until("it is in force", |world| world.roster_in_force() == number);
        let votes = (0..4).flat_map(|pid| votes_of(&script, pid));
        let old = Vec::from_iter(votes.filter(|it| it.round < next.first_round()));
        assert!(old.len() >= 3 && old.iter().all(|it| it.successor.is_some()), "{old:?}");
    }
}
