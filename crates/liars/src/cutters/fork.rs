//! Has two values for one seq sealed, and shows each seal to half of the voters, so that their ballots are
//! not comparable. Its node's own cuts reach only half.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Fork {
    shown: usize,
}

impl Lie for Fork {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let Message::Cut(_) = message else { return cx.send(to, message) };
        let [first, _] = cx.halves(&to);
        cx.tell(first, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        if let Some(round) = sealer.turn(cx)
            && let Some(entry) = sealer.entry(cx, round, 8)
        {
            for entry in [cx.entry(entry.seq), entry] {
                sealer.seal(cx, round, vec![entry]);
            }
        }
        for seal in sealer.take(|_| true) {
            self.shown += 1;
            cx.tell(cx.halves(&cx.dupes)[self.shown % 2].clone(), seal);
        }
    }
}
