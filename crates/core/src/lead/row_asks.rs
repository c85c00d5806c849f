//! A head gathers what its row needs, and asks the lead for it all at once.

use crate::crypto::Digest;
use crate::message::{Addressee, Ask, Outcome};
use crate::recent::Recent;
use crate::scan::Gathering;
use crate::{Message, Node, NodeId, Time};

#[derive(Default)]
pub(crate) struct RowAsks {
    nonces: Gathering<NodeId>,
    /// The nonces under each root that was sent to the lead.
    drawn: Recent<Vec<Digest>, 32>,
    /// What the row needs besides, and since when there has been something to ask.
    ask: Ask,
    ask_at: Option<Time>,
    asked_at: Time,
}

impl RowAsks {
    pub(super) fn ask_again(&mut self) {
        self.nonces.draw_again();
    }

    /// The nonces that this head gathered, if `outcome` answers them.
    pub fn answered_by(&self, outcome: &Outcome) -> Vec<Digest> {
        outcome.nonces.iter().find_map(|root| self.drawn.get(*root)).cloned().unwrap_or_default()
    }

    pub fn note_answered(&mut self, outcome: &Outcome) {
        self.nonces.note_answered(&self.answered_by(outcome));
    }

    fn draw(&mut self, salt: Digest) -> Digest {
        let (root, nonces) = self.nonces.draw(salt);
        self.drawn.insert(root, nonces);
        root
    }
}

impl Node {
    pub(super) fn gather_ask(&mut self, from: NodeId, ask: Ask) {
        if self.cx.grid.row_of(from) == self.cx.row() {
            let row = &mut self.row_asks;
            ask.nonce.into_iter().for_each(|nonce| row.nonces.insert(from, nonce));
            row.ask.round = row.ask.round.max(ask.round.min(self.chain.current_round() + 1));
            row.ask.muster |= ask.muster;
            row.ask_at.get_or_insert(self.cx.now);
        }
    }

    pub(super) fn ask_for_row(&mut self, lead: NodeId) {
        let gap = self.row_linger() * 2;
        let row = &mut self.row_asks;
        if row.nonces.has_new() && self.follower.head.is_some_and(|(head, _)| head == self.cx.me) {
            row.ask_at.get_or_insert(self.cx.now);
        }
        if row.ask_at.is_some_and(|at| self.cx.is_due(at.max(row.asked_at + gap))) {
            let nonce = (!row.nonces.is_empty()).then(|| row.draw(self.cx.nonce()));
            let ask = Ask { nonce, ..std::mem::take(&mut row.ask) };
            (row.ask_at, row.asked_at) = (None, self.cx.now);
            self.cx.send(lead, Message::Ask(ask, Addressee::LeadForRow));
        }
    }
}
