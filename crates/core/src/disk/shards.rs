//! The shards that this node has vouched with (R15).

use bytes::Bytes;

use super::coding::{Code, Shard};
use super::record::Record;
use crate::calls::Lack;
use crate::crypto::Digest;
use crate::lattice::{Coding, Round};
use crate::{Node, NodeId};

/// A proposer that has used up its share can still open a new round, which frees it.
const HELD_PER_PROPOSER_MAX: usize = 8;
const HELD_BYTES_MAX: usize = 24 << 20;

#[derive(Default)]
pub(crate) struct Shards {
    /// With who proposed each. They are dropped once the snapshot is of a later round.
    held: Vec<(Coding, NodeId, Shard)>,
}

impl Shards {
    pub(super) fn new(held: Vec<(Coding, NodeId, Shard)>) -> Self {
        Self { held }
    }

    pub fn get(&self, coding: Coding) -> Option<&Shard> {
        self.held.iter().find(|(held, ..)| *held == coding).map(|(.., shard)| shard)
    }

    pub(super) fn held(&self) -> &[(Coding, NodeId, Shard)] {
        &self.held
    }

    /// The copies on disk stay until a checkpoint stores a snapshot of this round or a later one.
    pub fn forget_before(&mut self, round: Round) {
        self.held.retain(|(coding, ..)| coding.round >= round);
    }
}

impl Node {
    /// How this node would have a batch with these values stored, if not whole.
    pub(crate) fn choose_coding(&mut self, batch: Digest, values: &[Bytes]) -> Option<Coding> {
        let bytes: usize = values.iter().map(Bytes::len).sum();
        let shard = (bytes >= self.cx.tuning.code_from_bytes)
            .then(|| self.own_shard(batch, values))?
            .ok()?;
        Some(Coding { round: self.chain.current_round(), root: shard.claimed_root() })
    }

    fn own_shard(&mut self, batch: Digest, values: &[Bytes]) -> Result<Shard, Lack> {
        let code = Code::new(&self.cx.roster).ok_or(Lack::Hope)?;
        let (index, values) = (code.index(&self.cx.roster, self.cx.me), values.to_vec());
        let encode = move || code.encode(&values, index);
        self.chore(|chores| &mut chores.shards, batch, encode).ok_or(Lack::Time)
    }

    /// R15: checks the whole coding, and writes this node's shard of it.
    pub(crate) fn store_shard(
        &mut self,
        proposer: NodeId,
        batch: Digest,
        coding: Coding,
        values: &[Bytes],
    ) -> Result<(), Lack> {
        if coding.round > self.chain.current_round() {
            return Err(Lack::Hope);
        }
        if self.shards.get(coding).is_some() {
            // The root is known to be that of some batch's values, but perhaps not this one's.
            let is_same = self.own_shard(batch, values)?.claimed_root() == coding.root;
            return if is_same { Ok(()) } else { Err(Lack::Hope) };
        }
        let held = &self.shards.held;
        let is_full = held.iter().filter(|(_, by, _)| *by == proposer).count()
            >= HELD_PER_PROPOSER_MAX
            || held.iter().map(|(.., shard)| shard.bytes.len()).sum::<usize>() >= HELD_BYTES_MAX;
        if is_full || self.disk.is_backlogged() {
            return Err(Lack::Time);
        }
        let shard = self.own_shard(batch, values)?;
        if shard.claimed_root() != coding.root {
            self.shun(proposer);
            return Err(Lack::Hope);
        }
        self.append(&Record::Shard(coding, proposer, shard.clone()));
        self.shards.held.push((coding, proposer, shard));
        Ok(())
    }
}
