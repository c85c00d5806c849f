//! While the fleet is idle, has one batch of the last round after another sealed in secret. Each has a large value for
//! every liar's slot. After an update of 3 bytes, it shows the victim them all.
//!
//! After one of 5 bytes the batches are of the current round, which takes an outage to stay open.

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
    /// Its own votes would end the round.
    is_mute: bool,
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

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        self.is_mute |= cx.value_bytes == 5;
        if !self.is_mute {
            cx.send(to, message);
        }
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        self.seals.extend(sealer.take(|_| true));
        let is_first = cx.liars.iter().next() == Some(cx.me);
        if !is_first || cx.value_bytes == 3 || self.seals.len() < self.batches.len() {
            return;
        }
        println!("stockpile: sealed {}", self.seals.len());
        let round = cx.round().saturating_sub((cx.value_bytes != 5).into());
        let mut value = vec![0; VALUE_BYTES_MAX];
        cx.rng.fill(&mut value);
        // A fellow's vouch stands in for its signature (R4), so no one gets a proof.
        let seq = seq_of(round);
        // Each has a buffer of its own, as it would after a real link.
        let entry = |slot| {
            let value = Bytes::copy_from_slice(&value);
            match cx.shared_keys.get(&slot) {
                // Voters do check the signatures of a large batch.
                Some(keys) => Published::sign(&cx.roster, keys, slot, seq, value),
                None => Published { slot, seq, signature: [0; 64], value },
            }
        };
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
