//! Sends the first cutter's cut down the tree of aggregators, so that it need not send a packet to every voter.
//!
//! Only a cutter's own word gives a cut its turn, so this cut is signed. Stand-ins' cuts and repeats go directly.

use std::collections::BTreeMap;

use crate::base::{Base, Reach, Sum};
use crate::crypto::{Digest, Statement, hash_of};
use crate::lattice::Round;
use crate::members::Members;
use crate::message::{Proposal, SignedCut};
use crate::{Message, NodeId};

/// Members may differ over who cuts first. So an aggregator also passes on this many others' cuts in a round.
const OTHERS_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct SignedCuts {
    /// The latest round of which each cutter has offered a cut. A signed cut counts only if it is of a later one,
    /// so no one can displace a cutter's offer by replaying another.
    latest: BTreeMap<NodeId, Round>,
    /// The round in which it last passed on the cut of a member that is not first, and how many it did.
    others: (Round, usize),
}

fn digest(proposal: &Proposal) -> Digest {
    hash_of("proposal", proposal)
}

impl SignedCuts {
    /// Sends this node's first cut of a round through the tree, and says whether it could.
    pub(super) fn send(base: &mut Base, proposal: &Proposal) -> bool {
        let (round, cutter) = (proposal.cut.round, base.cx.me);
        let may = base.has_tree() && round == base.round() && base.rank(round, cutter) == 0;
        if may {
            let signature = base.kernel.sign_proposal(digest(proposal));
            let signed = SignedCut { cutter, proposal: proposal.clone(), signature };
            // Other regions are further away.
            let to = base
                .children(round, Sum::Seal, Reach::Root(&Members::default()))
                .into_iter()
                .rev()
                .collect();
            base.cx.send_all(to, Message::SignedCut(Box::new(signed)));
            base.cx.send(cutter, Message::Cut(Box::new(proposal.clone())));
        }
        may
    }

    pub fn note_cut(&mut self, cutter: NodeId, round: Round) {
        let latest = self.latest.entry(cutter).or_default();
        *latest = round.max(*latest);
    }

    /// Says whether the cut is new and genuine. If so, an aggregator passes it on to its block.
    pub fn admit(&mut self, base: &mut Base, from: NodeId, signed: &SignedCut) -> bool {
        let (cutter, round) = (signed.cutter, signed.proposal.cut.round);
        if self.latest.get(&cutter).is_some_and(|latest| *latest >= round) {
            return false;
        }
        let roster = &base.cx.roster;
        let topic = Statement::Proposal(digest(&signed.proposal)).topic(roster);
        if !roster.is_signed(roster.voters(), cutter, topic, &signed.signature) {
            base.ban(from);
            return false;
        }
        self.note_cut(cutter, round);
        let is_timely = (base.round()..=base.round() + 1).contains(&round);
        if is_timely && base.aggregates(round, Sum::Seal) && self.has_room(base, round, cutter) {
            base.cx.send_all(base.block_mates(), Message::SignedCut(Box::new(signed.clone())));
        }
        true
    }

    fn has_room(&mut self, base: &mut Base, round: Round, cutter: NodeId) -> bool {
        if base.rank(round, cutter) == 0 {
            return true;
        }
        let count = if self.others.0 == base.round() { self.others.1 } else { 0 };
        self.others = (base.round(), count + 1);
        count < OTHERS_MAX
    }
}
