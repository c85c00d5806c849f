//! Among four idle members, has a stock of its own entries sealed in secret, each by two correct voters. It then
//! shows them in rising order, each to the voter that is still fetching the last, so that no three ballots agree.
//!
//! It says nothing else. An update of over 20 bytes begins the showing, with as many milliseconds between seals.
//! The stock is of the last round, or after an update of 5 bytes of the current one, which takes an outage.

use std::time::Duration;

use stillframe_core::crypto::MultiSignature;
use stillframe_core::lattice::{Published, Seal, Warrant};
use stillframe_core::message::{Goods, Proposal, Subject, Want};
use stillframe_core::{Message, NodeId, Time};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::cut_of;

/// It takes as many as voters will vouch for, up to this.
const STOCK: usize = 48;

#[derive(Default)]
pub(crate) struct Leapfrog {
    open: Option<(Proposal, Published, Vec<MultiSignature>)>,
    seals: Vec<Seal>,
    shown: usize,
    show_at: Time,
}

/// The voters for the seal with this number. It is shown to the first, and the third must fetch it.
fn vouchers(cx: &Context, number: usize) -> [NodeId; 2] {
    [0, 1].map(|more| cx.dupes[(2 * number + more) % cx.dupes.len()])
}

impl Lie for Leapfrog {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Some((Proposal { cut, .. }, entry, shares)) = &mut self.open else {
            return Some(message);
        };
        match &message {
            Message::Share(share) if share.subject == Subject::Cut(*cut) => {
                shares.push(share.multi());
                let vouchers = cx.roster.add_up(shares.iter());
                if vouchers.signers.len() >= cx.roster.quorum() {
                    self.seals.push(Seal { warrant: Warrant::Cut(*cut), vouchers });
                    self.open = None;
                    println!("leapfrog: holds {} seals", self.seals.len());
                }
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
        if !cx.every(Duration::from_millis(10)) {
            return;
        }
        if cx.value_bytes > 20 {
            if let Some(seal) = self.seals.get(self.shown).filter(|_| cx.now >= self.show_at) {
                cx.tell(vec![vouchers(cx, self.shown)[0]], Message::Seal(Box::new(seal.clone())));
                self.shown += 1;
                self.show_at = cx.now + Duration::from_millis(cx.value_bytes as u64);
                println!("leapfrog: shown {} in round {}", self.shown, cx.round());
            }
        } else if self.seals.len() < STOCK {
            let (proposal, ..) = self.open.get_or_insert_with(|| {
                let entry = cx.entry(cx.lowest_seq_above(0) + 2 * self.seals.len() as u64);
                let (proposal, _) = cut_of(
                    cx.round().saturating_sub((cx.value_bytes != 5).into()),
                    vec![entry.clone()],
                );
                let own = cx.keys.share(cx.me, Subject::Cut(proposal.cut).topic(&cx.roster));
                (proposal, entry, vec![own])
            });
            let to = vouchers(cx, self.seals.len()).into();
            cx.tell(to, Message::Cut(Box::new(proposal.clone())));
        }
    }
}
