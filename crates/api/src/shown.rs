//! A snapshot, and the marks that its slots are sent with.

use std::sync::Arc;

use axum::http::StatusCode;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Body, CLAIMS_BYTES_MAX, Equivocation, Seq};
use stillframe_core::members::Members;
use stillframe_core::roster::number_at;
use stillframe_core::{NodeId, Roster, Snapshot};

use crate::chosen::{self, Chosen};
use crate::failure::Failure;

/// A snapshot as clients get it. Every answer reads its slots from here, and this lists only slots that
/// the snapshot has. Those that a part of a view lacks would look unwritten (F2).
#[derive(Clone)]
pub(crate) struct Shown {
    pub snapshot: Arc<Snapshot>,
    /// The slots to mark `equivocated`. That is this node's own knowledge, and no part of the view.
    equivocators: Members,
    /// The slots whose newest value a restart has lost (H8), and whether their earlier values show.
    lost: Members,
    shows_earlier: bool,
    chosen: Chosen,
}

pub(crate) type Name = (Digest, usize, [Members; 2], Chosen);

impl Shown {
    /// All the slots that the snapshot has. `roster` is its own, or a later one.
    pub fn new(snapshot: Arc<Snapshot>, evidence: &[Equivocation], roster: &Roster) -> Self {
        let chosen: Chosen = snapshot.part.as_ref().map(|part| part.slots.clone().into());
        let seq_of = |slot| chosen::has(&chosen, slot).then(|| snapshot.view.version(slot).seq);
        let lost = roster.lost_by(number_at(snapshot.round()), seq_of).into_iter().collect();
        let equivocators = evidence.iter().map(|proof| proof.0.entry.slot).collect();
        Self { snapshot, equivocators, lost, shows_earlier: false, chosen }
    }

    pub fn with_earlier_values(self, shows_earlier: bool) -> Self {
        Self { shows_earlier, ..self }
    }

    /// Just the slots that a request has chosen. It fails if the snapshot is a part that lacks any.
    pub fn only(self, chosen: &Chosen) -> Result<Self, Failure> {
        if !self.snapshot.has(chosen.as_deref()) {
            let message = "the node has yet to fetch some of those slots: try again";
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message));
        }
        Ok(Self { chosen: chosen.clone(), ..self })
    }

    /// The slots that it lists.
    pub fn chosen(&self) -> &Chosen {
        &self.chosen
    }

    /// The hash of its view.
    pub fn id(&self) -> Digest {
        self.snapshot.certificate.ballot.view
    }

    /// Equal names mean equal slots.
    pub fn name(&self) -> Name {
        let Self { snapshot, equivocators, chosen, .. } = self;
        let hidden = self.lost.iter().filter(|slot| self.hides(*slot)).collect();
        let marks = [equivocators.clone(), hidden];
        (self.id(), snapshot.view.slots(), marks, chosen.clone())
    }

    /// The slots that another answer with the same view may show otherwise.
    pub fn marked(&self) -> Members {
        self.equivocators.iter().chain(self.lost.iter()).collect()
    }

    /// Those of the listed slots that are lost.
    pub fn lost(&self) -> Vec<NodeId> {
        self.lost.iter().filter(|slot| chosen::has(&self.chosen, *slot)).collect()
    }

    /// Whether the slot has a value that is not shown, since a later one has been lost.
    pub fn hides(&self, slot: NodeId) -> bool {
        !self.shows_earlier
            && self.lost.contains(slot)
            && self.snapshot.view.version(slot).seq > 0
            && !self.snapshot.is_void(slot)
    }

    /// The slot, if it is listed.
    pub fn get(&self, slot: NodeId) -> Option<Row<'_>> {
        self.lists(slot).then(|| self.slot(slot))
    }

    fn lists(&self, slot: NodeId) -> bool {
        (slot as usize) < self.snapshot.view.slots() && chosen::has(&self.chosen, slot)
    }

    /// One of [`Shown::numbers`].
    pub fn slot(&self, slot: NodeId) -> Row<'_> {
        debug_assert!(self.lists(slot), "slot {slot} is not listed");
        let (seq, digest) = (self.snapshot.view.version(slot).seq, self.snapshot.view.digest(slot));
        let void = *digest == Digest::VOID;
        let has_value = seq > 0 && !void && !self.hides(slot);
        let value = value_in(self.snapshot.body(slot), *digest).filter(|_| has_value);
        let (equivocated, lost) = (self.equivocators.contains(slot), self.lost.contains(slot));
        Row { slot, seq, digest, value, equivocated, void, lost }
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
    /// An answer says that in a list of its own.
    pub lost: bool,
}

impl Row<'_> {
    /// The keys that are sent as `true`. A false one is left out.
    pub fn marks(self) -> impl Iterator<Item = &'static str> {
        self.equivocated.then_some("equivocated").into_iter().chain(self.void.then_some("void"))
    }
}
