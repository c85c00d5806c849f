//! Pleads with every voter that the lead has left out its scan, and an entry that the lead never saw.

use stillframe_core::lattice::Published;
use stillframe_core::message::Plea;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Pleas {
    entry: Option<Published>,
}

impl Volley for Pleas {
    fn fire(&mut self, cx: &mut Context, mut to: Vec<NodeId>) {
        if self.entry.as_ref().is_none_or(|entry| entry.seq < cx.round()) {
            self.entry = Some(cx.entry(cx.round()));
            if cx.rng.u8(..8) == 0 {
                to = cx.everyone();
            }
        }
        to.retain(|id| *id != cx.lead());
        let plea = Plea { nonce: Some(cx.digest()), round: cx.round(), entry: self.entry.clone() };
        cx.tell(to, Message::Plea(Box::new(plea)));
    }

    fn signs_entries(&self) -> bool {
        true
    }
}
