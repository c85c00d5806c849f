//! Heads add up each other's sums of votes, and so have a certificate as soon as its proposer does.
//!
//! Scans wait from the moment that a ballot has most votes until they see its certificate. This
//! saves them the trip from the proposer, and a lead that dies or dawdles then holds up no scan.
//! The proposer still announces the certificate, for rows whose head could not make it.

use std::collections::BTreeMap;

use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Ballot, Certificate};
use crate::message::{Body, Call};
use crate::recent::Recent;
use crate::{Message, Node, NodeId};

struct Counted {
    ballot: Ballot,
    heads: Vec<NodeId>,
    /// The last sum of each head.
    sums: BTreeMap<NodeId, MultiSignature>,
    /// Each ballot is worth one pairing. Bad sums are for the proposer to trace.
    is_tried: bool,
}

/// The ballots that this head has relayed, by topic, until it relays a certificate as high.
#[derive(Default)]
pub(crate) struct Certifier(Recent<Counted, 4>);

impl Node {
    /// Begins to count the votes for a call that this head relays, if scans could wait for them.
    /// Where each voter is its own head, that would have all of them write to all.
    pub(crate) fn count_as_head(&mut self, call: &Call) {
        let shown = call.certificate.height();
        self.certifier.0.retain(|counted| counted.ballot.height() > shown);
        if let Body::Propose { ballot, muster: false, .. } = call.body
            && ballot.height() > shown
            && ballot.successor.is_none()
            && !self.cx.grid.is_flat()
            && let Some(topic) = call.body.topic(&self.cx.roster)
        {
            let (heads, sums) = (call.heads.clone(), BTreeMap::new());
            self.certifier.0.insert(topic, Counted { ballot, heads, sums, is_tried: false });
        }
    }

    /// The heads that count this row's sum, besides its proposer.
    pub(crate) fn counting_heads(&self, topic: Digest) -> Vec<NodeId> {
        let Some(Counted { ballot, heads, .. }) = self.certifier.0.get(topic) else {
            return Vec::new();
        };
        let counts = |id: &NodeId| *id != ballot.proposer && self.cx.roster.voters().contains(*id);
        heads.iter().copied().filter(counts).collect()
    }

    /// `sum` must hold only voters of its sender's row.
    pub(crate) fn count_sum(&mut self, from: NodeId, topic: Digest, sum: &MultiSignature) {
        let Some(counted) = self.certifier.0.get_mut(topic) else { return };
        let Counted { ballot, heads, sums, is_tried } = counted;
        if *is_tried || ballot.proposer == self.cx.me || heads[self.cx.grid.row_of(from)] != from {
            return;
        }
        sums.insert(from, sum.clone());
        let roster = &self.cx.roster;
        if sums.values().map(|sum| sum.signers.len()).sum::<usize>() < roster.quorum() {
            return;
        }
        *is_tried = true;
        let certificate = Certificate { ballot: *ballot, votes: roster.add_up(sums.values()) };
        if certificate.is_valid(roster) {
            let mut row = self.row_listeners();
            row.retain(|id| ![self.cx.me, certificate.ballot.proposer].contains(id));
            self.accept_certificate(certificate.ballot.proposer, &certificate);
            self.cx.send_all(row, Message::Won(Box::new(certificate)));
        }
    }
}
