//! Gives no shares, and keeps telling each cutter that no one has vouched for its cut.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::lattice::Cut;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

/// A cutter heeds one member this often for each slot, and more often at first.
const HEEDED_EVERY: Duration = Duration::from_millis(2);
const AT_FIRST: usize = 32;

/// Each cutter's last cut.
#[derive(Default)]
pub(crate) struct Nag(BTreeMap<NodeId, Cut>);

fn nag(cx: &mut Context, cutter: NodeId, cut: Cut) {
    cx.tell(vec![cutter], Message::Unvouched { cut, voters: cx.roster.voters().to_members() });
}

impl Lie for Nag {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if let Message::Cut(proposal) = &message
            && self.0.insert(from, proposal.cut) != Some(proposal.cut)
        {
            (0..AT_FIRST).for_each(|_| nag(cx, from, proposal.cut));
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::abstain(cx, to, message);
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(HEEDED_EVERY * cx.roster.slots() as u32) {
            let round = cx.round();
            for (&cutter, &cut) in self.0.iter().filter(|(_, cut)| cut.round == round) {
                nag(cx, cutter, cut);
            }
        }
    }
}
