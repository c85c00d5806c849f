//! Certifies every scan but never leaves its round, so that no owner can sign again.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Stall;

impl Lie for Stall {
    fn hear(&mut self, cx: &mut Context, _: NodeId, mut message: Message) -> Option<Message> {
        match &mut message {
            _ if !cx.is_lead() => {}
            Message::Bundle { .. }
            | Message::Entries(_)
            | Message::Offer(_)
            | Message::Plea(_)
            | Message::Refusal(_) => {
                cx.told.add();
                return None;
            }
            Message::Ask(ask, _) => ask.round = 0,
            _ => {}
        }
        Some(message)
    }

    fn takes_updates(&self, cx: &Context) -> bool {
        !cx.is_lead()
    }
}
