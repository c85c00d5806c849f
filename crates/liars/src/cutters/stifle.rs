//! Cuts on time, but an empty batch, so that the round ends and no one stands in.

use stillframe_core::message::Proposal;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::cut_of;

#[derive(Default)]
pub(crate) struct Stifle;

impl Lie for Stifle {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let Message::Cut(real) = &message else { return cx.send(to, message) };
        let empty = Proposal { wave_in_micros: u32::MAX, ..cut_of(real.cut.round, Vec::new()).0 };
        cx.tell(to, Message::Cut(Box::new(empty)));
    }
}
