//! Fetches the values of one view, piece by piece.
//!
//! One connection carries only 1 Mbit/s if its round trip is 150 ms and it loses one packet in a hundred. So
//! **helpers**, which have the same view as the sponsor, send some of the pieces of a large one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Certified, Contents, Kernel};

use super::remnants::Changes;
use super::{HEADER_WITHIN, PIECE_BYTES_MIN, ballast};
use crate::context::Context;
use crate::crypto::{Digest, hash_of};
use crate::gateway::{SLOT_BYTES, SLOTS_BYTES};
use crate::guest::add_shown;
use crate::lattice::{Entry, Round, View};
use crate::members::Members;
use crate::message::Lifeline;
use crate::message::guest::Shown;
use crate::read::LOOK_EVERY;
use crate::{NodeId, Time};

/// So many pieces may be on their way from each sender.
pub(super) const WINDOW: usize = 8;
/// Where pieces prove too small for the link, the window grows to the bytes that the largest would have.
pub(crate) const WINDOW_MAX: usize = WINDOW * SLOTS_BYTES / PIECE_BYTES_MIN;

pub(super) struct Transfer {
    pub number: u32,
    pub sponsor: NodeId,
    pub certified: Certified,
    pub began_at: Time,
    /// When the last piece came, and the longest wait for one.
    pub heard_at: Time,
    pub longest_gap: Duration,
    /// When it last asked the sponsor again for the last piece owed, unless that has come since.
    probed_at: Option<Time>,
    /// How long the first piece took, and the bytes of all.
    pub first_took: Option<Duration>,
    pub bytes: usize,
    /// What the link has carried of the view, and of ballast.
    pub packed_bytes: usize,
    pub ballast_bytes: usize,
    pub pieces: u16,
    piece_bytes: usize,
    /// Less than [`WINDOW`] if the remnants have values of over twice a piece's size.
    window_min: usize,
    /// How often each piece that has yet to come has been asked for.
    missing: BTreeMap<u16, u8>,
    /// The pieces that the sponsor and each helper still owe.
    owed: BTreeMap<NodeId, Vec<u16>>,
    /// Who has sent each piece, and a hash of its entries, in order of arrival.
    given: Vec<(NodeId, u16, Digest)>,
    pub changes: Changes,
    /// What earlier views had brought, and so is not sent again.
    pub remnants: Changes,
}

/// What is remembered of a view that has come.
pub(super) struct Fetched {
    round: Round,
    began_at: Time,
    pub took: Duration,
    pub packed_bytes: usize,
}

pub(super) enum Progress {
    Open,
    Done(Arc<Contents>),
    /// The sponsor has lied, or else a remnant is false.
    Failed,
}

impl Transfer {
    pub fn new(
        cx: &mut Context,
        (number, certified): (u32, Certified),
        (sponsor, helpers): (NodeId, &Members),
        (pieces, piece_bytes): (u16, usize),
        remnants: Changes,
    ) -> Self {
        // A piece has at least one whole value. A window of large ones waits so long that most are dropped.
        let largest =
            remnants.values().map(|it| it.value().len() / 2).fold(piece_bytes, usize::max);
        let mut transfer = Self {
            number,
            sponsor,
            certified,
            began_at: cx.now,
            heard_at: cx.now,
            longest_gap: Duration::ZERO,
            probed_at: None,
            first_took: None,
            bytes: 0,
            packed_bytes: 0,
            ballast_bytes: 0,
            pieces,
            piece_bytes,
            window_min: (WINDOW * piece_bytes).div_ceil(largest),
            missing: BTreeMap::new(),
            owed: BTreeMap::new(),
            given: Vec::new(),
            changes: Changes::new(),
            remnants,
        };
        transfer.begin(cx, helpers);
        transfer
    }

    fn begin(&mut self, cx: &mut Context, helpers: &Members) {
        self.missing = (0..self.pieces).map(|piece| (piece, 0)).collect();
        (self.owed, self.changes) = Default::default();
        [self.sponsor]
            .into_iter()
            .chain(helpers.iter())
            .for_each(|id| self.ask(cx, id, helpers.len()));
    }

    pub fn sources(&self) -> impl Iterator<Item = NodeId> {
        self.owed.keys().copied()
    }

    fn window(&self, helpers: usize) -> usize {
        let a_second = self.given.len() as f64 / (self.heard_at - self.began_at).as_secs_f64();
        match helpers {
            0 => {
                (a_second as usize).clamp(self.window_min, WINDOW * SLOTS_BYTES / self.piece_bytes)
            }
            _ => WINDOW.min(usize::from(self.pieces) / (helpers + 1)),
        }
    }

    /// Fills the window of `source`. Once every piece has been asked for, a source that owes none is asked for
    /// another's, so that a slow or silent one holds nothing up.
    fn ask(&mut self, cx: &mut Context, source: NodeId, helpers: usize) {
        let window = self.window(helpers);
        let room = window.saturating_sub(self.owed.entry(source).or_default().len());
        let unasked = self.missing.iter().filter(|(_, asks)| **asks == 0);
        let mut pieces = Vec::from_iter(unasked.map(|(piece, _)| *piece).take(room));
        if pieces.is_empty() && room == window {
            let silent =
                self.owed.iter().filter(|(id, _)| self.given.iter().all(|it| it.0 != **id));
            let stuck =
                silent.flat_map(|(_, owed)| owed).filter(|it| self.missing.get(it) == Some(&1));
            pieces.extend(stuck.take(room));
            let next = self.missing.iter().rev().min_by_key(|(_, asks)| **asks).map(|it| *it.0);
            pieces.extend(next.filter(|_| pieces.is_empty()));
        }
        if !pieces.is_empty() {
            pieces.iter().for_each(|piece| *self.missing.entry(*piece).or_default() += 1);
            self.owed.entry(source).or_default().extend(&pieces);
            cx.send(source, Lifeline::More { number: self.number, pieces });
        }
    }

    /// After a silence, asks the sponsor again for just the last piece that it owes. Pieces come in order, so if that
    /// one comes first, an outage has taken the rest.
    pub fn probe(&mut self, cx: &mut Context) {
        let since = self.heard_at.max(self.probed_at.unwrap_or_default());
        // A piece that is far too large takes long, and so would its needless repeat.
        let for_piece = HEADER_WITHIN * (WINDOW / 2).div_ceil(self.window_min) as u32;
        if let Some(&last) = self.owed.get(&self.sponsor).and_then(|it| it.last())
            && cx.is_due(since + (for_piece + self.longest_gap) * 3 / 2)
        {
            self.probed_at = Some(cx.now);
            cx.send(self.sponsor, Lifeline::More { number: self.number, pieces: vec![last] });
        }
    }

    pub fn note_ballast(&mut self, now: Time, from: NodeId) {
        if from == self.sponsor {
            self.ballast_bytes += ballast::CONTENT.len();
            self.heard_at = now;
            self.first_took.get_or_insert(now - self.began_at);
        }
    }

    pub fn has_ballast(&self) -> bool {
        self.ballast_bytes > 0
    }

    pub fn carried(&self) -> usize {
        self.packed_bytes + self.ballast_bytes
    }

    pub fn take(
        &mut self,
        (cx, kernel): (&mut Context, &Kernel),
        from: NodeId,
        (piece, slots): (u16, Vec<Shown>),
    ) -> Progress {
        let Some(owed) = self.owed.get_mut(&from).filter(|it| it.contains(&piece)) else {
            return Progress::Open;
        };
        let is_probe = from == self.sponsor && owed.last() == Some(&piece);
        owed.retain(|it| *it != piece);
        if self.probed_at.take_if(|_| from == self.sponsor).is_some() && is_probe {
            owed.drain(..).for_each(|lost| _ = self.missing.entry(lost).and_modify(|it| *it = 0));
        }
        let is_sound = self.missing.remove(&piece).is_none() || self.add(cx, from, (piece, slots));
        if is_sound && !self.missing.is_empty() {
            self.ask(cx, from, self.owed.len() - 1);
            return Progress::Open;
        }
        match is_sound.then(|| self.contents(kernel)).flatten() {
            Some(contents) => Progress::Done(contents),
            None if self.owed.len() == 1 => Progress::Failed,
            // Any of them may have lied. What the sponsor sends alone will show who.
            None => {
                self.begin(cx, &Members::default());
                Progress::Open
            }
        }
    }

    /// Says whether correct peers can have sent the pieces so far.
    fn add(&mut self, cx: &Context, from: NodeId, (piece, slots): (u16, Vec<Shown>)) -> bool {
        let (mut items, count) = (BTreeMap::new(), slots.len());
        let bytes = add_shown(&mut items, &cx.roster, slots).map(|it| it + count * SLOT_BYTES);
        let entries = Vec::from_iter(items.values().map(|it| *it.entry()));
        self.given.push((from, piece, hash_of("piece", &(bytes.is_some(), entries))));
        self.longest_gap = self.longest_gap.max(cx.now - self.heard_at);
        (self.heard_at, self.bytes) = (cx.now, self.bytes + bytes.unwrap_or_default());
        self.first_took.get_or_insert(cx.now - self.began_at);
        bytes.is_some_and(|it| it >= self.piece_bytes || piece + 1 == self.pieces)
            && items.into_iter().all(|(cell, item)| self.changes.insert(cell, item).is_none())
    }

    /// The snapshot with the changes, if that is the certified view.
    fn contents(&self, kernel: &Kernel) -> Option<Arc<Contents>> {
        let old = &kernel.snapshot().view;
        let changes = BTreeMap::from_iter(self.remnants.iter().chain(&self.changes));
        let kept = old.entries().filter(|it| !changes.contains_key(&it.slot));
        let mut view = View::empty(old.slots());
        kept.chain(changes.values().map(|it| *it.entry())).for_each(|it| _ = view.join(&it));
        let find = |&Entry { slot, seq, digest }: &Entry| {
            changes.get(&slot).copied().cloned().or_else(|| kernel.find(slot, seq, Some(digest)))
        };
        Contents::gather(view, find).ok().filter(|it| it.is_view_of(&self.certified.ballot))
    }

    /// Whether the rest will come, at the rate so far or that of the `last` view, in the time that an entry takes
    /// to be certified. With its way there and the certificate's way back, that is up to three and a half rounds.
    pub fn ends_with_entry(&self, last: Option<&Fetched>) -> bool {
        let round_time = last.and_then(|it| {
            let rounds = self.certified.ballot.round.saturating_sub(it.round);
            self.began_at.saturating_sub(it.began_at).checked_div(rounds as u32)
        });
        let time = (round_time.unwrap_or(HEADER_WITHIN) * 7 / 2).min(HEADER_WITHIN * 3 / 2);
        let (missing, all) = (self.missing.len() as u32, u32::from(self.pieces));
        last.is_some_and(|it| it.took <= time)
            || missing < all && (self.heard_at - self.began_at) * missing <= time * (all - missing)
    }

    pub fn fetched(&self) -> Fetched {
        let Self { began_at, heard_at, packed_bytes, .. } = *self;
        let round = self.certified.ballot.round;
        Fetched { round, began_at, took: heard_at - began_at, packed_bytes }
    }

    /// Once it is done: whether it took little more than a round trip or two, and a wave of its size. The link would
    /// then carry the rounds.
    pub fn was_quick(&self, cx: &Context, trip: Duration, for_ballast: Duration) -> bool {
        let at_once = self.window(self.owed.len() - 1) * self.owed.len();
        let trips = (usize::from(self.pieces) / at_once).clamp(1, 2) as u32;
        // A connection that has carried only small views needs a further one to open its window.
        let trips = trips + u32::from(self.ballast_bytes > ballast::bytes_to_show(1));
        cx.now
            <= self.began_at + for_ballast + trip * trips + cx.time_for(self.bytes) + LOOK_EVERY / 2
    }

    /// Once it is done: whether such round trips explain its time. A thin link takes that
    /// long for every piece.
    pub fn was_only_far(&self, cx: &Context, trip: Duration, for_ballast: Duration) -> bool {
        let trips = 1 + usize::from(self.pieces).div_ceil(WINDOW * self.owed.len()).min(2) as u32;
        let trips = trips + u32::from(self.ballast_bytes > ballast::bytes_to_show(1));
        let took = trip * trips + cx.time_for(self.bytes);
        cx.now <= self.began_at + for_ballast + took
    }

    /// Once it is done: those who have sent a piece first, and those whose piece the sponsor has contradicted.
    pub fn senders(&self) -> (Members, Members) {
        let right = BTreeMap::from_iter(self.given.iter().map(|(_, piece, hash)| (piece, hash)));
        let lies = self.given.iter().filter(|(_, piece, hash)| right[piece] != hash);
        (self.given.iter().map(|it| it.0).collect(), lies.map(|it| it.0).collect())
    }
}
