//! Pushes new entries for the next few seqs, far more often than once a round.

use std::collections::BTreeMap;

use stillframe_core::lattice::{Published, Seq};
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Entries {
    /// One for each seq, or it would be found out.
    signed: BTreeMap<Seq, Published>,
}

impl Volley for Entries {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let seq = cx.seq() + 2 * cx.rng.u64(..8);
        self.signed.retain(|seq, _| *seq >= cx.seq());
        let entry = self.signed.entry(seq).or_insert_with(|| cx.entry(seq)).clone();
        cx.publish(&entry, |_| true);
        let goods = Goods::Entries(vec![entry; 8]);
        cx.tell(to, Message::Supply { job: cx.snapshot.certificate.ballot.view, goods });
    }
}
