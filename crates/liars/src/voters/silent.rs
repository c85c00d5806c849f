//! Keeps its connections open and answers pings, and says nothing else.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Silent;

impl Lie for Silent {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Read(Read::Ping(_) | Read::Pong(_)) => cx.send(to, message),
            _ => cx.told.add(),
        }
    }
}
