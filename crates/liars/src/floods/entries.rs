//! Pushes and offers new entries for the next few seqs, far more often than once a round.

use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Entries;

impl Volley for Entries {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let ahead = cx.rng.u64(..4);
        let entry = cx.entry(cx.round() + ahead);
        cx.publish(&entry, |_| true);
        cx.tell(to.clone(), Message::Entries(vec![entry.clone(); 8]));
        cx.tell(to, Message::Offer(Box::new(entry)));
    }
}
