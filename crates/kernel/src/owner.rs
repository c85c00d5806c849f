//! Signs this member's updates (R1) and acknowledges them (R2, R17).

mod heritage;
mod hold;
mod signing;
mod takeover;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use self::heritage::Heritage;
pub use self::heritage::SlotNote;
use self::hold::Hold;
pub(crate) use self::signing::Signer;
use self::takeover::Takeover;
use crate::dating::is_timely;
use crate::lattice::{Body, Draft, Entry, Round, Seq, Version, annex_of, seq_of, slot_of, take_of};
use crate::waiting::Waiting;
use crate::{Dated, Effect, Halt, Held, Kernel, NodeId, RequestId, Roster, Snapshot, Time};

/// The owner's own update, which saves its claims again. No client has this number.
const REPEAT: RequestId = RequestId::MAX;

/// What an entry holds, and so which updates it acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Take,
    Value,
    /// It also serves [barriers](Body::barrier).
    Claims,
    /// The newest value, if one waits, with the claims. Wire version 8 has no other kind.
    Both,
}

/// An entry that this process has signed.
#[derive(Clone, Copy, Debug)]
struct Signed {
    entry: Entry,
    kind: Kind,
    /// The number of the last update that it acknowledges.
    update: u64,
    /// That of the update whose value it has. One that only sets claims supersedes none.
    value: u64,
    at: Time,
    /// How far the takeover has come once a view shows it.
    takeover: Takeover,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Owner {
    waiting: Waiting,
    /// Those of them that set a value.
    waiting_values: BTreeSet<RequestId>,
    /// Those that set claims. A [barrier](Body::barrier) sets neither.
    waiting_claims: BTreeSet<RequestId>,
    /// Those that are [sweeps](Body::sweep).
    waiting_sweeps: BTreeSet<RequestId>,
    newest: Draft,
    /// The number of the last update that was a value, and of the last that was not.
    last_value: u64,
    last_claims: u64,
    /// How many entries of claims have been shown since a value came that no entry has had. Its call may have
    /// given up, since a light site's gap can outlast any timeout.
    claims_ahead: Option<u8>,
    /// What this process signed above its last acknowledged entry, oldest first.
    uncovered: Vec<Signed>,
    signed_seq: Seq,
    signed_update: u64,
    certified_seq: Seq,
    is_held: bool,
    /// Under any roster.
    has_signed_claims: bool,
    hold: Hold,
    heritage: Heritage,
    takeover: Takeover,
    /// Its floor under the first earlier roster that gave it one, and what it signed under earlier
    /// rosters that a view may yet show.
    first_floor: Option<Round>,
    earlier: Vec<Entry>,
}

/// Whose slot an [`Owner`] serves, from which round on, and where its effects go.
pub(crate) struct Tenure<'a> {
    pub roster: &'a Roster,
    pub slot: NodeId,
    pub floor: Option<Round>,
    pub effects: &'a mut VecDeque<Effect>,
}

impl Tenure<'_> {
    /// This member's key signed an entry at `seq` that this process did not. Below the floor, an
    /// earlier process may have (R2, R11).
    pub fn halt_if_twin(&mut self, seq: Seq) {
        if is_from(self.floor, seq) {
            self.halt(seq);
        }
    }

    fn halt(&mut self, seq: Seq) {
        self.effects.push_back(Effect::Halt(Halt::Twin { slot: self.slot, seq }));
    }
}

fn is_from(floor: Option<Round>, seq: Seq) -> bool {
    floor.is_some_and(|floor| seq >= seq_of(floor))
}

impl Owner {
    /// An owner for a later roster, with the updates that wait here. `floor` is this roster's.
    pub fn take_updates(&mut self, floor: Option<Round>) -> Self {
        let mut next = std::mem::take(self);
        next.heritage.note_floor(floor);
        next.earlier.extend(next.uncovered.drain(..).map(|it| it.entry));
        next.earlier.retain(|it| it.seq > next.certified_seq);
        // R23: once it has signed a take, whoever wrote before it did is the one to stop.
        let first_floor = match next.hold.take() {
            Some(_) => next.hold.writes_from(),
            None => next.first_floor.or(floor),
        };
        let (signed_seq, signed_update, hold, takeover) = Default::default();
        Self { signed_seq, signed_update, hold, takeover, first_floor, ..next }
    }

    /// R24: takes the note that the process has found in its folder, as it starts.
    pub fn set_note(&mut self, note: Option<SlotNote>, now: Time) {
        self.heritage = Heritage::new(note, now);
    }

    /// R24: what the folder's note should be.
    pub fn note(&self) -> Option<SlotNote> {
        self.heritage.note()
    }

    /// R24: a guest learns its floor only after it has taken its first fresh view.
    pub fn note_floor(&mut self, tenure: Tenure, round: Round) {
        if self.heritage.note_floor(tenure.floor) && tenure.roster.has_takes() {
            self.drop_values();
            tenure.effects.push_back(Effect::Overtaken { round });
        }
    }

    /// Whether a second entry must follow the last, which only begins to take the slot (R23, G7).
    pub fn needs_second_entry(&self) -> bool {
        let is_barrier = self.waiting_values.is_empty() && self.waiting_claims.is_empty();
        self.uncovered.last().is_some_and(|it| it.update == 0 || is_barrier)
    }

    pub fn is_waiting(&self, request: RequestId) -> bool {
        self.waiting.contains(request)
    }

    /// Whether it has an update of its own to sign.
    pub fn repeats_claims(&self) -> bool {
        self.is_waiting(REPEAT)
    }

    /// Whether a client waits for the update with that number, or for an earlier one.
    pub fn is_awaited(&self, update: u64) -> bool {
        self.waiting.first().is_some_and(|first| first <= update)
    }

    /// The numbers and the requests of the waiting updates that an entry of this kind serves.
    fn served_by(&self, kind: Kind) -> impl Iterator<Item = (u64, RequestId)> {
        let (all, values) = (self.waiting.len(), self.waiting_values.len());
        let count = match kind {
            Kind::Take => 0,
            Kind::Value => values,
            Kind::Claims => all - values,
            Kind::Both => all,
        };
        let is_served = move |(_, request): &(u64, RequestId)| {
            kind == Kind::Both || self.waiting_values.contains(request) == (kind == Kind::Value)
        };
        self.waiting.numbered().filter(is_served).take(count)
    }

    fn is_awaiting(&self, signed: &Signed) -> bool {
        self.served_by(signed.kind).next().is_some_and(|(first, _)| first <= signed.update)
    }

    /// Its entries in `snapshot` that can acknowledge an update, oldest first. R23: none does once the
    /// process has lost the slot.
    fn shown_in(&self, snapshot: &Snapshot) -> impl Iterator<Item = Signed> {
        let view = &snapshot.view;
        let counts = move |it: &Signed| match it.kind {
            Kind::Both => it.entry.seq == view.seq(it.entry.slot),
            _ => self.hold.is_shown_in(view),
        };
        self.uncovered.iter().copied().filter(move |it| counts(it) && view.holds(&it.entry))
    }

    pub fn uncovered_entries(&self) -> Vec<Entry> {
        self.uncovered.iter().map(|it| it.entry).collect()
    }

    pub fn has_signed(&self, entry: &Entry) -> bool {
        self.uncovered.iter().any(|it| it.entry == *entry)
    }

    /// Whether `snapshot` shows an entry that has yet to be acknowledged.
    pub fn is_shown_in(&self, snapshot: &Snapshot) -> bool {
        self.shown_in(snapshot).any(|it| it.kind != Kind::Take)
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
            self.claims_ahead.get_or_insert(0);
        } else {
            self.last_claims = self.waiting.last();
            match Body::of(&value) {
                body if body.is_sweep() => self.waiting_sweeps.insert(request),
                body => body != Body::default() && self.waiting_claims.insert(request),
            };
        }
        true
    }

    pub fn cancel(&mut self, request: RequestId) {
        self.waiting.cancel(request);
        self.waiting_claims.remove(&request);
        self.waiting_sweeps.remove(&request);
        self.waiting_values.remove(&request);
        // C1: a value is signed only while a call waits for it. Afterwards, another process with this
        // key may save a newer one, which the old value must not replace.
        if self.waiting_values.is_empty() {
            self.newest.forget_value();
        }
    }

    fn drop_values(&mut self) {
        std::mem::take(&mut self.waiting_values).into_iter().for_each(|it| self.cancel(it));
    }

    /// Whether the entry would acknowledge a sweep.
    fn serves_sweep(&self, signed: &Signed) -> bool {
        let is_served = |(update, request): (u64, RequestId)| {
            update <= signed.update && self.waiting_sweeps.contains(&request)
        };
        signed.kind == Kind::Claims
            && !self.waiting_sweeps.is_empty()
            && self.served_by(Kind::Claims).any(is_served)
    }

    /// R25: the round from which polls must sweep, if `snapshot` shows the entry of a sweep that waits.
    pub fn swept_round(&self, snapshot: &Snapshot) -> Option<Round> {
        let is_shown = || self.shown_in(snapshot).any(|it| self.serves_sweep(&it));
        (!self.waiting_sweeps.is_empty() && is_shown()).then(|| snapshot.round())
    }

    /// R17: the last overdue entry that `snapshot` shows, if a client waits for it.
    pub fn unconfirmed(&self, snapshot: &Snapshot) -> Option<Seq> {
        self.shown_in(snapshot).filter(|it| self.is_awaiting(it)).last().map(|it| it.entry.seq)
    }

    /// R17: acknowledges the overdue entries up to `seq`, if `dated` shows them.
    pub fn confirm(&mut self, mut tenure: Tenure, seq: Seq, dated: &Arc<Snapshot>) {
        let asked = self.uncovered.iter().find(|it| it.entry.seq == seq).copied();
        if let Some(asked) = asked.filter(|_| dated.view.seq(tenure.slot) >= seq) {
            // The entry in its other cell is as overdue.
            let is_other = |it: &Signed| it.kind != asked.kind && it.entry.seq < seq;
            let others = Vec::from_iter(self.shown_in(dated).filter(is_other));
            for signed in others.into_iter().chain([asked]) {
                self.acknowledge(&mut tenure, signed, dated);
            }
        }
    }

    /// R2, for a view that the member had by `now`. An entry that it shows late is overdue, and waits
    /// for a scan (R17).
    pub fn take_snapshot(&mut self, mut tenure: Tenure, now: Time, snapshot: &Arc<Snapshot>) {
        let twin = self.look_for_others(&mut tenure, now, snapshot);
        self.certified_seq = self.certified_seq.max(snapshot.view.seq(tenure.slot));
        if let Some(seq) = twin {
            return tenure.halt(seq);
        }
        self.hold.note_view(&snapshot.view, snapshot.round());
        for shown in Vec::from_iter(self.shown_in(snapshot)) {
            self.takeover = self.takeover.max(shown.takeover);
            self.claims_ahead = match shown.kind {
                Kind::Claims => self.claims_ahead.map(|count| count.saturating_add(1)),
                Kind::Take => self.claims_ahead.and(Some(0)),
                Kind::Value | Kind::Both => (self.last_value > shown.value).then_some(0),
            };
            // R25: a sweep's entry is always overdue, since it needs a poll that begins after it.
            let is_due = is_timely(shown.at, now) && !self.serves_sweep(&shown);
            if is_due || !self.is_awaiting(&shown) {
                self.acknowledge(&mut tenure, shown, snapshot)
            }
        }
        // C1: a release of wire version 8 cannot follow a pointer to the annex.
        let Tenure { roster, slot, floor, .. } = tenure;
        let points = || snapshot.claims_cell(slot) != snapshot.view.newest_cell(slot);
        if !roster.has_takes() && floor.is_some() && self.waiting.is_empty() && points() {
            self.take(REPEAT, Body::barrier());
        }
    }

    /// Acts on the entries of other processes that are new in `snapshot`. Returns the seq of one that
    /// this process must stop for (R2, R23).
    fn look_for_others(
        &mut self,
        tenure: &mut Tenure,
        now: Time,
        snapshot: &Snapshot,
    ) -> Option<Seq> {
        let (Tenure { roster, slot, floor, .. }, view) = (&*tenure, &snapshot.view);
        let [value, claims, take] =
            [*slot, annex_of(*slot), take_of(*slot)].map(|cell| self.foreign_seq(cell, snapshot));
        // An own entry in one cell must not hide another's in the other.
        let written = value.max(claims);
        // A void take has the seq of the next round.
        let foreign = written.max(take.map(|seq| (seq - 1) & !1));
        let is_taking = self.hold.take().is_some();
        if let Some(Version { seq, .. }) = self.hold.lost_to(view) {
            return Some(seq);
        }
        // Once it has signed a take, the other process is the one to stop.
        let own_from = if is_taking { self.hold.writes_from() } else { *floor };
        if foreign.is_some_and(|seq| is_from(own_from, seq)) {
            return foreign;
        }
        let round = snapshot.round();
        // A voter may have learnt its floor since the last view, or reach it with this one.
        let is_new = self.heritage.note_floor(*floor)
            | self.heritage.note_view(now, view, round, *slot)
            | self.heritage.note_floor(*floor);
        let is_overtaken = is_new && self.hold.writes_from().is_none();
        let effect = match foreign {
            Some(seq) if !is_taking && is_from(self.first_floor, seq) => {
                Some(Effect::Displaced { seq, round })
            }
            _ if roster.has_takes() => is_overtaken.then_some(Effect::Overtaken { round }),
            // C8: this entry has landed late, so the claims that wait may lack one of its own.
            Some(_) if roster.is_light(*slot) && floor.is_some() => {
                self.newest.forget_claims();
                None
            }
            _ => None,
        };
        if effect.is_some() {
            self.drop_values();
            // R24: it goes on to take the slot, or each of its takes could come as late, and neither stop.
            if is_taking && self.waiting.is_empty() {
                self.take(REPEAT, Body::barrier());
            }
        }
        tenure.effects.extend(effect);
        None
    }

    /// The seq of the entry in that cell, if it is new, and this process did not sign it.
    fn foreign_seq(&self, cell: NodeId, snapshot: &Snapshot) -> Option<Seq> {
        let Version { seq, digest } = snapshot.view.version(cell);
        let entry = Entry { slot: slot_of(cell), seq, digest };
        let is_own = || self.has_signed(&entry) || self.earlier.contains(&entry);
        (seq > self.certified_seq && !is_own()).then_some(seq)
    }

    /// Acknowledges the updates of the entry `last`, if `snapshot` shows one of its kind that is no older.
    fn acknowledge(&mut self, tenure: &mut Tenure, last: Signed, snapshot: &Arc<Snapshot>) {
        let serves = |it: &Signed| it.kind == last.kind && it.entry.seq >= last.entry.seq;
        let Some(shown) = self.shown_in(snapshot).find(serves) else { return };
        let served = self.served_by(last.kind).take_while(|(update, _)| *update <= last.update);
        for (update, request) in Vec::from_iter(served) {
            let superseded = update < shown.value;
            let (seq, snapshot) = (shown.entry.seq, snapshot.clone());
            let updated = Effect::Updated { request, seq, superseded, snapshot };
            tenure.effects.extend((request != REPEAT).then_some(updated));
            self.cancel(request);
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
        self.owning(|owner, _| owner.cancel(request));
    }

    /// The length of the newest update, if a client waits for any and the snapshot does not show it.
    pub fn waiting_bytes(&self) -> Option<usize> {
        self.owner.waiting_bytes(&self.roster, self.me, self.snapshot())
    }

    /// Whether an update has come since the last was signed.
    pub fn has_unsigned_update(&self) -> bool {
        self.owner.has_unsigned_update(&self.roster, self.me, self.snapshot())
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
        self.owner.may_sign(self.floor(), self.snapshot())
    }

    /// Whether further rounds must end before it may sign: to reach its floor, or after its take (R23).
    pub fn awaits_rounds(&self) -> bool {
        self.owner.first_round(self.floor(), self.snapshot()) > Some(self.round())
    }

    /// R23: the seq of its last take under this roster.
    pub fn taken_at(&self) -> Option<Seq> {
        self.owner.hold.take().map(|it| it.seq)
    }

    /// R23: whether any entry that it signs now is a take.
    pub fn must_take(&self) -> bool {
        self.owner.must_take(&self.roster, self.snapshot())
    }

    /// R24: takes the note that the process has found in its folder, as it starts.
    pub fn set_note(&mut self, note: Option<SlotNote>, now: Time) {
        self.owner.set_note(note, now);
    }

    /// R24: what the folder's note should be.
    pub fn note(&self) -> Option<SlotNote> {
        self.owner.note()
    }

    /// Signs the newest update, if a client waits and the rules allow.
    pub fn sign_update(&mut self, now: Time) -> Option<Arc<Held>> {
        let signer = Signer { witness: &self.witness, keys: &self.keys, slot: self.me };
        self.owner.sign(now, signer, self.floor(), &self.acceptor.snapshot)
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
        let (roster, slot, floor) = (&*self.roster, self.me, self.floor());
        act(&mut self.owner, Tenure { roster, slot, floor, effects: &mut self.effects });
        self.witness.sweeps().set_own(self.owner.swept_round(&self.acceptor.snapshot));
    }
}
