//! Leaves one member's nonces out of every challenge, and so those that its head gathers too.

use stillframe_core::message::Addressee;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorScanner;

impl Lie for CensorScanner {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let is_near = cx.grid.row_of(from) == cx.grid.row_of(cx.victim());
        let is_censored = match message {
            Message::Ask(_, Addressee::LeadForRow) => is_near,
            _ => from == cx.victim() && matches!(message, Message::Ask(..) | Message::Plea(_)),
        };
        if is_censored && cx.is_lead() {
            cx.told.add();
            return None;
        }
        Some(message)
    }
}
