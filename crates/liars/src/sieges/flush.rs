//! Piles up seals, and keeps sending the victim made-up cuts and their lists, to push out what it has fetched.

use stillframe_core::lattice::{Published, seq_of};
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Flush {
    pile: super::Pile,
}

impl Lie for Flush {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.pile.hear(cx, from, message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        self.pile.say(cx, to, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        self.pile.cut(cx, sealer);
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(super::BADGER_EVERY) {
            // It is unsigned, and so convicts no one.
            let round = cx.best_rank().1;
            let entry = Published { signature: [0; 64], ..cx.entry(seq_of(round)) };
            let (proposal, filled) = crate::sealer::cut_of(round, vec![entry]);
            let (job, goods) =
                (proposal.cut.batch, Goods::Batch(filled.batch().entries().to_vec()));
            cx.tell(vec![cx.victim()], Message::Cut(Box::new(proposal)));
            cx.tell(vec![cx.victim()], Message::Supply { job, goods });
        }
    }
}
