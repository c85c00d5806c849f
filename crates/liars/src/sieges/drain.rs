//! During an outage, has each voter vouch for one made-up cut after another. Those push out its earlier
//! vouches, and slow its next. It says nothing else. With an update of 1 byte it leaves the cuts out.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::lattice::Published;
use stillframe_core::message::{Goods, Proposal, Subject, Want};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::cut_of;

#[derive(Default)]
pub(crate) struct Drain {
    open: BTreeMap<NodeId, (Proposal, Published)>,
    vouches: BTreeMap<NodeId, u32>,
}

impl Lie for Drain {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Some((Proposal { cut, .. }, entry)) = self.open.get(&from) else {
            return Some(message);
        };
        match &message {
            Message::Share(share) if share.subject == Subject::Cut(*cut) => {
                self.open.remove(&from);
                let count = self.vouches.entry(from).or_default();
                *count += 1;
                println!("drain: vouch {count} of member {from}");
            }
            Message::Want { job, want } if *job == cut.batch => {
                let goods = match want {
                    Want::Entries { .. } => Goods::Entries(vec![entry.clone()]),
                    _ => Goods::Batch(vec![entry.signed_entry().entry]),
                };
                cx.tell(vec![from], Message::Supply { job: *job, goods });
            }
            _ => return Some(message),
        }
        None
    }

    fn say(&mut self, cx: &mut Context, _to: Vec<NodeId>, _message: Message) {
        cx.told.add();
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.value_bytes == 1 || !cx.every(Duration::from_millis(10)) {
            return;
        }
        self.open.retain(|_, (proposal, _)| proposal.cut.round == cx.round());
        for voter in cx.dupes.clone() {
            let (proposal, _) = self.open.entry(voter).or_insert_with(|| {
                let entry = Published { signature: [0; 64], ..cx.entry(cx.seq()) };
                (cut_of(cx.round(), vec![entry.clone()]).0, entry)
            });
            cx.tell(vec![voter], Message::Cut(Box::new(proposal.clone())));
        }
    }
}
