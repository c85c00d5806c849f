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
