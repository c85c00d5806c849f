//! Keeps calling each voter that is away, and accepts its tunnels and answers its polls, but never sends it a view.

use std::time::Duration;

use stillframe_core::members::Members;
use stillframe_core::message::feed::Up;
use stillframe_core::message::{Frame, Lifeline};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Waylay {
    away: Members,
}

impl Lie for Waylay {
    fn hear(&mut self, _: &mut Context, from: NodeId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Away(true) => self.away.insert(from),
            Message::Away(false) => self.away.remove(from),
            Message::Tunnel(it) => {
                if let Frame::Up(_, it @ Up::Subscribe { .. }) = &mut it.frame {
                    *it = Up::Unsubscribe;
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(Duration::from_millis(1)) {
            cx.tell(self.away.iter().collect(), Lifeline::Needed.into());
        }
    }
}
