//! Makes liars the heads wherever it can, and has one member's polls and nonces dropped.

use stillframe_core::message::Addressee;
use stillframe_core::{Message, NodeId};

use super::with_lying_heads;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorScanner;

impl Lie for CensorScanner {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let is_censored = match message {
            // The victim's nonce may be under its head's root.
            Message::Ask(_, Addressee::LeadForRow) => {
                cx.grid.row_of(from) == cx.grid.row_of(cx.victim())
            }
            Message::Ask(..) | Message::Plea(_) | Message::Poll { .. } => from == cx.victim(),
            _ => false,
        };
        if is_censored {
            cx.told.add();
            return None;
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match with_lying_heads(cx, &to, &message) {
            Some((to, message)) => cx.tell(to, message),
            None => cx.send(to, message),
        }
    }
}
