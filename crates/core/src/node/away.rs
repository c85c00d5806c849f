//! Wires up what serves a voter on a thin link, at both ends.

use super::Node;
use crate::message::Lifeline;
use crate::{Message, NodeId, Time};

impl Node {
    /// Says whether the message is to be read. What still comes for a node that is away is stale.
    pub(super) fn heed_absences(&mut self, from: NodeId, message: &Message) -> bool {
        if self.lifeline.is_away() {
            (!message.passes_while_away()).then(|| self.lifeline.note_stale(self.base.cx.now));
            return message.passes_while_away();
        }
        let is_away = match message {
            Message::Away(is_away) => *is_away,
            Message::Lifeline(it) if matches!(**it, Lifeline::Ask { .. }) => true,
            Message::Lifeline(_) => return true,
            _ => false,
        };
        if from != self.base.cx.me {
            self.absences.note(&mut self.base.cx, &self.board, from, is_away);
        }
        true
    }

    pub(super) fn handle_lifeline(&mut self, from: NodeId, message: Lifeline) {
        let Self { base, sponsor, .. } = self;
        match message {
            Lifeline::Ask { ask, entry, piece_bytes } => {
                sponsor.handle_ask(base, from, (ask, piece_bytes.into()), entry)
            }
            Lifeline::More { number, count } => {
                sponsor.handle_more(base.cx.now, from, number, count)
            }
            Lifeline::Needed => self.lifeline.handle_call(base, &self.board, from),
            Lifeline::Answer(packed) => {
                self.lifeline.handle_answer(base, &self.board, from, &packed)
            }
        }
    }

    /// No quorum has answered the polls that were sent from `polled_at` on.
    pub(super) fn look_at_links(&mut self, polled_at: Option<Time>) {
        if !self.lifeline.is_away() {
            self.absences.age(&mut self.base.cx, &self.board);
            let open = self.voter.is_waiting(&self.base).then(|| self.base.round());
            self.absences.call_back(&mut self.base.cx, open);
            let certified = self.views.best(&self.base).ballot.round;
            self.lifeline.look(&mut self.base, certified, polled_at);
        }
    }
}
