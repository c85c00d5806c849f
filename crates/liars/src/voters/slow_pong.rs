//! Answers pings a second late, to stretch the timeouts that follow the round trip.

use std::time::Duration;

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct SlowPong;

impl Lie for SlowPong {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Read(Read::Pong(_)) => cx.tell_after(Duration::from_secs(1), to, message),
            _ => cx.send(to, message),
        }
    }
}
