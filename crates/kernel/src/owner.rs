//! Signs this member's updates (R1) and acknowledges them (R2, R17).

use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::{Digest, Statement};
use crate::dating::is_timely;
use crate::lattice::{Body, Draft, Entry, Seq, SignedEntry, has_seq, seq_of};
use crate::waiting::Waiting;
use crate::{Dated, Effect, Halt, Held, Kernel, RequestId, Snapshot, Time, VALUE_BYTES_MAX};

/// An entry that this process has signed.
#[derive(Clone, Copy, Debug)]
struct Signed {
    entry: Entry,
    /// The number of its update.
    update: u64,
    /// That of the update whose value it has. One that only sets claims supersedes none.
    value: u64,
    at: Time,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Owner {
    waiting: Waiting,
    newest: Draft,
    /// The number of the last update that was a value.
    last_value: u64,
    /// What this process signed above its last acknowledged entry, oldest first.
    uncovered: Vec<Signed>,
    signed_seq: Seq,
    signed_update: u64,
    certified_seq: Seq,
    is_held: bool,
}

impl Owner {
    /// An owner for a later roster, with the updates that wait here.
    pub fn take_updates(&mut self) -> Self {
        let Self { waiting, newest, last_value, is_held, .. } = std::mem::take(self);
        Self { waiting, newest, last_value, is_held, ..Self::default() }
    }

    fn shown_in(&self, snapshot: &Snapshot) -> Option<Signed> {
        self.uncovered.iter().find(|it| snapshot.view.holds(&it.entry)).copied()
    }

    pub fn uncovered_entries(&self) -> Vec<Entry> {
        self.uncovered.iter().map(|it| it.entry).collect()
    }

    pub fn has_signed(&self, entry: &Entry) -> bool {
        self.uncovered.iter().any(|it| it.entry == *entry)
    }
}

impl Kernel {
    pub fn handle_update(&mut self, request: RequestId, value: Bytes) {
        assert!(Body::fits(&value, VALUE_BYTES_MAX), "the driver refuses oversized values");
        self.owner.waiting.push(request);
        if self.owner.newest.take(value) {
            self.owner.last_value = self.owner.waiting.last();
        }
    }

    /// Forgets an update whose client gave up. It may still take effect.
    pub fn cancel_update(&mut self, request: RequestId) {
        self.owner.waiting.cancel(request);
    }

    /// The length of the newest update, if a client waits for any and the snapshot does not show it.
    pub fn waiting_bytes(&self) -> Option<usize> {
        let (waiting, shown) = (&self.owner.waiting, self.owner.shown_in(self.snapshot()));
        let is_shown = shown.is_some_and(|it| it.update == waiting.last());
        let bytes = || self.owner.newest.bytes(self.snapshot().body(self.me));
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

    /// R1, R11: one entry a round, from the floor on, while the roster has seqs.
    pub fn may_sign(&self) -> bool {
        self.floor().is_some_and(|floor| self.round() >= floor)
            && seq_of(self.round()) > self.owner.signed_seq
            && !self.owner.is_held
            && has_seq(self.round())
    }

    /// Signs the newest update, if a client waits and the rules allow.
    pub fn sign_update(&mut self, now: Time) -> Option<Arc<Held>> {
        if !self.may_sign() || self.owner.waiting.is_empty() {
            return None;
        }
        let (seq, shown) = (self.snapshot().view.seq(self.me), self.snapshot().body(self.me));
        let value = self.owner.newest.body(&self.roster, self.me, seq, shown);
        let update = self.owner.waiting.last();
        let entry = Entry { slot: self.me, seq: seq_of(self.round()), digest: Digest::of(&value) };
        let signature = self.keys.sign(Statement::Entry(&entry).topic(&self.roster));
        self.owner.uncovered.push(Signed { entry, update, value: self.owner.last_value, at: now });
        (self.owner.signed_seq, self.owner.signed_update) = (entry.seq, update);
        Some(Held::own(&self.roster, SignedEntry { entry, signature }, value))
    }

    /// The seq of the last entry that this process signed.
    pub fn signed_seq(&self) -> Seq {
        self.owner.signed_seq
    }

    /// R17: the overdue entry that the snapshot shows, if a client waits for it.
    pub fn unconfirmed(&self) -> Option<Seq> {
        let Signed { entry, update, .. } = self.owner.shown_in(self.snapshot())?;
        self.owner.waiting.first().is_some_and(|it| it <= update).then_some(entry.seq)
    }

    /// R17: acknowledges the overdue entry at `seq`, if `dated` shows it.
    pub fn confirm(&mut self, seq: Seq, Dated(dated): &Dated) {
        let asked = self.owner.uncovered.iter().find(|it| it.entry.seq == seq).copied();
        asked.filter(|_| dated.view.seq(self.me) >= seq).inspect(|it| self.acknowledge(*it, dated));
    }

    /// R2, for a new snapshot. An entry that it shows late is overdue, and waits for a scan (R17).
    pub(crate) fn acknowledge_updates(&mut self, now: Time) {
        let (snapshot, owner) = (self.snapshot().clone(), &mut self.owner);
        let seq = snapshot.view.seq(self.me);
        let is_new = seq > owner.certified_seq;
        owner.certified_seq = owner.certified_seq.max(seq);
        match owner.shown_in(&snapshot) {
            Some(shown) if is_timely(shown.at, now) || self.unconfirmed().is_none() => {
                self.acknowledge(shown, &snapshot)
            }
            None if is_new => self.halt_if_twin(seq),
            _ => {}
        }
    }

    /// Acknowledges the updates up to that of this entry, if `snapshot` shows an own entry that is no older.
    fn acknowledge(&mut self, last: Signed, snapshot: &Arc<Snapshot>) {
        let Some(shown) = self.owner.shown_in(snapshot) else { return };
        for (update, request) in self.owner.waiting.take_up_to(last.update) {
            let (seq, superseded, snapshot) =
                (shown.entry.seq, update < shown.value, snapshot.clone());
            self.effects.push_back(Effect::Updated { request, seq, superseded, snapshot });
        }
        self.owner.uncovered.retain(|it| it.entry.seq > last.entry.seq);
    }

    /// This member's key signed an entry at `seq` that this process did not. Below the floor, an
    /// earlier process may have (R2, R11).
    pub fn halt_if_twin(&mut self, seq: Seq) {
        if self.floor().is_some_and(|floor| seq >= seq_of(floor)) {
            self.effects.push_back(Effect::Halt(Halt::Twin { slot: self.me, seq }));
        }
    }
}
