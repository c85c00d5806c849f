//! Passes nothing on, but votes and publishes like anyone else.

use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Swallow;

impl Lie for Swallow {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if is_relayed(cx, &message) { cx.withhold(to, message) } else { cx.send(to, message) }
    }
}
