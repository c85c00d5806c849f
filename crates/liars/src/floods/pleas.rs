//! Pleads without end, and now and then with every voter, for an entry that it never published.

use stillframe_core::lattice::Published;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Pleas {
    entry: Option<Published>,
}

impl Volley for Pleas {
    fn fire(&mut self, cx: &mut Context, mut to: Vec<NodeId>) {
        if self.entry.take_if(|entry| entry.seq < cx.seq()).is_some() && cx.rng.u8(..8) == 0 {
            to = cx.everyone();
        }
        let entry = self.entry.get_or_insert_with(|| cx.entry(cx.seq()));
        cx.tell(to, Message::Plea(Box::new(entry.clone())));
    }
}
