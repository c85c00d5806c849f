//! One poll of a node that is away, and the view that is fresh for it.
//!
//! Sponsors race only to send the tags and a certificate, which are small. One of them then sends the values.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::{Certified, Contents, Held, Kernel};

use crate::context::Context;
use crate::gateway::SLOT_BYTES;
use crate::guest::add_shown;
use crate::lattice::{Entry, Places, Published, View};
use crate::members::Members;
use crate::message::guest::{self, Ask, Runs, Shown};
use crate::message::{Lifeline, Nonce};
use crate::{NodeId, Time};

/// So many messages of values may be on their way at once.
pub(super) const WINDOW: u8 = 8;

pub(super) struct Errand {
    pub began_at: Time,
    ask: Ask,
    piece_bytes: usize,
    pub entry: Option<Published>,
    pub asked: Members,
    /// The certificate that each sponsor has answered with.
    pub shown: BTreeMap<NodeId, Certified>,
    pub transfer: Option<Transfer>,
}

pub(super) struct Transfer {
    pub sponsor: NodeId,
    pub certified: Certified,
    pub began_at: Time,
    /// When the last message came, and the longest wait for one.
    pub heard_at: Time,
    pub longest_gap: Duration,
    pub messages: u32,
    pub bytes: usize,
    changes: BTreeMap<NodeId, Arc<Held>>,
    piece_bytes: usize,
}

impl Errand {
    /// `effort` says how hard sponsors are to try for the voters' answers.
    pub fn new(
        now: Time,
        kernel: &Kernel,
        (number, nonce, effort): (u32, Nonce, u8),
        piece_bytes: usize,
        entry: Option<Published>,
    ) -> Self {
        let ask = Ask {
            number,
            roster: kernel.witness().roster().number(),
            errand: guest::Errand::Poll { nonce, effort, singly: true },
            slots: None,
            held: Places::of(&Vec::from_iter(kernel.snapshot().view.entries())),
            marked: Runs::of(kernel.equivocations().keys().copied()),
        };
        let (asked, shown, transfer) = Default::default();
        Self { began_at: now, ask, piece_bytes, entry, asked, shown, transfer }
    }

    pub fn number(&self) -> u32 {
        self.ask.number
    }

    pub fn ask(&mut self, cx: &mut Context, sponsor: NodeId) {
        self.asked.insert(sponsor);
        let (ask, entry) = (self.ask.clone(), self.entry.clone());
        cx.send(sponsor, Lifeline::Ask { ask, entry, piece_bytes: self.piece_bytes as u16 });
    }

    pub fn choose(&mut self, cx: &mut Context, sponsor: NodeId, certified: Certified) {
        cx.send(sponsor, Lifeline::More { number: self.number(), count: WINDOW });
        let (began_at, heard_at, (longest_gap, messages, bytes, changes)) =
            (cx.now, cx.now, Default::default());
        self.transfer = Some(Transfer {
            sponsor,
            certified,
            began_at,
            heard_at,
            longest_gap,
            messages,
            bytes,
            changes,
            piece_bytes: self.piece_bytes,
        });
    }
}

impl Transfer {
    /// The slots came in `packed_bytes`. `None` if no correct sponsor sends them.
    pub fn take(
        &mut self,
        cx: &Context,
        slots: Vec<Shown>,
        is_last: bool,
        packed_bytes: usize,
    ) -> Option<()> {
        let bytes = slots.len() * SLOT_BYTES + add_shown(&mut self.changes, &cx.roster, slots)?;
        self.longest_gap = self.longest_gap.max(cx.now - self.heard_at);
        (self.heard_at, self.messages) = (cx.now, self.messages + 1);
        // The sponsor's own budget counts them unpacked.
        self.bytes += packed_bytes.max(bytes / 8);
        (is_last || bytes >= self.piece_bytes).then_some(())
    }

    /// The snapshot with the changes. The kernel finds out whether that is the certified view.
    pub fn contents(&self, kernel: &Kernel) -> Option<Arc<Contents>> {
        let old = &kernel.snapshot().view;
        let kept = old.entries().filter(|it| !self.changes.contains_key(&it.slot));
        let mut view = View::empty(old.slots());
        kept.chain(self.changes.values().map(|it| *it.entry())).for_each(|it| _ = view.join(&it));
        let find = |&Entry { slot, seq, digest }: &Entry| {
            self.changes.get(&slot).cloned().or_else(|| kernel.find(slot, seq, Some(digest)))
        };
        Contents::gather(view, find).ok()
    }
}
