//! Compresses fetched values for a slow link. Sites' values are much like each other.

use stillframe_kernel::budget::{self, List};

use super::CHUNK_BYTES;
use crate::VALUE_BYTES_MAX;
use crate::crypto::encode;
use crate::lattice::Published;
use crate::message::Goods;

const ZSTD_LEVEL: i32 = 1;
/// A chunk is full give or take one entry.
const UNPACKED_BYTES_MAX: usize = CHUNK_BYTES + 2 * VALUE_BYTES_MAX;

/// They go as they are unless packing saves at least an eighth.
pub(super) fn pack(entries: Vec<Published>) -> Goods {
    let whole = encode(&entries);
    let mut packed = Vec::with_capacity(whole.len() * 7 / 8);
    match zstd_safe::compress(&mut packed, &whole, ZSTD_LEVEL) {
        Ok(_) => Goods::Packed(packed.into()),
        Err(_) => Goods::Entries(entries),
    }
}

/// Never [`Goods::Packed`].
pub(crate) fn unpack(goods: Goods) -> Goods {
    let Goods::Packed(packed) = goods else { return goods };
    let mut whole = Vec::with_capacity(UNPACKED_BYTES_MAX);
    let entries = zstd_safe::decompress(&mut whole, &packed).ok();
    let entries = entries.and_then(|_| budget::decode(&whole).ok());
    entries.map_or(Goods::Nothing, |List(entries)| Goods::Entries(entries))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    fn entries(count: NodeId) -> Vec<Published> {
        let value = bytes::Bytes::from(vec![7; VALUE_BYTES_MAX]);
        let entry = |slot| Published { slot, seq: 4, signature: [0; 64], value: value.clone() };
        (0..count).map(entry).collect()
    }

    #[test]
    fn a_full_chunk_unpacks_and_more_than_that_is_nothing() {
        let full = (CHUNK_BYTES / VALUE_BYTES_MAX) as NodeId + 1;
        assert!(matches!(pack(entries(full)), Goods::Packed(packed) if packed.len() < 2000));
        assert_eq!(unpack(pack(entries(full))), Goods::Entries(entries(full)));
        assert_eq!(unpack(pack(entries(full + 1))), Goods::Nothing);
        assert_eq!(unpack(Goods::Packed("damaged".into())), Goods::Nothing);
    }
}
