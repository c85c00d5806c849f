//! What an owner signs (R1, R2).

use stillframe_core::crypto::Digest;
use stillframe_core::io::Standing;
use stillframe_core::{Message, NodeId};
use stillframe_sim::disk::Image;
use stillframe_sim::{Setup, Verdict, ms};

use crate::script::{
    Script, carries_entry_of, cluster, cluster_of_writers, entries_of, ids, in_order, is,
};

#[test]
fn an_entry_from_before_a_restart_is_certified_after_it_and_is_no_twin() {
    let (mut script, [b, x, y, z]) = cluster();
    // Its seq must still be in the window once the restart has used up its rounds.
    script.urge(x, 20);
    script.block(Verdict::Hold, move |_, _, message| carries_entry_of(message, x));
    script.update(x);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    let old = entries_of(&script, x)[0].signed_entry().entry;
    script.restart(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    let scan = script.scan(x);
    assert!(!script.answer(scan).view.holds(&old));

    script.unblock();
    script.wait(ms(1000));
    let scan = script.scan(x);
    assert!(script.answer(scan).view.holds(&old));
    script.finish(&[b, x, y, z]);
}

/// X signs a second value and loses its disk, and its next process is asked for a claim. The late
/// value is certified while the claim's entry is on its way. With takes, that ends the claim instead (R24).
#[test]
fn a_claim_after_a_lost_disk_sets_no_late_value_back() {
    let (mut script, [b, x, y, z]) = in_order(Script::settled(Setup::new(4).under_version_8()));
    let shown = |script: &mut Script| {
        let scan = script.scan(y);
        script.answer(scan).view.version(x as NodeId)
    };
    // The late entry's seq must still be in the window once the restart has used up its rounds.
    script.urge(x, 40);
    let first = script.update(x);
    script.answer(first);
    script.forget();
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, x));
    script.update(x);
    script.until("X signs the second value", |world| !entries_of(world, x).is_empty());
    let late = entries_of(&script, x).remove(0);
    script.swap_disk(x, Image::default());
    script.start(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));

    script.forget();
    let claim = script.claim(x, b"400 kW");
    script.until("X signs the claim", |world| !entries_of(world, x).is_empty());
    let seq = late.seq;
    script.block(Verdict::Drop, move |from, _, it| from == x && carries_entry_of(it, x));
    script.send(z, &ids(&[b, y]), Message::Plea(late.into()));
    script.wait(ms(1000));
    assert_eq!(shown(&mut script).seq, seq, "the late value is certified first");
    let before = shown(&mut script);
    script.unblock();
    let (claimed, _) = script.answer(claim).saved.unwrap();
    assert!(claimed > before.seq);
    assert_eq!(shown(&mut script), before, "a claim has changed the slot");
    script.finish(&[b, y, z]);
}

#[test]
fn an_update_is_not_signed_again_after_a_newer_one_that_timed_out() {
    let (mut script, [b, x, y, z]) = cluster_of_writers();
    script.clients.loads[y].updates_per_second = 20.0;
    script.begin_load(y);
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, x));
    let first = script.update(x);
    script.until("X signs the first", |world| entries_of(world, x).len() == 1);
    let second = script.update(x);
    script.until("X signs the second", |world| entries_of(world, x).len() == 2);
    script.cancel(second);

    script.until("X signs again", |world| entries_of(world, x).len() == 3);
    let signed = entries_of(&script, x).into_iter().map(|entry| Some(Digest::of(&entry.value)));
    let values = [first, second, second].map(|it| script.clients.operations[it as usize].value);
    assert_eq!(Vec::from_iter(signed), values);
    script.unblock();
    assert!(script.answer(first).saved.is_some_and(|(_, superseded)| superseded));
    script.finish(&[b, x, y, z]);
}

#[test]
fn an_owner_that_has_long_signed_in_vain_signs_again_when_a_quorum_returns() {
    let (mut script, [b, x, y, z]) = cluster();
    script.clients.loads[y].updates_per_second = 5.0;
    script.begin_load(y);
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, x));
    let update = script.update(x);
    script.until("X's waits are long", |world| entries_of(world, x).len() == 8);
    // Its last entry is then below the others' floors (R11).
    [b, y, z].into_iter().for_each(|pid| script.crash(pid));
    script.wait(ms(2000));
    script.unblock();
    [b, y, z].into_iter().for_each(|pid| script.start(pid));
    let started_at = script.now();
    assert!(script.answer(update).at < started_at + ms(3000));
    script.finish(&[b, x, y, z]);
}
