//! Beats time for the other portals at random, so that their questions reach the heads apart.

use std::time::Duration;

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Offbeat;

impl Lie for Offbeat {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Beat => cx.withhold(to, message),
            _ => cx.send(to, message),
        }
    }

    fn act(&mut self, cx: &mut Context) {
        // Only the first block's portals are ever listened to, but the rest may try.
        let is_heard = cx.grid.portals(0).any(|id| id == cx.me);
        if !cx.every(if is_heard { cx.tuning.poll_gap / 2 } else { Duration::from_millis(250) }) {
            return;
        }
        for portal in cx.everyone() {
            if cx.grid.is_portal(portal) {
                let delay = cx.tuning.poll_gap.mul_f64(cx.rng.f64());
                cx.tell_after(delay, vec![portal], Message::Beat);
            }
        }
    }
}
