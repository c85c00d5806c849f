//! The records in a node's store.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::Shard;
use crate::NodeId;
use crate::crypto::encode;
use crate::lattice::{BatchName, Certificate, Coding, Entry, Height, SealName};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The key was just generated, so the node has never signed anything (R12).
    Born,
    /// Values that a later state may name by digest.
    Values(Vec<Bytes>),
    /// This node's shard of a batch that it vouched for, and who proposed it (R15).
    Shard(Coding, NodeId, Shard),
    /// Starts the store: a state whose snapshot is whole, and the shards that are still needed.
    Checkpoint(Box<State>, Vec<(Coding, NodeId, Shard)>),
    State(Box<State>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    /// Values that this state names, and no earlier record has.
    pub values: Vec<Bytes>,
    pub sound: bool,
    pub voted: Height,
    /// Allows the round that was voted in.
    pub best: Certificate,
    /// The snapshot is the join of `entries` and `coded`, over this state and all earlier ones.
    pub snapshot: Certificate,
    pub entries: Vec<Entry>,
    pub coded: Vec<BatchName>,
    /// The lock's seals. One without its entries rests on shards.
    pub seals: Vec<(SealName, Option<Vec<Entry>>)>,
}

pub(crate) fn first_record() -> Vec<u8> {
    encode(&Record::Born)
}
