//! The open tallies of a collector or an aggregator, with a bounded place for each sender.

use std::collections::{BTreeMap, VecDeque};

use super::tally::Tally;
use super::voter::SHARES_SENT_MAX;
use crate::NodeId;
use crate::base::Base;
use crate::crypto::{Digest, hash_of};
use crate::message::{Partial, Share, Subject};
use crate::spread::Evidence;

#[derive(Default)]
pub(super) struct Tallies {
    tallies: BTreeMap<Digest, Tally>,
    /// The tallies that each sender has something in, oldest first. It can push out only its own.
    places: BTreeMap<NodeId, VecDeque<Digest>>,
}

impl Tallies {
    pub fn add_share(&mut self, base: &Base, from: NodeId, share: Share) {
        if share.voter == from && !base.peers.bad_shares.contains_key(&from) {
            self.add(base, from, share.subject, |tally| tally.add_share(share));
        }
    }

    pub fn add_partial(&mut self, base: &Base, from: NodeId, Partial { subject, sum }: Partial) {
        self.add(base, from, subject, |tally| tally.add_partial(from, sum));
    }

    /// `add` says whether the tally has taken something new.
    fn add(
        &mut self,
        base: &Base,
        from: NodeId,
        subject: Subject,
        add: impl FnOnce(&mut Tally) -> bool,
    ) {
        if !is_open(base, &subject) {
            return;
        }
        let key = hash_of("tally", &subject);
        let tally = self.tallies.entry(key).or_insert_with(|| Tally::new(subject));
        if tally.is_done || !add(tally) {
            return;
        }
        tally.grew_at = base.cx.now;
        let place = self.places.entry(from).or_default();
        if !place.contains(&key) {
            place.push_back(key);
        }
        // Among many rival cuts, the one that is nearest to a quorum must outlast the slowest voter.
        let voters = |key: &Digest| self.tallies.get(key).map_or(0, |it| it.voters.len());
        let is_fullest = || place.iter().all(|key| voters(key) <= voters(&place[0]));
        if place.len() > base.cx.cap(2 * SHARES_SENT_MAX, SHARES_SENT_MAX) + 1
            && let Some(oldest) = place.remove(is_fullest().into())
            && let Some(tally) = self.tallies.get_mut(&oldest)
        {
            tally.forget(from);
            if tally.voters.is_empty() {
                self.tallies.remove(&oldest);
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tally> {
        self.tallies.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.tallies.values_mut()
    }

    /// Drops those of no more use. A search goes on after its sum is made, so that the liar is not met again
    /// in every round.
    pub fn sweep(&mut self, base: &Base) {
        self.tallies.retain(|_, tally| {
            tally.is_done |= !is_open(base, &tally.subject);
            is_open(base, &tally.subject)
                || (tally.is_searching() && tally.subject.round() + 8 > base.round())
        });
    }

    /// Takes one step of one search, if there is any.
    pub fn search(&mut self, base: &mut Base, evidence: &Evidence) {
        let searching = self.iter_mut().filter(|tally| tally.is_searching());
        if let Some(tally) = searching.min_by_key(|tally| tally.is_done) {
            tally.search(base, &evidence.accused());
            base.cx.go_on_soon();
        }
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
