//! Shows that a view is no older than a scan (R10, R13, R18).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand_chacha::rand_core::CryptoRng;

use crate::confirmation::{Named, OpenVote};
use crate::crypto::Digest;
use crate::dating::is_timely;
use crate::lattice::{Height, Round};
use crate::members::Members;
use crate::sweep::{Sweep, objection};
use crate::waiting::Waiting;
use crate::witness::WitnessState;
use crate::{Dated, LastVote, NodeId, Nonce, RequestId, Snapshot, Time, Witness};

/// The last votes that voters stated after they saw one nonce.
#[derive(Clone, Debug, Default)]
pub(crate) struct Answers {
    /// Each voter is under the lowest that it stated.
    by_height: BTreeMap<Height, Members>,
}

impl Answers {
    pub fn insert(&mut self, voter: NodeId, voted: Height) {
        let old = self.by_height.iter_mut().find(|(_, voters)| voters.contains(voter));
        match old {
            Some((height, _)) if *height <= voted => return,
            Some((_, voters)) => voters.remove(voter),
            None => {}
        }
        self.by_height.retain(|_, voters| !voters.is_empty());
        self.by_height.entry(voted).or_default().insert(voter);
    }

    pub fn up_to(&self, height: Height) -> impl Iterator<Item = &Members> {
        self.by_height.range(..=height).map(|(_, voters)| voters)
    }

    /// R10: every earlier certificate has a correct signer among any q answers, and is no higher than
    /// that signer's last vote. So any certificate of at least this height is fresh.
    pub fn fresh_from(&self, quorum: usize) -> Option<Height> {
        let mut count = 0;
        let is_enough = |(_, voters): &(&Height, &Members)| {
            count += voters.len();
            count >= quorum
        };
        self.by_height.iter().find(is_enough).map(|(height, _)| *height)
    }
}

/// Serves the scans numbered up to `scans`, all of which began before its nonce was drawn.
#[derive(Clone)]
struct Poll {
    nonce: Nonce,
    scans: u64,
    sent_at: Time,
    sweep: Option<Sweep>,
    answers: Answers,
    named: Named,
}

/// The outcome of a poll.
pub enum Release {
    /// These scans return that view.
    Served { nonce: Nonce, view: Dated, scans: Vec<RequestId> },
    /// R18: the same, for a view with no certificate yet. It is not [`Dated`], so it acknowledges nothing.
    Confirmed { nonce: Nonce, view: Arc<Snapshot>, scans: Vec<RequestId> },
    /// R17: the snapshot's certificate came too long after the poll, whose scans now need another.
    Undated { nonce: Nonce },
}

impl Release {
    pub fn nonce(&self) -> Nonce {
        let (Self::Served { nonce, .. } | Self::Confirmed { nonce, .. } | Self::Undated { nonce }) =
            self;
        *nonce
    }
}

/// One member's scans.
pub struct Freshness {
    witness: Arc<Witness>,
    waiting: Waiting,
    polls: VecDeque<Poll>,
    /// The last scan that has a poll.
    polled: u64,
}

impl Freshness {
    pub fn new(witness: Arc<Witness>) -> Self {
        Self { witness, waiting: Waiting::default(), polls: VecDeque::new(), polled: 0 }
    }

    #[cfg(feature = "lies")]
    pub(crate) fn fork(&self, witness: Arc<Witness>) -> Self {
        Self { witness, waiting: self.waiting.clone(), polls: self.polls.clone(), ..*self }
    }

    /// Goes on under another roster. The scans that wait need a new poll.
    pub fn move_to(&mut self, witness: Arc<Witness>) {
        let waiting: Vec<_> = self.waiting.requests().collect();
        *self = Self::new(witness);
        waiting.into_iter().for_each(|request| self.handle_scan(request));
    }

    pub fn handle_scan(&mut self, request: RequestId) {
        self.waiting.push(request);
    }

    pub fn cancel(&mut self, request: RequestId) {
        self.waiting.cancel(request);
    }

    pub fn has_scans(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether that poll would serve a scan that waits.
    pub fn has_scans_for(&self, nonce: Nonce) -> bool {
        let first = self.waiting.first();
        self.polls
            .iter()
            .any(|poll| poll.nonce == nonce && first.is_some_and(|it| it <= poll.scans))
    }

    /// Whether a scan has begun since the last poll did.
    pub fn needs_poll(&self) -> bool {
        self.has_scans() && self.waiting.last() > self.polled
    }

    /// Begins a poll, which serves every scan that waits now.
    pub fn begin_poll(&mut self, now: Time, rng: &mut impl CryptoRng) -> Nonce {
        let (nonce, sweep) =
            (self.witness.next_nonce(Nonce::draw(rng)), self.witness.sweeps().own());
        let nonce = sweep.map_or(nonce, |it| nonce.sweeping(it.round));
        self.polled = self.waiting.last();
        self.polls.push_back(Poll {
            nonce,
            scans: self.polled,
            sent_at: now,
            sweep,
            answers: Answers::default(),
            named: Named::default(),
        });
        nonce
    }

    /// Forgets a poll. Its scans that still wait are served by a later one.
    pub fn end_poll(&mut self, nonce: Nonce) {
        self.polls.retain(|poll| poll.nonce != nonce);
        self.polled = self.polls.back().map_or(0, |poll| poll.scans);
    }

    /// R13: counts each of `voters` whose tag is right, and returns those. `tags` has one for each,
    /// or the XOR of all, which is right for all of them or for none.
    pub fn take_tags(
        &mut self,
        nonce: Nonce,
        voted: impl Into<LastVote>,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        let (witness, voted) = (&self.witness, voted.into());
        let Some(poll) = self.polls.iter_mut().find(|poll| poll.nonce == nonce) else {
            return Vec::new();
        };
        let said = witness.digest_of(voted);
        let mut right = witness.check_tags(nonce, said, voters, tags);
        // R25: while a sweep is awaited, neither an objection counts nor a voter that is behind.
        let awaited = poll.sweep.filter(|it| witness.sweeps().is_awaited(it));
        if poll.sweep.is_some() && awaited.is_none() {
            right.extend(witness.check_tags(nonce, objection(said), voters, tags));
        }
        for voter in right.iter().filter(|_| awaited.is_none_or(|it| it.heeds(voted.height.round)))
        {
            poll.answers.insert(*voter, voted.height);
            poll.named.insert(*voter, voted);
        }
        if let Some(height) = poll.answers.fresh_from(witness.roster().quorum()) {
            witness.answered_polls().note(poll.sent_at, height);
        }
        right
    }

    /// The height from which a view is fresh for that poll, once a quorum has answered it.
    pub fn fresh_from(&self, nonce: Nonce) -> Option<Height> {
        let poll = self.polls.iter().find(|poll| poll.nonce == nonce)?;
        self.lowest_for(poll)
    }

    /// H8: a restart's view has no votes, so a scan waits for the first that a proof can show.
    fn lowest_for(&self, poll: &Poll) -> Option<Height> {
        let roster = self.witness.roster();
        let round = roster.first_round() + Round::from(roster.number() > 0);
        Some(poll.answers.fresh_from(roster.quorum())?.max(Height { round, weight: 0 }))
    }

    /// Settles the newest poll that the snapshot is fresh for, if there is one.
    pub fn release(&mut self) -> Option<Release> {
        let WitnessState { snapshot, seen_at, .. } = self.witness.state().clone();
        let is_fresh =
            |poll: &&Poll| self.lowest_for(poll).is_some_and(|it| it <= snapshot.height());
        let poll = self.polls.iter().rfind(is_fresh)?;
        self.lowest_for(poll).inspect(|it| self.witness.note_fresh_round(it.round));
        let is_dated = is_timely(poll.sent_at, seen_at)
            || self.witness.answered_polls().date(snapshot.height(), seen_at);
        let (nonce, scans) = (poll.nonce, self.waiting.take_up_to(poll.scans).into_values());
        if !is_dated {
            scans.for_each(|request| self.waiting.push(request));
            return Some(Release::Undated { nonce });
        }
        Some(Release::Served { nonce, view: Dated(snapshot), scans: scans.collect() })
    }

    /// R18: settles the newest poll in which a quorum has named this member's open ballot, if a scan
    /// waits for it. `now` must have been read after the last answer came.
    pub fn release_confirmed(&mut self, now: Time) -> Option<Release> {
        let open = self.witness.state().open.clone()?;
        self.release_named(now, &open)
    }

    /// The heights of the ballots for that view which any voter has named in an open poll.
    pub(crate) fn heights_named_with(&self, view: Digest) -> BTreeSet<Height> {
        self.polls.iter().flat_map(|poll| poll.named.heights_with(view)).collect()
    }

    /// R18, F1: the same, for any ballot whose values the member holds.
    pub(crate) fn release_named(&mut self, now: Time, open: &OpenVote) -> Option<Release> {
        let quorum = self.witness.roster().quorum();
        let confirms =
            |it: &&Poll| it.named.voters_for(open.ballot) >= quorum && is_timely(it.sent_at, now);
        let &Poll { nonce, scans, .. } =
            self.polls.iter().rfind(confirms).filter(|it| self.has_scans_for(it.nonce))?;
        let scans = self.waiting.take_up_to(scans).into_values().collect();
        Some(Release::Confirmed { nonce, view: open.to_snapshot().into(), scans })
    }
}
