//! Announces each certificate as late as it can without losing the lead.

use stillframe_core::message::{Body, Notice};
use stillframe_core::{Message, NodeId};

use crate::context::{Context, call_in};
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Dawdle;

impl Lie for Dawdle {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let own = call_in(&message).filter(|call| call.proposer == cx.me);
        match own.map(|call| &call.body) {
            Some(Body::Notice(Notice { outcome: Some(_), .. })) => {
                cx.tell_after(cx.tuning.patience_min * 9 / 10, to, message);
            }
            _ => cx.send(to, message),
        }
    }
}
