//! Shows that a certified view is no older than a scan (R10, R13).

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use rand_chacha::rand_core::CryptoRng;

use crate::crypto::{SecretKeys, encode};
use crate::dating::{AnsweredPolls, is_timely};
use crate::lattice::{Height, Round};
use crate::members::Members;
use crate::secrets::Secrets;
use crate::waiting::Waiting;
use crate::{Answer, Dated, NodeId, RequestId, Roster, Snapshot, Time};

/// 96 bits, so that a relay that has stored answers for years still has none for the next scan.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Nonce(pub [u8; 12]);

impl Nonce {
    pub fn draw(rng: &mut impl CryptoRng) -> Self {
        let mut nonce = Self::default();
        rng.fill_bytes(&mut nonce.0);
        nonce
    }
}

#[derive(Clone)]
struct State {
    /// The last synced vote, if the member may answer.
    stated: Option<Height>,
    snapshot: Arc<Snapshot>,
    /// When the member first had the snapshot's certificate.
    seen_at: Time,
}

/// The part of a kernel that the read path needs. Only the kernel changes it.
pub struct Witness {
    roster: Arc<Roster>,
    me: NodeId,
    pub(crate) keys: Arc<Secrets>,
    /// The nonce of this start, and the number of polls since.
    polls: (Nonce, AtomicU64),
    state: Mutex<State>,
    answered_polls: Mutex<AnsweredPolls>,
    /// No certificate from before the first poll that was served has a higher round (H12).
    first_fresh_round: OnceLock<Round>,
}

impl Witness {
    pub(crate) fn new(
        roster: Arc<Roster>,
        me: NodeId,
        keys: &SecretKeys,
        nonce: Nonce,
        snapshot: Arc<Snapshot>,
    ) -> Self {
        let keys = Arc::new(Secrets::new(&roster, keys));
        let (polls, state) =
            ((nonce, 0.into()), Mutex::new(State { stated: None, snapshot, seen_at: Time::ZERO }));
        let (answered_polls, first_fresh_round) = Default::default();
        Self { roster, me, keys, polls, state, answered_polls, first_fresh_round }
    }

    #[cfg(feature = "lies")]
    pub(crate) fn fork(&self) -> Self {
        let (roster, keys) = (self.roster.clone(), self.keys.clone());
        let polls = (self.polls.0, self.polls.1.load(Ordering::Relaxed).into());
        let (state, first_fresh_round) =
            (Mutex::new(self.state().clone()), self.first_fresh_round.clone());
        let answered_polls = Mutex::new(self.answered_polls().clone());
        Self { roster, me: self.me, keys, polls, state, answered_polls, first_fresh_round }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn answered_polls(&self) -> MutexGuard<'_, AnsweredPolls> {
        self.answered_polls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn publish(&self, stated: Option<Height>, snapshot: Arc<Snapshot>, seen_at: Time) {
        // The old snapshot is freed outside the lock.
        let _old = std::mem::replace(&mut *self.state(), State { stated, snapshot, seen_at });
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        self.state().snapshot.clone()
    }

    /// The last synced vote, if the member may answer.
    pub(crate) fn stated(&self) -> Option<Height> {
        self.state().stated
    }

    pub(crate) fn first_fresh_round(&self) -> Option<Round> {
        self.first_fresh_round.get().copied()
    }

    pub fn height(&self) -> Height {
        self.state().snapshot.height()
    }

    /// R13: the last vote and a tag for each scanner. `None` if the member may not answer, or a
    /// scanner is neither a peer nor a guest.
    pub fn answer(&self, scanners: &[(NodeId, Nonce)]) -> Option<(Height, Vec<u64>)> {
        let voted = self.stated()?;
        let tag = |&(scanner, nonce): &(NodeId, Nonce)| {
            (self.roster.peers().contains(scanner) || self.roster.guest(scanner).is_some())
                .then(|| self.tag(scanner, self.me, nonce, voted))
        };
        Some((voted, scanners.iter().map(tag).collect::<Option<_>>()?))
    }

    /// A tag that no rule has allowed.
    #[cfg(feature = "lies")]
    pub fn forge_tag(&self, scanner: NodeId, nonce: Nonce, voted: Height) -> u64 {
        self.tag(scanner, self.me, nonce, voted)
    }

    /// The answer to `to`'s inquiry, with a tag that no rule has allowed.
    #[cfg(feature = "lies")]
    pub fn forge_answer(&self, to: NodeId, answer: Answer) -> Answer {
        Answer { tag: self.answer_tag(to, self.me, &answer), ..answer }
    }

    /// `voter`'s tag on its answer to an inquiry, under the key that this member shares with `peer`.
    pub(crate) fn answer_tag(&self, peer: NodeId, voter: NodeId, answer: &Answer) -> u64 {
        let Answer { nonce, voted, counts, is_wary, base, seals, tag: _ } = answer;
        let said = (nonce, voted, counts, is_wary, base, seals);
        u64::from_le_bytes(self.mac(peer, &encode(&("answer", self.roster.digest(), voter, said))))
    }

    /// R10: one that no poll has had, and that no other member can foresee, whatever was drawn.
    fn next_nonce(&self, drawn: Nonce) -> Nonce {
        let number = self.polls.1.fetch_add(1, Ordering::Relaxed);
        Nonce(self.mac(self.me, &encode(&("poll", self.polls.0, number, drawn))))
    }

    fn mac<const N: usize>(&self, peer: NodeId, message: &[u8]) -> [u8; N] {
        let mac = blake3::keyed_hash(&self.keys.shared_with(&self.roster, peer), message);
        *mac.as_bytes().first_chunk().expect("a hash is longer than a tag or a nonce")
    }

    /// `voter`'s tag, under the key that this member shares with `peer`. Naming the voter keeps a
    /// member's own tag from being handed back to it as the peer's.
    fn tag(&self, peer: NodeId, voter: NodeId, nonce: Nonce, voted: Height) -> u64 {
        let mut message = [0; 62];
        message[..32].copy_from_slice(&self.roster.digest().0);
        message[32..44].copy_from_slice(&nonce.0);
        message[44..52].copy_from_slice(&voted.round.to_le_bytes());
        message[52..60].copy_from_slice(&voted.weight.to_le_bytes());
        message[60..].copy_from_slice(&voter.to_le_bytes());
        u64::from_le_bytes(self.mac(peer, &message))
    }
}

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
    answers: Answers,
}

/// The outcome of a poll that the snapshot is fresh for.
pub enum Release {
    /// These scans return that view.
    Served { nonce: Nonce, view: Dated, scans: Vec<RequestId> },
    /// R17: the snapshot's certificate came too long after the poll, whose scans now need another.
    Undated { nonce: Nonce },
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
        let nonce = self.witness.next_nonce(Nonce::draw(rng));
        self.polled = self.waiting.last();
        self.polls.push_back(Poll {
            nonce,
            scans: self.polled,
            sent_at: now,
            answers: Answers::default(),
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
        voted: Height,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        let witness = &self.witness;
        let distinct: Members = voters.iter().copied().collect();
        let poll = self.polls.iter_mut().find(|poll| poll.nonce == nonce);
        // A voter that is named twice would cancel its own tag.
        let are_voters =
            distinct.len() == voters.len() && witness.roster.voters().contains_all(&distinct);
        let Some(poll) = poll.filter(|_| are_voters) else { return Vec::new() };
        let expected = voters.iter().map(|id| witness.tag(*id, *id, nonce, voted));
        let right: Vec<_> = if tags.len() == voters.len() {
            let pairs = voters.iter().zip(expected.zip(tags));
            pairs.filter(|(_, (own, tag))| own == *tag).map(|(id, _)| *id).collect()
        } else if tags == [expected.fold(0, |sum, tag| sum ^ tag)] {
            voters.to_vec()
        } else {
            Vec::new()
        };
        right.iter().for_each(|voter| poll.answers.insert(*voter, voted));
        if let Some(height) = poll.answers.fresh_from(witness.roster.quorum()) {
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
        let roster = &self.witness.roster;
        let round = roster.first_round() + Round::from(roster.number() > 0);
        Some(poll.answers.fresh_from(roster.quorum())?.max(Height { round, weight: 0 }))
    }

    /// Settles the newest poll that the snapshot is fresh for, if there is one.
    pub fn release(&mut self) -> Option<Release> {
        let State { snapshot, seen_at, .. } = self.witness.state().clone();
        let is_fresh =
            |poll: &&Poll| self.lowest_for(poll).is_some_and(|it| it <= snapshot.height());
        let poll = self.polls.iter().rfind(is_fresh)?;
        self.lowest_for(poll).inspect(|it| _ = self.witness.first_fresh_round.set(it.round));
        let is_dated = is_timely(poll.sent_at, seen_at)
            || self.witness.answered_polls().date(snapshot.height(), seen_at);
        let (nonce, scans) = (poll.nonce, self.waiting.take_up_to(poll.scans).into_values());
        if !is_dated {
            scans.for_each(|request| self.waiting.push(request));
            return Some(Release::Undated { nonce });
        }
        Some(Release::Served { nonce, view: Dated(snapshot), scans: scans.collect() })
    }
}
