//! Cutters and owners that play for time (R1, R3, R15).

use bytes::Bytes;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, Tuning, VALUE_BYTES_MAX};
use stillframe_sim::{World, ms};

use crate::script::{
    Mode, carries_entry_of, cluster, cluster_of_writers, cluster_with, entries_of, has_signed,
    sent_by,
};

#[test]
fn a_cutter_that_answers_scans_but_never_cuts_is_stood_in_for() {
    let (mut script, [b, x, y, z]) = cluster_of_writers();
    let k = script.round();
    script.cast(&[b], Mode::Present);
    script.clients.loads[y].scans_per_second = 100.0;
    script.begin_load(y);
    let update = script.update(x);
    script.until("X signs", |world| sent_by(world, x).any(|it| carries_entry_of(it, x)));
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).round, k);

    assert_eq!(script.answer(update).round, k + 1);
    let cuts = |pid| sent_by(&script, pid).any(|it| matches!(it, Message::Cut(_)));
    assert!(cuts(x) && !cuts(b) && script.status(x).unwrap().unheard.is_empty());
    script.finish(&[x, y, z]);
}

/// No correct member's cut ever arrives, so only the voters' objections can help X.
#[test]
fn a_cutter_that_wins_every_round_cannot_leave_an_owner_out_for_ever() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    script.update(x);
    let first = script.round();
    let refused = loop {
        assert!(script.round() < first + 400, "X is still left out");
        let cut = script.cut_of(&[]);
        script.forget();
        script.propose(b, &[y, z], cut);
        let objects = |world: &World| sent_by(world, y).any(|it| matches!(it, Message::Plea(_)));
        script.until("Y answers", |it| objects(it) || has_signed(it, &[y], Subject::Cut(cut)));
        if objects(&script) {
            break Subject::Cut(cut);
        }
        script.end_round(b, &[y, z], &[x]);
    };
    script.wait(ms(10_000));
    assert!(!has_signed(&script, &[y], refused) && !has_signed(&script, &[z], refused));
    assert!(script.round() > first + 16 && script.snapshot().view.seq(x as NodeId) == 0);
    let entry = entries_of(&script, x).pop().unwrap();
    script.seal(b, &[y, z], &[entry]);
    script.finish(&[x, y, z]);
}

#[test]
fn values_that_are_vouched_for_and_never_sealed_do_not_fill_the_disk() {
    const CHECKPOINT_AFTER_BYTES: usize = 8 * VALUE_BYTES_MAX;
    let (mut script, [b, x, y, z]) = cluster_with(Tuning {
        checkpoint_after_bytes: CHECKPOINT_AFTER_BYTES as u64,
        ..Tuning::default()
    });
    script.take_over(b);
    let (weight, mut most) = (script.watch.height().weight, 0);
    for filler in 0..100 {
        let entry = script.entry(b, script.seq(), vec![filler; VALUE_BYTES_MAX]);
        let cut = script.coded_cut_of(&entry);
        script.seal_cut(b, &[x, y, z], cut);
        for pid in [x, y, z] {
            most = most.max(script.processes[pid].disk.durable.iter().map(Bytes::len).sum());
        }
        assert!(most < 2 * CHECKPOINT_AFTER_BYTES, "a voter stores {most} bytes");
        script.end_round(b, &[x, y, z], &[]);
    }
    assert!(most > CHECKPOINT_AFTER_BYTES);
    assert_eq!({ script.watch.height().weight }, weight);
    script.finish(&[x, y, z]);
}

/// The liar is Z here. It has X, and only X, vouch for one entry after another. Then it hands everyone
/// seqs that no voter would vouch for, and signs nothing, so that every seal needs X.
#[test]
fn an_owner_that_offers_forbidden_seqs_delays_no_one_else() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_slots(&[y]).unwrap();
    script.urge(x, script.round() + 100);
    script.take_over(z);
    let (top, floor) = (script.seq(), script.round() + 5);
    for seq in (top - 40..=top).step_by(2) {
        let cut = script.cut_of(&[script.entry(z, seq, "high")]);
        script.propose(z, &[x], cut);
        script.hoarded_seal(&[x], cut);
    }
    script.hoard();
    script.unblock();
    script.urge(x, script.round() + 4);

    for below in 1..30 {
        let round = script.round();
        for seq in [floor - below, script.seq() - 1] {
            let entry = script.entry(z, seq, "forbidden");
            script.push(z, &[b, x, y], &[entry]);
        }
        let update = script.update(y);
        let answer = script.answer(update);
        assert_eq!((answer.round, answer.view.seq(z as NodeId)), (round + 1, 0));
    }
    script.finish(&[b, x, y]);
}
