//! Dawdles as a lead, and appoints liars as heads, which show no certificate in its place.

use stillframe_core::{Message, NodeId};

use super::{Dawdle, with_lying_heads};
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Stifle(Dawdle);

impl Lie for Stifle {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            _ if !cx.liars.contains(cx.lead()) => {}
            Message::Sum { .. } | Message::Won(_) => return cx.withhold(to, message),
            Message::Pong { certificate, .. } => *certificate = None,
            _ => {}
        }
        let (to, message) = with_lying_heads(cx, &to, &message).unwrap_or((to, message));
        self.0.say(cx, to, message);
    }
}
