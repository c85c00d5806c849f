//! Proposes two views that are not comparable, each to half of the voters.

use stillframe_core::message::{Body, Route};
use stillframe_core::{Message, NodeId, Time};

use crate::context::Context;
use crate::liar::Lie;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Fork {
    proposer: Proposer,
    /// The last call that was forked, and when. Later repeats of it go out unchanged.
    forked: (u64, Time),
}

impl Lie for Fork {
    fn begin_round(&mut self, cx: &mut Context) {
        if cx.is_lead() && !self.proposer.has_seal(cx) && cx.round().is_multiple_of(4) {
            self.proposer.seal(cx, cx.term(), 8);
        }
    }

    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.proposer.hear(cx, from, message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let Message::Call(signed, _) = &message else { return cx.send(to, message) };
        let call = &signed.call;
        if self.forked == (call.serial, cx.now) {
            return;
        }
        let has_seals = matches!(&call.body, Body::Propose { seals, .. } if !seals.is_empty());
        if !has_seals
            || call.proposer != cx.me
            || call.serial == self.forked.0
            || !self.proposer.has_seal(cx)
        {
            return cx.send(to, message);
        }
        self.forked = (call.serial, cx.now);
        let [first, second] = cx.halves(&cx.everyone());
        cx.send(first, Message::Call(signed.clone(), Route::Direct));
        self.proposer.propose(cx, second, call.term);
    }

    fn takes_updates(&self, cx: &Context) -> bool {
        !cx.is_lead()
    }
}
