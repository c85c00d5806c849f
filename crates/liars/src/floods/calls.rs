//! Sends cuts of batches that do not exist, and repeats the last real one as its own.

use stillframe_core::message::Proposal;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Calls {
    last: Option<Box<Proposal>>,
}

impl Volley for Calls {
    fn watch(&mut self, message: &Message) {
        if let Message::Cut(proposal) = message {
            self.last = Some(proposal.clone());
        }
    }

    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        self.last.iter().for_each(|real| cx.tell(to.clone(), Message::Cut(real.clone())));
        let made_up = cx.made_up_cut();
        cx.tell(to, made_up);
    }
}
