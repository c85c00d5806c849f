//! Tells scanners that it last voted long ago or far ahead, and gives those who are catching up an
//! old view, the wrong values or a spoilt shard.

use std::sync::Arc;

use stillframe_core::lattice::{Certificate, Height};
use stillframe_core::{Message, NodeId, Snapshot};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseAnswer {
    old: Option<Arc<Snapshot>>,
}

impl Lie for FalseAnswer {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let old = self.old.get_or_insert_with(|| cx.snapshot.clone());
        let reply = match &message {
            Message::Plea(plea) => {
                let round = if cx.rng.bool() { 0 } else { u64::MAX };
                Message::Answer {
                    nonce: plea.nonce?,
                    voted: Height { round, weight: round },
                    certificate: Box::new(Certificate::genesis(&cx.roster)),
                }
            }
            Message::Ping { number, .. } => Message::Pong {
                usual_micros: 1,
                number: *number,
                certificate: Some(Box::new(old.certificate.clone())),
            },
            Message::WantView(_) if cx.rng.bool() => {
                Message::View(Box::new(old.certificate.clone()), old.view.clone())
            }
            Message::WantBatch(_) => Message::Batch(old.view.entries().collect()),
            _ => return Some(message),
        };
        cx.tell(vec![from], reply);
        None
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        if let Message::Shard(shard) = &mut message {
            shard.bytes = shard.bytes.iter().map(|byte| !byte).collect();
            return cx.tell(to, message);
        }
        let Message::Entries(entries) = &mut message else { return cx.send(to, message) };
        // One true value keeps the asker hoping.
        entries.iter_mut().skip(1).for_each(|entry| entry.value.clear());
        cx.tell(to, message);
    }
}
