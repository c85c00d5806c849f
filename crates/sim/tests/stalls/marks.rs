//! A liar that makes a false mark of a grant, and one that disregards a true mark of an equivocation.

use std::sync::Arc;

use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::{Equivocation, Published, seq_of};
use stillframe_core::message::Proof;
use stillframe_core::roster::pools::Terms;
use stillframe_core::{Message, NodeId};
use stillframe_liars::guests::GuestLie;
use stillframe_reserve::{Flaw, Grant, Receipt};
use stillframe_sim::guests::Crowd;
use stillframe_sim::{Setup, World, ms};

use crate::cells::tell;
use crate::judge::{FAR, fleet, write};
use crate::script::ids;

/// The pool has 1,000, and each site may sell 600.
fn flaw_of_self_grant(is_rest_taken: bool) -> (NodeId, Option<Flaw>) {
    let mut script = fleet(4, FAR);
    let (liar, correct) = tell(&mut script, "self-grant");
    // A site whose claims mean nothing counts at its full rating.
    script.clients.claimers.extend(is_rest_taken.then_some(correct[0]));
    write(&mut script, correct[0]);
    let change = script.roster.propose(vec![Terms::new("line", 1000, 600).into()]);
    let change = change.sign(&SecretKeys::from_seed(&[0; 32]));
    let roster = Arc::new(script.roster.follow(&[change]).unwrap());
    script.submit(correct[1], &roster);
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    script.wait(ms(3000));
    let (slot, pool, id) = (liar as NodeId, "line".into(), "self-grant".into());
    let grant = Grant { slot, pool, period: 0, amount: 600, id, time_ms: 0 };
    let snapshot = script.status(correct[1]).unwrap().snapshot;
    let receipt = Receipt::sign(grant, &roster, &snapshot, &script.keys[liar]).unwrap();
    (slot, receipt.check(&roster).err())
}

#[test]
fn a_liars_receipt_for_its_own_grant_verifies_only_if_the_pool_had_room() {
    assert_eq!(flaw_of_self_grant(false).1, None);
    let (liar, flaw) = flaw_of_self_grant(true);
    assert_eq!(flaw, Some(Flaw::OwnWord(liar)));
}

/// The script signs for the light site.
#[test]
fn a_liar_that_forgets_a_light_sites_mark_gets_none_of_its_entries_into_a_view() {
    const LIGHT: NodeId = 4;
    let mut world = World::new(Setup::new(4));
    world.admit_guests(Crowd {
        light: 1,
        guest_lies: vec![GuestLie::Equivocate],
        ..Crowd::default()
    });
    world.guests = None;
    world.start_all();
    world.serve(&[0, 1, 2, 3]).unwrap();
    let (liar, correct) = tell(&mut world, "forget");
    let (roster, keys) = (world.roster.clone(), SecretKeys::stand_in(LIGHT, 0));
    let sign = |seq, value: &'static str| Published::sign(&roster, &keys, LIGHT, seq, value.into());
    let pair = Equivocation(sign(2, "one").signed_entry(), sign(2, "other").signed_entry());
    world.send(liar, &ids(&correct), Message::Proofs(vec![Proof::Equivocation(pair)]));
    world.run_for(ms(1000)).unwrap();
    let proofs_dropped = world.told.count();
    for _ in 0..20 {
        let entry = sign(seq_of(world.status(liar).unwrap().round + 1), "after the mark");
        let entries = vec![entry.into()];
        world.send(correct[0], &ids(&[liar]), Message::Light(entries));
        world.run_for(ms(1000)).unwrap();
        world.serve(&correct).unwrap();
        assert_eq!(world.status(correct[0]).unwrap().snapshot.view.seq(LIGHT), 0);
    }
    assert!(world.told.count() > proofs_dropped, "no cut of the liar's was refused");
}
