//! What a site can still do once it has been retired.

use stillframe_core::Message;
use stillframe_core::lattice::{Ballot, Certificate, Published};
use stillframe_core::message::Subject;
use stillframe_sim::changes::Step;
use stillframe_sim::{Setup, Verdict, ms, wire};

use crate::script::{Mode, Script, entries_of, vote_in, vouch_in};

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

/// An open bug, which `journal/bug-late-hand-over.md` explains. Sites 4 and 5 are retired, and site 3 lies.
#[test]
#[should_panic(expected = "the late update took effect")]
fn nor_does_one_that_a_liar_has_guessed_and_had_vouched_for() {
    let mut script = Script::settled(Setup::new(6));
    let next = script.sign(&script.roster, &[4, 5].map(Step::Retire)).unwrap();
    script.cast(&[3], Mode::Honest);
    // Sites 0 to 3 close, and site 2 does not learn of the hand-over. Sites 4 and 5 hear nothing.
    script.block(Verdict::Drop, |from, to, message| {
        from > 3
            || to > 3
            || (to == 2 && (has_ended(message) || vote_in(message).is_some()))
            || (!has_ended(message) && vouch_in(message).is_some())
    });
    let (round, value) =
        (script.round() + 1, format!("{{\"n\":{:10}", script.clients.operations.len()));
    let guess = Published { signature: [0; 64], ..script.entry(5, script.seq(), value) };
    let seal = script.seal(3, &[0, 1, 2], &[guess]);
    script.submit(0, &next);
    script.until("the new roster serves", |world| world.roster_in_force() == 1);
    let seq = script.snapshot().view.seq(5);

    script.forget();
    let late = script.update(5);
    script.until("it is signed", |world| !entries_of(world, 5).is_empty());
    script.cancel(late);
    let signed = entries_of(&script, 5);
    script.cut_of(&signed);
    script.plot().mode = Mode::Silent;
    script.block(Verdict::Drop, |from, to, _| (from < 2) != (to < 2));
    script.show(3, &[2, 4, 5], &seal);
    let mut view = script.watch.snapshot(2).unwrap().view.clone();
    view.join(&signed[0].signed_entry().entry);
    let ballot = Ballot::new(round, view.hash(), view.weight(), Some(next.digest()));
    let votes = script.sum(&[2, 4, 5], Subject::Ballot(ballot));
    script.announce(3, &[2], &Certificate { ballot, votes });
    script.until("a second hand-over", |world| world.processes[2].roster.number() == 1);
    script.finish(&[0, 1, 2]);
    assert_eq!(script.snapshot().view.seq(5), seq, "the late update took effect");
}
