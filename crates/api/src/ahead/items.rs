//! The three kinds of CBOR item in an answer whose values come ahead.
//!
//! Values and their names go in lists side by side. A map for each would take Python several times as
//! long to decode (journal/interfaces.md).

use minicbor::bytes::ByteSlice;
use minicbor::{Encode, Encoder};
use stillframe_client::Format;
use stillframe_core::lattice::Entry;

use super::is_named;
use crate::encode::{IN_MEMORY, Preamble, opening, write_slot};
use crate::failure::Failure;
use crate::shown::Row;

/// The most that an item has for one value, besides the value.
pub(super) const VALUE_HEAD_BYTES_MAX: usize = 52;
/// The most that it has for the keys and heads of its lists.
const LISTS_BYTES_MAX: usize = 48;

/// Values for the client to keep. The item has no `round`, since it is no view.
pub(super) fn values(values: &[(Entry, &[u8])]) -> Vec<u8> {
    let size: usize = values.iter().map(|(_, value)| VALUE_HEAD_BYTES_MAX + value.len()).sum();
    let mut item = Vec::with_capacity(LISTS_BYTES_MAX + size);
    Encoder::new(&mut item).map(4).expect(IN_MEMORY);
    list(&mut item, "numbers", values.iter().map(|(entry, _)| entry.slot));
    list(&mut item, "seqs", values.iter().map(|(entry, _)| entry.seq));
    list(&mut item, "digests", values.iter().map(|(entry, _)| bytes(&entry.digest.0)));
    list(&mut item, "values", values.iter().map(|(_, value)| bytes(value)));
    item
}

/// The usual answer, but the slots whose values were handed over are named in lists of their own.
pub(super) fn end(preamble: &Preamble, rows: &[Row]) -> Vec<u8> {
    let (named, others): (Vec<&Row>, Vec<_>) =
        rows.iter().partition(|row| row.value.is_some_and(is_named));
    let mut item = opening(Format::Cbor, preamble, others.len());
    item.reserve(LISTS_BYTES_MAX + rows.len() * VALUE_HEAD_BYTES_MAX);
    others.into_iter().for_each(|&row| write_slot(Format::Cbor, &mut item, row));
    // The first byte of a map with under 24 keys counts them.
    item[0] += 4;
    list(&mut item, "numbers", named.iter().map(|row| row.slot));
    list(&mut item, "seqs", named.iter().map(|row| row.seq));
    list(&mut item, "digests", named.iter().map(|row| bytes(&row.digest.0)));
    let marked = Vec::from_iter(named.iter().filter(|row| row.equivocated).map(|row| row.slot));
    list(&mut item, "equivocated", marked.into_iter());
    item
}

/// The end of a scan that failed after its answer had begun.
pub(super) fn failure(failure: Failure) -> Vec<u8> {
    minicbor_serde::to_vec(failure.belated()).expect(IN_MEMORY)
}

fn list(item: &mut Vec<u8>, key: &str, mut members: impl ExactSizeIterator<Item: Encode<()>>) {
    (Encoder::new(item).str(key))
        .and_then(|map| map.array(members.len() as u64))
        .and_then(|list| members.try_fold(list, Encoder::encode))
        .expect(IN_MEMORY);
}

fn bytes(bytes: &[u8]) -> &ByteSlice {
    bytes.into()
}
