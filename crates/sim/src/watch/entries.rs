//! An honest owner signs one value a seq (R1), and no certified view gives it any other (R4).

use std::collections::BTreeMap;

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Entry, Seq, SignedEntry};
use stillframe_core::{NodeId, Roster};

use crate::wire::Carried;

#[derive(Default)]
pub(super) struct Entries {
    signed: BTreeMap<(NodeId, Seq), Vec<SignedEntry>>,
    /// The values that clients have handed each owner.
    updates: BTreeMap<NodeId, Vec<Digest>>,
}

impl Entries {
    pub fn note_update(&mut self, slot: NodeId, value: Digest) {
        self.updates.entry(slot).or_default().push(value);
    }

    /// Says whether this is a further value that the owner signed for one seq.
    pub fn is_rival(&mut self, roster: &Roster, carried: Carried) -> bool {
        let Carried { slot, seq, signature, value } = carried;
        let known = self.signed.entry((slot, seq)).or_default();
        if known.iter().any(|signed| signed.signature == signature) {
            return false;
        }
        // A value that travels as a difference is most likely one of its owner's last updates.
        let updates =
            self.updates.get(&slot).into_iter().flatten().rev().filter(|_| value.is_none());
        let digests = value.map(Digest::of).into_iter().chain(updates.copied());
        let mut guesses =
            digests.map(|digest| SignedEntry { entry: Entry { slot, seq, digest }, signature });
        let Some(signed) = guesses.find(|signed| signed.is_valid(roster)) else { return false };
        known.push(signed);
        known.len() > 1
    }

    /// Whether the entry has been on the wire with its owner's signature.
    pub fn is_signed(&self, entry: &Entry) -> bool {
        let mut known = self.signed.get(&(entry.slot, entry.seq)).into_iter().flatten();
        known.any(|signed| signed.entry == *entry)
    }

    /// Whether a client has handed the entry's owner its value.
    pub fn is_an_update(&self, entry: &Entry) -> bool {
        let mut values = self.updates.get(&entry.slot).into_iter().flatten().rev();
        values.any(|value| *value == entry.digest)
    }
}
