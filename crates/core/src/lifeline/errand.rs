//! One poll of a node that is away, and the view that is fresh for it.
//!
//! Sponsors race only to send the tags and a certificate, which are small. One of them then sends the values.

use std::collections::BTreeMap;

use stillframe_kernel::{Certified, Kernel};

use super::ballast;
use super::remnants::Changes;
use super::transfer::Transfer;
use crate::context::Context;
use crate::lattice::{Places, Published};
use crate::members::Members;
use crate::message::guest::{self, Ask, Runs};
use crate::message::{Lifeline, Nonce};
use crate::{NodeId, Time};

pub(super) struct Errand {
    pub began_at: Time,
    ask: Ask,
    /// What the ask says that it holds, besides the snapshot.
    remnants: Changes,
    piece_bytes: usize,
    pub entry: Option<Published>,
    pub asked: Members,
    /// The certificate that each sponsor has answered with, and how many pieces its view has.
    pub shown: BTreeMap<NodeId, (Certified, u16)>,
    pub transfer: Option<Transfer>,
}

impl Errand {
    /// `effort` says how hard sponsors are to try for the voters' answers.
    pub fn new(
        now: Time,
        (kernel, remnants): (&Kernel, Changes),
        (number, nonce, effort): (u32, Nonce, u8),
        piece_bytes: usize,
        entry: Option<Published>,
    ) -> Self {
        let kept = kernel.snapshot().view.entries().filter(|it| !remnants.contains_key(&it.slot));
        let mut held = Vec::from_iter(kept.chain(remnants.values().map(|it| *it.entry())));
        held.sort_by_key(|it| it.slot);
        let ask = Ask {
            number,
            roster: kernel.witness().roster().number(),
            errand: guest::Errand::Poll { nonce, effort, singly: true },
            slots: None,
            held: Places::of(&held),
            marked: Runs::of(kernel.equivocations().keys().copied()),
        };
        let (asked, shown, transfer) = Default::default();
        Self { began_at: now, ask, remnants, piece_bytes, entry, asked, shown, transfer }
    }

    pub fn number(&self) -> u32 {
        self.ask.number
    }

    pub fn ask(&mut self, cx: &mut Context, sponsor: NodeId) {
        self.asked.insert(sponsor);
        let (ask, entry) = (self.ask.clone(), self.entry.clone());
        cx.send(sponsor, Lifeline::Ask { ask, entry, piece_bytes: self.piece_bytes as u16 });
    }

    /// Whether its view is to come from one of these.
    pub fn is_served_by(&self, sponsors: &Members) -> bool {
        match &self.transfer {
            Some(transfer) => sponsors.contains(transfer.sponsor),
            None => !self.shown.is_empty() && self.shown.keys().all(|id| sponsors.contains(*id)),
        }
    }

    /// Begins to fetch the view that `sponsor` has shown, behind so many bytes of [`ballast`].
    pub fn choose(
        &mut self,
        cx: &mut Context,
        (sponsor, helpers): (NodeId, &Members),
        ballast_bytes: usize,
    ) {
        if ballast_bytes > 0 {
            cx.send(sponsor, ballast::ask(self.number(), ballast_bytes));
        }
        let ((certified, pieces), piece_bytes) = (self.shown[&sponsor].clone(), self.piece_bytes);
        let ask = Ask { errand: guest::Errand::Watch(certified.height()), ..self.ask.clone() };
        let ask = Lifeline::Ask { ask, entry: None, piece_bytes: piece_bytes as u16 };
        cx.send_all(helpers.iter().collect(), ask);
        let (view, sizes) = ((self.number(), certified), (pieces, piece_bytes));
        let remnants = std::mem::take(&mut self.remnants);
        self.transfer = Some(Transfer::new(cx, view, (sponsor, helpers), sizes, remnants));
    }
}
