//! Has the collectors announce a seal that is not valid, and then gives them alone a valid one of the same cut.
//!
//! The cut holds an entry of this member with a blank signature, and the correct voters seal it among
//! themselves. With this member's vouch added, the seal needs no signature (R4). It never votes.
//! With an update of 1 byte, the valid seal goes to as many members that are not collectors instead.

use stillframe_core::lattice::{Published, Round, Seal, seq_of};
use stillframe_core::message::{Goods, Proposal, Subject, Want};
use stillframe_core::{Message, NodeId, Sum};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::cut_of;

#[derive(Default)]
pub(crate) struct Swap {
    open: Option<(Proposal, Published)>,
    /// The collectors of the cut's round that have not announced it yet, and those who are no collectors.
    collectors: Vec<NodeId>,
    rest: Vec<NodeId>,
    round: Round,
}

impl Lie for Swap {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Some((Proposal { cut, .. }, entry)) = &self.open else { return Some(message) };
        match &message {
            Message::Want { job, want } if *job == cut.batch => {
                let goods = match want {
                    Want::Entries { .. } => Goods::Entries(vec![entry.clone()]),
                    _ => Goods::Batch(vec![entry.signed_entry().entry]),
                };
                cx.tell(vec![from], Message::Supply { job: *job, goods });
            }
            Message::Seal(seal) if seal.warrant.cut() == Some(cut) => {
                if self.collectors.extract_if(.., |id| *id == from).count() > 0 {
                    let own = cx.keys.share(cx.me, Subject::Cut(*cut).topic(&cx.roster));
                    let vouchers = cx.roster.add_up([&seal.vouchers, &own].into_iter());
                    let to = if cx.value_bytes == 1 { self.rest.pop() } else { Some(from) };
                    let valid = Seal { warrant: seal.warrant, vouchers };
                    cx.tell(Vec::from_iter(to), Message::Seal(Box::new(valid)));
                    println!("swap: shown to {to:?} in round {}", cut.round);
                }
            }
            _ => return Some(message),
        }
        None
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Supply { .. } | Message::Seal(_) | Message::Certificate(_) => cx.told.add(),
            _ => super::abstain(cx, to, message),
        }
    }

    fn act(&mut self, cx: &mut Context) {
        let round = cx.round();
        if round >= self.round + 6 && cx.best_rank() == (0, round) {
            let entry = Published { signature: [0; 64], ..cx.entry_of(seq_of(round), 8) };
            let (proposal, _) = cut_of(round, vec![entry.clone()]);
            (self.round, self.collectors) = (round, cx.collectors(Sum::Seal));
            self.rest =
                cx.dupes.iter().copied().filter(|id| !self.collectors.contains(id)).collect();
            cx.tell(cx.dupes.clone(), Message::Cut(Box::new(proposal.clone())));
            self.open = Some((proposal, entry));
        }
    }
}
