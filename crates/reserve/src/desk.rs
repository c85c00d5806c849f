//! One site's calls: what to save, and when to grant or refuse.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Body, Round};
use stillframe_kernel::roster::pools::Pool;

use crate::claims::{Claim, Claims, Stage};
use crate::queue::{Plan, STALE_ROUNDS, age};
use crate::room::Room;
use crate::shelf::Shelf;
use crate::{Basis, CallId, Haste, Name, Outcome, Period, Refusal, Request, Seen, Tally};

/// Numbers a desk's writes, from 1.
pub type Edition = u64;

/// A desk that has forgotten one of its writes takes it for another process's, which is safe.
const TRACES_MAX: usize = 1024;

/// Claims that name this in place of a roster are never signed.
const NO_ROSTER: u32 = u32::MAX;

/// The calls that wait for one claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Case {
    calls: Vec<(CallId, Request)>,
    /// Every write from this one on has the claim as it is now.
    from: Edition,
    haste: Haste,
}

/// A call that has had no effect yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Arrival {
    call: CallId,
    name: Name,
    request: Request,
    haste: Haste,
}

/// The only writer of one slot's claims, for the life of one process.
///
/// Give it events, call [`Desk::advance`] with the highest view at hand, and then drain
/// [`Desk::poll_answer`] and [`Desk::poll_write`]. The caller is trusted to pass writes to the node in
/// order, and never to give a view below one that has acknowledged a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Desk {
    me: NodeId,
    claims: Claims,
    shelf: Shelf,
    /// Its slot was void or garbled, so it cannot know what it has been granted.
    is_lost: bool,
    /// Its claims cannot be made to fit their room, so it writes nothing.
    is_overfull: bool,
    /// The number of the roster under which it last read its slot. No other signs its writes (C1).
    roster: u32,
    /// A later roster that it has seen, and the first write since then.
    crossing: Option<(u32, Edition)>,
    /// What its slot may show, if no other process has written there.
    traces: Vec<(Edition, Digest)>,
    arrivals: VecDeque<Arrival>,
    cases: BTreeMap<Name, Case>,
    written: Edition,
    saved: Edition,
    is_changed: bool,
    answers: VecDeque<(CallId, Outcome)>,
}

impl Desk {
    /// `fresh` is a scan that began after the process did.
    pub fn open(me: NodeId, fresh: &Seen) -> Self {
        let mut desk = Self { me, ..Self::default() };
        desk.read_slot(fresh);
        // R23: another process may add claims until this one holds the slot. So it reads the slot again
        // once a write has been acknowledged, as under a new roster.
        if fresh.roster.has_takes() {
            desk.roster = NO_ROSTER;
        }
        desk
    }

    /// Reads its slot under the roster of `fresh`.
    fn read_slot(&mut self, fresh: &Seen) {
        self.take_over(fresh);
        self.roster = fresh.roster.number();
        self.traces = Vec::from_iter(fresh.claims(self.me).map(|it| (self.written, it.digest())));
        self.cases.values_mut().for_each(|case| case.from = self.written + 1);
    }

    /// Takes over the slot's claims, unless they are its own. Its calls then begin again.
    fn take_over(&mut self, seen: &Seen) {
        let shown = seen.claims(self.me);
        let digest = shown.map(Claims::digest);
        if self.traces.iter().any(|(_, own)| Some(*own) == digest) {
            return;
        }
        (self.is_lost, self.shelf) = (shown.is_none(), Shelf::default());
        self.claims = shown.cloned().map(Claims::inherited).unwrap_or_default();
        // Only a thief lists a pool that the site has never been in, and nobody counts that.
        let pools = BTreeSet::from_iter(seen.roster.pools().of(self.me).map(|it| it.number));
        self.claims.0.retain(|pool, book| pools.contains(pool) || book.of_earlier_key == 0);
        for (name, Case { calls, haste, .. }) in std::mem::take(&mut self.cases) {
            for (call, request) in calls.into_iter().rev() {
                self.arrivals.push_front(Arrival { call, name, request, haste });
            }
        }
        // A write of its own that is still under way lacks what it has just read.
        self.is_changed = self.saved < self.written;
        self.traces.retain(|(edition, _)| *edition > self.saved);
        self.traces.extend(digest.map(|it| (self.saved, it)));
    }

    /// Whether it has read its slot under the roster of `seen`. The acknowledgment of a write that it
    /// made after seeing that roster is a fresh view.
    fn cross_to(&mut self, seen: &Seen) -> bool {
        let number = seen.roster.number();
        match self.crossing.filter(|(to, _)| *to == number) {
            _ if number == self.roster => {
                self.traces.retain(|(it, _)| *it >= self.saved);
                // C1: another process's write can land at any time.
                if seen.claims(self.me).is_some() {
                    self.take_over(seen);
                }
            }
            None => (self.crossing, self.is_changed) = (Some((number, self.written + 1)), true),
            Some((_, edition)) if edition <= self.saved => {
                self.read_slot(seen);
                (self.crossing, self.is_changed) = (None, !self.is_lost);
            }
            Some(_) => {}
        }
        number == self.roster
    }

    /// The site must be in the pool, by the newest roster that the node knows.
    pub fn handle_call(&mut self, call: CallId, name: Name, request: Request) {
        self.arrivals.push_back(Arrival { call, name, request, haste: Haste::Patient });
    }

    pub fn hurry(&mut self, name: Name, haste: Haste) {
        self.cases.entry(name).and_modify(|case| case.haste = haste.max(case.haste));
        let waiting = self.arrivals.iter_mut().filter(|it| it.name == name);
        waiting.for_each(|it| it.haste = haste.max(it.haste));
    }

    /// The caller has gone. An undecided claim that nobody else waits for is withdrawn.
    pub fn cancel(&mut self, call: CallId, name: Name) {
        self.arrivals.retain(|it| it.call != call);
        let Some(case) = self.cases.get_mut(&name) else { return };
        case.calls.retain(|(it, _)| *it != call);
        if case.calls.is_empty() {
            self.close(name, Outcome::Refused(Refusal::Contested));
        }
    }

    /// The node has acknowledged that write.
    pub fn handle_saved(&mut self, edition: Edition) {
        self.saved = self.saved.max(edition);
    }

    /// Asks for a write if calls wait for nothing but a newer view, which an idle fleet never makes.
    pub fn nudge(&mut self) {
        let is_idle = self.cases.is_empty() && self.arrivals.is_empty();
        self.is_changed |= !is_idle && self.saved == self.written;
    }

    /// Asks for a write in any case, and returns its number.
    pub fn write_again(&mut self) -> Edition {
        self.is_changed = true;
        self.written + 1
    }

    /// An update for the node.
    pub fn poll_write(&mut self) -> Option<(Edition, Bytes)> {
        (std::mem::take(&mut self.is_changed) && !self.is_overfull).then(|| {
            self.written += 1;
            let claims = self.claims.encode();
            self.traces.truncate(TRACES_MAX - 1);
            self.traces.push((self.written, Digest::plain(&claims)));
            (self.written, Body::setting_claims(self.roster, &claims))
        })
    }

    pub fn poll_answer(&mut self) -> Option<(CallId, Outcome)> {
        self.answers.pop_front()
    }

    pub fn advance(&mut self, seen: &Seen) {
        let has_read = self.cross_to(seen);
        // C6: a thief may have left too much, or the site may have had more room as a voter. All that
        // follows keeps claims within their room if they are now.
        let room = Room { bytes: seen.roster.claims_bytes(self.me), is_awaited: &|_| false };
        if self.is_changed || !self.arrivals.is_empty() {
            self.is_overfull = !room.squeeze(&mut self.claims);
        }
        if self.is_overfull {
            self.answers.extend(self.arrivals.drain(..).map(|it| (it.call, Outcome::Full)));
        }
        if !has_read {
            return;
        }
        let saved = self.cases.iter().filter(|(_, case)| case.from <= self.saved);
        let saved = Vec::from_iter(saved.map(|(name, _)| *name));
        by_period(seen, &saved, |pool, names| self.decide(seen, pool, names));
        self.is_changed |= self.shelf.put_back(&mut self.claims, &room, self.cases.is_empty());

        let (mut new, mut full, mut waiting) = (BTreeSet::new(), BTreeSet::new(), VecDeque::new());
        for arrival @ Arrival { call, name, haste, .. } in std::mem::take(&mut self.arrivals) {
            let is_new = self.claims.find(name).is_none();
            // The site has only just joined the pool, and its next acknowledgment will show that.
            let is_early = !self.is_lost
                && !seen.roster.pools().of(self.me).any(|pool| pool.number == name.pool);
            let lacks_room =
                self.shelf.has(name) || is_new && full.contains(&(name.pool, name.period));
            if is_early || lacks_room && haste < Haste::Out {
                waiting.push_back(arrival);
                continue;
            }
            match self.admit(arrival, seen) {
                // The calls before it may make room.
                Err(Outcome::Full) if !self.cases.is_empty() && haste < Haste::Out => {
                    full.insert((name.pool, name.period));
                    waiting.push_back(arrival);
                }
                Err(outcome) => self.answers.push_back((call, outcome)),
                Ok(()) => new.extend(is_new.then_some(name)),
            }
        }
        self.arrivals = waiting;
        by_period(seen, &Vec::from_iter(new), |pool, names| {
            let plan = self.plan(seen, pool, names[0].period);
            names
                .iter()
                .for_each(|name| self.step(*name, plan.ahead.contains(&name.tag), seen.round));
        });
    }

    /// An error is the call's answer, and has had no effect.
    fn admit(&mut self, arrival: Arrival, seen: &Seen) -> Result<(), Outcome> {
        let Arrival { call, name, request, haste } = arrival;
        if self.is_lost {
            return Err(Outcome::Refused(Refusal::Lying));
        }
        if self.claims.has_dropped(name.pool, name.period) {
            return Err(Outcome::Refused(Refusal::Dropped));
        }
        let mut is_lowered = false;
        match (request, self.claims.find(name)) {
            (Request::Reserve { amount, .. }, Some(claim)) => {
                if claim.amount != amount && claim.stage != Stage::GivenBack {
                    return Err(Outcome::OtherAmount(claim.amount));
                }
                claim.is_repeatable = true;
                self.claims.own_page(name);
            }
            (Request::Reserve { amount, is_repeatable }, None) => {
                let claim = Claim {
                    tag: name.tag,
                    amount,
                    stage: Stage::Waiting(seen.round),
                    is_repeatable,
                };
                self.claims = self.claims_with(name, claim, seen).ok_or(Outcome::Full)?;
            }
            (Request::GiveBack { keep }, Some(claim)) => {
                is_lowered = keep < claim.amount || claim.since().is_some();
                if is_lowered {
                    claim.amount = if claim.since().is_some() { 0 } else { keep };
                    claim.stage = Stage::GivenBack;
                }
            }
            (Request::GiveBack { .. }, None) => return Err(Outcome::Unknown),
        }
        let case = self.cases.entry(name).or_default();
        case.calls.push((call, request));
        case.haste = haste.max(case.haste);
        // A stream of repeats must not keep the first call from its answer.
        if case.from == 0 || is_lowered {
            (case.from, self.is_changed) = (self.written + 1, true);
        }
        Ok(())
    }

    /// C6: its claims and a new one, if there is room for that.
    fn claims_with(&mut self, name: Name, claim: Claim, seen: &Seen) -> Option<Claims> {
        let is_awaited = &|name| self.cases.contains_key(&name);
        let room = Room { bytes: seen.roster.claims_bytes(self.me), is_awaited };
        if let Some(more) = room.with(&self.claims, name, claim) {
            return Some(more);
        }
        // Periods are set aside only for a claim that the pool has room for.
        (!room.has_spare(&self.claims)).then_some(())?;
        let pool = seen.roster.pools().all().get(usize::from(name.pool))?;
        let plan = self.plan(seen, pool, name.period);
        (plan.own_room.min(plan.pool_room) >= Some(claim.amount)).then_some(())?;
        let more = room.with(&room.spared(&self.claims, name)?, name, claim)?;
        self.shelf.keep(&self.claims, &more);
        Some(more)
    }

    /// `names` are of one period, and each has been saved as it is now.
    fn decide(&mut self, seen: &Seen, pool: &Pool, names: &[Name]) {
        let (me, period) = (self.me, names[0].period);
        let (tally, plan) = (Tally::of(seen, pool, period), self.plan(seen, pool, period));
        let (has_room, mut has_granted) = (tally.has_room_at(me), false);
        for &name in names {
            let Some(claim) = self.claims.find(name) else {
                // The site's room has shrunk, and the claim was squeezed out.
                self.close(name, Outcome::Refused(Refusal::Dropped));
                continue;
            };
            let is_shown = tally.shows(me, name, claim.amount);
            if has_room && is_shown || tally.shows_granted(me, name, claim.amount) {
                has_granted |= claim.since().is_some();
                self.is_changed |=
                    std::mem::replace(&mut claim.stage, Stage::Granted) != Stage::Granted;
                self.close(name, Outcome::Granted);
                continue;
            }
            let (is_asked, haste) =
                (matches!(claim.stage, Stage::Asked(_)), self.cases[&name].haste);
            match refusal(&tally, &plan, me, claim, haste >= Haste::Out) {
                // It steps back first, so that its amount is free by the time its caller hears.
                Some(_) if is_asked && haste < Haste::Last => self.step(name, false, seen.round),
                Some(refusal) => self.close(name, Outcome::Refused(refusal)),
                None => self.step(name, plan.ahead.contains(&name.tag), seen.round),
            }
        }
        // C6: only a new grant pushes an older period out, so no number of refusals or repeats does.
        if has_granted {
            let is_awaited = &|name| names.contains(&name) || self.cases.contains_key(&name);
            let room = Room { bytes: seen.roster.claims_bytes(me), is_awaited };
            room.tidy(&mut self.claims, names[0], pool.terms.periods.into());
        }
    }

    /// The site knows its own claims better than the view does.
    fn plan(&self, seen: &Seen, pool: &Pool, period: Period) -> Plan {
        let claims = |slot| if slot == self.me { Some(&self.claims) } else { seen.claims(slot) };
        let tally = Tally::by(seen, claims, pool, period);
        let haste = cases_in(&self.cases, pool.number, period).map(|case| case.haste).max();
        Plan::of(&tally, self.me, seen.round, haste.unwrap_or_default())
    }

    /// Has an undecided claim go ahead, or step back.
    fn step(&mut self, name: Name, is_ahead: bool, round: Round) {
        let Some((claim, case)) = self.claims.find(name).zip(self.cases.get_mut(&name)) else {
            return;
        };
        let Some(since) = claim.since() else { return };
        let is_stale = age(since, round) >= STALE_ROUNDS;
        if claim.counts() != is_ahead {
            let since = if is_stale { round } else { since };
            claim.stage = if is_ahead { Stage::Asked(since) } else { Stage::Waiting(since) };
            (case.from, self.is_changed) = (self.written + 1, true);
        } else if is_stale && !is_ahead && case.haste > Haste::Patient {
            // Rivals that take each other for dead would all go ahead at once.
            (claim.stage, self.is_changed) = (Stage::Waiting(round), true);
        }
    }

    /// Answers all who wait for the claim, and withdraws it if it is undecided (C3).
    fn close(&mut self, name: Name, outcome: Outcome) {
        let Case { calls, .. } = self.cases.remove(&name).unwrap_or_default();
        let claim = self.claims.find(name).copied();
        let kept = claim.map_or(Outcome::Unknown, |claim| Outcome::Kept(claim.amount));
        self.answers.extend(calls.into_iter().map(|(call, request)| match request {
            Request::Reserve { .. } => (call, outcome),
            Request::GiveBack { .. } => (call, kept),
        }));
        if claim.is_some_and(|claim| claim.since().is_some()) {
            self.claims.withdraw(name);
            if self.claims.page(name.pool, name.period).is_none() {
                self.shelf.note_unclaimed(name);
            }
            self.is_changed = true;
        }
    }
}

/// Why a claim that this view does not grant should wait no longer.
fn refusal(
    tally: &Tally,
    plan: &Plan,
    me: NodeId,
    claim: &Claim,
    is_hurried: bool,
) -> Option<Refusal> {
    let basis = tally.count(me).map(|own| own.basis);
    let is_over = plan.own_room.is_none() || plan.pool_room.is_none();
    match claim.stage {
        Stage::GivenBack => Some(Refusal::GivenBack),
        _ if tally.is_lost || basis == Some(Basis::InDoubt) => Some(Refusal::InDoubt),
        _ if basis == Some(Basis::Lying) => Some(Refusal::Lying),
        Stage::Granted | Stage::Unsure => (is_over || is_hurried).then_some(Refusal::Unsure),
        _ if plan.own_room < Some(claim.amount) => Some(Refusal::Rating),
        _ if plan.pool_room < Some(claim.amount) => Some(Refusal::Limit),
        _ => is_hurried.then_some(Refusal::Contested),
    }
}

/// Calls `each` with the sorted `names` of each period. A pool that the view does not cover waits.
fn by_period(seen: &Seen, names: &[Name], mut each: impl FnMut(&Pool, &[Name])) {
    for names in names.chunk_by(|a, b| (a.pool, a.period) == (b.pool, b.period)) {
        let pool = seen.roster.pools().all().get(usize::from(names[0].pool));
        if let Some(pool) = pool.filter(|pool| seen.covers(pool)) {
            each(pool, names);
        }
    }
}

fn cases_in(
    cases: &BTreeMap<Name, Case>,
    pool: u16,
    period: Period,
) -> impl Iterator<Item = &Case> {
    let [first, last] = [0, u8::MAX].map(|byte| Name { pool, period, tag: [byte; 8] });
    cases.range(first..=last).map(|(_, case)| case)
}
