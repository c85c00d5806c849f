//! Answers polls, so that it is waited for, but never cuts, collects or stands in.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Stall;

impl Lie for Stall {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Cut(_) | Message::Seal(_) | Message::Certificate(_) | Message::Recap(_) => {
                cx.told.add()
            }
            _ => cx.send(to, message),
        }
    }
}
