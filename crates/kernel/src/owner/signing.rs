//! Chooses what an owner's next entry holds, and signs it (R1, R23, C1).

use std::sync::Arc;

use bytes::Bytes;

use super::{Kind, Owner, Signed, Takeover};
use crate::crypto::{Digest, SecretKeys, Statement};
use crate::lattice::{Body, Entry, LIVE_ROUNDS, Round, SignedEntry, has_seq, is_annex, seq_of};
use crate::{Held, NodeId, Roster, Snapshot, Time, Witness};

pub(crate) struct Signer<'a> {
    pub witness: &'a Witness,
    pub keys: &'a SecretKeys,
    pub slot: NodeId,
}

impl Owner {
    /// The first round in which it may sign: its floor (R11), or that in which its take has settled.
    pub(super) fn first_round(&self, floor: Option<Round>, snapshot: &Snapshot) -> Option<Round> {
        // R25: a sweep also waits until a seal from before the take can be live only by a renewal.
        let is_free = self.waiting_sweeps.is_empty() && !self.may_hide_claims(snapshot);
        let wait = if is_free { 0 } else { LIVE_ROUNDS };
        floor.map(|floor| self.hold.first_round(&snapshot.view).map_or(floor, |it| it + wait))
    }

    /// R25: whether its first claims wait, and could hide a give-back or a mark that the last holder has signed.
    /// A slot that shows no claims has had neither.
    fn may_hide_claims(&self, snapshot: &Snapshot) -> bool {
        let has_claims = |take: &Entry| !Body::of(snapshot.claims(take.slot).1).claims.is_empty();
        !self.has_signed_claims
            && self.waiting.len() > self.waiting_values.len()
            && self.hold.take().is_some_and(has_claims)
    }

    /// R1: one entry a round, while the roster has seqs.
    pub(super) fn may_sign(&self, floor: Option<Round>, snapshot: &Snapshot) -> bool {
        let round = snapshot.round() + 1;
        self.first_round(floor, snapshot).is_some_and(|first| round >= first)
            && seq_of(round) > self.signed_seq
            && !self.is_held
            && has_seq(round)
    }

    fn claims<'a>(&'a self, roster: &Roster, slot: NodeId, snapshot: &'a Snapshot) -> Body<'a> {
        let (seq, shown) = snapshot.claims(slot);
        self.newest.claims(roster, slot, seq, shown)
    }

    /// The number of the last update that an entry of this kind would serve.
    fn last_for(&self, kind: Kind) -> u64 {
        match kind {
            Kind::Take => 0,
            Kind::Value => self.last_value,
            Kind::Claims => self.last_claims,
            Kind::Both => self.waiting.last(),
        }
    }

    /// Whether an update waits for an entry of this kind, and `snapshot` has none that serves it.
    fn lacks(&self, kind: Kind, snapshot: &Snapshot) -> bool {
        let is_last = |it: Signed| it.kind == kind && it.update == self.last_for(kind);
        self.served_by(kind).next().is_some() && !self.shown_in(snapshot).any(is_last)
    }

    /// Whether the site has claims, in `snapshot` or on their way there.
    fn has_claims(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> bool {
        !self.claims(roster, slot, snapshot).claims.is_empty()
            || !Body::of(snapshot.claims(slot).1).claims.is_empty()
    }

    /// What it writes next, once it holds the slot. A cut has one entry of a slot, so claims and values
    /// take turns.
    fn next_write(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> Option<Kind> {
        if !roster.has_takes() {
            return (!self.waiting.is_empty()).then_some(Kind::Both);
        }
        let [value, claims] = [Kind::Value, Kind::Claims].map(|it| self.lacks(it, snapshot));
        // A grant takes two, and a value between them would cost a light site two more gaps.
        let marks = u8::from(roster.is_light(slot));
        let has_waited = self.claims_ahead > Some(marks);
        let is_values_turn = value && (has_waited || !claims);
        // C1: a value has no claims, so it must wait until the annex has any that the slot holds.
        let are_apart =
            || is_annex(snapshot.claims_cell(slot)) || !self.has_claims(roster, slot, snapshot);
        match is_values_turn && are_apart() {
            true => Some(Kind::Value),
            false => (value || claims).then_some(Kind::Claims),
        }
    }

    pub(super) fn must_take(&self, roster: &Roster, snapshot: &Snapshot) -> bool {
        roster.has_takes() && self.hold.first_round(&snapshot.view).is_none()
    }

    fn next_kind(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> Option<Kind> {
        let must_take = self.must_take(roster, snapshot);
        self.next_write(roster, slot, snapshot).map(|it| if must_take { Kind::Take } else { it })
    }

    fn body(
        &self,
        kind: Kind,
        roster: &Roster,
        slot: NodeId,
        snapshot: &Snapshot,
    ) -> Option<Bytes> {
        match kind {
            Kind::Take => None,
            Kind::Value if self.has_claims(roster, slot, snapshot) => {
                Some(self.newest.with_pointer())
            }
            Kind::Value => Some(self.newest.with(Body::default())),
            Kind::Claims => Some(self.claims(roster, slot, snapshot).encode()),
            Kind::Both => Some(self.newest.with(self.claims(roster, slot, snapshot))),
        }
    }

    /// G5: whether `roster` allows what it would write after `snapshot`.
    pub fn fits(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> bool {
        let kind = self.next_write(roster, slot, snapshot);
        let body = kind.and_then(|kind| self.body(kind, roster, slot, snapshot));
        body.is_none_or(|body| roster.allows(slot, seq_of(snapshot.round() + 1), &body))
    }

    /// About how long its next write is, if a client waits for an update that `snapshot` does not show.
    pub(super) fn waiting_bytes(
        &self,
        roster: &Roster,
        slot: NodeId,
        snapshot: &Snapshot,
    ) -> Option<usize> {
        let claims = || self.claims(roster, slot, snapshot).claims.len();
        match self.next_write(roster, slot, snapshot)? {
            Kind::Take | Kind::Claims => Some(claims()),
            Kind::Value => Some(self.newest.value_bytes()),
            Kind::Both => {
                self.lacks(Kind::Both, snapshot).then(|| self.newest.value_bytes() + claims())
            }
        }
    }

    /// Whether its next entry would do more than the last.
    pub fn has_unsigned_update(&self, roster: &Roster, slot: NodeId, snapshot: &Snapshot) -> bool {
        let is_signed = |kind| {
            self.uncovered
                .last()
                .is_some_and(|it| (it.kind, it.update) == (kind, self.last_for(kind)))
        };
        match roster.has_takes() {
            true => self.next_kind(roster, slot, snapshot).is_some_and(|kind| !is_signed(kind)),
            false => self.waiting.last() > self.signed_update,
        }
    }

    /// Signs the next entry in the round after `snapshot`, if a client waits and the rules allow.
    pub fn sign(
        &mut self,
        now: Time,
        Signer { witness, keys, slot }: Signer,
        floor: Option<Round>,
        snapshot: &Snapshot,
    ) -> Option<Arc<Held>> {
        let roster = &**witness.roster();
        let kind =
            self.next_kind(roster, slot, snapshot).filter(|_| self.may_sign(floor, snapshot))?;
        let seq = seq_of(snapshot.round() + 1);
        let (seq, value) = match kind {
            Kind::Take => (seq + 1, Body::take(witness.life())),
            _ => (seq, self.body(kind, roster, slot, snapshot)?),
        };
        let entry = Entry { slot, seq, digest: Digest::of(&value) };
        let signature = keys.sign(Statement::Entry(&entry).topic(roster));
        let (update, takeover) = (self.last_for(kind), self.takeover.next());
        (self.signed_seq, self.signed_update) = (seq, update);
        if kind != Kind::Both {
            self.hold.note_signed(entry);
        }
        match kind {
            Kind::Take => self.heritage.note_own_take(entry),
            Kind::Value | Kind::Both => self.heritage.note_value(seq),
            Kind::Claims => self.has_signed_claims = true,
        }
        // G7: another copy of a light site could still erase these claims, so nothing may be granted yet.
        let is_unsafe = kind == Kind::Both
            && takeover < Takeover::Firm
            && roster.is_light(slot)
            && !self.waiting_claims.is_empty();
        let update = if is_unsafe { 0 } else { update };
        let superseding = if kind == Kind::Claims { 0 } else { self.last_value };
        self.uncovered.push(Signed { entry, kind, update, value: superseding, at: now, takeover });
        Some(Held::own(roster, SignedEntry { entry, signature }, value))
    }
}
