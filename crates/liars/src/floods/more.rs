//! Tells the portals, over and over, that the tags which they gave it were not enough.

use std::collections::VecDeque;

use stillframe_core::crypto::Digest;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

const ROOTS_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct More {
    /// Those of the last questions that it was asked as a voter.
    roots: VecDeque<Digest>,
}

impl Volley for More {
    fn watch(&mut self, message: &Message) {
        if let Message::Questions { questions, .. } = message {
            let own = questions.iter().filter(|question| question.singly);
            own.for_each(|question| self.roots.push_front(question.root));
            self.roots.truncate(ROOTS_MAX);
        }
    }

    fn fire(&mut self, cx: &mut Context, _: Vec<NodeId>) {
        // A portal keeps a question open for more only if it is for single tags.
        let (nonce, first) = (cx.digest(), cx.grid.portals(cx.grid.block_of(cx.me)).take(2));
        let portals: Vec<_> = first.collect();
        cx.tell(portals.clone(), Message::Poll { nonce, singly: true });
        self.roots.iter().for_each(|root| cx.tell(portals.clone(), Message::PollMore(*root)));
    }
}
