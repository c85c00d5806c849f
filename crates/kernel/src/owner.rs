//! Signs this member's updates (R1) and acknowledges them (R2).

use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::{Digest, Statement};
use crate::lattice::{Entry, Seq, SignedEntry, seq_of};
use crate::waiting::Waiting;
use crate::{Effect, Halt, Held, Kernel, RequestId, VALUE_BYTES_MAX};

#[derive(Clone, Debug, Default)]
pub(crate) struct Owner {
    waiting: Waiting,
    newest: Bytes,
    /// What this process signed above its highest certified entry, oldest first, each with the
    /// number of its update.
    uncovered: Vec<(Entry, u64)>,
    signed_seq: Seq,
    signed_update: u64,
    certified_seq: Seq,
}

impl Owner {
    /// An owner for a later roster, with the updates that wait here.
    pub fn take_updates(&mut self) -> Self {
        let Self { waiting, newest, .. } = std::mem::take(self);
        Self { waiting, newest, ..Self::default() }
    }

    pub fn has_signed(&self, entry: &Entry) -> bool {
        self.uncovered.iter().any(|(own, _)| own == entry)
    }
}

impl Kernel {
    pub fn handle_update(&mut self, request: RequestId, value: Bytes) {
        assert!(value.len() <= VALUE_BYTES_MAX, "the driver refuses oversized values");
        self.owner.newest = value;
        self.owner.waiting.push(request);
    }

    /// Forgets an update whose client gave up. It may still take effect.
    pub fn cancel_update(&mut self, request: RequestId) {
        self.owner.waiting.cancel(request);
    }

    /// The length of the newest update, if a client waits for any.
    pub fn waiting_bytes(&self) -> Option<usize> {
        (!self.owner.waiting.is_empty()).then_some(self.owner.newest.len())
    }

    /// Whether an update has come since the last was signed.
    pub fn has_unsigned_update(&self) -> bool {
        self.owner.waiting.last() > self.owner.signed_update
    }

    /// How many of this process's entries the snapshot does not cover.
    pub fn uncovered(&self) -> usize {
        self.owner.uncovered.len()
    }

    /// R1, R11: one entry a round, from the floor on.
    pub fn may_sign(&self) -> bool {
        self.floor().is_some_and(|floor| self.round() >= floor)
            && seq_of(self.round()) > self.owner.signed_seq
    }

    /// Signs the newest update, if a client waits and the rules allow.
    pub fn sign_update(&mut self) -> Option<Arc<Held>> {
        if !self.may_sign() || self.owner.waiting.is_empty() {
            return None;
        }
        let (value, update) = (self.owner.newest.clone(), self.owner.waiting.last());
        let entry = Entry { slot: self.me, seq: seq_of(self.round()), digest: Digest::of(&value) };
        let signature = self.keys.sign(Statement::Entry(&entry).topic(&self.roster));
        self.owner.uncovered.push((entry, update));
        (self.owner.signed_seq, self.owner.signed_update) = (entry.seq, update);
        Some(Held::own(&self.roster, SignedEntry { entry, signature }, value))
    }

    /// R2, for a new snapshot.
    pub(crate) fn acknowledge_updates(&mut self) {
        let (snapshot, owner) = (self.snapshot().clone(), &mut self.owner);
        let seq = snapshot.view.seq(self.me);
        if seq <= std::mem::replace(&mut owner.certified_seq, seq) {
            return;
        }
        let shown = owner.uncovered.iter().find(|(entry, _)| snapshot.view.holds(entry));
        let Some(&(_, signed_update)) = shown else { return self.halt_if_twin(seq) };
        for (update, request) in owner.waiting.take_up_to(signed_update) {
            let (superseded, snapshot) = (update < signed_update, snapshot.clone());
            self.effects.push_back(Effect::Updated { request, seq, superseded, snapshot });
        }
        owner.uncovered.retain(|(entry, _)| entry.seq > seq);
    }

    /// This member's key signed an entry at `seq` that this process did not. Below the floor, an
    /// earlier process may have (R2, R11).
    pub fn halt_if_twin(&mut self, seq: Seq) {
        if self.floor().is_some_and(|floor| seq >= seq_of(floor)) {
            self.effects.push_back(Effect::Halt(Halt::Twin { slot: self.me, seq }));
        }
    }
}
