//! Helps to make a hand-over. Under the next roster it only offers that to those who are behind, and never
//! supplies its values.

use stillframe_core::handover::Note;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Tout;

impl Lie for Tout {
    fn hear(&mut self, cx: &mut Context, _from: NodeId, message: Message) -> Option<Message> {
        // Its node must not come by a certificate, which it would offer instead.
        (cx.roster.number() == 0).then_some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match &message {
            _ if cx.roster.number() == 0 => cx.send(to, message),
            Message::Handover(note) if matches!(**note, Note::InForce { .. }) => {
                println!("tout: offered to {to:?}");
                cx.send(to, message);
            }
            _ => cx.told.add(),
        }
    }
}
