//! An honest owner signs one value a seq (R1), and no two seals conflict (R4).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Batch, Entry, Published, SealName, Seq};
use stillframe_core::{NodeId, Roster};

/// Gives up on naming a seal's entries if equivocations leave more possibilities than this.
const GUESSES_MAX: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Entries {
    signed: BTreeMap<(NodeId, Seq), Vec<(Digest, Bytes)>>,
    sealed: BTreeMap<(NodeId, Seq), Digest>,
    seals: BTreeSet<Digest>,
}

impl Entries {
    /// Says whether this is a further value that the owner signed for one seq.
    pub fn is_rival(&mut self, roster: &Roster, published: &Published) -> bool {
        let known = self.signed.entry((published.slot, published.seq)).or_default();
        if known.iter().any(|(_, value)| super::is_same(value, &published.value)) {
            return false;
        }
        let signed = published.signed_entry();
        if !signed.is_valid(roster) {
            return false;
        }
        known.push((signed.entry.digest, published.value.clone()));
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
                let digest = values[guess % values.len()].0;
                guess /= values.len();
                Entry { slot, seq, digest }
            });
            Batch::new(entries.collect()).filter(|batch| batch.id() == seal.batch.id)
        })
    }
}
