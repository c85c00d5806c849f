//! Serves a voter that is away while no voter will feed it, since all that it finds run 0.4.1.
//!
//! It asks one [sponsor](crate::gateway::Sponsor) for a poll and a whole view at a time. Only wire version 8 needs this.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Contents, DATE_HOLDS_FOR, Held};

use super::AWAY_FOR;
use super::host::Voter;
use crate::context::doubled;
use crate::gateway::{HEADER_WITHIN, PIECE_BYTES_MIN, SLOTS_BYTES, unpack};
use crate::guest::{Host, TAGS_PER_VOTER_MAX, add_shown};
use crate::lattice::{Certificate, Places};
use crate::message::guest::{Ask, Errand, Runs, ToGuest};
use crate::message::{Lifeline, Nonce, Tags};
use crate::{NodeId, Time};

/// So many pieces may be on their way. They have half of a usual view, within a piece's limits.
const WINDOW: u16 = 8;

struct Request {
    nonce: Nonce,
    began_at: Time,
    heard_at: Time,
    /// The snapshot that it has said that it holds.
    base: Arc<Contents>,
    /// The view's certificate, and how many pieces it has.
    view: Option<(Box<Certificate>, u16)>,
    pieces: u16,
    items: BTreeMap<NodeId, Arc<Held>>,
}

pub(super) struct Sponsored {
    /// The sponsor is at the front.
    order: VecDeque<NodeId>,
    number: u32,
    request: Option<Request>,
    /// How long the last one took.
    pub takes: Duration,
    /// How many sponsors it has left although their pieces kept coming, since a view last came quickly.
    overruns: u32,
}

impl Sponsored {
    /// It begins at one of the better half, by the random `draw`. Liars that drove it back into the rounds
    /// would otherwise be asked first again.
    pub fn new(mut order: VecDeque<NodeId>, draw: u64) -> Self {
        order.rotate_left((draw % order.len().div_ceil(2).max(1) as u64) as usize);
        Self { order, number: 0, request: None, takes: Duration::ZERO, overruns: 0 }
    }

    pub fn sponsor(&self) -> Option<NodeId> {
        self.request.as_ref().and(self.order.front().copied())
    }

    pub fn is_serving(&self) -> bool {
        self.request.is_some() && !self.takes.is_zero()
    }

    pub fn stop(&mut self) {
        self.request = None;
    }

    fn fail(&mut self) {
        self.stop();
        self.order.rotate_left(1);
    }

    pub fn advance(&mut self, voter: &mut Voter) {
        if let Some(Request { began_at, heard_at, view, .. }) = &self.request {
            let patience = if view.is_some() { DATE_HOLDS_FOR } else { HEADER_WITHIN * 5 / 2 };
            // A liar can dole a view out. But on the thinnest link, some sponsor must be left the time for it.
            let ends_at = *began_at + doubled(AWAY_FOR / 3, self.overruns / 2, AWAY_FOR * 10);
            if !voter.base.cx.is_due(ends_at.min(*heard_at + patience)) {
                return;
            }
            self.overruns += u32::from(ends_at <= voter.base.cx.now);
            self.fail();
        }
        let Some(&sponsor) = self.order.front() else { return };
        let now = voter.base.cx.now;
        voter.has_updates().then(|| voter.sign_update(now));
        let (nonce, base) = (voter.add_poll(now), &mut *voter.base);
        let snapshot = base.kernel.snapshot().clone();
        self.number += 1;
        let ask = Ask {
            number: self.number,
            roster: base.cx.roster.number(),
            errand: Errand::Poll { nonce, effort: 1, singly: true },
            slots: None,
            held: Places::of(&Vec::from_iter(snapshot.view.entries())),
            marked: Runs::of(base.kernel.equivocations().keys().copied()),
        };
        let view_bytes = base.cx.roster.voters().len() * PIECE_BYTES_MIN;
        let piece_bytes = (view_bytes / usize::from(WINDOW * 2)).min(SLOTS_BYTES) as u16;
        let entry = base.entry_in_flight().map(|it| it.published());
        base.cx.send(sponsor, Lifeline::Ask { ask, entry, piece_bytes });
        let (base, (view, pieces, items)) = (Contents::of(&snapshot).into(), Default::default());
        self.request =
            Some(Request { nonce, began_at: now, heard_at: now, base, view, pieces, items });
    }

    /// Says whether it was of use.
    pub fn handle_answer(&mut self, voter: &mut Voter, from: NodeId, packed: &[u8]) -> bool {
        if self.sponsor() != Some(from) {
            return false;
        }
        let (piece, messages) = unpack(voter.roster(), packed).unwrap_or_default();
        let is_sound =
            messages.into_iter().take(2).all(|it| self.take(voter, from, piece, it).is_some());
        (!is_sound).then(|| self.fail());
        is_sound
    }

    /// `None` if the sponsor has failed it.
    fn take(
        &mut self,
        voter: &mut Voter,
        from: NodeId,
        piece: u16,
        message: ToGuest,
    ) -> Option<()> {
        let (request, now) = (self.request.as_mut()?, voter.base.cx.now);
        let wanted = match (message, &request.view) {
            (ToGuest::Tags { number, parts }, None) if number == self.number => {
                let mut left = voter.roster().voters().len() * TAGS_PER_VOTER_MAX;
                for Tags { voted, voters, tags } in parts {
                    let voters = Vec::from_iter(voters.iter().take(left));
                    left -= voters.len();
                    let right = voter.take_tags_on(request.nonce, voted, &voters, &tags);
                    let heard =
                        Vec::from_iter(right.into_iter().map(|id| (id, voted.height.round)));
                    voter.board.notices().health.note_answers(
                        &voter.base.cx,
                        (voter.id(), request.began_at),
                        &heard,
                        &[],
                    );
                }
                return Some(());
            }
            (ToGuest::View { number, certificate, marks, .. }, None) if number == self.number => {
                voter.fresh_from(request.nonce).filter(|it| *it <= certificate.height())?;
                voter.check(&certificate)?;
                voter.board.notices().quorum_heard_at = Some(request.began_at);
                voter.take_marks(marks)?;
                request.view = Some((certificate, piece));
                0..piece.min(WINDOW)
            }
            (ToGuest::Slots { number, slots, .. }, Some((certificate, pieces)))
                if number == self.number =>
            {
                (piece == request.pieces).then_some(())?;
                add_shown(&mut request.items, voter.roster(), slots)?;
                request.pieces += 1;
                if request.pieces >= *pieces {
                    let contents =
                        request.base.with(&Vec::from_iter(request.items.values().cloned()))?;
                    if certificate.height() > voter.height() {
                        voter.adopt(now, certificate, &contents.into())?;
                    }
                    voter.serve_scans(now, &mut std::iter::empty());
                    self.overruns *= u32::from(now > request.began_at + AWAY_FOR / 6);
                    (self.takes, self.request) =
                        ((now - request.began_at).min(DATE_HOLDS_FOR), None);
                    return Some(());
                }
                piece.saturating_add(WINDOW)..piece.saturating_add(WINDOW + 1).min(*pieces)
            }
            _ => return Some(()),
        };
        request.heard_at = now;
        if !wanted.is_empty() {
            voter
                .base
                .cx
                .send(from, Lifeline::More { number: self.number, pieces: wanted.collect() });
        }
        Some(())
    }
}
