//! A dead process's last value, which a liar holds up while the next process sweeps (R25).

use stillframe_core::NodeId;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Published, Seal, Warrant};
use stillframe_core::message::Subject;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::script::{Script, carries_entry_of, cluster_of_writers, entries_of, is, vouches_of};

/// X has signed a value that only B has, and has restarted.
fn after_a_late_value() -> (Script, [Pid; 4], Published) {
    let (mut script, cast @ [_, x, ..]) = cluster_of_writers();
    // Its seq must still be in the window once the restart and the sweep have used up their rounds.
    script.urge(x, 60);
    script.forget();
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, x));
    let update = script.update(x);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    let late = entries_of(&script, x).remove(0);
    script.cancel(update);
    script.restart(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    script.wait(ms(200));
    script.unblock();
    script.forget();
    (script, cast, late)
}

fn is_shown(script: &mut Script, scanner: Pid, late: &Published) -> bool {
    let scan = script.scan(scanner);
    script.answer(scan).view.version(late.slot).seq == late.seq
}

/// B ends a frozen round with whatever X has signed. If the seal needs it, Y and Z first renew that for B alone.
fn carry_round(script: &mut Script, [b, x, y, z]: [Pid; 4], seal: &mut Option<Seal>) {
    script.wait(ms(300));
    let renewal = seal.as_ref().map(|it| it.warrant.cut().unwrap().renewal());
    if let Some((seal, cut)) =
        seal.as_mut().zip(renewal.filter(|it| it.round == script.round() + 1))
    {
        script.show(b, &[y, z], seal);
        *seal =
            Seal { warrant: Warrant::Cut(cut), vouchers: script.sum(&[y, z], Subject::Cut(cut)) };
    }
    let certified = script.snapshot().view.seq(x as NodeId);
    let signed = Vec::from_iter(entries_of(script, x).pop().filter(|it| it.seq > certified));
    let current = script.seal(b, &[x, y, z], &signed);
    let certificate = script.lock(b, &[x, y, z], &[current]);
    script.announce(b, &[x, y, z], &certificate);
    script.wait(ms(100));
}

#[test]
fn no_voter_vouches_for_a_value_from_before_a_sweep() {
    let (mut script, [b, x, y, z], late) = after_a_late_value();
    let sweep = script.sweep(x);
    script.answer(sweep);
    script.wait(ms(200));
    script.take_over(b);
    let cut = script.cut_of(std::slice::from_ref(&late));
    script.propose(b, &[x, y, z], cut);
    script.wait(ms(2000));
    assert!([x, y, z].iter().all(|pid| vouches_of(&script, *pid).all(|it| *it != cut)));
    script.unblock();
    assert!(!is_shown(&mut script, y, &late));
    script.finish(&[x, y, z]);
}

#[test]
fn a_sweep_waits_while_a_liar_keeps_a_late_values_seal_alive() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    for _ in 0..11 {
        carry_round(&mut script, cast, &mut seal);
        assert!(script.clients.answer(sweep).is_none(), "it ends in round {}", script.round());
    }
    assert_eq!(entries_of(&script, x).len(), 2, "X has signed its take and its barrier");

    script.show(b, &[y, z], &seal.unwrap());
    script.wait(ms(100));
    script.unblock();
    script.answer(sweep);
    assert!(is_shown(&mut script, x, &late));
    script.finish(&[x, y, z]);
}

/// An objection to one nonce stands for good.
#[test]
fn a_sweep_that_is_given_up_holds_no_scan_and_the_next_ends_once_the_seal_is_dead() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    (0..7).for_each(|_| carry_round(&mut script, cast, &mut seal));
    let scan = script.scan(x);
    script.wait(ms(1000));
    assert!([sweep, scan].iter().all(|it| script.clients.answer(*it).is_none()));
    script.cancel(sweep);
    script.answer(scan);

    (0..3).for_each(|_| carry_round(&mut script, cast, &mut None));
    script.unblock();
    let sweep = script.sweep(x);
    script.answer(sweep);
    script.show(b, &[x, y, z], &seal.unwrap());
    script.wait(ms(1000));
    assert!(!is_shown(&mut script, y, &late));
    script.finish(&[x, y, z]);
}

/// Y and Z have renewed the seal, and forget that.
#[test]
fn a_voter_that_may_have_forgotten_a_renewal_objects() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    (0..7).for_each(|_| carry_round(&mut script, cast, &mut seal));
    [y, z].into_iter().for_each(|pid| script.restart(pid));
    script.announce(b, &[y, z], &script.snapshot().certificate);
    script.until("they vote again", |world| {
        [y, z].iter().all(|pid| is(world, *pid, Standing::Mustered))
    });
    script.wait(ms(3000));
    assert!(script.clients.answer(sweep).is_none());
    script.cancel(sweep);
    script.finish(&[x, y, z]);
}
