//! A few sites with real desks, drafts and rosters, on an ideal store that keeps only its promises.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use stillframe_kernel::crypto::{Digest, SecretKeys};
use stillframe_kernel::lattice::{Body, CLAIMS_BYTES_MAX, Draft, Round, Seq};
use stillframe_kernel::roster::pools::{PoolEdit, Terms};
use stillframe_kernel::roster::{Edit, Member};
use stillframe_kernel::{NodeId, Roster};
use stillframe_reserve::{
    Amount, Desk, Edition, Haste, Name, Outcome, Period, Request, Seen, Tally,
};

/// What the operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Rekey(NodeId),
    Retire(NodeId),
    Limit(Amount),
    Rating(Amount),
    Periods(u16),
    /// A restart from the view of the last [`Step::Backup`], or from the empty one.
    Disaster,
    /// It only names a period, for every earlier doubt.
    Settle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub site: NodeId,
    pub period: Period,
    pub id: u32,
    pub request: Request,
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
        Tally::of(&self.seen(), &self.roster.pools().all()[0], period).free()
    }

    /// Casting a doubt frees nothing, and settling one changes no limit.
    fn check_change(
        &self,
        before: &Self,
        change: Change,
        free_from: Option<Period>,
    ) -> Result<(), String> {
        let seen = [before.seen(), self.seen()];
        for period in (0..10).chain([Period::MAX]) {
            let [old, new] =
                seen.each_ref().map(|it| Tally::of(it, &it.roster.pools().all()[0], period));
            let is_in_doubt = change != Change::Settle && free_from.is_none_or(|it| period < it);
            if is_in_doubt && new.free() > old.free() {
                return Err(format!("a doubt frees power in period {period}"));
            }
            // What is left of earlier limits shows only once the present one is raised.
            let [was, is] = seen.each_ref().map(|it| {
                let steps = it.roster.pools().all()[0].timetable();
                steps.into_iter().find(|it| it.1.is_none_or(|end| period < end)).map(|it| it.0)
            });
            if !matches!(change, Change::Limit(_)) && (new.limit, is) != (old.limit, was) {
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
    view: Arc<View>,
    written: Edition,
    has_unsigned: bool,
    signed: Option<(Bytes, Edition)>,
    certified: Option<(Edition, Option<Arc<View>>)>,
}

impl Process {
    fn start(view: &Arc<View>) -> Self {
        let (draft, desk, written, has_unsigned, signed, certified) = Default::default();
        Self { draft, desk, view: view.clone(), written, has_unsigned, signed, certified }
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
    /// By period, site and id: what callers were granted, and the least that they have asked to keep.
    granted: BTreeMap<(Period, NodeId, u32), Amount>,
    kept: BTreeMap<(Period, NodeId, u32), Amount>,
    /// The calls that came after the last give-back.
    repeats: BTreeSet<u64>,
    /// Each limit that was raised, with the period from which it no longer holds.
    limits: Vec<(Amount, Period)>,
    /// Periods in which a thief hid a grant while another was made. No rule can mend those.
    spoilt: Vec<Period>,
}

fn operator() -> SecretKeys {
    SecretKeys::from_seed(&[0; 32])
}

impl World {
    pub fn new(sites: usize, terms: Terms) -> Self {
        let roster = Roster::stand_in(sites, 1).0.founded(vec![terms.into()], &operator()).unwrap();
        let slots = vec![(0, Some(Bytes::new())); sites];
        let view = Arc::new(View { roster: Arc::new(roster), round: 0, slots, robbed: None });
        let process = Some(Process::start(&view));
        let site = Site { process, paused: None, orphan: None, has_lost_first_key: false };
        let (calls, granted, kept, repeats, limits, spoilt) = Default::default();
        let (backup, sites) = (view.clone(), vec![site; sites]);
        Self { view, backup, sites, calls, granted, kept, repeats, limits, spoilt }
    }

    /// What the store can do next for this site, besides show it a view.
    pub fn due(&self, id: NodeId) -> Option<Step> {
        match self.sites[usize::from(id)].process.as_ref()? {
            Process { certified: Some(_), .. } => Some(Step::Hear(id)),
            Process { signed: Some(_), .. } => Some(Step::Certify(id)),
            process => process.has_unsigned.then_some(Step::Sign(id)),
        }
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.sites.len() as NodeId
    }

    pub fn allows(&self, step: &Step) -> bool {
        let site = |id: &NodeId| &self.sites[usize::from(*id)];
        match step {
            Step::Call(Call { site: id, .. }) | Step::Telemetry(id) | Step::Crash(id) => {
                site(id).process.is_some()
            }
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
        open.map(|(number, (call, _))| {
            (*number, Name::new(call.site, 0, call.period, &call.id.to_string()))
        })
    }

    /// `number` names a call. An error is a broken promise.
    pub fn take(&mut self, number: u64, step: &Step) -> Result<(), String> {
        match step.clone() {
            Step::Call(call) => {
                if let Request::GiveBack { keep } = call.request {
                    let kept = self.kept.entry((call.period, call.site, call.id)).or_insert(keep);
                    *kept = keep.min(*kept);
                    self.repeats.clear();
                } else if self.kept.contains_key(&(call.period, call.site, call.id)) {
                    self.repeats.insert(number);
                }
                self.calls.insert(number, (call, None));
                let (fresh, process) = (self.view.clone(), self.process(call.site));
                // The scan with which a later call begins may be old by the time the desk has it.
                let desk = process.desk.get_or_insert_with(|| {
                    process.view = fresh;
                    process.certified.iter_mut().for_each(|(_, view)| *view = None);
                    Desk::open(call.site, &process.view.seen())
                });
                desk.handle_call(
                    number,
                    Name::new(call.site, 0, call.period, &call.id.to_string()),
                    call.request,
                );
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
            Step::Stray(id) => {
                let desk = Some(Desk::open(id, &self.backup.seen()));
                self.stop(id).process = Some(Process { desk, ..Process::start(&self.backup) });
                return self.take(number, &crate::reserve(id, 9, 0, 1));
            }
            Step::Swap(id) => {
                let (desk, written) = self.sites[usize::from(id)].paused.take().unzip();
                let woken =
                    Process { desk, written: written.unwrap_or(0), ..Process::start(&self.view) };
                let Process { desk, written, .. } = std::mem::replace(self.process(id), woken);
                self.sites[usize::from(id)].paused = desk.map(|desk| (desk, written));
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
            Step::Backup => self.backup = self.view.clone(),
            Step::Age(rounds) => Arc::make_mut(&mut self.view).round += rounds,
            Step::Sign(id) => {
                let (newest, process) = (self.view.clone(), self.process(id));
                // Nothing that is signed under a roster that has ended is ever certified.
                if process.view.roster.number() < newest.roster.number() {
                    process.view = newest;
                }
                let (seq, shown) = process.view.slots[usize::from(id)].clone();
                let body =
                    process.draft.body(&process.view.roster, id, seq, &shown.unwrap_or_default());
                (process.signed, process.has_unsigned) = (Some((body, process.written)), false);
            }
            Step::Certify(id) => {
                let (body, edition) = self.process(id).signed.take().unwrap();
                self.show(id, Some(body));
                self.process(id).certified = Some((edition, Some(self.view.clone())));
            }
            Step::Surface(id) => self.show(id, self.sites[usize::from(id)].orphan.clone()),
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

    fn process(&mut self, id: NodeId) -> &mut Process {
        self.sites[usize::from(id)].process.as_mut().unwrap()
    }

    fn stop(&mut self, id: NodeId) -> &mut Site {
        self.calls.retain(|_, (call, outcome)| call.site != id || outcome.is_some());
        let site = &mut self.sites[usize::from(id)];
        let signed = site.process.take().and_then(|process| process.signed);
        site.orphan = signed.map(|(body, _)| body).or(site.orphan.take());
        site
    }

    fn show(&mut self, id: NodeId, body: Option<Bytes>) {
        assert!(body.iter().all(|body| Body::fits(body, "telemetry".len())));
        let seq = self.view.roster.first_round() + if body.is_some() { 4 } else { 5 };
        Arc::make_mut(&mut self.view).slots[usize::from(id)] = (seq, body);
        self.sites[usize::from(id)].orphan = None;
    }

    fn advance(&mut self, id: NodeId) -> Result<(), String> {
        let process = self.process(id);
        let Some(desk) = &mut process.desk else { return Ok(()) };
        desk.advance(&process.view.seen());
        if let Some((edition, update)) = desk.poll_write() {
            assert!(Body::of(&update).claims.len() <= CLAIMS_BYTES_MAX, "too large a write");
            process.draft.take(update);
            (process.written, process.has_unsigned) = (edition, true);
        }
        for (number, outcome) in Vec::from_iter(std::iter::from_fn(|| desk.poll_answer())) {
            let (call, answer) = self.calls.get_mut(&number).unwrap();
            assert_eq!(answer.replace(outcome), None, "{call:?} was answered twice");
            if let (Outcome::Granted, Request::Reserve { amount, .. }) = (outcome, call.request) {
                let period = call.period;
                self.granted.insert((period, id, call.id), amount);
                // A program that has no disk sells it, unless it has given it back since it asked.
                if self.repeats.contains(&number) {
                    self.kept.remove(&(period, id, call.id));
                }
                self.check(period, id)?;
            }
        }
        Ok(())
    }

    /// All that callers at the chosen sites may have sold.
    pub fn sold(&self, period: Period, is_chosen: impl Fn(NodeId) -> bool) -> Amount {
        let grants =
            self.granted.iter().filter(|((it, site, _), _)| *it == period && is_chosen(*site));
        grants.map(|(claim, amount)| *self.kept.get(claim).unwrap_or(amount).min(amount)).sum()
    }

    /// The promise, from what callers were told alone.
    fn check(&mut self, period: Period, id: NodeId) -> Result<(), String> {
        let earlier = self.limits.iter().filter(|(_, end)| period < *end).map(|(limit, _)| *limit);
        let limit = earlier.fold(self.sites_terms(id).limit, Amount::min);
        let robbed = self.process(id).view.robbed;
        let sold = self.sold(period, |site| Some(site) != robbed);
        if sold > limit && !self.spoilt.contains(&period) {
            return Err(format!("period {period} is oversold: {sold} of {limit}"));
        }
        if self.sold(period, |_| true) > limit {
            self.spoilt.push(period);
        }
        let (own, rating) = (self.sold(period, |site| site == id), self.sites_terms(id).rating);
        (own <= rating).then_some(()).ok_or(format!("site {id} sold {own}, over its rating"))
    }

    /// The terms in the view on which the site decides.
    fn sites_terms(&self, id: NodeId) -> &Terms {
        &self.sites[usize::from(id)].process.as_ref().unwrap().view.roster.pools().all()[0].terms
    }

    fn change(&mut self, change: Change, free_from: Option<Period>) {
        let old = self.view.roster.pools().all()[0].terms.limit;
        if matches!(change, Change::Limit(new) if new > old) {
            self.limits.push((old, free_from.unwrap_or(Period::MAX)));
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
            Change::Limit(_) | Change::Rating(_) | Change::Periods(_) | Change::Settle => 0..0,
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
                let member = roster.listing().members[usize::from(id)].clone();
                Some(Edit::Replace(
                    id,
                    Member { keys: SecretKeys::stand_in(id, number).public(), ..member },
                ))
            }
            Change::Retire(id) => Some(Edit::Retire(id)),
            Change::Limit(limit) => Some(Edit::Pool(PoolEdit::Set(Terms { limit, ..terms }))),
            Change::Rating(rating) => Some(Edit::Pool(PoolEdit::Set(Terms { rating, ..terms }))),
            Change::Periods(periods) => Some(Terms { periods, ..terms }.into()),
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
