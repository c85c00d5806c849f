//! Commits its waves to shards that are not those of their values, which would lose them in a
//! blackout.

use std::sync::Arc;

use stillframe_core::crypto::hash_of;
use stillframe_core::lattice::Coding;
use stillframe_core::message::Body;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Miscode;

impl Lie for Miscode {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        if let Message::Call(signed, route) = &message
            && let mut call = signed.call.clone()
            && call.proposer == cx.me
            && let Body::Vouch { batch, .. } = &mut call.body
        {
            let root = hash_of("miscoded", &batch.id);
            batch.coding = Some(Coding { round: cx.round(), root });
            let call = Arc::new(call.sign(&cx.roster, &cx.keys));
            return cx.tell(to, Message::Call(call, route.clone()));
        }
        cx.send(to, message);
    }
}
