//! A snapshot, and the marks that its slots are sent with.

use std::sync::Arc;

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Body, CLAIMS_BYTES_MAX, Equivocation, Seq};
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Snapshot};

use crate::chosen::Chosen;

/// A snapshot as clients get it.
#[derive(Clone)]
pub(crate) struct Shown {
    pub snapshot: Arc<Snapshot>,
    /// The slots to mark `equivocated`. That is this node's own knowledge, and no part of the view.
    equivocators: Members,
    pub chosen: Chosen,
}

pub(crate) type Name = (Digest, usize, Members, Chosen);

impl Shown {
    pub fn new(snapshot: Arc<Snapshot>, evidence: &[Equivocation]) -> Self {
        let equivocators = evidence.iter().map(|proof| proof.0.entry.slot).collect();
        // So a part of a view can never pass for the whole.
        let chosen = snapshot.part.as_ref().map(|part| part.slots.clone().into());
        Self { snapshot, equivocators, chosen }
    }

    pub fn only(self, chosen: &Chosen) -> Self {
        Self { chosen: chosen.clone().or(self.chosen), ..self }
    }

    /// Equal names mean equal slots.
    pub fn name(&self) -> Name {
        let Self { snapshot, equivocators, chosen } = self;
        (
            snapshot.certificate.ballot.view,
            snapshot.view.slots(),
            equivocators.clone(),
            chosen.clone(),
        )
    }

    pub fn slot(&self, slot: NodeId) -> Row<'_> {
        let (seq, void) =
            (self.snapshot.view.0[usize::from(slot)].seq, self.snapshot.is_void(slot));
        let digest = &self.snapshot.view.0[usize::from(slot)].digest;
        let value = value_in(self.snapshot.body(slot), *digest).filter(|_| seq > 0 && !void);
        Row { slot, seq, digest, value, equivocated: self.equivocators.contains(slot), void }
    }

    pub fn slots(&self) -> impl Iterator<Item = Row<'_>> {
        self.numbers().map(|slot| self.slot(slot))
    }

    pub fn numbers(&self) -> impl Iterator<Item = NodeId> {
        let count = self.snapshot.view.slots() as NodeId;
        let all = 0..if self.chosen.is_none() { count } else { 0 };
        let chosen = self.chosen.iter().flat_map(|chosen| chosen.iter());
        all.chain(chosen.filter(move |slot| *slot < count))
    }
}

/// The value in a body with that digest. The digest mostly tells, which spares a read of cold memory.
pub(crate) fn value_in(body: &[u8], digest: Digest) -> Option<&[u8]> {
    let may_be_wrapped = body.len() > CLAIMS_BYTES_MAX;
    if Body::may_have_tail(digest) || may_be_wrapped { Body::of(body).value } else { Some(body) }
}

/// One slot of an answer.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub slot: NodeId,
    pub seq: Seq,
    pub digest: &'a Digest,
    pub value: Option<&'a [u8]>,
    pub equivocated: bool,
    pub void: bool,
}

impl Row<'_> {
    /// The keys that are sent as `true`. A false one is left out.
    pub fn marks(self) -> impl Iterator<Item = &'static str> {
        self.equivocated.then_some("equivocated").into_iter().chain(self.void.then_some("void"))
    }
}
