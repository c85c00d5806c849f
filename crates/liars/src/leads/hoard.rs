//! Has the largest value sealed in every round, and never proposes it.

use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};

use crate::context::Context;
use crate::liar::Lie;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Hoard(Proposer);

impl Lie for Hoard {
    fn begin_round(&mut self, cx: &mut Context) {
        if cx.is_lead() {
            self.0.seal(cx, cx.term(), VALUE_BYTES_MAX);
        }
    }

    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.0.hear(cx, from, message)
    }

    fn takes_updates(&self, cx: &Context) -> bool {
        !cx.is_lead()
    }
}
