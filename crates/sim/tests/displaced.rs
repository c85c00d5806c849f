//! A process finds that a standby has written its slot meanwhile (R2).

mod script;

use stillframe_core::members::Members;
use stillframe_sim::{Setup, ms};

use self::script::Script;

#[test]
fn a_displaced_voters_updates_end_and_leave_the_standbys_value() {
    let mut script = Script::settled(Setup::new(4));
    script.finish(&[0]);
    script.set_paused(0, true);
    let standby = script.add_twin(0, (1..4).collect());
    let update = script.update(standby);
    let written = script.answer(update).view.version(0);
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(1, &next);
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    script.finish(&[1]);
    script.crash(standby);
    // The peers then talk to the first process again.
    let unheard = script.add_twin(0, Members::default());
    script.crash(unheard);

    let late = script.update(0);
    script.set_paused(0, false);
    script.until("the late update ends", |world| world.clients.pending().count() == 0);
    script.wait(ms(10_000));
    assert!(script.processes[0].is_up() && script.clients.answer(late).is_none());
    let scan = script.scan(0);
    assert_eq!(script.answer(scan).view.version(0), written);
    let update = script.update(0);
    assert!(script.answer(update).view.seq(0) > written.seq);
}
