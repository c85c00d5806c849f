//! While the fleet is idle, has one batch of the last round after another sealed in secret. Each has a large value for
//! every liar's slot. After an update of 3 bytes, it shows the victim them all.

use std::time::Duration;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Published, seq_of};
use stillframe_core::message::{Goods, Want};
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::{Sealer, cut_of};

#[derive(Default)]
pub(crate) struct Stockpile {
    /// Each batch's id and entries.
    batches: Vec<(Digest, Vec<Published>)>,
    seals: Vec<Message>,
    shown: usize,
}

impl Lie for Stockpile {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        match &message {
            Message::Cut(_) if cx.liars.contains(from) => None,
            Message::Want { job, want } => {
                let Some((_, entries)) = self.batches.iter().find(|(id, _)| id == job) else {
                    return Some(message);
                };
                let goods = match want {
                    Want::Entries { wanted, .. } => {
                        let is_wanted = |it: &&Published| wanted.iter().any(|w| w.slot == it.slot);
                        Goods::Entries(entries.iter().filter(is_wanted).take(12).cloned().collect())
                    }
                    _ => Goods::Batch(entries.iter().map(|it| it.signed_entry().entry).collect()),
                };
                cx.tell(vec![from], Message::Supply { job: *job, goods });
                None
            }
            _ => Some(message),
        }
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        self.seals.extend(sealer.take(|_| true));
        let is_first = cx.liars.iter().next() == Some(cx.me);
        if !is_first || cx.value_bytes == 3 || self.seals.len() < self.batches.len() {
            return;
        }
        println!("stockpile: sealed {}", self.seals.len());
        let (round, mut value) = (cx.round().saturating_sub(1), vec![0; VALUE_BYTES_MAX]);
        cx.rng.fill(&mut value);
        // A fellow's vouch stands in for its signature (R4), so no one gets a proof.
        let (seq, value) = (seq_of(round), Bytes::from(value));
        let entry = |slot| Published { slot, seq, signature: [0; 64], value: value.clone() };
        let entries = Vec::from_iter(cx.liars.iter().map(entry));
        self.batches.push((cut_of(round, entries.clone()).0.cut.batch, entries.clone()));
        sealer.seal(cx, round, entries);
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.value_bytes == 3
            && let Some(seal) = self.seals.get(self.shown)
            && cx.every(Duration::from_millis(80))
        {
            self.shown += 1;
            println!("stockpile: shown {}", self.shown);
            cx.tell(vec![cx.victim()], seal.clone());
        }
    }
}
