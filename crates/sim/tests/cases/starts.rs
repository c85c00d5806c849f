//! A quorum that has no member to spare gets going, at a start or after an outage.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use stillframe_core::io::Standing;
use stillframe_core::members::Members;
use stillframe_core::{Message, NodeId};
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::network::Cut;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, ms, wire};

use crate::script::{Script, cluster_of_writers, ids, is, sent_by, vote_in, vouch_in, vouches_of};
use crate::{busy, spread_out, with_seeds};

/// Half of the correct members are down for a while. The other f stay hung, mute, paused or deaf.
fn outage_beside_broken_members(setup: Setup) {
    let mut script = Script::settled(setup);
    let (correct, broken) = script.split();
    let down = &correct[..correct.len() / 2];
    script.load(&correct, busy(3.0));
    script.wait(ms(1000));
    down.iter().for_each(|pid| script.crash(*pid));
    for (way, &pid) in (script.setup.seed..).zip(&broken) {
        let (one, all) = (Members::from_iter(ids(&[pid])), Members::from_iter(ids(&correct)));
        match way % 4 {
            0 => script.set_disk(pid, ms(2), true),
            1 => script.cut(Cut { from: one, to: all, holds: false }),
            2 => script.set_paused(pid, true),
            _ => script.cut(Cut { from: all, to: one, holds: false }),
        }
    }
    let update = script.update(*correct.last().unwrap());
    script.wait(ms(4000));
    assert!(script.clients.answer(update).is_none(), "there was no outage");

    down.iter().for_each(|pid| script.start(*pid));
    assert!(down.iter().all(|pid| is(&script, *pid, Standing::CatchingUp)));
    script.assert_serves_in_time(&correct, ms(6000));
}

/// Seeds 330, 756 and 1571 found this.
#[test]
fn members_that_restart_beside_f_broken_ones_meet_the_timeout() {
    for members in [6, 13, 30] {
        with_seeds(0..4, &spread_out(members, 5, 140), outage_beside_broken_members);
    }
}

/// Seed 261 found this.
#[test]
fn they_do_on_shards_with_hasty_timers_and_the_least_caps() {
    let mut setup = spread_out(7, 2, 53);
    (setup.tuning.wave_gap_min, setup.tuning.patience_min) = (ms(9), ms(14));
    (setup.tuning.code_from_bytes, setup.tuning.least_caps) = (1, true);
    with_seeds(0..8, &setup, outage_beside_broken_members);
}

/// Half of the voters once took the first round's seconds for the usual, and vouched that slowly in
/// the second. Seed 69574 found this.
#[test]
fn a_fault_in_the_first_round_does_not_set_the_pace_of_the_next() {
    with_seeds(0..8, &spread_out(34, 3, 9), |setup| {
        let mut script = Script::unstarted(setup);
        script.clients.loads.fill(busy(4.0));
        script.forget();
        script.block(Verdict::Hold, |_, _, message| vouch_in(message).is_some());
        script.start_all();
        script.wait(ms(4000));
        let waiting = (0..34).filter(|pid| vouches_of(&script, *pid).next().is_some());
        assert!(script.round() == 0 && waiting.count() > 16, "the first round was not held up");
        let correct = script.leave_a_bare_quorum();
        script.assert_serves_in_time(&correct, ms(500));
    });
}

/// The pace shows only where someone must stand in. So the second round's first cut reaches half of the voters.
#[test]
fn nor_how_long_a_stand_in_waits_in_the_next() {
    with_seeds(0..8, &spread_out(34, 3, 9), |setup| {
        let mut script = Script::unstarted(setup);
        script.clients.loads.fill(busy(4.0));
        script.block(Verdict::Hold, |_, _, message| vouch_in(message).is_some());
        script.start_all();
        script.wait(ms(4000));
        assert_eq!(script.round(), 0);
        script.unblock();
        script.forget();
        let first = OnceCell::new();
        script.block(Verdict::Drop, move |from, to, message| {
            matches!(message, Message::Cut(it) if it.cut.round == 2)
                && from == *first.get_or_init(|| from)
                && to % 2 == 0
        });
        script.wait(TIMEOUT / 2);
        let is_cut = |it: &Message| matches!(it, Message::Cut(it) if it.cut.round == 2);
        assert!(script.round() >= 2, "the second round is as slow as the first");
        let cutters = (0..34).filter(|pid| sent_by(&script, *pid).any(is_cut));
        assert!(cutters.count() > 1, "no one stood in");
    });
}

/// B shows a certificate to X alone and stops, so X's votes are needed. Seed 15357 found this.
#[test]
fn a_member_that_alone_knows_of_a_certificate_holds_up_no_one() {
    for restarts in 0..8 {
        let (mut script, [b, x, y, z]) = cluster_of_writers();
        script.block(Verdict::Drop, move |from, to, message| {
            (vote_in(message).is_some() && to != b)
                || (wire::certificate(message).is_some() && (from, to) != (b, x))
        });
        let (round, update) = (script.round(), script.update(x));
        script.answer(update);
        script.wait(ms(2000));
        script.crash(b);
        let held = |pid: Pid| script.status(pid).unwrap().round;
        assert_eq!([x, y, z].map(held), [round + 1, round, round]);

        for (_, pid) in [x, y, z].into_iter().enumerate().filter(|(at, _)| restarts >> at & 1 == 1)
        {
            script.restart(pid);
        }
        script.assert_serves_in_time(&[x, y, z], ms(500));
    }
}

/// A large fleet repeats a question only to a sample. The few voters whose answers were lost must not hide among f
/// that will never answer. Seed 595685 found this.
#[test]
fn lost_answers_are_soon_asked_for_again_among_many_dead_voters() {
    let setup = Setup { measuring: true, grain: ms(1), ..Setup::new(151) };
    with_seeds(0..2, &setup, |setup| {
        let mut script = Script::unstarted(setup);
        let (correct, faulty) = script.split();
        let (late, unheard) = (correct[0], [&correct[1..4], &faulty[..]].concat());
        script.block(Verdict::Drop, move |from, to, message| {
            to == late && unheard.contains(&from) && matches!(message, Message::Answer(_))
        });
        script.start_all();
        script.wait(ms(1000));
        script.leave_a_bare_quorum();
        script.wait(ms(3000));
        let asked = Rc::new(RefCell::new(Members::default()));
        let seen = asked.clone();
        script.block(Verdict::Drop, move |from, to, message| {
            let is_question = from == late && matches!(message, Message::Inquiry(_));
            seen.borrow_mut().extend(is_question.then_some(to as NodeId));
            is_question
        });
        script.wait(ms(1100));
        let mut missing = correct[1..4].iter().chain(&faulty);
        assert!(missing.all(|pid| asked.borrow().contains(*pid as NodeId)), "some are not asked");
        script.unblock();
        assert!(script.run_until(TIMEOUT, |world| is(world, late, Standing::Voting)).unwrap());
    });
}
