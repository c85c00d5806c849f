//! Decides to whom a collector sends a seal.
//!
//! Sending it to every voter keeps a collector from the votes, and costs every voter four copies. So
//! while all goes well, each voter hears from two collectors. A third of the members could often be both
//! of those, so a node that has lately missed a copy itself sends to all when it collects.
//! Certificates always go to all, because scans wait for them.

use std::collections::BTreeMap;

use super::Base;
use crate::NodeId;
use crate::lattice::Round;
use crate::members::Members;

/// After a missing copy, it sends to all for this many rounds.
const WIDE_FOR_ROUNDS: Round = 16;

#[derive(Default)]
pub(super) struct Audience {
    /// For the rounds around this one, who has shown a seal.
    heard: BTreeMap<Round, Members>,
    /// The last round in which this node sent one.
    sent_in: Round,
    wide_until: Round,
}

impl Base {
    pub fn note_seal(&mut self, from: NodeId, round: Round) {
        if round.abs_diff(self.round()) <= 1 {
            self.audience.heard.entry(round).or_default().insert(from);
        }
    }

    /// Looks for copies that are still missing a whole round after they were due.
    pub fn review_seals(&mut self) {
        let (current, me) = (self.round(), self.cx.me);
        let open = self.audience.heard.split_off(&current.saturating_sub(1));
        for (round, heard) in std::mem::replace(&mut self.audience.heard, open) {
            let has_failed = |id: NodeId| {
                id != me && !self.peers.is_passed_over(id, self.cx.now) && !heard.contains(id)
            };
            let order = self.orders.get(&round);
            if order
                .is_some_and(|it| it.collectors_for(&self.cx.grid, me).into_iter().any(has_failed))
            {
                self.audience.wide_until = current + WIDE_FOR_ROUNDS;
            }
        }
    }

    /// Those to send a seal of `round` to, nearest first. Only a collector's first goes to fewer than all.
    pub fn audience(&mut self, round: Round) -> Vec<NodeId> {
        let (current, me, now) = (self.round(), self.cx.me, self.cx.now);
        let (order, grid) = (self.order(current), &self.cx.grid);
        let collectors = order.collectors();
        let is_usual = round == current
            && std::mem::replace(&mut self.audience.sent_in, round) < round
            && round >= self.audience.wide_until
            && !self.pace.is_troubled(now)
            && !grid.is_flat()
            && collectors.contains(&me)
            && !collectors.iter().any(|id| self.peers.is_passed_over(*id, now));
        // The other collectors pass it on to their own voters, if they have not made one themselves.
        let hears =
            |id: &NodeId| collectors.contains(id) || order.collectors_for(grid, *id).contains(&me);
        grid.outward_from(me).filter(|id| !is_usual || hears(id)).collect()
    }
}
