//! What a restart after a disaster would begin from, if a liar changed the fields of its salvage (H8).

use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::crypto::{Digest, Signature, encode, preimages_in};
use stillframe_core::ids::Id;
use stillframe_core::lattice::{Certificate, Coding, Entry, Places, Seal, View, slot_of};
use stillframe_core::message::Shard;
use stillframe_core::{Roster, Salvage, Snapshot};
use stillframe_liars::Mutator;

use crate::World;

/// The encoding of a saved salvage, which is part of the disk format.
type Beyond = (Vec<(Certificate, View)>, Vec<(u32, StoredSeal)>, Vec<Coded>, Vec<Bytes>);
type StoredSeal = (Seal, Places, Option<Vec<Entry>>, Vec<(Id, Signature)>);
type Coded = (Vec<StoredSeal>, Vec<(Coding, Shard)>);

const TRIES: usize = 24;

/// `roster` is the last that the operator has signed.
pub(super) fn check(world: &mut World, roster: &Roster, mutator: &mut Mutator) {
    let (mut correct, mut all) = (Salvage::default(), Vec::new());
    for process in &world.processes {
        let Some(status) = process.status(world.now()) else { continue };
        // Some are lost in the disaster, so that the liar may have the newest view.
        if world.watch.is_honest(process.id) && mutator.rng.bool() {
            correct.extend(&status.salvage);
        }
        all.push(status.salvage);
    }
    let Some(truth) = mutator.rng.choice(all) else { return };
    for _ in 0..TRIES {
        let Some(lie) = changed(&truth, roster, mutator) else { continue };
        let (mut both, last) = match mutator.rng.bool() {
            true => (correct.clone(), &lie),
            false => (lie.clone(), &correct),
        };
        both.extend(last);
        let both = both.decoded_with_fragments(roster);
        // The commands print these, so they must not panic.
        _ = (both.lost(roster), both.lacks(&correct, roster));
        let contents = both.contents(roster);
        let view = contents.view();
        let is_forged = |it: &Entry| {
            let slot = slot_of(it.slot);
            world.watch.is_honest(slot) && !world.watch.is_owners(&Entry { slot, ..*it })
        };
        if let Some(held) = correct.certified().filter(|it| !view.carries_on(&it.view)) {
            world.watch.fail("salvage", format!("{view:?} does not cover {:?}", held.view));
        } else if let Some(entry) = view.entries().find(is_forged) {
            world.watch.fail("salvage", format!("{entry:?} is not its owner's"));
        }
    }
}

/// `None` if the commands would refuse it.
fn changed(truth: &Salvage, roster: &Roster, mutator: &mut Mutator) -> Option<Salvage> {
    let newest = truth.newest()?;
    let mut beyond = truth.encode_beyond(newest);
    let read = || _ = Salvage::decode(roster, newest.clone(), beyond.as_deref());
    mutator.learn_preimages(preimages_in(read));
    let (mut certificate, mut view) = (newest.certificate.clone(), newest.view.clone());
    if mutator.rng.bool() {
        (certificate, view) = mutator.mutate((certificate, view));
    } else {
        let parts = beyond.map(|it| borsh::from_slice(&it).expect("that is its encoding"));
        beyond = Some(encode(&mutator.mutate::<Beyond>(parts.unwrap_or_default())));
    }
    let find = |it: &Entry| newest.values.iter().find(|body| Digest::of(body) == it.digest);
    let values = view.values(|entry| find(entry).cloned()).ok()?;
    let snapshot = Arc::new(Snapshot { certificate, view, values, part: None });
    Salvage::decode(roster, snapshot, beyond.as_deref())
}
