//! What a voter stores of slots that are seldom written (R15).

use fastrand::Rng;
use stillframe_kernel::{Kernel, NodeId, Nonce, Storage};

use crate::fleet::{Fleet, VOTERS, reading};

const SLOTS: usize = 4000;
const CHANGES: usize = 100;

/// Each round writes other slots, so every value settles. Returns the bytes stored for each.
fn write_in_turn(fleet: &mut Fleet) -> usize {
    let (mut rng, lights) = (Rng::with_seed(1), Vec::from_iter(VOTERS as NodeId..SLOTS as NodeId));
    fleet.fill(&mut rng);
    let before = fleet.stored_bytes;
    for slots in lights.chunks(CHANGES) {
        fleet.certify(&fleet.sign(slots.iter().map(|slot| (*slot, reading(&mut rng)))));
    }
    (0..20).for_each(|_| fleet.certify(&fleet.sign([].into_iter())));
    (fleet.stored_bytes - before) / lights.len()
}

#[test]
fn settled_values_are_read_back_without_shards_and_version_9_stores_them_in_half_the_bytes() {
    let [plain, packed] = [8, 9].map(|version| {
        let mut fleet = Fleet::new(SLOTS, version, 1 << 40);
        let bytes = write_in_turn(&mut fleet);
        let storage = Storage { records: fleet.records, checkpoint_after_bytes: 1 << 40 };
        let again = Kernel::new(fleet.roster, 0, fleet.keys[0].clone(), storage, Nonce([1; 12]));
        let (read, held) = (again.salvage(), fleet.kernel.snapshot());
        let read = read.certified().unwrap();
        assert_eq!((&read.view, &read.values), (&held.view, &held.values));
        bytes
    });
    assert!(packed * 2 < plain, "{packed} bytes a value, against {plain}");
}

#[test]
fn a_vote_takes_over_the_join_of_its_draft_only_if_it_has_the_same_seals() {
    for (drafted, sealed) in [(0, &[0][..]), (0, &[1]), (0, &[1, 0]), (1, &[1, 0])] {
        let (mut fleet, mut rng) = (Fleet::new(SLOTS, 9, 1 << 40), Rng::with_seed(1));
        let batches = [40, 50].map(|slot| fleet.sign([(slot, reading(&mut rng))].into_iter()));
        let draft = fleet.kernel.joined_with(&batches[drafted]);
        sealed.iter().for_each(|at| fleet.seal(&batches[*at]));
        let ballot = fleet.kernel.vote().unwrap();
        let voted = fleet.kernel.contents_of(&ballot).unwrap();
        assert_eq!(*voted.view(), fleet.kernel.joined_view());
        assert_eq!(std::sync::Arc::ptr_eq(&voted, &draft), sealed == [drafted]);
    }
}
