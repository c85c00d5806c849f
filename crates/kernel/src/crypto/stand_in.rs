//! Signatures that add up as BLS ones do, cost nothing and protect nothing. For simulators only.

use super::{Digest, PublicKeys};
use crate::NodeId;

pub(super) fn public_keys(id: NodeId) -> PublicKeys {
    let key = Digest::of(&super::encode(&crate::ids::Id(id))).0;
    PublicKeys { signing: key, voting: [0; 96], proof: [0; 48], exchange: key }
}

pub(super) fn sign<const N: usize>(
    ids: impl IntoIterator<Item = NodeId>,
    topic: Digest,
) -> [u8; N] {
    let key = |id| (u64::from(id) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) | 1;
    let keys = ids.into_iter().map(key).fold(0, u64::wrapping_add);
    from_number(keys.wrapping_mul(number(&topic.0) | 1))
}

pub(super) fn add<'a>(sums: impl Iterator<Item = &'a [u8; 96]>) -> [u8; 96] {
    from_number(sums.map(|sum| number(sum)).fold(0, u64::wrapping_add))
}

fn number(bytes: &[u8]) -> u64 {
    bytes
        .chunks_exact(8)
        .flat_map(<[u8; 8]>::try_from)
        .map(u64::from_le_bytes)
        .fold(0, |a, b| a ^ b)
}

fn from_number<const N: usize>(number: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes
}
