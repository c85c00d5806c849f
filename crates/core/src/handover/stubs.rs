//! Keeps large changes of the roster out of the notes that name them.
//!
//! A voter hears of one change in many notes: bids, the decision, and word from each peer that has moved on. So those
//! carry a **stub** in its place, and a voter that lacks the change fetches it once. That is done while it is
//! still a bid, when nothing waits for it.

use std::collections::{BTreeMap, VecDeque};

use super::news::{Favour, bytes_of};
use super::{Note, Site};
use crate::context::{Budget, doubled, shuffle};
use crate::crypto::Signature;
use crate::members::Members;
use crate::roster::{CHANGE_BYTES_MAX, Change, SMALL_CHANGE_BYTES_MAX, SignedChange};
use crate::timing::ANSWER_WAIT_MAX;
use crate::{NodeId, Roster, Time};

/// No roster allows so many.
const STUB_FAULTS: u16 = u16::MAX;
/// A longer note is not kept while its change is fetched. Its sender repeats it.
const KEPT_BYTES_MAX: usize = 16 << 10;
/// A stub is short, and costs a hash of its whole change. So each peer may send only so many a second.
const STUBS_PER_SECOND: u32 = 8;

/// Whether a voter under `roster` sends a stub for `signed`. Under wire version 8, its peers may know none.
pub(super) fn is_large(roster: &Roster, signed: &SignedChange) -> bool {
    roster.has_takes() && bytes_of(signed) > SMALL_CHANGE_BYTES_MAX
}

/// What a note carries for `signed`.
pub(super) fn abridged(roster: &Roster, signed: &SignedChange) -> SignedChange {
    if !is_large(roster, signed) {
        return signed.clone();
    }
    let Change { number, previous, .. } = signed.change;
    let change = Change { number, previous, faults: STUB_FAULTS, edits: Vec::new().into() };
    SignedChange { change, signature: signed.signature }
}

/// The requests for one change.
#[derive(Default)]
struct Search {
    asked: Members,
    owing: Members,
    tries: u32,
    due_at: Time,
}

#[derive(Default)]
pub(super) struct Stubs {
    /// The last change that each peer has named and this node lacks, and the note that waits for it.
    offers: BTreeMap<NodeId, (Signature, Option<Note>)>,
    /// A liar's false stub has a search of its own, and so holds up no true one.
    searches: BTreeMap<Signature, Search>,
    budgets: BTreeMap<NodeId, Budget>,
    /// Each peer's request, in their order, and when the next may be met.
    wanted: VecDeque<(NodeId, Signature)>,
    supply_at: Time,
}

impl Stubs {
    /// Whether `peer` owed this node that change.
    pub fn take_answer(&mut self, peer: NodeId, change: &SignedChange) -> bool {
        let search = self.searches.get_mut(&change.signature).filter(|it| it.owing.contains(peer));
        search.map(|it| it.owing.remove(peer)).is_some()
    }
}

impl Site {
    fn held_change(&self, signature: &Signature) -> Option<&SignedChange> {
        let roster = self.newest_roster();
        let (bid, closing) = (self.kernel().best_bid(), self.kernel().closing_change());
        let next =
            bid.map(|it| &it.next).into_iter().chain(closing).chain(self.news.later.values());
        next.chain(roster.changes().iter().rev()).find(|it| it.signature == *signature)
    }

    /// The note with the changes that its stubs stand for, unless one of those must be fetched first.
    pub(super) fn fill_stubs(&mut self, from: NodeId, mut note: Note) -> Option<Note> {
        let (number, now) = (self.roster().number(), self.node.base.cx.now);
        let is_stub =
            |it: &SignedChange| it.change.faults == STUB_FAULTS && it.change.number > number;
        if !note.changes_mut().iter().any(is_stub) {
            return Some(note);
        }
        let budget = self.news.stubs.budgets.entry(from).or_default();
        budget.try_spend(now, Budget::SAVED / STUBS_PER_SECOND, Budget::SAVED).then_some(())?;
        let kept = borsh::object_length(&note).is_ok_and(|it| it <= KEPT_BYTES_MAX);
        let kept = kept.then(|| note.clone());
        let changes = note.changes_mut();
        // Or one note could name a change many times over.
        changes.is_sorted_by(|a, b| a.change.number < b.change.number).then_some(())?;
        for at in 0..changes.len() {
            let SignedChange { change: Change { number, .. }, signature } = changes[at];
            if !is_stub(&changes[at]) {
                continue;
            }
            let Some(held) = self.held_change(&signature).filter(|it| it.change.number == number)
            else {
                // The change can be checked only after those that lead to it.
                self.on_changes(from, &changes[..at]);
                self.news.stubs.offers.insert(from, (signature, kept));
                return None;
            };
            changes[at] = held.clone();
        }
        Some(note)
    }

    pub(super) fn on_want_change(&mut self, from: NodeId, signature: Signature) {
        let wanted = &mut self.news.stubs.wanted;
        match wanted.iter_mut().find(|it| it.0 == from) {
            Some(last) => last.1 = signature,
            None => wanted.push_back((from, signature)),
        }
    }

    /// Changes go at half of the waves' rate, which so keep room on the link.
    pub(super) fn supply_changes(&mut self) {
        while !self.news.stubs.wanted.is_empty()
            && self.node.base.cx.is_due(self.news.stubs.supply_at)
            && let Some((peer, signature)) = self.news.stubs.wanted.pop_front()
        {
            let held = self.allows(peer, Favour::SendChange).then(|| self.held_change(&signature));
            let Some(change) = held.flatten().cloned() else { continue };
            self.charge(peer, Favour::SendChange, std::slice::from_ref(&change));
            let cx = &mut self.node.base.cx;
            self.news.stubs.supply_at = cx.now + cx.time_for(2 * bytes_of(&change));
            cx.send(peer, Note::Changes(vec![change]));
        }
    }

    pub(super) fn advance_stubs(&mut self) {
        let mut holders = BTreeMap::<Signature, Vec<NodeId>>::new();
        for (peer, (signature, _)) in &self.news.stubs.offers {
            holders.entry(*signature).or_default().push(*peer);
        }
        self.news.stubs.searches.retain(|signature, _| holders.contains_key(signature));
        for (signature, peers) in holders {
            if self.held_change(&signature).is_none() {
                self.ask_for_change(signature, peers);
                continue;
            }
            for peer in peers {
                let note = self.news.stubs.offers.remove(&peer).and_then(|(_, note)| note);
                note.into_iter().for_each(|note| self.on_note(peer, note));
            }
        }
    }

    /// The waits double for a thin link's sake, and the peers that are asked, so that a few waits get past any liars.
    fn ask_for_change(&mut self, signature: Signature, mut peers: Vec<NodeId>) {
        let base = &mut self.node.base;
        let search = self.news.stubs.searches.entry(signature).or_default();
        if !base.cx.is_due(search.due_at) {
            return;
        }
        if peers.iter().all(|it| search.asked.contains(*it)) {
            search.asked = Members::default();
        }
        peers.retain(|it| !search.asked.contains(*it));
        shuffle(&mut peers, &mut base.cx.rng);
        peers.truncate(search.asked.len().max(1));
        search.asked.extend(peers.iter().copied());
        search.owing.extend(peers.iter().copied());
        // The peer may have others to serve first.
        let wait = base.pace.step() + base.cx.time_for(CHANGE_BYTES_MAX * 8);
        search.due_at = base.cx.after(doubled(wait, search.tries, ANSWER_WAIT_MAX));
        search.tries += 1;
        base.cx.send_all(peers, Note::WantChange(signature));
    }
}
