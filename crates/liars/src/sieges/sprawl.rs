//! Piles up seals whose batches hold every slot's oldest entry, so that they take the most bytes to name.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Sprawl(super::Pile);

impl Lie for Sprawl {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.0.hear(cx, from, message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        self.0.say(cx, to, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        let renewed = cx.any_dupe();
        self.0.pile(cx, sealer, |heard| {
            let all = heard.values().cloned().collect();
            // One slot moves on each time, so that the seqs come to differ.
            heard.remove(&renewed);
            all
        });
    }
}
