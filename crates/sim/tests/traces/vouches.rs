//! What a correct voter will not vouch for, whoever asks (R3, R9, R15).

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Batch, Cut, Entry, Places, Published, seq_of};
use stillframe_core::message::{Proposal, Subject};
use stillframe_core::{Message, NodeId};
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::script::{Script, cluster, entries_of, has_signed};

/// The script speaks for B, in a round that is late enough to have seqs below its window.
fn taken_over() -> (Script, [Pid; 4]) {
    let (mut script, cast @ [b, x, ..]) = cluster();
    script.urge(x, 11);
    script.take_over(b);
    (script, cast)
}

fn vouches(script: &mut Script, x: Pid, cut: Cut) -> bool {
    script.propose(script.liars[0], &[x], cut);
    script.wait(ms(2000));
    has_signed(script, &[x], Subject::Cut(cut))
}

/// X fetches the entry from the liar, and then makes up its mind.
fn vouches_for(script: &mut Script, x: Pid, entry: Published) -> bool {
    script.plot().requests.clear();
    let does = vouches(script, x, script.cut_of(&[entry]));
    assert!(script.was_asked_by(x));
    does
}

fn assert_seqs(pick: impl Fn(u64) -> [u64; 2]) {
    let (mut script, [b, x, ..]) = taken_over();
    let [bad, good] = pick(script.round() + 1).map(|seq| script.entry(b, seq, "value"));
    assert!(!vouches_for(&mut script, x, bad));
    assert!(vouches_for(&mut script, x, good));
}

#[test]
fn a_seq_above_its_current_round() {
    assert_seqs(|round| [seq_of(round + 1), seq_of(round)]);
}

#[test]
fn a_seq_below_the_window() {
    assert_seqs(|round| [round + 2, round + 4]);
}

#[test]
fn an_odd_seq() {
    assert_seqs(|round| [seq_of(round) - 1, seq_of(round) - 2]);
}

#[test]
fn a_void_entry() {
    let (mut script, [b, x, ..]) = taken_over();
    for seq in [script.seq(), script.seq() - 1] {
        let void = Entry { slot: b as NodeId, seq, digest: Digest::VOID };
        let cut = script.cut_of_list(Batch::new(vec![void]).unwrap(), &[]);
        assert!(!vouches(&mut script, x, cut));
    }
    let entry = script.entry(b, script.seq(), "");
    assert!(vouches_for(&mut script, x, entry));
}

#[test]
fn a_slot_that_is_no_voters() {
    let (mut script, [b, x, ..]) = taken_over();
    let own = script.entry(b, script.seq(), "value");
    // The cut names no places, so only the batch's list shows the slot.
    let cut = script.cut_of(&[Published { slot: 4, ..own.clone() }]);
    let proposal = Proposal {
        cut,
        places: Places::default(),
        light_places: Default::default(),
        wave_in_micros: 0,
    };
    script.send(b, &[x as NodeId], Message::Cut(Box::new(proposal)));
    script.wait(ms(2000));
    assert!(script.was_asked_by(x) && !has_signed(&script, &[x], Subject::Cut(cut)));
    assert!(vouches_for(&mut script, x, own));
}

#[test]
fn an_entry_in_its_own_slot_that_it_did_not_sign() {
    let (mut script, [b, x, y, _]) = taken_over();
    let forged = Published { slot: x as NodeId, ..script.entry(b, script.seq(), "forged") };
    assert!(!vouches_for(&mut script, x, forged.clone()));
    assert!(vouches_for(&mut script, y, forged), "only the owner checks");

    // It is no better once X has signed another value for that seq, and the liar has that signature.
    script.update(x);
    script.until("X signs an entry", |world| !entries_of(world, x).is_empty());
    let signed = entries_of(&script, x).remove(0);
    assert!(!vouches_for(&mut script, x, Published { value: "other".into(), ..signed.clone() }));
    let cut = script.cut_of(&[script.entry(b, script.seq(), "beside it"), signed]);
    assert!(vouches(&mut script, x, cut));
}

#[test]
fn a_batch_whose_values_it_lacks() {
    let (mut script, [b, x, ..]) = taken_over();
    let [listed, supplied] = ["listed", "supplied"].map(|it| script.entry(b, script.seq(), it));
    let batch = Batch::new(vec![listed.signed_entry().entry]).unwrap();
    let cut = script.cut_of_list(batch, &[supplied]);
    assert!(!vouches(&mut script, x, cut));
    assert!(vouches_for(&mut script, x, listed));
}

fn assert_rounds(pick: impl Fn(u64) -> [u64; 2]) {
    let (mut script, [b, x, ..]) = taken_over();
    let current = script.round() + 1;
    let cut = script.cut_of(&[script.entry(b, seq_of(current - 3), "value")]);
    let [bad, good] = pick(current).map(|round| Cut { round, ..cut });
    assert!(!vouches(&mut script, x, bad));
    assert!(vouches(&mut script, x, good));
}

#[test]
fn a_cut_of_a_round_that_has_not_begun() {
    assert_rounds(|current| [current + 1, current]);
}

#[test]
fn a_cut_that_has_lapsed() {
    assert_rounds(|current| [current - 3, current - 2]);
}

/// A renewal's seal needs no owner's signature, so this would forge an entry of Y's.
#[test]
fn a_renewal_of_a_batch_that_was_never_sealed() {
    let (mut script, [b, x, y, _]) = taken_over();
    let forged = Published { slot: y as NodeId, ..script.entry(b, script.seq(), "forged") };
    let cut = script.cut_of(&[forged]);
    assert!(!vouches(&mut script, x, Cut { renewed: true, ..cut }));
    assert!(vouches(&mut script, x, cut));
}

#[test]
fn shards_that_are_not_the_batchs() {
    let (mut script, [b, x, y, _]) = taken_over();
    let cut = script.coded_cut_of(&script.entry(b, script.seq(), "value"));
    assert!(!vouches(&mut script, x, Cut { root: Some(Digest::of(b"other shards")), ..cut }));
    assert_eq!(script.status(x).unwrap().shunned, [b as NodeId]);
    assert!(vouches(&mut script, y, cut));
}

#[test]
fn a_coded_cut_until_its_shard_is_synced() {
    let (mut script, [b, x, ..]) = taken_over();
    let cut = script.coded_cut_of(&script.entry(b, script.seq(), "value"));
    script.set_disk(x, ms(2), true);
    assert!(!vouches(&mut script, x, cut));
    assert!(script.processes[x].disk.unsynced() > 0);
    script.set_disk(x, ms(2), false);
    script.sum(&[x], Subject::Cut(cut));
}

#[test]
fn anything_while_its_disk_is_blank() {
    let (mut script, [b, x, y, _]) = taken_over();
    let round = script.round();
    script.swap_disk(x, Vec::new());
    script.start(x);
    script.announce(b, &[x], &script.snapshot().certificate);
    script.until("X holds the view", |world| world.status(x).unwrap().round == round);
    let entry = script.entry(b, script.seq(), "value");
    assert!(!vouches_for(&mut script, x, entry.clone()));
    assert!(vouches_for(&mut script, y, entry));
}
