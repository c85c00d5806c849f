//! Leads and owners that play for time (R1, R4, R5, R8).

use bytes::Bytes;
use stillframe_core::{NodeId, Tuning, VALUE_BYTES_MAX};
use stillframe_sim::{Verdict, ms, wire};

use crate::lies::{self, Tampered};
use crate::script::{cluster, cluster_with, entries_of, has_vouched, proposals_of};

/// B stays the lead for as long as the script needs it to.
fn patient() -> Tuning {
    Tuning { patience_min: ms(5000), ..Tuning::default() }
}

#[test]
fn a_lead_that_certifies_scans_but_never_leaves_its_round_is_replaced() {
    let (mut script, [b, x, y, z]) = cluster();
    let k = script.round();
    script.turn_liar(b, |node| Box::new(Tampered(node, lies::only_scans)));
    script.clients.loads[y].scans_per_second = 100.0;
    script.begin_load(y);
    let update = script.update(x);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).round, k);

    script.answer(update);
    assert!(proposals_of(&script, b).filter(|ballot| ballot.round == k).count() > 5);
    assert_ne!(usize::from(script.status(x).unwrap().lead), b);
    script.finish(&[x, y, z]);
}

#[test]
fn values_that_are_vouched_for_and_never_proposed_do_not_fill_the_disk() {
    const CHECKPOINT_AFTER_BYTES: usize = 8 * VALUE_BYTES_MAX;
    let tuning = Tuning { checkpoint_after_bytes: CHECKPOINT_AFTER_BYTES as u64, ..patient() };
    let (mut script, [b, x, y, z]) = cluster_with(tuning);
    script.watch.dishonest.insert(b as NodeId);
    script
        .block(Verdict::Drop, move |_, to, message| to == b && !wire::entries(message).is_empty());
    let weight = script.watch.height().weight;
    for filler in 0..100 {
        let round = script.round() + 1;
        script.forget();
        lies::ask_for_round(&mut script, x, b, round);
        script.until("a new round", |world| world.status(x).unwrap().round == round);
        let entry = lies::entry(&script, b, round + 1, vec![filler; VALUE_BYTES_MAX].into());
        lies::call_for_vouchers(&mut script, b, &[x, y, z], &entry);
        script.until("X vouches", |world| has_vouched(world, x, 0));
        let stored: usize = script.processes[x].disk.durable.iter().map(Bytes::len).sum();
        assert!(stored < 2 * CHECKPOINT_AFTER_BYTES, "X stores {stored} bytes");
    }
    assert_eq!(script.watch.height().weight, weight);
    script.crash(b);
    script.finish(&[x, y, z]);
}

/// The liar is Z here. It has X, and only X, vouch for one entry after another, until X has forgotten
/// the early seqs. Then it offers the lead those, and signs nothing, so that every seal needs X.
#[test]
fn an_owner_that_raises_one_voters_floor_delays_no_one_else() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(z as NodeId);
    script.crash(z);
    let first = script.round() + 1;
    while script.round() < first + 100 {
        let round = script.round() + 1;
        lies::ask_for_round(&mut script, x, b, round);
        script.until("a new round", |world| world.status(x).unwrap().round == round);
    }
    // Voters serve a proposer that does not lead only now and then, so Z borrows the lead's voice.
    script
        .block(Verdict::Drop, move |_, to, message| to != x && !wire::entries(message).is_empty());
    for seq in first + 40..first + 100 {
        let entry = lies::entry(&script, z, seq, Bytes::from_static(b"high"));
        lies::call_for_vouchers(&mut script, b, &[x], &entry);
        script.wait(ms(5));
    }
    script.unblock();
    script.wait(ms(200));
    script.forget();
    script.wait(ms(200));
    let low = lies::entry(&script, z, first, Bytes::from_static(b"low"));
    lies::call_for_vouchers(&mut script, b, &[x], &low);
    script.wait(ms(50));
    assert!(!has_vouched(&script, x, 0));

    for seq in first + 1..first + 30 {
        let low = lies::entry(&script, z, seq, Bytes::from_static(b"low"));
        lies::offer(&mut script, z, b, low);
        let update = script.update(y);
        assert_eq!(script.answer(update).view.seq(z as NodeId), 0);
    }
    assert_eq!(usize::from(script.status(y).unwrap().lead), b);
    script.finish(&[b, x, y]);
}
