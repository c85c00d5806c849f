//! Commits its cuts to shards that are not those of their values, which would lose them in a blackout.

use stillframe_core::crypto::hash_of;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Miscode;

impl Lie for Miscode {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Cut(proposal) = &mut message else { return cx.send(to, message) };
        proposal.cut.root = Some(hash_of("miscoded", &proposal.cut.batch));
        cx.tell(to, message);
    }
}
