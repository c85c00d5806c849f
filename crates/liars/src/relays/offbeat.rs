//! As a hub, reports just before a scanner would turn to another, and leaves out just too few voters to
//! lose its place.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Offbeat;

impl Lie for Offbeat {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let is_left_out = cx.grid.place_in_block(from) % 9 == 8 && !cx.liars.contains(from);
        Some(message)
            .filter(|it| !(is_left_out && matches!(it, Message::Read(Read::Stated { .. }))))
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Read(Read::Report(_)) => cx.tell_after(cx.tuning.poll_gap, to, message),
            _ => cx.send(to, message),
        }
    }
}
