//! Has its slot's unused seqs sealed one after another, lowest first, and shows each seal at once. Every
//! ballot is then passed by a higher one before it has a quorum.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Climb;

impl Lie for Climb {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::abstain(cx, to, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        if let Some(round) = sealer.turn(cx)
            && let Some(entry) = sealer.lowest_entry(cx, round)
        {
            sealer.seal(cx, round, vec![entry]);
        }
        for seal in sealer.take(|_| true) {
            let half = cx.halves(&cx.dupes)[cx.rng.usize(..2)].clone();
            cx.tell(half, seal);
        }
    }
}
