//! A founder that was its roster's whole quorum is restored, serves that roster, and then meets the fleet (H12).

use stillframe_core::Message;
use stillframe_core::NodeId;
use stillframe_core::handover::Note;
use stillframe_core::roster::number_at;
use stillframe_sim::changes::Step;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, ms};

use crate::script::Script;

const FOUNDER: Pid = 0;
const OTHERS: [Pid; 3] = [1, 2, 3];

fn wait_until_ready(script: &mut Script, pid: Pid, number: u32) {
    script.until("it is ready", |world| {
        world.status(pid).is_some_and(|it| it.ready && number_at(it.round) == number)
    });
}

/// Returns the seq.
fn save(script: &mut Script, pid: Pid) -> u64 {
    let update = script.update(pid);
    script.answer(update).saved.unwrap().0
}

/// The fleet has grown to four, and is paused. The founder is ready under the first roster again.
/// Returns the last seq that it had saved in the fleet.
fn revived_founder() -> (Script, u64) {
    let mut script = Script::settled(Setup { spare: 3, ..Setup::new(4) });
    let (backup, mut roster) =
        (script.processes[FOUNDER].disk.durable.clone(), script.roster.clone());
    let mut last_seq = 0;
    for pid in OTHERS {
        roster = script.sign(&roster, &[Step::Add]).unwrap();
        script.install(&roster);
        script.submit(FOUNDER, &roster);
        wait_until_ready(&mut script, pid, roster.number());
        last_seq = save(&mut script, FOUNDER);
    }
    OTHERS.iter().for_each(|pid| script.set_paused(*pid, true));
    // What it does next is outside the promises, so the simulator must not check its views.
    script.watch.dishonest.insert(0);
    script.swap_disk(FOUNDER, backup);
    script.wait(ms(1000));
    script.processes[FOUNDER].listed = script.roster.clone();
    script.processes[FOUNDER].proof = None;
    script.block(Verdict::Drop, |_, _, _| true);
    script.start(FOUNDER);
    wait_until_ready(&mut script, FOUNDER, 0);
    (script, last_seq)
}

fn meet_the_fleet(script: &mut Script, last_seq: u64) {
    assert_eq!(script.status(FOUNDER).unwrap().served_past_end, None);
    let met_at = script.now();
    OTHERS.iter().for_each(|pid| script.set_paused(*pid, false));
    script.unblock();
    wait_until_ready(script, FOUNDER, 3);
    assert!(script.now() - met_at >= ms(6000), "it did not wait as after a start");
    assert_eq!(script.status(FOUNDER).unwrap().served_past_end, Some(0));
    assert!(OTHERS.iter().all(|pid| script.status(*pid).unwrap().served_past_end.is_none()));
    assert!(save(script, FOUNDER) > last_seq);
}

#[test]
fn it_says_so_and_catches_up_as_after_a_start() {
    let (mut script, last_seq) = revived_founder();
    assert_eq!(number_at(save(&mut script, FOUNDER)), 0);
    meet_the_fleet(&mut script, last_seq);
}

/// Three of four founders are restored. Their view is below the hand-over, and a later value covers the
/// lost one. Only the fourth founder has the hand-over's view.
#[test]
fn so_does_one_whose_loss_only_the_hand_overs_view_shows() {
    let mut script = Script::settled(Setup { spare: 6, ..Setup::new(10) });
    let backups = [0, 1, 2].map(|pid| script.processes[pid].disk.durable.clone());
    (0..40).for_each(|_| _ = save(&mut script, 3));
    let mut roster = script.roster.clone();
    for pid in 4..10 {
        roster = script.sign(&roster, &[Step::Add]).unwrap();
        script.install(&roster);
        script.submit(3, &roster);
        wait_until_ready(&mut script, pid, roster.number());
    }
    save(&mut script, FOUNDER);

    (3..10).for_each(|pid| script.set_paused(pid, true));
    script.block(Verdict::Drop, |from, to, _| (from < 3) != (to < 3));
    for (pid, backup) in backups.into_iter().enumerate() {
        script.watch.dishonest.insert(pid as NodeId);
        script.swap_disk(pid, backup);
    }
    script.wait(ms(1000));
    for pid in 0..3 {
        (script.processes[pid].listed, script.processes[pid].proof) = (script.roster.clone(), None);
        script.start(pid);
    }
    wait_until_ready(&mut script, FOUNDER, 0);
    (0..3).for_each(|_| assert_eq!(number_at(save(&mut script, FOUNDER)), 0));

    (1..3).for_each(|pid| script.crash(pid));
    script.restart(FOUNDER);
    (3..10).for_each(|pid| script.set_paused(pid, false));
    script.unblock();
    wait_until_ready(&mut script, FOUNDER, roster.number());
    assert_eq!(script.status(FOUNDER).unwrap().served_past_end, Some(0));
}

#[test]
fn so_does_one_that_has_ended_the_roster_a_second_time() {
    let (mut script, last_seq) = revived_founder();
    let second = script.processes[1].roster.earlier(1).unwrap();
    script.submit(FOUNDER, &second);
    script.until("it hands over", |world| world.processes[FOUNDER].roster.number() == 1);
    meet_the_fleet(&mut script, last_seq);
}

#[test]
fn a_member_that_was_only_cut_off_from_a_change_does_not_say_so() {
    let mut script = Script::settled(Setup::new(4));
    save(&mut script, 3);
    script.block(Verdict::Drop, |_, to, _| to == 3);
    let (before, update) = (script.snapshot().view.seq(3), script.update(3));
    script.until("its entry is certified", |world| {
        world.watch.snapshot(0).is_some_and(|it| it.view.seq(3) > before)
    });
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(0, &next);
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    assert_eq!(script.processes[3].roster.number(), 0);
    script.unblock();
    script.answer(update);
    assert_eq!(script.status(3).unwrap().served_past_end, None);
    script.finish(&[0, 1, 2, 3]);
}

#[test]
fn a_member_that_missed_a_change_is_shown_the_hand_over_to_compare_with() {
    let mut script = Script::settled(Setup::new(4));
    script.block(Verdict::Drop, |_, to, _| to == 3);
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(0, &next);
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    (0..3).for_each(|pid| _ = save(&mut script, pid));
    script.unblock();
    script.block(Verdict::Drop, |_, to, message| {
        let Message::Handover(note) = message.bare() else { return false };
        to == 3 && !matches!(**note, Note::Unnamed { hand_over: Some(_), .. })
    });
    wait_until_ready(&mut script, 3, 1);
    assert_eq!(script.status(3).unwrap().served_past_end, None);
}

#[test]
fn members_that_take_part_in_a_change_need_not_settle_again() {
    let mut script = Script::settled(Setup::new(16));
    (0..16).for_each(|pid| wait_until_ready(&mut script, pid, 0));
    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(0, &next);
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    script.wait(ms(500));
    assert!((0..16).all(|pid| script.status(pid).unwrap().ready));
}
