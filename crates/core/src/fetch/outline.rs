//! Finds the cells that a peer's view lacks, from an **outline** of it: the sum of each slot's seqs.
//!
//! Seqs only rise, so a slot has changed if its sum has. The supplier needs no older view for that, and so can
//! serve a peer that is any way behind, even just after its own start. An outline takes a fiftieth of a view.

use bytes::Bytes;

use crate::lattice::{Entry, Seq, Version, View, cells_of, slot_of};
use crate::{NodeId, Roster};

/// A view of so few slots takes at most 200 KB, and is asked for whole.
const WHOLE_SLOTS_MAX: usize = 2048;
const SUM_BYTES: usize = size_of::<Seq>();
const ZSTD_LEVEL: i32 = 1;

/// Whether this roster's voters ask with outlines. Those of wire version 8 may not know them.
pub(super) fn is_used(roster: &Roster) -> bool {
    roster.slots() > WHOLE_SLOTS_MAX && roster.has_takes()
}

/// No outline of a view with so many slots is longer.
pub(super) fn bytes_max(slots: usize) -> usize {
    zstd_safe::compress_bound(slots * SUM_BYTES)
}

/// The first byte of every sum, then the second, and so on. All but the first two of those planes pack to nothing.
fn planes(view: &View) -> Vec<u8> {
    let mut sums = vec![0; view.slots()];
    for entry in view.entries() {
        let sum: &mut Seq = &mut sums[slot_of(entry.slot) as usize];
        *sum = sum.wrapping_add(entry.seq);
    }
    (0..SUM_BYTES).flat_map(|at| sums.iter().map(move |sum| sum.to_le_bytes()[at])).collect()
}

pub(super) fn of(view: &View) -> Bytes {
    let mut packed = Vec::with_capacity(bytes_max(view.slots()));
    zstd_safe::compress(&mut packed, &planes(view), ZSTD_LEVEL).expect("there is room");
    packed.shrink_to_fit();
    packed.into()
}

/// The written cells of each slot in which `view` differs from `outline`. `None` if that is malformed.
pub(super) fn changes(view: &View, outline: &[u8]) -> Option<Vec<Entry>> {
    let (own, slots) = (planes(view), view.slots());
    let mut theirs = Vec::with_capacity(own.len());
    zstd_safe::decompress(&mut theirs, outline).ok().filter(|bytes| *bytes == own.len())?;
    let differs = |slot: &usize| (*slot..own.len()).step_by(slots).any(|at| own[at] != theirs[at]);
    let entry = |slot| {
        let Version { seq, digest } = view.version(slot);
        (seq > 0).then_some(Entry { slot, seq, digest })
    };
    Some((0..slots).filter(differs).flat_map(|it| cells_of(it as NodeId)).flat_map(entry).collect())
}

#[test]
fn an_outline_is_small_and_finds_each_slot_that_has_risen() {
    use crate::crypto::Digest;
    use crate::lattice::take_of;

    let (mut old, digest) = (View::empty(100_000), Digest([1; 32]));
    for slot in 0..100_000_u32 {
        let age = Digest::plain(&slot.to_le_bytes()).0[0];
        old.set(slot, Version { seq: (1 << 40) + 4 * Seq::from(age), digest });
    }
    let mut new = old.clone();
    new.set(7, Version { seq: old.version(7).seq + (1 << 32), digest });
    new.set(take_of(99_999), Version { seq: 5, digest });
    let outline = of(&old);
    assert!(outline.len() < 150_000, "{} bytes", outline.len());
    let cells = changes(&new, &outline).unwrap().into_iter().map(|it| it.slot);
    assert_eq!(Vec::from_iter(cells), [7, 99_999, take_of(99_999)]);
    for false_one in [Bytes::from("damaged"), of(&View::empty(99_999)), of(&View::empty(100_001))] {
        assert_eq!(changes(&new, &false_one), None);
    }
}
