//! Does all else, but gives its shares to fellows only, so that a quorum needs the slowest correct voters.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct WithholdShares;

impl Lie for WithholdShares {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Share(_) | Message::Seal(_) | Message::Certificate(_) => {
                cx.withhold(to, message)
            }
            _ => cx.send(to, message),
        }
    }
}
