//! The three kinds of CBOR item in an answer whose values come ahead.

use minicbor::Encoder;
use stillframe_client::Format;
use stillframe_core::lattice::Entry;

use super::is_named;
use crate::encode::{IN_MEMORY, Preamble, opening, write_slot};
use crate::failure::Failure;
use crate::shown::Row;

/// The most that an item has for one value, besides the value.
pub(super) const VALUE_HEAD_BYTES_MAX: usize = 88;

/// Values for the client to keep. The item has no `round`, since it is no view.
pub(super) fn values(values: &[(Entry, &[u8])]) -> Vec<u8> {
    let size = values.iter().map(|(_, value)| VALUE_HEAD_BYTES_MAX + value.len()).sum();
    let mut item = Vec::with_capacity(size);
    let mut encoder = Encoder::new(&mut item);
    encoder.map(1).and_then(|map| map.str("slots")?.array(values.len() as u64)).expect(IN_MEMORY);
    for (entry, value) in values {
        name(&mut item, entry, 1).str("value").and_then(|map| map.bytes(value)).expect(IN_MEMORY);
    }
    item
}

/// The usual answer, but with digests in place of the values that were handed over.
pub(super) fn end(preamble: &Preamble, rows: &[Row]) -> Vec<u8> {
    let mut item = opening(Format::Cbor, preamble, rows.len());
    item.reserve(rows.len() * VALUE_HEAD_BYTES_MAX);
    for &row in rows {
        if row.value.is_some_and(is_named) {
            let entry = Entry { slot: row.slot, seq: row.seq, digest: *row.digest };
            let mut map = name(&mut item, &entry, row.marks().count());
            row.marks().try_fold(&mut map, |map, mark| map.str(mark)?.bool(true)).expect(IN_MEMORY);
        } else {
            write_slot(Format::Cbor, &mut item, row);
        }
    }
    item
}

/// The end of a scan that failed after its answer had begun.
pub(super) fn failure(failure: Failure) -> Vec<u8> {
    minicbor_serde::to_vec(failure.belated()).expect(IN_MEMORY)
}

/// Begins the map of a slot that has `more` keys to come.
fn name<'a>(item: &'a mut Vec<u8>, entry: &Entry, more: usize) -> Encoder<&'a mut Vec<u8>> {
    // The keys are written as they are encoded, since this runs twice for each slot of each scan.
    item.extend([0xa3 + more as u8, 0x64, b's', b'l', b'o', b't']);
    Encoder::new(&mut *item).u16(entry.slot).expect(IN_MEMORY);
    item.extend(b"\x63seq");
    Encoder::new(&mut *item).u64(entry.seq).expect(IN_MEMORY);
    item.extend(b"\x66digest\x58\x20");
    item.extend(&entry.digest.0);
    Encoder::new(item)
}
