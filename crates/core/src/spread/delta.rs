//! Sends a value as its difference from the slot's last certified one.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zstd_safe::{CCtx, DCtx};

use crate::crypto::Signature;
use crate::lattice::{Published, Seq};
use crate::{Node, NodeId, VALUE_BYTES_MAX};

/// The owner packs once and everyone carries the result, so effort here pays many times over.
const ZSTD_LEVEL: i32 = 12;

/// A signed entry whose value is compressed with an earlier value of the slot as the dictionary.
/// Relays pass it on as it is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delta {
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    /// How far the earlier value's seq lies below `seq`.
    pub back: u8,
    pub packed: Bytes,
}

#[derive(Default)]
pub(crate) struct Packer {
    packing: Option<CCtx<'static>>,
    unpacking: Option<DCtx<'static>>,
    /// How many entries to send whole before trying again, after packing saved nothing.
    rest: u32,
}

impl Node {
    /// `None` unless it saves at least an eighth.
    pub(super) fn pack(&mut self, entry: &Published) -> Option<Delta> {
        let (snapshot, packer) = (&self.chain.snapshot, &mut self.relay.packer);
        let base = Some(snapshot.view.seq(entry.slot)).filter(|base| *base > 0)?;
        let back = u8::try_from(entry.seq - base).ok()?;
        if packer.rest > 0 {
            packer.rest -= 1;
            return None;
        }
        let mut packed = vec![0; entry.value.len() * 7 / 8];
        let (context, base) =
            (packer.packing.get_or_insert_default(), &snapshot.values[usize::from(entry.slot)]);
        let Ok(length) =
            context.compress_using_dict(&mut packed[..], &entry.value, base, ZSTD_LEVEL)
        else {
            packer.rest = 7;
            return None;
        };
        packed.truncate(length);
        Some(Delta {
            slot: entry.slot,
            seq: entry.seq,
            signature: entry.signature,
            back,
            packed: packed.into(),
        })
    }

    /// `None` if this node lacks the earlier value. It then fetches the entry like any that it missed.
    pub(super) fn unpack_delta(&mut self, delta: &Delta) -> Option<Published> {
        let Delta { slot, seq, signature, back, ref packed } = *delta;
        let (snapshot, base) = (&self.chain.snapshot, seq.checked_sub(back.into())?);
        let base = match snapshot.view.seq(slot) == base {
            true => snapshot.values.get(usize::from(slot))?,
            false => &self.pool.at(slot, base)?.value,
        };
        let length = zstd_safe::get_frame_content_size(packed).ok()??;
        let mut value = Vec::with_capacity(length.min(VALUE_BYTES_MAX as u64) as usize);
        self.relay
            .packer
            .unpacking
            .get_or_insert_default()
            .decompress_using_dict(&mut value, packed, base)
            .ok()?;
        Some(Published { slot, seq, signature, value: value.into() })
    }
}
