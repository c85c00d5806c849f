//! Publishes entries whose signatures are well formed but wrong, to everyone or to half.

use stillframe_core::lattice::Published;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadSignature;

impl Lie for BadSignature {
    fn begin_round(&mut self, cx: &mut Context) {
        let good = cx.entry(cx.seq());
        let bad = Published { signature: cx.entry(cx.seq()).signature, ..good.clone() };
        let mut fooled = cx.everyone();
        if cx.rng.bool() {
            // The cutter may then batch what these voters cannot accept the seal of.
            [fooled, _] = cx.halves(&fooled);
        }
        cx.publish(&bad, |id| fooled.contains(&id));
        cx.publish(&good, |id| !fooled.contains(&id));
    }

    /// Its vouch would stand in for the signature.
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Share(_) => cx.withhold(to, message),
            _ => cx.send(to, message),
        }
    }
}
