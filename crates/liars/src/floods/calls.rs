//! Sends new calls to check, repeats the lead's, and asks for votes in terms that are not its own.

use std::sync::Arc;

use stillframe_core::lattice::BatchName;
use stillframe_core::message::{Body, Route, SignedCall};
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Calls {
    proposer: Proposer,
    last: Option<Arc<SignedCall>>,
}

impl Volley for Calls {
    fn watch(&mut self, message: &Message) {
        if let Message::Call(call, Route::FromHead { .. } | Route::ToHead { .. }) = message {
            self.last = Some(call.clone());
        }
    }

    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let slots_by_seq = vec![(cx.round(), cx.roster.voters().clone())];
        let body = Body::Vouch {
            batch: BatchName { id: cx.digest(), slots_by_seq, coding: None },
            wave: true,
            claims: None,
        };
        if let Message::Call(call, _) = cx.call(cx.term(), body) {
            cx.tell(to.clone(), Message::Call(call, Route::ToHead { strict: true }));
        }
        if let Some(call) = self.last.clone() {
            cx.tell(to.clone(), Message::Call(call, Route::FromHead { nonces: Vec::new() }));
        }
        let term = cx.term() + cx.rng.u64(..3);
        self.proposer.propose(cx, to, term);
    }
}
