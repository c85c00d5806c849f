//! Vouches for cuts (R3), renews seals (R9), and keeps the shards that it did so with (R15).

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::crypto::Digest;
use crate::lattice::{Body, Coding, Cut, Entry, LIVE_ROUNDS, Round, may_cut};
use crate::{Code, Filled, Held, Kernel, Sealed, Shard, Subject};

/// Beyond this only renewals and cuts with no coding are vouched for. Those still open new rounds, which
/// free it.
const SHARD_BYTES_MAX: usize = 24 << 20;
/// What a shard counts for besides its bytes, so that tiny ones cannot pile up.
const SHARD_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoVouch {
    /// The member may not vote, its snapshot is behind the cut, or its disk is busy.
    NotYet,
    /// The cut has lapsed or holds an entry that the rules forbid, or the member has closed.
    Never,
    /// The root is not that of the values. No correct cutter makes such a cut.
    Miscoded,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shards(BTreeMap<Coding, Shard>);

impl Shards {
    pub fn new(shards: Vec<(Coding, Shard)>) -> Self {
        Self(shards.into_iter().collect())
    }

    pub fn all(&self) -> Vec<(Coding, Shard)> {
        self.0.iter().map(|(coding, shard)| (*coding, shard.clone())).collect()
    }

    /// R15: a snapshot of `round` covers every view that was certified while these were live. The
    /// copies on disk stay until a checkpoint stores it.
    pub fn forget_for(&mut self, round: Round) {
        self.0.retain(|coding, _| coding.round + LIVE_ROUNDS > round);
    }
}

impl Kernel {
    /// The root of the batch's shards, unless the roster is too small to gain by them.
    pub fn code(&self, filled: &Filled) -> Option<Digest> {
        self.own_shard(filled).map(|shard| shard.claimed_root())
    }

    fn own_shard(&self, filled: &Filled) -> Option<Shard> {
        let (code, me) = (Code::new(&self.roster)?, (self.roster.digest(), self.me));
        let encode = || {
            let values = filled.items().iter().map(|held| held.value());
            // A seal that is renewed may be from before its values were wrapped.
            let raw = |it: &Bytes| it.slice_ref(Body::unwrapped(it).unwrap_or(it));
            let values = Vec::from_iter(values.map(raw));
            code.encode(values.iter(), code.index(&self.roster, self.me))
        };
        let (holder, shard) = filled.shard.get_or_init(|| (me, encode()));
        Some(if *holder == me { shard.clone() } else { encode() })
    }

    pub fn shard(&self, coding: &Coding) -> Option<&Shard> {
        self.shards.0.get(coding)
    }

    /// Whether it vouches for this entry only once it has checked the signature (G6, H10), which it has yet to find good.
    pub fn must_check_signature(&self, held: &Held) -> bool {
        if held.verdict().is_some() && held.is_signed(&self.roster) {
            return false;
        }
        let Entry { slot, seq, digest } = *held.entry();
        // A seal or a snapshot keeps no light site's signature, and its quorum has vouched for the entry.
        let is_sealed = || self.find(slot, seq, Some(digest)).is_some();
        self.is_wary() || self.roster.is_light(slot) && !is_sealed()
    }

    /// R3. The share comes as an [`Effect`](crate::Effect).
    pub fn vouch(&mut self, cut: &Cut, filled: &Filled) -> Result<(), NoVouch> {
        let has_barred_owner = self.has_barred_owner(cut, filled);
        let owners = self.roster.owners();
        let is_allowed = |slot, seq| owners.contains(slot) && may_cut(seq, cut.round);
        // The vouch stands in for this member's signature on its own entry (R4).
        let is_own = |held: &std::sync::Arc<Held>| {
            self.owner.has_signed(held.entry()) || held.is_signed(&self.roster)
        };
        let is_unproven = |held: &std::sync::Arc<Held>| {
            self.must_check_signature(held) && !held.is_signed(&self.roster)
        };
        // A round below the roster's first would allow all the seqs that this roster has.
        if cut.round < self.roster.first_round()
            || cut.renewed
            // R5: a key that has equivocated writes no more.
            || has_barred_owner
            // R25: nor does a process that has lost its slot.
            || filled.batch().entries().iter().any(|it| self.is_late(it))
            // H1: a second hand-over could hold an entry that was signed after the roster had ended.
            || self.closed_for().is_some()
            // H10: so could a guess at an entry, which its owner may sign at any later time.
            // G6: and no one checks a light site's entry after its vouchers.
            || filled.items().iter().any(is_unproven)
            || !filled
                .batch()
                .entries()
                .iter()
                .all(|it| is_allowed(it.slot, it.seq) && !it.is_void())
            // G5: no cutter can make a view larger than the roster allows.
            || !filled.items().iter().all(|it| it.is_allowed(&self.roster))
            || !filled.item(self.me).is_none_or(is_own)
        {
            return Err(NoVouch::Never);
        }
        self.sign_cut(cut, filled)?;
        if !self.is_wary() && !filled.items().is_empty() {
            let last = self.ending.unchecked.entry(cut.batch).or_default();
            *last = cut.round.max(*last);
        }
        Ok(())
    }

    /// R9: vouches again for a seal that has just lapsed.
    pub fn renew(&mut self, sealed: &Sealed) -> Result<(), NoVouch> {
        let renewal = sealed.warrant().cut().ok_or(NoVouch::Never)?.renewal();
        if renewal.round < self.round() || !sealed.is_under(&self.roster) {
            return Err(NoVouch::Never);
        }
        self.note_renewal(renewal.round, sealed.filled());
        self.sign_cut(&renewal, sealed.filled())
    }

    fn sign_cut(&mut self, cut: &Cut, filled: &Filled) -> Result<(), NoVouch> {
        if !self.may_share() || cut.round > self.round() {
            return Err(NoVouch::NotYet);
        }
        if !cut.is_live_in(self.round()) || cut.batch != filled.batch().id() || !filled.is_whole() {
            return Err(NoVouch::Never);
        }
        let mut write = 0;
        if let Some(coding) = cut.coding() {
            let bytes: usize =
                self.shards.0.values().map(|it| it.bytes.len() + SHARD_OVERHEAD_BYTES).sum();
            if bytes >= SHARD_BYTES_MAX && !cut.renewed {
                return Err(NoVouch::NotYet);
            }
            let shard = self.own_shard(filled).filter(|it| it.claimed_root() == coding.root);
            let shard = shard.ok_or(NoVouch::Miscoded)?;
            write = self.save_shard(coding, shard.clone());
            self.shards.0.insert(coding, shard);
        }
        self.sign_after(write, Subject::Cut(*cut));
        Ok(())
    }
}
