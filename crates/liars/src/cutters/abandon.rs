//! Cuts on time, so that stand-ins hold back, but names a batch that does not exist.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Abandon;

impl Lie for Abandon {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Cut(proposal) => {
                proposal.cut.batch = cx.digest();
                cx.tell(to, message);
            }
            _ => super::Stall.say(cx, to, message),
        }
    }
}
