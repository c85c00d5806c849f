//! Passes everything on, but late: by up to half of the least time that a node waits.

use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Delay {
    /// Each liar keeps to one delay, so that between them they find every timeout's edge.
    share: Option<f64>,
}

impl Lie for Delay {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if !is_relayed(cx, &message) {
            return cx.send(to, message);
        }
        let share = *self.share.get_or_insert_with(|| 0.05 + 0.45 * cx.rng.f64());
        cx.tell_after(cx.tuning.patience_min.mul_f64(share), to, message);
    }
}
