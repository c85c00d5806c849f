//! A voter that is short of processor time is given no more work for being late, and votes when it is needed.

use stillframe_core::Message;
use stillframe_core::crypto::Work;
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, Verdict, World, ms};

use crate::busy;
use crate::script::{Script, sent_by};

/// Every stand-in collects, and each once began its reminders afresh, which made over 600 of them here.
#[test]
fn stand_ins_remind_the_last_voter_ever_more_rarely() {
    let mut script = Script::settled(Setup::new(40));
    (27..40).for_each(|pid| script.crash(pid));
    let quick = Vec::from_iter(0..26);
    script.load(&quick, Load { updates_per_second: 20.0, ..Load::default() });
    script.wait(ms(5000));
    let round = script.round() + 1;
    script.until("a round has ended", |world| world.watch.height().round == round);
    script.set_paused(26, true);
    script.forget();
    script.wait(ms(3000));
    let sent = quick.iter().flat_map(|pid| sent_by(&script, *pid));
    let reminders = sent.filter(|it| matches!(it, Message::Unvouched { .. })).count();
    assert!((1..400).contains(&reminders), "{reminders}");
    script.set_paused(26, false);
    script.wait(ms(300));
    assert!(script.round() > round);
}

#[test]
fn a_member_that_wakes_to_many_certificates_checks_only_a_few() {
    let mut script = Script::settled(Setup::new(16));
    script.set_paused(15, true);
    let goal = script.round() + 60;
    script.load(&[0, 1, 2], busy(20.0));
    script.until("60 rounds", |world| world.watch.height().round >= goal);
    script.clients.loads.fill(Load::default());
    script.wait(ms(2000));
    let round = script.round();
    let work = Work::of(|| {
        script.set_paused(15, false);
        script.until("it has caught up", |world| world.status(15).unwrap().round >= round);
    });
    assert!((1..30).contains(&work.pairings), "{}", work.pairings);
}

/// It once took 2.5 s, since it was called late and then waited for a poll that needed it.
#[test]
fn a_voter_that_left_for_its_processor_soon_comes_back_to_a_bare_quorum() {
    let mut script = Script::settled(Setup::new(16));
    script.load(&Vec::from_iter(0..10), busy(10.0));
    // Its looks are late, and it gets no view.
    script.set_part_time(15, ms(150));
    script.block(Verdict::Drop, |_, to, message| {
        to == 15 && matches!(message, Message::Bundle(_) | Message::Supply { .. })
    });
    script.forget();
    let has_said = |is_away| {
        move |world: &World| {
            sent_by(world, 15).any(|it| matches!(it, Message::Away(said) if *said == is_away))
        }
    };
    script.until("it leaves", has_said(true));
    (10..15).for_each(|pid| script.crash(pid));
    script.unblock();
    let needed_at = script.now();
    script.until("it comes back", has_said(false));
    let took = script.now() - needed_at;
    assert!(took < ms(2000), "{took:?}");
}
