//! Asks without end for new rounds, for seals and shares that it claims to lack, and for locks.

use stillframe_core::lattice::Height;
use stillframe_core::message::{Convicted, Recap};
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Asks;

impl Volley for Asks {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let (height, wanted_round) = (cx.snapshot.height(), cx.round());
        for (height, collects) in [(height, true), (Height::default(), false)] {
            let (seals, convicted) = (vec![cx.digest()], Convicted::default());
            let recap = Recap { height, seals, convicted, wanted_round, collects, is_reply: false };
            cx.tell(to.clone(), Message::Recap(Box::new(recap)));
        }
        let nonce = cx.nonce();
        cx.tell(to, Message::Inquiry(nonce));
    }
}
