//! Publishes late, each liar by another amount, so that the cutter keeps waiting for one more entry.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Trickle;

impl Lie for Trickle {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let is_to_row = to.iter().all(|id| cx.grid.row_of(*id) == cx.grid.row_of(cx.me));
        match message {
            Message::Bundle(_) if is_to_row => {
                let delay = cx.tuning.patience_min.mul_f64(cx.rng.f64() / 2.0);
                cx.tell_after(delay, to, message);
            }
            _ => cx.send(to, message),
        }
    }
}
