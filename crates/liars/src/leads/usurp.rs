//! Stalls, and keeps asking for votes in its own next term, so as to be its own successor.

use stillframe_core::{Message, NodeId};

use super::Stall;
use crate::context::Context;
use crate::liar::Lie;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Usurp(Proposer);

impl Lie for Usurp {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let message = self.0.hear(cx, from, message)?;
        Stall.hear(cx, from, message)
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.is_lead() && cx.every(cx.tuning.patience_min / 8) {
            let term = cx.term() + cx.roster.voters().len() as u64;
            self.0.propose(cx, cx.everyone(), term);
        }
    }

    fn takes_updates(&self, cx: &Context) -> bool {
        Stall.takes_updates(cx)
    }
}
