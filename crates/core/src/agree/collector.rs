//! Adds up the shares that voters send this node. Any node may, so no one needs to be trusted with it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stillframe_kernel::{Certified, Quorate};

use super::tally::Tally;
use super::voter::SHARES_SENT_MAX;
use crate::base::Base;
use crate::crypto::{Digest, MultiSignature, hash_of};
use crate::lattice::{Certificate, Cut, Round, Seal, Warrant};
use crate::members::Members;
use crate::message::{Share, Subject};
use crate::spread::Evidence;
use crate::{Message, NodeId};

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
    tallies: BTreeMap<Digest, Tally>,
    /// The tallies that each voter has shares in, oldest first. It can push out only its own.
    places: BTreeMap<NodeId, VecDeque<Digest>>,
    /// The last round whose votes it has found split.
    split_in: Round,
}

impl Collector {
    pub fn handle_share(&mut self, base: &Base, from: NodeId, share: Share) {
        if share.voter != from
            || base.peers.bad_shares.contains_key(&from)
            || !is_open(base, &share.subject)
        {
            return;
        }
        let key = hash_of("tally", &share.subject);
        let tally = self.tallies.entry(key).or_insert_with(|| Tally::new(share.subject));
        if tally.is_done || tally.voters.contains(from) {
            return;
        }
        tally.voters.insert(from);
        tally.grew_at = base.cx.now;
        tally.unchecked.insert(from, share);
        let place = self.places.entry(from).or_default();
        place.push_back(key);
        // Among many rival cuts, the one that is nearest to a quorum must outlast the slowest voter.
        let voters = |key: &Digest| self.tallies.get(key).map_or(0, |it| it.voters.len());
        let is_fullest = || place.iter().all(|key| voters(key) <= voters(&place[0]));
        if place.len() > base.cx.cap(2 * SHARES_SENT_MAX, SHARES_SENT_MAX) + 1
            && let Some(oldest) = place.remove(is_fullest().into())
            && let Some(tally) = self.tallies.get_mut(&oldest)
            && tally.unchecked.remove(&from).is_some()
        {
            tally.voters.remove(from);
            tally.named.remove(from);
            if tally.voters.is_empty() {
                self.tallies.remove(&oldest);
            }
        }
    }

    /// The sum that is nearest to ending the round, if it has over half of its shares and lacks some.
    pub(super) fn foremost(&self, base: &Base) -> Option<&Tally> {
        let quorum = base.cx.roster.quorum();
        let is_near =
            |it: &&Tally| it.subject.round() == base.round() && it.voters.len() * 2 > quorum;
        let near = self.tallies.values().filter(is_near);
        near.max_by_key(|it| (matches!(it.subject, Subject::Ballot(_)), it.voters.len()))
            .filter(|it| !it.is_done && it.voters.len() < quorum)
    }

    /// `owners` gives those in a cut, if it knows them.
    pub fn advance(
        &mut self,
        base: &mut Base,
        evidence: &Evidence,
        owners: impl Fn(&Base, &Cut) -> Option<Members>,
    ) -> Option<Outcome> {
        // A search goes on after its sum is made, so that the liar is not met again in every round.
        self.tallies.retain(|_, tally| {
            tally.is_done |= !is_open(base, &tally.subject);
            is_open(base, &tally.subject)
                || (tally.is_searching() && tally.subject.round() + 8 > base.round())
        });
        for tally in self.tallies.values_mut() {
            if base.pace.is_troubled(base.cx.now) && !base.cx.grid.is_flat() {
                tally.check_ahead(base);
            }
            if !tally.may_have_quorum(base) {
                continue;
            }
            tally.quorum_at.is_none().then(|| {
                crate::trace::event(
                    crate::trace::Work::None,
                    "quorum",
                    &[tally.subject.round(), matches!(tally.subject, Subject::Ballot(_)).into()],
                )
            });
            let quorum_at = *tally.quorum_at.get_or_insert(base.cx.now);
            if let Subject::Cut(cut @ Cut { renewed: false, .. }) = &tally.subject {
                let owners =
                    owners(base, cut).unwrap_or_else(|| base.cx.roster.voters().to_members());
                let may_come = |id: &NodeId| {
                    base.cx.roster.voters().contains(*id) && !base.peers.slow.contains(*id)
                };
                let awaited = owners.iter().filter(may_come);
                let missing = awaited.filter(|id| !tally.voters.contains(*id)).count();
                if missing > 8 && !base.cx.is_due(quorum_at + OWNER_WORTH * missing as u32) {
                    continue;
                }
            }
            let (shares, sum) = tally.take_sum(base, &evidence.accused());
            base.cx.go_on_soon();
            match conclude(base, tally.subject, sum) {
                Some(outcome) => {
                    crate::trace::event(
                        crate::trace::Work::None,
                        "sum",
                        &[
                            tally.subject.round(),
                            matches!(tally.subject, Subject::Ballot(_)).into(),
                        ],
                    );
                    tally.is_done = true;
                    return Some(outcome);
                }
                None => tally.begin_search(base, shares),
            }
        }
        let searching = self.tallies.values_mut().filter(|tally| tally.is_searching());
        if let Some(tally) = searching.min_by_key(|tally| tally.is_done) {
            tally.search(base);
            base.cx.go_on_soon();
        }
        if self.split_in < base.round() && !base.cx.grid.is_flat() && self.is_split(base) {
            self.split_in = base.round();
            base.cx
                .send_all(base.cx.roster.voters().iter().collect(), Message::Split(base.round()));
        }
        None
    }

    /// Whether a quorum has voted in this round, and yet no one ballot is likely to get a quorum.
    fn is_split(&self, base: &mut Base) -> bool {
        let (round, quorum) = (base.round(), base.cx.roster.quorum());
        let is_ballot =
            |it: &&Tally| matches!(it.subject, Subject::Ballot(it) if it.round == round);
        let ballots = self.tallies.values().filter(is_ballot);
        let fullest = ballots.clone().max_by_key(|it| it.voters.len());
        let Some(fullest) = fullest.filter(|_| ballots.clone().count() > 1) else { return false };
        // Late members often begin with a higher ballot, and the rest can do without them.
        let is_fit = |id: &NodeId| !base.peers.is_passed_over(*id, base.cx.now);
        let fit = ballots.flat_map(|it| it.voters.iter()).filter(is_fit);
        let voted = Members::from_iter(fit.chain(fullest.voters.iter()));
        if voted.len() < quorum || fullest.voters.len() >= quorum {
            return false;
        }
        let may_come = |id: &NodeId| !voted.contains(*id) && is_fit(id);
        fullest.voters.len() + base.cx.roster.voters().iter().filter(may_come).count() < quorum
            || base.cx.is_due(fullest.grew_at + base.pace.linger() * 2)
    }
}

/// Whether a sum on `subject` could still be of use to this node or its peers.
fn is_open(base: &Base, subject: &Subject) -> bool {
    let (kernel, round) = (&base.kernel, base.round());
    subject.round() <= round + 3
        && match subject {
            Subject::Cut(cut) => {
                cut.renewal().round > round
                    && kernel.seals().iter().all(|it| it.warrant().cut() != Some(cut))
            }
            Subject::Ballot(ballot) => ballot.height() > kernel.snapshot().height(),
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
