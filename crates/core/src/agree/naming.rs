//! Names a cut's light entries in under two bytes each.
//!
//! They are few among many slots, and each has another seq, so a plain list takes ten. Among thousands of
//! light sites the cutter would then send every voter five datagrams in place of one.

use bytes::Bytes;

use crate::lattice::{Entry, Places, Round, Seq, seq_of};
use crate::{NodeId, Roster};

/// An entry's distance from the last one's slot, and then half its seq's from that of the round.
const ENTRY_BYTES: usize = size_of::<NodeId>() + size_of::<Seq>();
const ZSTD_LEVEL: i32 = 3;

/// The plain and the packed places of `entries`, for a cut of `round`. Only light sites' values and claims are packed,
/// since that form has no room for a take's odd seq (R23).
pub(super) fn name(roster: &Roster, round: Round, entries: &[Entry]) -> (Places, Bytes) {
    let (light, rest): (Vec<&Entry>, Vec<_>) =
        entries.iter().partition(|it| roster.is_light(it.slot) && !it.is_take());
    // Each entry's first bytes come first, and so on, so that the high ones make runs of zeros.
    let (mut planes, mut last) = (vec![0; light.len() * ENTRY_BYTES], 0);
    for (at, entry) in light.iter().enumerate() {
        let step = entry.slot - std::mem::replace(&mut last, entry.slot);
        let age = seq_of(round).wrapping_sub(entry.seq) / 2;
        let bytes = step.to_le_bytes().into_iter().chain(age.to_le_bytes());
        planes[at..].iter_mut().step_by(light.len()).zip(bytes).for_each(|(to, it)| *to = it);
    }
    let mut packed = Vec::new();
    if !light.is_empty() {
        packed.reserve(zstd_safe::compress_bound(planes.len()));
        zstd_safe::compress(&mut packed, &planes, ZSTD_LEVEL).expect("there is room");
    }
    (Places::of(rest), packed.into())
}

/// The slots and seqs in `packed`, unless it is malformed.
pub(super) fn unpack(roster: &Roster, round: Round, packed: &[u8]) -> Option<Vec<(NodeId, Seq)>> {
    let mut planes = Vec::new();
    if !packed.is_empty() {
        planes.reserve_exact((roster.light_sites() + roster.followers()) * ENTRY_BYTES);
        zstd_safe::decompress(&mut planes, packed).ok()?;
    }
    let (count, mut slot) = (planes.len() / ENTRY_BYTES, 0 as NodeId);
    let place = |at: usize| {
        let [low, high, age @ ..]: [u8; ENTRY_BYTES] =
            std::array::from_fn(|plane| planes[plane * count + at]);
        slot = slot.checked_add(NodeId::from_le_bytes([low, high]))?;
        Some((slot, seq_of(round).checked_sub(Seq::from_le_bytes(age).checked_mul(2)?)?))
    };
    (0..count).map(place).collect()
}
