//! Adds up the shares of this node's block, and sends that partial sum to the collectors.
//!
//! It checks each partial sum before it sends it, so bad shares are searched for in every block at once, and
//! a collector knows whom to blame for a bad partial sum. It sends a larger one as more shares come.

use super::tallies::Tallies;
use super::tally::Tally;
use crate::base::{Base, Sum};
use crate::message::{Partial, Share};
use crate::spread::Evidence;
use crate::{Message, NodeId};

#[derive(Default)]
pub(crate) struct Aggregator {
    tallies: Tallies,
}

impl Aggregator {
    pub fn handle_share(&mut self, base: &Base, from: NodeId, share: &Share) {
        if base.cx.grid.block_of(from) == base.block()
            && base.aggregates(share.subject.round(), (&share.subject).into())
        {
            self.tallies.add_share(base, from, share.clone());
        }
    }

    pub fn advance(&mut self, base: &mut Base, evidence: &Evidence) {
        self.tallies.sweep(base);
        for tally in self.tallies.iter_mut() {
            if !is_due(base, tally) {
                continue;
            }
            let Some(sum) = tally.take_checked_sum(base, &evidence.accused()) else { continue };
            (tally.sent, tally.unsent_since) = (sum.signers.len(), None);
            let (subject, me) = (tally.subject, base.cx.me);
            let mut to = base.collectors(subject.round(), Sum::from(&subject));
            // Other regions are further away.
            to.sort_by_key(|id| base.cx.grid.region_of(*id) == base.cx.grid.region_of(me));
            base.cx.send_all(to, Message::Partial(Box::new(Partial { subject, sum })));
        }
        self.tallies.search(base, evidence);
    }
}

/// Whether to send what `tally` has. Each sending costs a pairing here and a packet at every collector.
fn is_due(base: &mut Base, tally: &mut Tally) -> bool {
    let (count, now) = (tally.usable(), base.cx.now);
    // Liars alone must not cause this work, so it takes only a subject that this node has signed.
    if tally.is_done || count <= tally.sent || !tally.voters.contains(base.cx.me) {
        return false;
    }
    let (roster, block) = (&base.cx.roster, base.cx.grid.block_members(base.block()));
    let awaited = block.iter().filter(|id| !base.peers.is_passed_over(**id, now)).count();
    // A quorum is made once every block has sent this many.
    let quota = (block.len() * roster.quorum()).div_ceil(roster.voters().len());
    let has_reached = |goal: usize| tally.sent < goal && goal <= count;
    let is_milestone = has_reached(quota) || has_reached(awaited);
    let since = *tally.unsent_since.get_or_insert(now);
    let wait = if count * 2 > awaited { base.pace.linger() / 2 } else { base.pace.linger() };
    is_milestone || base.cx.is_due(since + wait)
}
