//! Seals and proposes for itself beside the lead, and stands for its own next term.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Rival(Proposer);

impl Lie for Rival {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.0.hear(cx, from, message)
    }

    fn act(&mut self, cx: &mut Context) {
        if !cx.every(cx.tuning.patience_min * 2) {
            return;
        }
        let own = (cx.term()..).find(|term| cx.grid.lead(*term) == cx.me);
        let term = own.filter(|_| cx.rng.bool()).unwrap_or(cx.term());
        if !self.0.has_seal(cx) {
            self.0.seal(cx, term, 8);
        }
        self.0.propose(cx, cx.everyone(), term);
    }

    fn takes_updates(&self, _: &Context) -> bool {
        false
    }
}
