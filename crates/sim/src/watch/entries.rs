//! An honest owner signs one value a seq (R1), and no two seals conflict (R4).

use std::collections::{BTreeMap, BTreeSet};

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Batch, Entry, SealName, Seq, SignedEntry};
use stillframe_core::{NodeId, Roster};

use crate::wire::Carried;

/// Gives up on naming a seal's entries if equivocations leave more possibilities than this.
const GUESSES_MAX: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Entries {
    signed: BTreeMap<(NodeId, Seq), Vec<SignedEntry>>,
    /// The values that clients have handed each owner.
    updates: BTreeMap<NodeId, Vec<Digest>>,
    sealed: BTreeMap<(NodeId, Seq), Digest>,
    seals: BTreeSet<Digest>,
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

    /// An entry of this seal for which another seal holds a different value.
    pub fn conflict(&mut self, roster: &Roster, seal: &SealName) -> Option<Entry> {
        let topic = || seal.batch.topic(roster);
        if self.seals.contains(&seal.batch.id)
            || !roster.is_multi_signed(topic(), &seal.vouchers, roster.quorum())
        {
            return None;
        }
        let batch = self.resolve(roster, seal)?;
        self.seals.insert(batch.id());
        batch.entries().iter().copied().find(|entry| {
            *self.sealed.entry((entry.slot, entry.seq)).or_insert(entry.digest) != entry.digest
        })
    }

    /// A seal names only slots and seqs, so this tries the values seen for them against its id.
    fn resolve(&self, roster: &Roster, seal: &SealName) -> Option<Batch> {
        let places = seal.batch.places(roster.slots())?;
        let choices: Vec<_> =
            places.iter().map(|place| self.signed.get(place)).collect::<Option<_>>()?;
        let guesses = choices.iter().map(|values| values.len()).fold(1, usize::saturating_mul);
        (0..guesses.min(GUESSES_MAX)).find_map(|mut guess| {
            let entries = places.iter().zip(&choices).map(|(&(slot, seq), values)| {
                let digest = values[guess % values.len()].entry.digest;
                guess /= values.len();
                Entry { slot, seq, digest }
            });
            Batch::new(entries.collect()).filter(|batch| batch.id() == seal.batch.id)
        })
    }
}
