//! Calls for every wave on time, and then ignores the vouchers.

use std::collections::VecDeque;

use stillframe_core::crypto::Digest;
use stillframe_core::message::Body;
use stillframe_core::{Message, NodeId};

use crate::context::{Context, call_in};
use crate::liar::Lie;

const REMEMBERED: usize = 64;

#[derive(Default)]
pub(crate) struct Abandon {
    topics: VecDeque<Digest>,
}

impl Lie for Abandon {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if let Some(call) = call_in(&message)
            && call.proposer == cx.me
            && matches!(call.body, Body::Vouch { .. })
            && let Some(topic) = call.body.topic(&cx.roster)
        {
            self.topics.truncate(REMEMBERED - 1);
            self.topics.push_front(topic);
        }
        cx.send(to, message);
    }

    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        if cx.is_lead()
            && matches!(&message, Message::Sum { topic, .. } if self.topics.contains(topic))
        {
            cx.told.add();
            return None;
        }
        Some(message)
    }
}
