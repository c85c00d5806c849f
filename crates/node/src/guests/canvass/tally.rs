//! What the voters have answered during one canvass, and when that is enough.

use std::collections::BTreeMap;

use stillframe_core::NodeId;
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;

#[derive(Default)]
pub(super) struct Tally {
    /// The guest cannot save a proof, so it may show only one that a quorum holds.
    pub must_be_held: bool,
    /// The slots that the guest shows as marked already.
    pub shown: Members,
    /// One true proof for each slot. Voters mostly have the same ones, which are checked only once.
    pub proofs: BTreeMap<NodeId, Equivocation>,
    /// The slots against which each voter had a proof, when it last answered.
    pub answers: BTreeMap<NodeId, Members>,
}

impl Tally {
    /// The voter's tag says nothing of marks, as in release 0.5.0. A guest that can save them has always done without its
    /// word. One that cannot must ask it directly.
    pub fn note_old(&mut self, voter: NodeId) {
        if !self.must_be_held {
            self.answers.entry(voter).or_default();
        }
    }

    /// The proofs to show beside those that are shown, once a `quorum` has answered. If they must be held, as many must
    /// hold or lack each. A proof that one canvass has found held is then never found lacked by a later one.
    pub fn verdict(&self, quorum: usize) -> Option<Vec<Equivocation>> {
        (self.answers.len() >= quorum).then_some(())?;
        let mut found = Vec::new();
        for (slot, proof) in self.proofs.iter().filter(|(slot, _)| !self.shown.contains(**slot)) {
            let holders = self.answers.values().filter(|slots| slots.contains(*slot)).count();
            match holders {
                _ if !self.must_be_held || holders >= quorum => found.push(*proof),
                _ if self.answers.len() - holders >= quorum => {}
                _ => return None,
            }
        }
        Some(found)
    }
}

#[cfg(test)]
mod tests {
    use stillframe_core::lattice::{self, SignedEntry};

    use super::*;

    /// Each answer says whether that voter holds the one proof.
    fn tally(must_be_held: bool, answers: &[bool]) -> Tally {
        let entry = lattice::Entry { slot: 9, seq: 6, digest: Default::default() };
        let signed = SignedEntry { entry, signature: [0; 64] };
        let proof = answers.contains(&true).then_some((9, Equivocation(signed, signed)));
        let slots = answers.iter().map(|holds| holds.then_some(9).into_iter().collect());
        let (proofs, answers) = (proof.into_iter().collect(), (0..).zip(slots).collect());
        Tally { must_be_held, proofs, answers, ..Tally::default() }
    }

    /// Whether the proof is to be shown, with a quorum of 3.
    fn is_shown(tally: &Tally) -> Option<bool> {
        tally.verdict(3).map(|found| !found.is_empty())
    }

    #[test]
    fn a_canvass_ends_only_on_the_word_of_a_quorum() {
        let verdict = |answers| is_shown(&tally(true, answers));
        let open: [&[bool]; 5] =
            [&[], &[false; 2], &[true; 2], &[true, false, false], &[true, true, false, false]];
        assert_eq!(open.map(verdict), [None; 5]);
        let ended: [&[bool]; 4] =
            [&[false; 3], &[true, false, false, false], &[true; 3], &[false, true, true, true]];
        assert_eq!(ended.map(verdict), [Some(false), Some(false), Some(true), Some(true)]);
    }

    #[test]
    fn a_guest_with_a_disk_takes_every_proof_of_a_quorum() {
        let answers: [&[bool]; 3] = [&[true; 2], &[true, false, false], &[false; 3]];
        assert_eq!(answers.map(|it| is_shown(&tally(false, it))), [None, Some(true), Some(false)]);
    }

    #[test]
    fn a_tag_of_an_earlier_release_counts_only_at_a_guest_with_a_disk() {
        let verdicts = [false, true].map(|must_be_held| {
            let mut tally = tally(must_be_held, &[true; 2]);
            [0, 2].into_iter().for_each(|voter| tally.note_old(voter));
            assert!(tally.answers[&0].contains(9), "what it has said directly stands");
            is_shown(&tally)
        });
        assert_eq!(verdicts, [Some(true), None]);
    }
}
