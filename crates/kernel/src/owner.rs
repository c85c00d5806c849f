//! Signs this member's updates (R1) and acknowledges them (R2, R17).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::{Digest, SecretKeys, Statement};
use crate::dating::is_timely;
use crate::lattice::{
    Body, Draft, Entry, Round, Seq, SignedEntry, Version, annex_of, has_seq, seq_of,
};
use crate::waiting::Waiting;
use crate::{Dated, Effect, Halt, Held, Kernel, NodeId, RequestId, Roster, Snapshot, Time};

/// An entry that this process has signed.
#[derive(Clone, Copy, Debug)]
struct Signed {
    entry: Entry,
    /// The number of the last update that it acknowledges.
    update: u64,
    /// That of the update whose value it has. One that only sets claims supersedes none.
    value: u64,
    at: Time,
    /// What the process's hold on the slot is once a view shows it.
    hold: Hold,
}

/// G7: how far a process has come in taking its slot over from any other with the same key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Hold {
    #[default]
    None,
    /// A view has shown its entry. Another process may have signed a higher one before that view.
    Shown,
    /// A view has shown an entry that it signed after that. Whoever can sign a higher one has seen it.
    Firm,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Owner {
    waiting: Waiting,
    /// Those of them that set a value.
    waiting_values: BTreeSet<RequestId>,
    /// Those that set claims. A [barrier](Body::barrier) sets neither.
    waiting_claims: BTreeSet<RequestId>,
    newest: Draft,
    /// The number of the last update that was a value.
    last_value: u64,
    /// What this process signed above its last acknowledged entry, oldest first.
    uncovered: Vec<Signed>,
    signed_seq: Seq,
    signed_update: u64,
    certified_seq: Seq,
    is_held: bool,
    hold: Hold,
    /// Its floor under the first earlier roster that gave it one, and what it signed under earlier
    /// rosters that a view may yet show.
    first_floor: Option<Round>,
    earlier: Vec<Entry>,
}

/// Whose slot an [`Owner`] serves, from which round on, and where its effects go.
pub(crate) struct Tenure<'a> {
    pub slot: NodeId,
    pub is_light: bool,
    pub floor: Option<Round>,
    pub effects: &'a mut VecDeque<Effect>,
}

impl Tenure<'_> {
    /// This member's key signed an entry at `seq` that this process did not. Below the floor, an
    /// earlier process may have (R2, R11).
    pub fn halt_if_twin(&mut self, seq: Seq) {
        if is_from(self.floor, seq) {
            self.effects.push_back(Effect::Halt(Halt::Twin { slot: self.slot, seq }));
        }
    }
}

fn is_from(floor: Option<Round>, seq: Seq) -> bool {
    floor.is_some_and(|floor| seq >= seq_of(floor))
}

impl Owner {
    /// An owner for a later roster, with the updates that wait here. `floor` is this roster's.
    pub fn take_updates(&mut self, floor: Option<Round>) -> Self {
        let mut next = std::mem::take(self);
        next.earlier.extend(next.uncovered.drain(..).map(|it| it.entry));
        next.earlier.retain(|it| it.seq > next.certified_seq);
        let first_floor = next.first_floor.or(floor);
        Self { signed_seq: 0, signed_update: 0, hold: Hold::None, first_floor, ..next }
    }

    /// G7: whether any other process that can replace this one's entries has seen one of them.
    pub fn has_taken_over(&self) -> bool {
        self.hold == Hold::Firm
    }

    /// G7: whether the last entry acknowledges no value and no claims, so that a second is to follow.
    pub fn needs_second_entry(&self) -> bool {
        let is_barrier = self.waiting_values.is_empty() && self.waiting_claims.is_empty();
        self.uncovered.last().is_some_and(|it| it.update == 0 || is_barrier)
    }

    /// The number of the last update that it has taken.
    pub fn last_update(&self) -> u64 {
        self.waiting.last()
    }

    /// Whether a client waits for the update with that number, or for an earlier one.
    pub fn is_awaited(&self, update: u64) -> bool {
        self.waiting.first().is_some_and(|first| first <= update)
    }

    fn shown_in(&self, snapshot: &Snapshot) -> Option<Signed> {
        let is_newest = |entry: &Entry| entry.seq == snapshot.view.seq(entry.slot);
        self.uncovered
            .iter()
            .find(|it| is_newest(&it.entry) && snapshot.view.holds(&it.entry))
            .copied()
    }

    pub fn uncovered_entries(&self) -> Vec<Entry> {
        self.uncovered.iter().map(|it| it.entry).collect()
    }

    pub fn has_signed(&self, entry: &Entry) -> bool {
        self.uncovered.iter().any(|it| it.entry == *entry)
    }

    /// Whether `snapshot` shows an entry that has yet to be acknowledged.
    pub fn is_shown_in(&self, snapshot: &Snapshot) -> bool {
        self.shown_in(snapshot).is_some()
    }

    /// Refuses an update that no entry could hold. That has no effect, and is never acknowledged.
    pub fn take(&mut self, request: RequestId, value: Bytes) -> bool {
        if !Draft::can_take(&value) {
            return false;
        }
        self.waiting.push(request);
        if self.newest.take(value.clone()) {
            self.last_value = self.waiting.last();
            self.waiting_values.insert(request);
        } else if Body::of(&value) != Body::default() {
            self.waiting_claims.insert(request);
        }
        true
    }

    pub fn cancel(&mut self, request: RequestId) {
        self.waiting.cancel(request);
        self.note_ended(request);
    }

    /// C1: a value is signed only while a call waits for it. Afterwards, another process with this key
    /// may save a newer one, which the old value must not replace.
    fn note_ended(&mut self, request: RequestId) {
        self.waiting_claims.remove(&request);
        self.waiting_values.remove(&request);
        if self.waiting_values.is_empty() {
            self.newest.forget_value();
        }
    }

    /// R1, R11: one entry a round, from the floor on, while the roster has seqs.
    fn may_sign(&self, floor: Option<Round>, round: Round) -> bool {
        floor.is_some_and(|floor| round >= floor)
            && seq_of(round) > self.signed_seq
            && !self.is_held
            && has_seq(round)
    }

    /// G5: whether `roster` allows what it would sign after `snapshot`.
    pub fn fits(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> bool {
        let (seq, shown) = snapshot.newest(slot);
        roster.allows(slot, &self.newest.body(roster, slot, seq, shown))
    }

    /// Signs the newest update in the round after `snapshot`, if a client waits and the rules allow.
    pub fn sign(
        &mut self,
        now: Time,
        (roster, keys, slot): (&Roster, &SecretKeys, NodeId),
        floor: Option<Round>,
        snapshot: &Snapshot,
    ) -> Option<Arc<Held>> {
        let round = snapshot.round() + 1;
        if !self.may_sign(floor, round) || self.waiting.is_empty() {
            return None;
        }
        let (seq, shown) = snapshot.newest(slot);
        let (value, update) = (self.newest.body(roster, slot, seq, shown), self.waiting.last());
        let entry = Entry { slot, seq: seq_of(round), digest: Digest::of(&value) };
        let signature = keys.sign(Statement::Entry(&entry).topic(roster));
        (self.signed_seq, self.signed_update) = (entry.seq, update);
        let hold = if self.hold == Hold::None { Hold::Shown } else { Hold::Firm };
        // G7: another copy of a light site could still erase these claims, so nothing may be granted yet.
        let sets_claims = || !self.waiting_claims.is_empty();
        let is_unsafe = hold < Hold::Firm && roster.limits(slot).is_some() && sets_claims();
        let update = if is_unsafe { 0 } else { update };
        self.uncovered.push(Signed { entry, update, value: self.last_value, at: now, hold });
        Some(Held::own(roster, SignedEntry { entry, signature }, value))
    }

    /// R17: the overdue entry that `snapshot` shows, if a client waits for it.
    pub fn unconfirmed(&self, snapshot: &Snapshot) -> Option<Seq> {
        let Signed { entry, update, .. } = self.shown_in(snapshot)?;
        self.is_awaited(update).then_some(entry.seq)
    }

    /// R17: acknowledges the overdue entry at `seq`, if `dated` shows it.
    pub fn confirm(&mut self, tenure: Tenure, seq: Seq, dated: &Arc<Snapshot>) {
        let asked = self.uncovered.iter().find(|it| it.entry.seq == seq).copied();
        if let Some(asked) = asked.filter(|_| dated.view.seq(tenure.slot) >= seq) {
            self.acknowledge(tenure, asked, dated);
        }
    }

    /// R2, for a view that the member had by `now`. An entry that it shows late is overdue, and waits
    /// for a scan (R17).
    pub fn take_snapshot(&mut self, mut tenure: Tenure, now: Time, snapshot: &Arc<Snapshot>) {
        let foreign = self.foreign_seq(tenure.slot, snapshot);
        self.certified_seq = self.certified_seq.max(snapshot.view.seq(tenure.slot));
        match foreign {
            Some(seq) if is_from(tenure.floor, seq) => return tenure.halt_if_twin(seq),
            Some(seq) if is_from(self.first_floor, seq) => {
                std::mem::take(&mut self.waiting_values).into_iter().for_each(|it| self.cancel(it));
                tenure.effects.push_back(Effect::Displaced { seq, round: snapshot.round() });
            }
            // C8: this entry has landed late, so the claims that wait may lack one of its own.
            Some(_) if tenure.is_light && tenure.floor.is_some() => self.newest.forget_claims(),
            _ => {}
        }
        let Some(shown) = self.shown_in(snapshot) else { return };
        self.hold = self.hold.max(shown.hold);
        if is_timely(shown.at, now) || self.unconfirmed(snapshot).is_none() {
            self.acknowledge(tenure, shown, snapshot)
        }
    }

    /// The seq of a new entry in the slot or its annex that this process did not sign. An own entry in
    /// one of the two must not hide another's in the other.
    fn foreign_seq(&self, slot: NodeId, snapshot: &Snapshot) -> Option<Seq> {
        let foreign = |cell| {
            let Version { seq, digest } = snapshot.view.version(cell);
            let entry = Entry { slot, seq, digest };
            let is_own = self.has_signed(&entry) || self.earlier.contains(&entry);
            (seq > self.certified_seq && !is_own).then_some(seq)
        };
        let is_new = snapshot.view.seq(slot) > self.certified_seq;
        is_new.then(|| foreign(slot).max(foreign(annex_of(slot))))?
    }

    /// Acknowledges the updates up to that of this entry, if `snapshot` shows an own entry that is no older.
    fn acknowledge(&mut self, tenure: Tenure, last: Signed, snapshot: &Arc<Snapshot>) {
        let Some(shown) = self.shown_in(snapshot) else { return };
        for (update, request) in self.waiting.take_up_to(last.update) {
            let (seq, superseded, snapshot) =
                (shown.entry.seq, update < shown.value, snapshot.clone());
            tenure.effects.push_back(Effect::Updated { request, seq, superseded, snapshot });
            self.note_ended(request);
        }
        self.certified_seq = self.certified_seq.max(last.entry.seq);
        self.uncovered.retain(|it| it.entry.seq > last.entry.seq);
    }
}

impl Kernel {
    /// One that is [too long](Draft::can_take) has no effect, and gets no answer.
    pub fn handle_update(&mut self, request: RequestId, value: Bytes) {
        self.owner.take(request, value);
    }

    /// Forgets an update whose client gave up. It may still take effect.
    pub fn cancel_update(&mut self, request: RequestId) {
        self.owner.cancel(request);
    }

    /// The length of the newest update, if a client waits for any and the snapshot does not show it.
    pub fn waiting_bytes(&self) -> Option<usize> {
        let (waiting, shown) = (&self.owner.waiting, self.owner.shown_in(self.snapshot()));
        let is_shown = shown.is_some_and(|it| it.update == waiting.last());
        let bytes = || self.owner.newest.bytes(self.snapshot().newest(self.me).1);
        (!waiting.is_empty() && !is_shown).then(bytes)
    }

    /// Whether an update has come since the last was signed.
    pub fn has_unsigned_update(&self) -> bool {
        self.owner.waiting.last() > self.owner.signed_update
    }

    /// How many of this process's entries the snapshot does not cover.
    pub fn uncovered(&self) -> usize {
        let certified = self.snapshot().view.seq(self.me);
        self.owner.uncovered.iter().filter(|it| it.entry.seq > certified).count()
    }

    /// While this is set, updates wait and nothing is signed, as in a process that may be a twin.
    pub fn hold_updates(&mut self, are_held: bool) {
        self.owner.is_held = are_held;
    }

    pub fn may_sign(&self) -> bool {
        self.owner.may_sign(self.floor(), self.round())
    }

    /// Signs the newest update, if a client waits and the rules allow.
    pub fn sign_update(&mut self, now: Time) -> Option<Arc<Held>> {
        let (signer, floor) = ((&*self.roster, &self.keys, self.me), self.floor());
        self.owner.sign(now, signer, floor, &self.acceptor.snapshot)
    }

    /// The seq of the last entry that this process signed.
    pub fn signed_seq(&self) -> Seq {
        self.owner.signed_seq
    }

    /// R17: the overdue entry that the snapshot shows, if a client waits for it.
    pub fn unconfirmed(&self) -> Option<Seq> {
        self.owner.unconfirmed(self.snapshot())
    }

    /// R17: acknowledges the overdue entry at `seq`, if `dated` shows it.
    pub fn confirm(&mut self, seq: Seq, Dated(dated): &Dated) {
        self.owning(|owner, tenure| owner.confirm(tenure, seq, dated));
    }

    /// R2, for a new snapshot.
    pub(crate) fn acknowledge_updates(&mut self, now: Time) {
        let snapshot = self.snapshot().clone();
        self.owning(|owner, tenure| owner.take_snapshot(tenure, now, &snapshot));
    }

    /// This member's key signed an entry at `seq` that this process did not.
    pub fn halt_if_twin(&mut self, seq: Seq) {
        self.owning(|_, mut tenure| tenure.halt_if_twin(seq));
    }

    fn owning(&mut self, act: impl FnOnce(&mut Owner, Tenure)) {
        let tenure = Tenure {
            slot: self.me,
            is_light: false,
            floor: self.floor(),
            effects: &mut self.effects,
        };
        act(&mut self.owner, tenure);
    }
}
