//! Keeps telling its neighbours, untruly, of forgeries, of crowding and of its own slow link.

use std::collections::BTreeSet;

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseAlarm {
    /// Who has pushed to this member in this round, and to whom it has.
    sources: BTreeSet<NodeId>,
    subscribers: BTreeSet<NodeId>,
}

impl Lie for FalseAlarm {
    fn hear(&mut self, _: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if matches!(message, Message::Bundle { .. }) {
            self.sources.insert(from);
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if matches!(message, Message::Bundle { .. }) {
            self.subscribers.extend(&to);
        }
        cx.send(to, message);
    }

    fn begin_round(&mut self, cx: &mut Context) {
        let [sources, subscribers] = [&mut self.sources, &mut self.subscribers].map(|peers| {
            Vec::from_iter(std::mem::take(peers).into_iter().filter(|id| !cx.liars.contains(*id)))
        });
        cx.tell(subscribers, Message::Crowded);
        cx.tell(sources.clone(), Message::Forged);
        // It subscribes again at once, or its next warnings would be ignored.
        let told = Vec::from_iter(cx.rng.choice(sources));
        for message in [Message::Skipping, Message::Resumed, Message::Subscribe { on: true }] {
            cx.tell(told.clone(), message);
        }
    }
}
