//! Adds up the shares and partial sums that this node is sent. Any node may, so no one needs to be trusted with it.

use std::time::Duration;

use stillframe_kernel::{Certified, Quorate};

use super::tallies::Tallies;
use super::tally::Tally;
use crate::NodeId;
use crate::base::Base;
use crate::crypto::MultiSignature;
use crate::lattice::{Certificate, Cut, Seal, Warrant};
use crate::members::Members;
use crate::message::{Partial, Share, Subject};
use crate::spread::Evidence;

/// Every voter must check the signature of an owner that is not in a seal (R4), which takes about this
/// long. So a collector waits as long for each.
const OWNER_WORTH: Duration = Duration::from_micros(60);

pub(crate) enum Outcome {
    Seal(Quorate),
    Certificate(Certified),
    HandOver(Certificate),
}

#[derive(Default)]
pub(crate) struct Collector {
    tallies: Tallies,
}

impl Collector {
    pub fn handle_share(&mut self, base: &Base, from: NodeId, share: Share) {
        self.tallies.add_share(base, from, share);
    }

    pub fn handle_partial(&mut self, base: &Base, from: NodeId, partial: Partial) {
        let (grid, Partial { subject, sum }) = (&base.cx.grid, &partial);
        let block = Members::from_iter(grid.block_members(grid.block_of(from)).iter().copied());
        if !sum.signers.is_empty()
            && sum.signers.is_subset(&block)
            && base.may_aggregate(subject.round(), subject.into(), from)
        {
            self.tallies.add_partial(base, from, partial);
        }
    }

    /// The sum that is nearest to ending the round, if it has over half of its shares and lacks some.
    pub(super) fn foremost(&self, base: &Base) -> Option<&Tally> {
        let quorum = base.cx.roster.quorum();
        let is_near =
            |it: &&Tally| it.subject.round() == base.round() && it.voters.len() * 2 > quorum;
        let near = self.tallies.iter().filter(is_near);
        near.max_by_key(|it| (matches!(it.subject, Subject::Ballot(_)), it.voters.len()))
            .filter(|it| !it.is_done && it.voters.len() < quorum)
    }

    /// `owners` gives those in a cut, if it knows them. With the outcome come those who sent their own shares.
    pub fn advance(
        &mut self,
        base: &mut Base,
        evidence: &Evidence,
        owners: impl Fn(&Base, &Cut) -> Option<Members>,
    ) -> Option<(Outcome, Members)> {
        self.tallies.sweep(base);
        for tally in self.tallies.iter_mut() {
            if base.pace.is_troubled(base.cx.now) && !base.cx.grid.is_flat() {
                tally.check_ahead(base);
            }
            if !tally.may_have_quorum(base) {
                continue;
            }
            let quorum_at = *tally.quorum_at.get_or_insert(base.cx.now);
            if let Subject::Cut(cut @ Cut { renewed: false, .. }) = &tally.subject {
                let owners =
                    owners(base, cut).unwrap_or_else(|| base.cx.roster.voters().to_members());
                let awaited = owners.iter().filter(|id| base.cx.roster.voters().contains(*id));
                let missing = awaited.filter(|id| !tally.voters.contains(*id)).count();
                if missing > 8 && !base.cx.is_due(quorum_at + OWNER_WORTH * missing as u32) {
                    continue;
                }
            }
            let (shares, sum) = tally.take_sum(base, &evidence.accused());
            base.cx.go_on_soon();
            match conclude(base, tally.subject, sum) {
                Some(outcome) => {
                    tally.is_done = true;
                    return Some((outcome, tally.direct.clone()));
                }
                None => tally.handle_bad_sum(base, shares),
            }
        }
        self.tallies.search(base, evidence);
        None
    }
}

/// It takes a pairing.
fn conclude(base: &mut Base, subject: Subject, sum: MultiSignature) -> Option<Outcome> {
    let roster = &base.cx.roster;
    match subject {
        Subject::Cut(cut) => {
            Quorate::check(roster, &Seal { warrant: Warrant::Cut(cut), vouchers: sum })
                .map(Outcome::Seal)
        }
        Subject::Ballot(ballot) if ballot.successor.is_some() => {
            let is_valid = roster.is_multi_signed(subject.topic(roster), &sum, roster.quorum());
            is_valid.then_some(Outcome::HandOver(Certificate { ballot, votes: sum }))
        }
        Subject::Ballot(ballot) => base
            .kernel
            .check_certificate(base.cx.now, &Certificate { ballot, votes: sum })
            .map(Outcome::Certificate),
    }
}
