//! Tells those who are catching up that it last voted long ago or far ahead, and gives them an old
//! view, the wrong values or a spoilt shard.

use std::sync::Arc;

use stillframe_core::lattice::{Height, ROUND_MAX, WEIGHT_MAX};
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId, Snapshot};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseAnswer {
    old: Option<Arc<Snapshot>>,
}

impl Lie for FalseAnswer {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let old = self.old.get_or_insert_with(|| cx.snapshot.clone());
        match &mut message {
            Message::Answer(answer) => {
                let (round, weight) = if cx.rng.bool() { (0, 0) } else { (ROUND_MAX, WEIGHT_MAX) };
                (answer.voted, answer.counts) = (Height { round, weight }, true);
                answer.seals.push(cx.digest());
                for asker in to {
                    let answer = cx.kernel().witness().forge_answer(asker, (**answer).clone());
                    cx.tell(vec![asker], Message::Answer(Box::new(answer)));
                }
                return;
            }
            Message::Recap(recap) => recap.height.round += cx.rng.u64(..1000),
            Message::Supply { goods, .. } => match goods {
                Goods::Nothing | Goods::Batch(_) | Goods::Packed(_) => {
                    *goods = Goods::Batch(old.view.entries().collect())
                }
                Goods::Changes(_, changes) => _ = changes.pop(),
                Goods::View(..) => {
                    *goods = Goods::View(Box::new(old.certificate.clone()), old.view.clone().into())
                }
                Goods::Shard(shard) => shard.bytes = shard.bytes.iter().map(|byte| !byte).collect(),
                // One true value keeps the asker hoping.
                Goods::Entries(entries) => {
                    entries.iter_mut().skip(1).for_each(|it| it.value.clear())
                }
            },
            _ => return cx.send(to, message),
        }
        cx.tell(to, message);
    }
}
