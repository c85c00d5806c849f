//! A few sites with real desks, drafts and rosters, on an ideal store that keeps only its promises.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use stillframe_kernel::crypto::{Digest, SecretKeys};
use stillframe_kernel::lattice::{Body, Draft, Round, Seq};
use stillframe_kernel::roster::pools::{Calendar, PoolEdit, Terms};
use stillframe_kernel::roster::{Edit, GuestEdit, Limits, Member};
use stillframe_kernel::{NodeId, Roster};
use stillframe_reserve::{
    self as reserve, Action, Amount, Desk, Edition, Haste, Holding, Keep, Legs, Name, Outcome,
    Period, Place, Remainder, Seen, Tally,
};

/// What the operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Rekey(NodeId),
    Retire(NodeId),
    Limit(Amount),
    Rating(Amount),
    Periods(u16),
    /// A limit for one period.
    LimitIn(Period, Amount),
    Version(u16),
    /// It raises the horizon.
    Open(Period),
    /// A restart from the view of the last [`Step::Backup`], or from the empty one.
    Disaster,
    /// It only names a period, for every earlier doubt.
    Settle,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Reserve {
        amount: Amount,
        is_repeatable: bool,
    },
    GiveBack {
        keep: Amount,
    },
    Bid(Legs),
    Keep(Keep),
    /// A give-back of all reservations with the id.
    KeepReserved(Keep),
    /// One that has its own id.
    Any(reserve::Request),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub site: NodeId,
    /// That of a reservation, which is in the first pool.
    pub period: Period,
    pub id: u32,
    pub request: Request,
}

impl Call {
    pub fn request(&self) -> reserve::Request {
        let (site, place, id) = (self.site, (0, self.period), self.id.to_string());
        match self.request.clone() {
            Request::Reserve { amount, is_repeatable } => {
                reserve::Request::reserve(site, place, &id, amount, is_repeatable)
            }
            Request::GiveBack { keep } => {
                reserve::Request::give_back(site, Some(place), &id, Keep::everywhere(keep))
            }
            Request::Bid(legs) => reserve::Request::bid(site, &format!("bid-{id}"), legs),
            Request::KeepReserved(keep) => reserve::Request::give_back(site, None, &id, keep),
            Request::Any(request) => request,
            Request::Keep(keep) => {
                reserve::Request::give_back(site, None, &format!("bid-{id}"), keep)
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Call(Call),
    /// Every caller at the site gives up.
    Cancel(NodeId),
    /// Every caller at the site runs short of time.
    Hurry(NodeId, Haste),
    Telemetry(NodeId),
    /// A new process starts, and knows nothing, as after a lost disk. What the last one signed may
    /// still be certified.
    Crash(NodeId),
    /// The same on the last one's folder.
    Restart(NodeId),
    /// A new process reserves in the view of the last [`Step::Backup`], whose roster has ended, and
    /// only then meets the fleet.
    Stray(NodeId),
    /// The site's process is paused, and a second with its key goes on, or starts.
    Swap(NodeId),
    /// The site stops for good.
    Die(NodeId),
    /// A thief of the site's first key stops its node, and saves these claims or makes the slot void.
    Steal(NodeId, Option<Bytes>),
    /// With the first period that the operator says is free of its doubt.
    Change(Change, Option<Period>),
    Backup,
    Age(Round),
    /// The site's clock is set to so many seconds, until its process ends.
    Clock(NodeId, u64),

    Sign(NodeId),
    Certify(NodeId),
    /// The entry of a process that has ended is certified.
    Surface(NodeId),
    /// The site gets its acknowledgment, with the view that first showed the entry.
    Hear(NodeId),
    /// The site learns of the newest view.
    Look(NodeId),
}

#[derive(Clone)]
pub struct View {
    pub roster: Arc<Roster>,
    round: Round,
    /// A void slot has no body.
    pub slots: Vec<(Seq, Option<Bytes>)>,
    /// The site that is not correct at this instant, since a thief can use its key.
    robbed: Option<NodeId>,
}

impl Hash for View {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.roster.digest(), self.round, &self.slots, self.robbed).hash(state);
    }
}

impl View {
    pub fn seen(&self) -> Seen {
        let mut seen = Seen::new(self.roster.clone(), self.round).unwrap();
        for (slot, (seq, body)) in (0..).zip(&self.slots) {
            seen.read(slot, *seq, body.as_deref().map(Body::of), None);
        }
        seen
    }

    pub fn free(&self, period: Period) -> Amount {
        self.free_in((0, period))
    }

    pub fn free_in(&self, (pool, period): Place) -> Amount {
        Tally::of(&self.seen(), self.roster.pools().numbered(pool).unwrap(), period).free()
    }

    /// Casting a doubt frees nothing, and settling one changes no limit.
    fn check_change(
        &self,
        before: &Self,
        change: Change,
        free_from: Option<Period>,
    ) -> Result<(), String> {
        let seen = [before.seen(), self.seen()];
        let [was, is] = [before, self].map(|it| it.roster.pools().all()[0].open_until);
        let free_from = was.or(is).map(|it| it + 1).or(free_from);
        for period in (0..10).chain([Period::MAX]) {
            let [old, new] =
                seen.each_ref().map(|it| Tally::of(it, &it.roster.pools().all()[0], period));
            let is_in_doubt = !matches!(change, Change::Settle | Change::LimitIn(..))
                && free_from.is_none_or(|it| period < it);
            if is_in_doubt && new.free() > old.free() {
                return Err(format!("a doubt frees power in period {period}"));
            }
            // What is left of earlier limits shows only once the present one is raised.
            let [was, is] = seen.each_ref().map(|it| {
                let steps = it.roster.pools().all()[0].timetable();
                steps.into_iter().find(|it| it.1.is_none_or(|end| period < end)).map(|it| it.0)
            });
            if !matches!(change, Change::Limit(_))
                && !matches!(change, Change::LimitIn(it, _) if it == period)
                && (new.limit, is) != (old.limit, was)
            {
                return Err(format!("the limit of period {period} has moved"));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Hash)]
struct Process {
    draft: Draft,
    /// It opens at the first call.
    desk: Option<Desk>,
    /// What its folder has of the ids that have left the list.
    departures: Vec<Vec<u8>>,
    view: Arc<View>,
    now: u64,
    written: Edition,
    has_unsigned: bool,
    signed: Option<(Bytes, Edition)>,
    certified: Option<(Edition, Option<Arc<View>>)>,
}

impl Process {
    fn start(view: &Arc<View>) -> Self {
        let (draft, desk, now, written, has_unsigned, signed, certified) = Default::default();
        let (departures, view) = (Vec::new(), view.clone());
        Self { draft, desk, departures, view, now, written, has_unsigned, signed, certified }
    }
}

#[derive(Clone, Hash)]
struct Site {
    process: Option<Process>,
    /// The desk of a process that is paused, and its last write.
    paused: Option<(Desk, Edition)>,
    orphan: Option<Bytes>,
    has_lost_first_key: bool,
}

#[derive(Clone, Hash)]
pub struct World {
    pub view: Arc<View>,
    backup: Arc<View>,
    sites: Vec<Site>,
    pub calls: BTreeMap<u64, (Call, Option<Outcome>)>,
    /// What the last give-back was told.
    pub remainder: Remainder,
    /// Each answer with its view, for a test that keeps its own books. The world then checks no grant.
    pub answers: Option<Vec<(reserve::Answer, Arc<View>)>>,
    /// What callers were granted, and what they have asked to keep.
    granted: BTreeMap<(NodeId, Name), Legs>,
    kept: BTreeMap<(NodeId, Name), Vec<Keep>>,
    /// The calls that came after the last give-back.
    repeats: BTreeSet<u64>,
    /// Each limit that was raised, with the period from which it no longer holds.
    limits: Vec<(Amount, Period)>,
    /// The places that have had a grant under a limit of their own.
    granted_within: BTreeMap<Place, Amount>,
    /// Places in which a thief hid a grant while another was made. No rule can mend those.
    spoilt: Vec<Place>,
}

pub fn operator() -> SecretKeys {
    SecretKeys::from_seed(&[0; 32])
}

impl World {
    /// One pool, under wire version 8.
    pub fn new(sites: usize, terms: Terms) -> Self {
        Self::founded(Roster::stand_in(sites, 1).0, vec![terms.into()])
    }

    /// Four pools with those terms, under wire version 9. Changes are to the first.
    pub fn with_bids(sites: usize, terms: Terms) -> Self {
        let pool = |name: &str| Edit::from(Terms { name: name.into(), ..terms.clone() });
        let edits = [pool(&terms.name), pool("b"), pool("c"), pool("d"), Edit::Version(9)];
        Self::founded(Roster::stand_in(sites, 1).0, edits.into())
    }

    /// One pool whose periods last a second.
    pub fn with_calendar(terms: Terms, ahead: u32, until: Period) -> Self {
        let (pool, calendar) = (terms.name.clone(), Calendar { seconds: 1, ahead });
        let edits = [
            PoolEdit::Set(terms),
            PoolEdit::Calendar { pool: pool.clone(), calendar },
            PoolEdit::Open { pool, until },
        ];
        Self::founded(
            Roster::stand_in(3, 1).0,
            edits.map(Edit::Pool).into_iter().chain([Edit::Version(9)]).collect(),
        )
    }

    /// Four pools, three voters, and a light site in slot 3.
    pub fn with_a_home(terms: Terms) -> Self {
        let voters = Self::with_bids(3, terms).view.roster.clone();
        let keys = vec![(&SecretKeys::stand_in(3, 0).public()).into()];
        let admit = GuestEdit::Admit(keys, Some(Limits::default()));
        let signed = voters.propose(vec![Edit::Guests(admit)]).sign(&operator());
        Self::under(voters.follow(&[signed]).unwrap())
    }

    pub fn founded(roster: Roster, edits: Vec<Edit>) -> Self {
        Self::under(roster.founded(edits, &operator()).unwrap())
    }

    fn under(roster: Roster) -> Self {
        let (sites, round) = (roster.slots(), roster.first_round());
        let slots = vec![(0, Some(Bytes::new())); sites];
        let view = Arc::new(View { roster: Arc::new(roster), round, slots, robbed: None });
        let process = Some(Process::start(&view));
        let site = Site { process, paused: None, orphan: None, has_lost_first_key: false };
        let (calls, granted, kept, repeats, limits, granted_within, spoilt) = Default::default();
        let (backup, sites) = (view.clone(), vec![site; sites]);
        Self {
            view,
            backup,
            sites,
            calls,
            remainder: Remainder::default(),
            answers: None,
            granted,
            kept,
            repeats,
            limits,
            granted_within,
            spoilt,
        }
    }

    /// What the store can do next for this site, besides show it a view.
    pub fn due(&self, id: NodeId) -> Option<Step> {
        match self.sites[id as usize].process.as_ref()? {
            Process { certified: Some(_), .. } => Some(Step::Hear(id)),
            Process { signed: Some(_), .. } => Some(Step::Certify(id)),
            process => process.has_unsigned.then_some(Step::Sign(id)),
        }
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.sites.len() as NodeId
    }

    pub fn allows(&self, step: &Step) -> bool {
        let site = |id: &NodeId| &self.sites[*id as usize];
        match step {
            Step::Call(Call { site: id, .. })
            | Step::Telemetry(id)
            | Step::Crash(id)
            | Step::Restart(id)
            | Step::Clock(id, _) => site(id).process.is_some(),
            Step::Look(id) | Step::Cancel(id) | Step::Hurry(id, _) => self.waiting(*id).count() > 0,
            Step::Swap(id) => self.due(*id).is_none() && self.waiting(*id).count() == 0,
            Step::Surface(id) => site(id).orphan.is_some(),
            Step::Steal(id, _) => !site(id).has_lost_first_key,
            Step::Change(Change::Rekey(id) | Change::Retire(id), _) => {
                self.view.roster.keys(*id).is_some() && self.view.roster.voters().len() > 2
            }
            _ => true,
        }
    }

    /// The calls at that site that have no answer yet.
    pub fn waiting(&self, site: NodeId) -> impl Iterator<Item = (u64, Name)> {
        let open = self.calls.iter().filter(move |(_, it)| it.0.site == site && it.1.is_none());
        open.map(|(number, (call, _))| (*number, call.request().name))
    }

    /// `number` names a call. An error is a broken promise.
    pub fn take(&mut self, number: u64, step: &Step) -> Result<(), String> {
        match step.clone() {
            Step::Call(call) => {
                let (request, site) = (call.request(), call.site);
                if let Action::GiveBack(keep) = &request.action {
                    let kept = self.kept.entry((site, request.name)).or_default();
                    kept.extend((!kept.contains(keep)).then(|| keep.clone()));
                    self.repeats.clear();
                } else if self.kept.contains_key(&(site, request.name)) {
                    self.repeats.insert(number);
                }
                self.calls.insert(number, (call.clone(), None));
                let (fresh, process) = (self.view.clone(), self.process(call.site));
                // The scan with which a later call begins may be old by the time the desk has it.
                let desk = process.desk.get_or_insert_with(|| {
                    process.view = fresh;
                    process.certified.iter_mut().for_each(|(_, view)| *view = None);
                    let mut desk = Desk::open(call.site, &process.view.seen());
                    process.departures.iter().for_each(|it| desk.recall_departure(it));
                    desk
                });
                desk.handle_call(number, request);
                return self.advance(call.site);
            }
            Step::Cancel(id) => {
                for (number, name) in Vec::from_iter(self.waiting(id)) {
                    self.calls.remove(&number);
                    self.process(id).desk.as_mut().unwrap().cancel(number, name);
                }
                return self.advance(id);
            }
            Step::Hurry(id, haste) => {
                for (_, name) in Vec::from_iter(self.waiting(id)) {
                    self.process(id).desk.as_mut().unwrap().hurry(name, haste);
                }
                return self.advance(id);
            }
            Step::Telemetry(id) => {
                self.process(id).draft.take("telemetry".into());
                self.process(id).has_unsigned = true;
            }
            Step::Crash(id) => self.stop(id).process = Some(Process::start(&self.view)),
            Step::Restart(id) => {
                let departures = std::mem::take(&mut self.process(id).departures);
                self.stop(id).process = Some(Process { departures, ..Process::start(&self.view) });
            }
            Step::Stray(id) => {
                let desk = Some(Desk::open(id, &self.backup.seen()));
                self.stop(id).process = Some(Process { desk, ..Process::start(&self.backup) });
                return self.take(number, &crate::reserve(id, 9, 0, 1));
            }
            Step::Swap(id) => {
                let (desk, written) = self.sites[id as usize].paused.take().unzip();
                let woken =
                    Process { desk, written: written.unwrap_or(0), ..Process::start(&self.view) };
                let Process { desk, written, .. } = std::mem::replace(self.process(id), woken);
                self.sites[id as usize].paused = desk.map(|desk| (desk, written));
            }
            Step::Die(id) => _ = self.stop(id),
            Step::Steal(id, body) => {
                self.stop(id);
                Arc::make_mut(&mut self.view).robbed = Some(id);
                self.show(id, body);
            }
            Step::Change(change, free_from) => {
                let before = self.view.clone();
                self.change(change, free_from);
                return self.view.check_change(&before, change, free_from);
            }
            Step::Clock(id, now) => self.process(id).now = now,
            Step::Backup => self.backup = self.view.clone(),
            Step::Age(rounds) => Arc::make_mut(&mut self.view).round += rounds,
            Step::Sign(id) => {
                let (newest, process) = (self.view.clone(), self.process(id));
                // Nothing that is signed under a roster that has ended is ever certified.
                if process.view.roster.number() < newest.roster.number() {
                    process.view = newest;
                }
                let (seq, shown) = process.view.slots[id as usize].clone();
                let body =
                    process.draft.body(&process.view.roster, id, seq, &shown.unwrap_or_default());
                (process.signed, process.has_unsigned) = (Some((body, process.written)), false);
            }
            Step::Certify(id) => {
                let (body, edition) = self.process(id).signed.take().unwrap();
                self.show(id, Some(body));
                self.process(id).certified = Some((edition, Some(self.view.clone())));
            }
            Step::Surface(id) => self.show(id, self.sites[id as usize].orphan.clone()),
            Step::Hear(id) => {
                let process = self.process(id);
                let (edition, view) = process.certified.take().unwrap();
                process.view = view.unwrap_or(process.view.clone());
                process.desk.iter_mut().for_each(|desk| desk.handle_saved(edition));
                return self.advance(id);
            }
            Step::Look(id) => {
                self.process(id).view = self.view.clone();
                self.process(id).certified.iter_mut().for_each(|(_, view)| *view = None);
                return self.advance(id);
            }
        }
        Ok(())
    }

    /// What the site's list of bids says, after a scan.
    pub fn holdings(&self, id: NodeId) -> Vec<Holding> {
        let (process, seen) = (self.sites[id as usize].process.as_ref().unwrap(), self.view.seen());
        let desk = process.desk.as_ref();
        desk.map_or_else(|| seen.holdings(id, process.now), |it| it.holdings(&seen)).unwrap()
    }

    fn process(&mut self, id: NodeId) -> &mut Process {
        self.sites[id as usize].process.as_mut().unwrap()
    }

    fn stop(&mut self, id: NodeId) -> &mut Site {
        self.calls.retain(|_, (call, outcome)| call.site != id || outcome.is_some());
        let site = &mut self.sites[id as usize];
        let signed = site.process.take().and_then(|process| process.signed);
        site.orphan = signed.map(|(body, _)| body).or(site.orphan.take());
        site
    }

    fn show(&mut self, id: NodeId, body: Option<Bytes>) {
        assert!(body.iter().all(|body| Body::fits(body, "telemetry".len())));
        let seq = self.view.roster.first_round() + if body.is_some() { 4 } else { 5 };
        Arc::make_mut(&mut self.view).slots[id as usize] = (seq, body);
        self.sites[id as usize].orphan = None;
    }

    fn advance(&mut self, id: NodeId) -> Result<(), String> {
        let process = self.process(id);
        let Some(desk) = &mut process.desk else { return Ok(()) };
        desk.set_time(process.now);
        desk.advance(&process.view.seen());
        process.departures.extend(desk.poll_departures());
        if let Some((edition, update)) = desk.poll_write() {
            let room = process.view.roster.claims_bytes(id);
            assert!(Body::of(&update).claims.len() <= room, "too large a write");
            process.draft.take(update);
            (process.written, process.has_unsigned) = (edition, true);
        }
        let (answers, view) =
            (Vec::from_iter(std::iter::from_fn(|| desk.poll_answer())), process.view.clone());
        self.answers
            .iter_mut()
            .for_each(|all| all.extend(answers.iter().map(|it| (it.clone(), view.clone()))));
        for reserve::Answer { call: number, outcome, remainder } in answers {
            let (call, answer) = self.calls.get_mut(&number).unwrap();
            assert_eq!(answer.replace(outcome), None, "{call:?} was answered twice");
            let reserve::Request { name, action, .. } = call.request();
            if matches!(outcome, Outcome::Kept(_)) {
                self.remainder = remainder;
            }
            if let (Outcome::Granted, Action::Claim { legs, .. }, None) =
                (outcome, action, &self.answers)
            {
                self.granted.insert((id, name), legs.clone());
                // A program that has no disk sells it, unless it has given it back since it asked.
                if self.repeats.contains(&number) {
                    self.kept.remove(&(id, name));
                }
                legs.held().into_iter().try_for_each(|(place, _)| self.check(place, id))?;
            }
        }
        Ok(())
    }

    /// All that callers at the chosen sites may have sold of the first pool.
    pub fn sold(&self, period: Period, is_chosen: impl Fn(NodeId) -> bool) -> Amount {
        self.sold_in((0, period), is_chosen)
    }

    pub fn sold_in(&self, place: Place, is_chosen: impl Fn(NodeId) -> bool) -> Amount {
        let grants = self.granted.iter().filter(|((site, _), _)| is_chosen(*site));
        let sales = grants.filter_map(|(bid, legs)| {
            let (amount, kept) = (legs.at(place)?, self.kept.get(bid).into_iter().flatten());
            Some(kept.map(|it| it.legs.at(place).unwrap_or(it.elsewhere)).fold(amount, Amount::min))
        });
        sales.sum()
    }

    /// The promise, from what callers were told alone.
    fn check(&mut self, place @ (pool, period): Place, id: NodeId) -> Result<(), String> {
        let view = self.process(id).view.clone();
        let terms = &view.roster.pools().numbered(pool).unwrap().terms;
        let earlier = self.limits.iter().filter(|(_, end)| pool == 0 && period < *end);
        let usual = earlier.map(|(limit, _)| *limit).fold(terms.limit, Amount::min);
        let edits = view.roster.changes().iter().flat_map(|it| &it.change.edits);
        let own = edits.rev().find_map(|edit| match edit {
            Edit::Pool(PoolEdit::Limit { from, limit, .. }) if (0, *from) == place => Some(*limit),
            _ => None,
        });
        // The limit is that of the period's latest grant, whose caller may not be the last to hear.
        self.granted_within.extend(own.map(|limit| (place, limit)));
        let limit = self.granted_within.get(&place).copied().unwrap_or(usual);
        let sold = self.sold_in(place, |site| Some(site) != view.robbed);
        if sold > limit && !self.spoilt.contains(&place) {
            return Err(format!("{place:?} is oversold: {sold} of {limit}"));
        }
        if self.sold_in(place, |_| true) > limit {
            self.spoilt.push(place);
        }
        let own = self.sold_in(place, |site| site == id);
        (own <= terms.rating).then_some(()).ok_or(format!("site {id} sold {own}, over its rating"))
    }

    fn change(&mut self, change: Change, free_from: Option<Period>) {
        let old = self.view.roster.pools().all()[0].terms.limit;
        if matches!(change, Change::Limit(new) if new > old) {
            let horizon = self.view.roster.pools().all()[0].open_until.map(|it| it + 1);
            self.limits.push((old, horizon.or(free_from).unwrap_or(Period::MAX)));
        }
        let roster = follow(&self.view.roster, change, free_from);
        let slots =
            if change == Change::Disaster { &self.backup } else { &self.view }.slots.clone();
        let robbed = self
            .view
            .robbed
            .filter(|id| ![Change::Rekey(*id), Change::Retire(*id)].contains(&change));
        self.view = Arc::new(View { round: roster.first_round(), roster, slots, robbed });
        let ended = match change {
            Change::Rekey(id) | Change::Retire(id) => id..id + 1,
            Change::Disaster => self.ids(),
            _ => 0..0,
        };
        for id in ended {
            let process = self.view.roster.keys(id).map(|_| Process::start(&self.view));
            let site = self.stop(id);
            site.has_lost_first_key |= change != Change::Disaster;
            (site.process, site.orphan) = (process.filter(|_| robbed != Some(id)), None);
        }
    }
}

/// A search makes each change in many states, and signing it takes far longer than any other step.
fn follow(roster: &Roster, change: Change, free_from: Option<Period>) -> Arc<Roster> {
    type Known = std::collections::HashMap<(Digest, Change, Option<Period>), Arc<Roster>>;
    thread_local!(static KNOWN: std::cell::RefCell<Known> = Default::default());
    let make = || {
        let (number, terms) = (roster.number() + 1, roster.pools().all()[0].terms.clone());
        let since = if change == Change::Settle { 0 } else { number };
        let edit = match change {
            Change::Rekey(id) => {
                let member = roster.listing().members[id as usize].clone();
                Some(Edit::Replace(
                    id,
                    Member { keys: SecretKeys::stand_in(id, number).public(), ..member },
                ))
            }
            Change::Retire(id) => Some(Edit::Retire(id)),
            Change::Limit(limit) => Some(Edit::Pool(PoolEdit::Set(Terms { limit, ..terms }))),
            Change::Rating(rating) => Some(Edit::Pool(PoolEdit::Set(Terms { rating, ..terms }))),
            Change::Periods(periods) => Some(Terms { periods, ..terms }.into()),
            Change::LimitIn(from, limit) => {
                Some(Edit::Pool(PoolEdit::Limit { pool: terms.name, from, until: from, limit }))
            }
            Change::Open(until) => Some(Edit::Pool(PoolEdit::Open { pool: terms.name, until })),
            Change::Version(version) => Some(Edit::Version(version)),
            Change::Disaster => Some(Edit::Restart { view: Digest::default(), weight: 0 }),
            Change::Settle => None,
        };
        let word = free_from.map(|period| roster.pools().all()[0].settling(period, since, number));
        let word = word.into_iter().flatten().map(Edit::Pool);
        let signed = roster.propose(edit.into_iter().chain(word).collect()).sign(&operator());
        Arc::new(roster.follow(&[signed]).unwrap())
    };
    KNOWN.with_borrow_mut(|it| {
        it.entry((roster.digest(), change, free_from)).or_insert_with(make).clone()
    })
}
