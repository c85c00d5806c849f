//! Has the largest value sealed without the victim, and keeps pushing it small entries for its slot's
//! other seqs, to turn the value out of its pool.

use bytes::Bytes;
use stillframe_core::lattice::Published;
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

/// More than a pool keeps for one slot.
const DECOYS: u64 = 6;

#[derive(Default)]
pub(crate) struct Churn {
    decoys: Vec<Published>,
}

impl Lie for Churn {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::abstain(cx, to, message);
    }

    fn begin_round(&mut self, cx: &mut Context) {
        // Odd seqs never meet the sealed ones, so that it is not found out.
        let seqs = (1..=DECOYS).map(|ahead| cx.seq() + 2 * ahead - 1);
        let sign = |seq| Published::sign(&cx.roster, &cx.keys, cx.me, seq, Bytes::new());
        self.decoys = seqs.map(sign).collect();
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        sealer.seal_own(cx, VALUE_BYTES_MAX);
        for seal in sealer.take(|_| true) {
            cx.tell(cx.dupes.iter().skip(1).copied().collect(), seal);
        }
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(super::BADGER_EVERY * 2) {
            let victim = cx.victim();
            self.decoys.iter().for_each(|decoy| cx.publish(decoy, |id| id == victim));
        }
    }
}
