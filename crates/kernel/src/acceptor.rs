//! Holds the snapshot and the seals, and votes for their join (R6, R7).

use std::collections::VecDeque;
use std::sync::Arc;

use crate::crypto::Digest;
use crate::lattice::{
    Ballot, Certificate, Entry, Height, Round, Seq, Version, View, cells_of, is_last, slot_of,
};
use crate::roster::{Edit, first_round_at};
use crate::{
    Certified, Contents, Filled, Held, Kernel, LastVote, NodeId, Sealed, Snapshot, Subject, Time,
};

/// The last few views voted for are kept, since a certificate for any of them may yet come. One that
/// has been forgotten is fetched, or passed by a higher one.
const EARLIER_MAX: usize = 4;
/// A view that it did not vote for is looked for among the joins of this many seals.
const GUESSED_SEALS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoVote {
    /// The member may not vote, its disk is busy, or the roster has no rounds left.
    NotYet,
    /// Its last vote was for this very ballot.
    Repeated,
    /// The ballot would not cover a vote that may still be certified. It must be renewed first (R9).
    Bound,
}

/// A join that has been made ahead of its vote. Among 100,000 slots it takes a tenth of a round's work.
#[derive(Clone, Debug)]
struct Draft {
    snapshot: Arc<Snapshot>,
    batches: Vec<Arc<Filled>>,
    contents: Arc<Contents>,
}

#[derive(Clone, Debug)]
pub(crate) struct Acceptor {
    pub snapshot: Arc<Snapshot>,
    /// Every valid seal that it has been given, until that is dead.
    pub seals: Vec<Sealed>,
    /// The last vote. No earlier one was higher.
    pub voted: Height,
    /// What it tells scans of its last vote: a vote counts only once it is synced and can leave.
    pub stated: Height,
    /// The last vote that this process has synced and given out.
    pub cast: LastVote,
    /// The seals of the last vote that the snapshot does not cover, while that vote is above it.
    pub lock: Vec<Sealed>,
    /// The same of other members' votes, each with its height (R12).
    pub inherited: Vec<(Height, Sealed)>,
    pub last_ballot: Option<Ballot>,
    earlier: VecDeque<Arc<Contents>>,
    draft: Option<Draft>,
    pub closed_for: Option<Digest>,
    /// The highest round of a certificate that it has checked.
    pub checked_round: Round,
}

impl Acceptor {
    pub fn new(snapshot: Arc<Snapshot>, voted: Height, closed_for: Option<Digest>) -> Self {
        Self {
            snapshot,
            seals: Vec::new(),
            voted,
            stated: voted,
            cast: LastVote::default(),
            lock: Vec::new(),
            inherited: Vec::new(),
            last_ballot: None,
            earlier: VecDeque::new(),
            draft: None,
            closed_for,
            checked_round: 0,
        }
    }

    /// H3: it is as if the member had voted for the hand-over, so no scan takes the empty view for fresh.
    pub fn begin_with(&mut self, hand_over: Sealed) {
        let weight = Contents::join(&self.snapshot, [&hand_over].into_iter()).view().weight();
        self.voted = Height { round: self.snapshot.round() + 1, weight };
        self.stated = self.voted;
        self.restore(vec![hand_over]);
    }

    /// `lock` holds the seals of the last vote.
    pub fn restore(&mut self, lock: Vec<Sealed>) {
        self.seals.retain(|held| lock.iter().all(|sealed| sealed.id() != held.id()));
        self.seals.extend(lock.iter().cloned());
        self.lock = lock;
        self.forget();
    }

    /// Drops what the snapshot has made needless. R7: a vote that is no higher than a certificate is
    /// covered by it, or is never certified.
    fn forget(&mut self) {
        let (view, height) = (&self.snapshot.view, self.snapshot.height());
        let is_needed = |sealed: &Sealed| sealed.filled().raises(view) || is_proof(sealed, height);
        self.lock.retain(|sealed| self.voted > height && is_needed(sealed));
        self.inherited.retain(|(voted, sealed)| *voted > height && sealed.filled().raises(view));
        self.seals.retain(|sealed| match sealed.warrant().cut() {
            Some(_) => !sealed.warrant().is_dead_in(height.round + 1),
            None => is_needed(sealed),
        });
        self.draft.take_if(|it| !Arc::ptr_eq(&it.snapshot, &self.snapshot));
        self.earlier.retain(|contents| contents.view().weight() > height.weight);
    }

    pub fn voted_contents(&self, ballot: &Ballot) -> Option<Arc<Contents>> {
        self.earlier.iter().find(|it| it.is_view_of(ballot)).cloned()
    }

    fn live(&self) -> impl Iterator<Item = &Sealed> {
        let round = self.snapshot.round() + 1;
        self.seals.iter().filter(move |sealed| sealed.warrant().is_live_in(round))
    }

    /// The snapshot joined with the live seals.
    fn contents(&self) -> Arc<Contents> {
        let is_same = |it: &&Draft| {
            let live = self.live().map(|sealed| Arc::as_ptr(sealed.filled()));
            Arc::ptr_eq(&it.snapshot, &self.snapshot) && live.eq(it.batches.iter().map(Arc::as_ptr))
        };
        match self.draft.as_ref().filter(is_same) {
            Some(draft) => draft.contents.clone(),
            None => Contents::join(&self.snapshot, self.live()).into(),
        }
    }

    fn joined<'a>(&self, seals: impl Iterator<Item = &'a Sealed>) -> View {
        let mut view = self.snapshot.view.clone();
        seals.flat_map(|it| it.filled().entries()).for_each(|(entry, _)| _ = view.join(entry));
        view
    }
}

/// H3: whether it is a hand-over of takes alone, while the snapshot at `height` has no certificate. It raises
/// nothing, but is all that can show a member that is behind that its roster has ended.
fn is_proof(sealed: &Sealed, height: Height) -> bool {
    let batch = sealed.filled().batch();
    height.round == first_round_at(height.round)
        && batch.joining().is_empty()
        && !batch.entries().is_empty()
}

impl Kernel {
    /// The valid seals that it holds: those that are live, not yet live, or can be renewed.
    pub fn seals(&self) -> &[Sealed] {
        &self.acceptor.seals
    }

    /// The snapshot joined with the live seals: what it would vote for (R6).
    pub fn joined_view(&self) -> View {
        self.acceptor.joined(self.acceptor.live())
    }

    /// What it would vote for if `filled` were sealed too.
    pub fn joined_with(&mut self, filled: &Arc<Filled>) -> Arc<Contents> {
        let sealed = self.acceptor.live().map(Sealed::filled);
        let (snapshot, batches) =
            (self.snapshot().clone(), Vec::from_iter(sealed.chain([filled]).cloned()));
        let contents = Arc::new(Contents::join_batches(&snapshot, batches.iter().map(Arc::as_ref)));
        self.acceptor.draft = Some(Draft { snapshot, batches, contents: contents.clone() });
        contents
    }

    /// The snapshot joined with the seals that never lapse. Another of those needs values only for
    /// the entries that raise this (R14).
    pub fn lasting_view(&self) -> View {
        self.acceptor.joined(self.seals().iter().filter(|it| it.warrant().cut().is_none()))
    }

    /// Takes a seal in. False if it is dead, held already, or lacks a value that a ballot would need.
    pub fn join(&mut self, sealed: Sealed) -> bool {
        let filled = sealed.filled();
        let has_values = filled.is_whole() || {
            let view = self.lasting_view();
            let mut raising = filled.batch().joining().iter().filter(|it| view.is_raised_by(it));
            raising.all(|entry| filled.item(entry.slot).is_some())
        };
        let is_new = has_values
            && sealed.is_under(&self.roster)
            && !sealed.warrant().is_dead_in(self.round())
            && self.seals().iter().all(|held| held.id() != sealed.id());
        // H10: its entries have been signed by now.
        if is_new && let Some(cut) = sealed.warrant().cut() {
            self.ending.unchecked.remove(&cut.batch);
        }
        self.acceptor.seals.extend(is_new.then_some(sealed));
        is_new
    }

    /// Disk format 2 let a member vote in a round that its snapshot had not reached. Until it has, the
    /// member cannot tell which cuts are live, or which seqs have been sealed already (R3).
    pub(crate) fn may_share(&self) -> bool {
        self.may_vote() && !self.log.is_backlogged() && self.acceptor.voted.round <= self.round()
    }

    /// R6, R7: votes in the current round for the snapshot joined with every live seal. The share
    /// comes as an [`Effect`](crate::Effect).
    pub fn vote(&mut self) -> Result<Ballot, NoVote> {
        let (round, acceptor) = (self.round(), &self.acceptor);
        // A hand-over opens no round, so it is all that the roster's last round can make.
        if !self.may_share() || is_last(round) && acceptor.closed_for.is_none() {
            return Err(NoVote::NotYet);
        }
        let contents = acceptor.contents();
        let ballot =
            Ballot::new(round, contents.hash(), contents.view().weight(), acceptor.closed_for)
                .under(&self.roster);
        if acceptor.last_ballot == Some(ballot) {
            return Err(NoVote::Repeated);
        }
        let mut owed = acceptor.lock.iter().chain(acceptor.inherited.iter().map(|(_, it)| it));
        if owed.any(|sealed| sealed.filled().raises(contents.view())) {
            return Err(NoVote::Bound);
        }
        // Only seals that the view needs are kept, which bounds them by twice the cells.
        let mut shown = acceptor.snapshot.view.clone();
        let is_needed = |sealed: &&Sealed| {
            let entries = sealed.filled().entries().map(|(entry, _)| entry);
            let is_top = |entry: &Entry| entry.seq + 1 >= contents.view().version(entry.cell()).seq;
            entries.filter(|entry| is_top(entry) && shown.join(entry)).count() > 0
        };
        let proof = acceptor.lock.iter().filter(|it| is_proof(it, acceptor.snapshot.height()));
        let lock = acceptor.live().filter(is_needed).chain(proof).cloned().collect();
        let acceptor = &mut self.acceptor;
        (acceptor.lock, acceptor.last_ballot) = (lock, Some(ballot));
        acceptor.voted = acceptor.voted.max(ballot.height());
        acceptor.earlier.truncate(EARLIER_MAX - 1);
        acceptor.earlier.push_front(contents);
        // R8.
        let write = self.save_state();
        self.sign_after(write, Subject::Ballot(ballot));
        self.publish();
        Ok(ballot)
    }

    /// It takes a pairing. `now` must have been read after the certificate, or its last share, came.
    pub fn check_certificate(&mut self, now: Time, certificate: &Certificate) -> Option<Certified> {
        let is_valid = certificate.is_valid(&self.roster);
        is_valid.then(|| {
            self.check_disk_against(certificate);
            self.acceptor.checked_round = certificate.ballot.round.max(self.acceptor.checked_round);
            let seen_at = self.dating.sight(now, &certificate.ballot);
            Certified { certificate: certificate.clone(), roster: self.roster.digest(), seen_at }
        })
    }

    /// The ballot's view, if the kernel has voted for it or can make it from what it holds.
    pub fn contents_of(&self, ballot: &Ballot) -> Option<Arc<Contents>> {
        let acceptor = &self.acceptor;
        if let Some(voted) = acceptor.voted_contents(ballot) {
            return Some(voted);
        }
        let snapshot = &acceptor.snapshot;
        let may_be_in = |sealed: &&Sealed| {
            sealed.warrant().cut().is_none_or(|cut| cut.round <= ballot.round)
                && sealed.filled().raises(&snapshot.view)
        };
        let seals: Vec<_> = acceptor.seals.iter().filter(may_be_in).collect();
        let picked = |picks: u32| {
            // Any beyond the first few go with the last of those.
            let is_picked = move |at: usize| picks >> at.min(GUESSED_SEALS_MAX - 1) & 1 == 1;
            seals.iter().enumerate().filter(move |(at, _)| is_picked(*at)).map(|(_, it)| *it)
        };
        (0..1 << seals.len().min(GUESSED_SEALS_MAX))
            .rev()
            .filter(|picks| ballot.has_weight_of(&acceptor.joined(picked(*picks))))
            .map(|picks| Arc::new(Contents::join(snapshot, picked(picks))))
            .find(|contents| contents.is_view_of(ballot))
    }

    /// Makes the certified view the snapshot. False if it is no higher, or `contents` are another's.
    pub fn adopt(&mut self, now: Time, certified: &Certified, contents: &Contents) -> bool {
        let is_higher = certified.height() > self.snapshot().height();
        let is_ours = certified.roster == self.roster.digest();
        if !is_higher || !is_ours || !contents.is_view_of(&certified.ballot) {
            return false;
        }
        self.check_overrun_against(contents.view());
        // H12: a round has gone by that this process did not see, so an earlier one may have.
        if certified.ballot.round > self.round() {
            self.catch_up_after_all();
        }
        let (view, values) = (contents.view().clone(), contents.values().clone());
        let snapshot =
            Snapshot { certificate: certified.certificate.clone(), view, values, part: None };
        self.advance_to(now, snapshot, certified.seen_at);
        self.advance_recovery();
        true
    }

    /// The member has had the certificate of `snapshot` since `seen_at`.
    pub(crate) fn advance_to(&mut self, now: Time, snapshot: Snapshot, seen_at: Time) {
        self.dating.note_snapshot(snapshot.height(), seen_at);
        let snapshot = Arc::new(snapshot);
        self.log.note_certified(&self.acceptor, &snapshot);
        self.shards.forget_for(snapshot.round());
        self.ending.forget_for(snapshot.round());
        let had_kept = !self.kept.is_empty();
        if had_kept {
            self.kept = self.kept.beyond(&snapshot);
        }
        let is_first = self.snapshot().round() == self.roster.first_round();
        self.acceptor.snapshot = snapshot;
        self.acceptor.forget();
        // H13: the store has the last roster's view, which a release of this version may not read.
        if (is_first || had_kept && self.kept.is_empty()) && self.has_gone_back() {
            self.save_checkpoint();
        }
        self.publish();
        self.acknowledge_updates(now);
        self.announce_snapshot();
    }

    /// Whether the store may hold records of a later wire version than the roster's, and can be rewritten.
    fn has_gone_back(&self) -> bool {
        let mut edits = self.roster.changes().iter().flat_map(|it| &it.change.edits);
        !self.roster.has_takes()
            && !self.is_rebuilding()
            && edits.any(|edit| matches!(edit, Edit::Version(_)))
    }

    /// The entry in this slot, or other cell, at this seq in a seal or in the snapshot. With no digest, any one
    /// will do. It is listed under the number that it was asked for by.
    pub fn find(&self, slot: NodeId, seq: Seq, digest: Option<Digest>) -> Option<Arc<Held>> {
        let is_it = |entry: &Entry| entry.seq == seq && digest.is_none_or(|it| it == entry.digest);
        let sealed = |slot| {
            let mut all = self.seals().iter().rev().flat_map(|sealed| sealed.filled().item(slot));
            all.find(|held| is_it(held.entry()))
        };
        let cut = || sealed(slot_of(slot)).map(|held| (held.entry().in_cell(), held.value()));
        let shown = |cell| {
            let Version { seq, digest } = self.snapshot().view.version(cell);
            (Entry { slot: cell, seq, digest }, self.snapshot().body(cell))
        };
        sealed(slot).cloned().or_else(|| {
            let cells =
                cells_of(slot).into_iter().filter(|it| *it == slot || slot_of(slot) == slot);
            let all = cells.map(shown).chain(cut());
            let mut fitting = all.filter(|(it, _)| Entry { slot, ..*it }.cell() == it.slot);
            let (entry, value) = fitting.find(|(it, _)| seq > 0 && is_it(it))?;
            Some(Held::unsigned(Entry { slot, ..entry }, value.clone()))
        })
    }
}
