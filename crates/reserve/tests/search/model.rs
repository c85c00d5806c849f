//! Seeded runs of real desks, lists, receipts and a ledger, against [plain books](crate::books).
//!
//! Ids are so long that a list holds five to eleven claims, and is always full. Calls overlap, among restarts,
//! new keys, disasters, changed limits and fast clocks. `SEEDS=0..1000` runs other seeds.

use std::collections::BTreeMap;

use fastrand::Rng;
use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::{
    Act, Amount, Answer, Basis, Deal, Haste, Keep, Legs, Name, NamedLeg, Outcome, Period, Refusal,
    Remainder, Request, Seen, Standing, Tally,
};

use crate::books::{Amounts, Claim, Limits, amounts};
use crate::ledgers::Ledger;
use crate::legs;
use crate::waves::Fleet;
use crate::world::{self, Call, Change, Step, World};

const SITES: NodeId = 3;
const RATING: Amount = 600;
/// No claim is for a period further ahead.
const AHEAD: Period = 14;
const STEPS: usize = 1200;

/// A call that has had no answer yet.
struct Sent {
    /// It is one of all these. Only a give-back by id has several.
    claims: Vec<usize>,
    /// That of a give-back.
    keep: Option<Keep>,
    /// For each claim, the most that it held when the call was made.
    before: Vec<Amounts>,
    /// The highest limits since then.
    limits: Amounts,
}

struct Run {
    fleet: Fleet,
    rng: Rng,
    has_calendar: bool,
    id_bytes: usize,
    /// The present period, and by how much each site's clock is ahead of it.
    now: Period,
    fast: [Period; SITES as usize],
    has_right_clocks: bool,
    horizon: Period,
    lives: [u32; SITES as usize],
    claims: Vec<Claim>,
    sent: BTreeMap<u64, Sent>,
    limits: Limits,
    /// The highest that each period has had since it came on sale.
    highest: Amounts,
    ledger: Ledger,
    /// How often each case was met.
    met: BTreeMap<&'static str, u32>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let terms = Terms { periods: 2 * AHEAD as u16, ..Terms::new("line", 1000, RATING) };
        let (has_calendar, horizon) = (!seed.is_multiple_of(3), 3 * AHEAD);
        let mut world = match has_calendar {
            true => World::with_calendar(terms, AHEAD as u32, horizon),
            false => World::with_bids(SITES as usize, terms),
        };
        world.answers = Some(Vec::new());
        let (now, fast, lives, claims, sent, highest, ledger, met) = Default::default();
        Self {
            fleet: Fleet::of(world),
            rng: Rng::with_seed(seed),
            has_calendar,
            id_bytes: 700 + seed as usize % 5 * 200,
            now,
            fast,
            has_right_clocks: seed % 6 != 1,
            horizon,
            lives,
            claims,
            sent,
            limits: Limits::new(1000),
            highest,
            ledger,
            met,
        }
    }

    fn meet(&mut self, case: &'static str, is_met: bool) {
        *self.met.entry(case).or_default() += u32::from(is_met);
    }

    fn take(&mut self, step: Step) {
        self.fleet.take(step);
        self.judge();
    }

    /// The first period that is not over by the site's clock.
    fn first_open(&self, site: NodeId) -> Period {
        if self.has_calendar { self.now + self.fast[site as usize] } else { 0 }
    }

    fn set_clocks(&mut self) {
        (0..SITES).for_each(|it| self.take(Step::Clock(it, self.now + self.fast[it as usize])));
    }

    fn step(&mut self) {
        let site = self.rng.u32(..SITES);
        match self.rng.u32(..1000) {
            0..450 => self.fleet.world.due(site).into_iter().for_each(|it| self.take(it)),
            450..480 => self.take(Step::Look(site)),
            480..500 => self.take(Step::Surface(site)),
            500..610 => self.claim(site),
            610..660 => self.pick(site).into_iter().for_each(|at| self.repeat(at)),
            660..760 => self.pick(site).into_iter().for_each(|at| self.give_back(at)),
            760..770 => self.cancel_ahead(site),
            770..865 => self.list(site),
            865..900 => self.pass_a_period(),
            900..925 => self.take(Step::Hurry(site, Haste::Out)),
            925..935 => self.take(Step::Cancel(site)),
            935..950 => self.restart(Step::Crash(site), site..site + 1),
            950..960 => self.take(Step::Backup),
            960..968 => self.change(),
            968..998 => self.rest(site),
            _ => self.shake(site),
        }
        self.ledger.look(&self.fleet);
    }

    fn pass_a_period(&mut self) {
        self.now += self.rng.u64(1..4);
        if !self.has_right_clocks {
            self.fast = self.fast.map(|_| self.rng.u64(..3) / 2 * self.rng.u64(..AHEAD));
        }
        if self.has_calendar && self.now + AHEAD > self.horizon {
            self.horizon += 2 * AHEAD;
            self.take(Step::Change(Change::Open(self.horizon), None));
        }
        self.set_clocks();
    }

    fn restart(&mut self, step: Step, sites: std::ops::Range<NodeId>) {
        self.take(step);
        sites.for_each(|site| self.lives[site as usize] += 1);
        self.set_clocks();
    }

    /// The operator's true word on the first period that has not been on sale.
    fn word(&self) -> Option<Period> {
        (!self.has_calendar).then_some(self.now + AHEAD + 1)
    }

    fn shake(&mut self, site: NodeId) {
        let (change, sites) = match self.rng.bool() {
            true => (Change::Disaster, 0..SITES),
            false => (Change::Rekey(site), site..site + 1),
        };
        self.claims.iter_mut().for_each(|it| it.is_shaken |= sites.contains(&it.site));
        self.restart(Step::Change(change, self.word()), sites);
    }

    fn change(&mut self) {
        let (limit, period) = (400 * self.rng.u64(1..5), self.now + self.rng.u64(..3 * AHEAD));
        if self.rng.bool() {
            self.limits.set_in(period, limit);
            self.take(Step::Change(Change::LimitIn(period, limit), None));
        } else if limit != self.limits.own {
            let word = self.word().filter(|_| limit > self.limits.own);
            self.limits.set(limit);
            self.take(Step::Change(Change::Limit(limit), word));
        }
        let known = self.sent.values_mut().map(|it| &mut it.limits).chain([&mut self.highest]);
        known.flatten().for_each(|(period, it)| *it = self.limits.at(*period).max(*it));
    }

    fn draw(&mut self, site: NodeId) -> Claim {
        let (from, number) = (self.now + self.rng.u64(..4), self.claims.len());
        let asked = Vec::from_iter((0..self.rng.u8(1..12)).map(|_| self.rng.u64(1..250)));
        let bytes = self.id_bytes;
        let id = |number| format!("{number:-<bytes$}");
        if self.rng.u8(..4) > 0 {
            return Claim::new(site, id(number), None, legs(&[(0, from, &asked)]));
        }
        // The reservations of a few periods share an id.
        let shared = format!("r{}", id(self.now as usize / 4));
        let is_used = |it: &Claim| (it.site, &it.id, it.period) == (site, &shared, Some(from));
        let id = if self.claims.iter().any(is_used) { id(number) } else { shared };
        Claim::new(site, id, Some(from), Legs::one((0, from), asked[0]))
    }

    fn claim(&mut self, site: NodeId) {
        let claim = Claim { made_in: self.lives[site as usize], ..self.draw(site) };
        self.claims.push(claim);
        self.ask(self.claims.len() - 1);
    }

    /// A give-back overtakes its bid.
    fn cancel_ahead(&mut self, site: NodeId) {
        let claim = self.draw(site);
        if claim.period.is_none() {
            self.claims.push(claim);
            self.send_give_back(self.claims.len() - 1, Keep::default(), true);
        }
    }

    /// One of the site's latest claims, or now and then an old one.
    fn pick(&mut self, site: NodeId) -> Option<usize> {
        let own = (0..self.claims.len()).rev().filter(|it| self.claims[*it].site == site);
        let own = Vec::from_iter(own.take(if self.rng.u8(..5) == 0 { 40 } else { 10 }));
        self.rng.choice(own)
    }

    fn request(claim: &Claim) -> Request {
        match claim.period {
            None => Request::bid(claim.site, &claim.id, claim.legs.clone()),
            Some(at) => Request::reserve(claim.site, (0, at), &claim.id, claim.legs.total(), true),
        }
    }

    fn send(&mut self, request: Request, claims: Vec<usize>, keep: Option<Keep>) -> u64 {
        let first = &self.claims[claims[0]];
        let limits = Amounts::from_iter(first.most.keys().map(|it| (*it, self.limits.at(*it))));
        limits.iter().for_each(|(period, it)| _ = self.highest.entry(*period).or_insert(*it));
        let before = claims.iter().map(|it| self.claims[*it].most.clone()).collect();
        let request = world::Request::Any(request);
        let call =
            self.fleet.take(Step::Call(Call { site: first.site, period: 0, id: 0, request }));
        self.sent.insert(call, Sent { claims, keep, before, limits });
        call
    }

    fn ask(&mut self, at: usize) -> u64 {
        let call = self.send(Self::request(&self.claims[at]), vec![at], None);
        self.judge();
        call
    }

    fn repeat(&mut self, at: usize) {
        let claim = &self.claims[at];
        // A later process may have forgotten an id that was given back. A reservation that was refused is tried
        // afresh, whatever was given back of its namesakes.
        let may_be_new = claim.given_back_in.is_some_and(|life| {
            life < self.lives[claim.site as usize] || claim.period.is_some() && !claim.was_granted
        });
        let has_ended = claim.most.keys().all(|it| *it < self.now);
        let holds =
            |it: &Period| claim.least(*it) > 0 && *it >= self.first_open(claim.site).max(self.now);
        let is_held = claim.most.keys().any(holds) && !claim.is_shaken;
        if !has_ended && (!may_be_new || is_held || claim.is_shaken && self.is_listed(at)) {
            self.ask(at);
        }
    }

    fn is_listed(&self, at: usize) -> bool {
        let claim = &self.claims[at];
        self.fleet.world.holdings(claim.site).iter().any(|it| it.name == Self::request(claim).name)
    }

    fn give_back(&mut self, at: usize) {
        let period = self.rng.choice(Vec::from_iter(self.claims[at].most.keys().copied()));
        let most = self.rng.u64(..3).min(1) * self.rng.u64(..200);
        let is_by_id = self.claims[at].period.is_none() || self.rng.bool();
        let keep = match period.filter(|_| is_by_id && self.rng.bool()) {
            Some(period) => Keep { legs: Legs::one((0, period), most), elsewhere: Amount::MAX },
            None => Keep::everywhere(most),
        };
        self.send_give_back(at, keep, is_by_id);
    }

    fn send_give_back(&mut self, at: usize, keep: Keep, is_by_id: bool) {
        let Claim { site, ref id, period, .. } = self.claims[at];
        let place = period.filter(|_| !is_by_id).map(|it| (0, it));
        let request = Request::give_back(site, place, id, keep.clone());
        let is_named =
            |it: &Claim| (it.site, &it.id) == (site, id) && (is_by_id || it.period == period);
        let claims =
            Vec::from_iter((0..self.claims.len()).filter(|it| is_named(&self.claims[*it])));
        let call = self.send(request, claims.clone(), Some(keep.clone()));
        // It may name the period that has just ended. A fast clock may be set right while it waits.
        let first = self.now.saturating_sub(keep.legs.iter().count() as Period);
        for claim in claims {
            let claim = &mut self.claims[claim];
            claim.given_back_in.get_or_insert(self.lives[site as usize]);
            // A restart may have lost the mark of its grant, and its past is then the caller's to lower.
            let keeps_past = self.has_calendar && claim.made_in == self.lives[site as usize];
            claim.sent.insert(call, (keep.clone(), if keeps_past { first } else { 0 }));
            claim.for_sale.iter_mut().for_each(|(at, it)| *it = keep.at((0, *at)).min(*it));
        }
        self.judge();
    }

    fn list(&mut self, site: NodeId) {
        let (held, open) = (self.fleet.world.holdings(site), self.safe_from());
        let own = self.claims.iter_mut().filter(|it| it.site == site);
        for claim in own.rev().take(60) {
            let name = Self::request(claim).name;
            // With no calendar, a reservation that finds no room merges those of earlier periods.
            let open = if self.has_calendar || claim.period.is_none() { open } else { Period::MAX };
            claim.check_holding(held.iter().find(|it| it.name == name), open);
        }
        self.meet("kept", held.iter().any(|it| it.standing == Standing::Kept));
        self.check_sales();
    }

    /// The first period that no site can have taken for over.
    fn safe_from(&self) -> Period {
        self.now + if self.has_right_clocks { 0 } else { AHEAD }
    }

    fn for_sale(&self, period: Period, is_chosen: impl Fn(NodeId) -> bool) -> Amount {
        let chosen = self.claims.iter().filter(|it| is_chosen(it.site));
        chosen.filter_map(|it| it.for_sale.get(&period)).sum()
    }

    fn check_sales(&self) {
        for (&period, &limit) in self.highest.range(self.now..) {
            let sold = self.for_sale(period, |_| true);
            assert!(sold <= limit, "period {period} is oversold: {sold} of {limit}");
            assert!((0..SITES).all(|site| self.for_sale(period, |it| it == site) <= RATING));
        }
    }

    fn judge(&mut self) {
        for (answer, view) in self.fleet.world.answers.replace(Vec::new()).unwrap_or_default() {
            let sent = self.sent.remove(&answer.call).unwrap();
            match sent.keep.clone() {
                Some(keep) => self.judge_give_back(&sent, &keep, answer, &view.seen()),
                None => self.judge_claim(&sent, answer, &view.seen()),
            }
        }
    }

    fn judge_claim(&mut self, sent: &Sent, Answer { call, outcome, .. }: Answer, seen: &Seen) {
        let (at, safe_from) = (sent.claims[0], self.safe_from());
        let claim = &mut self.claims[at];
        assert!(!matches!(outcome, Outcome::OtherAmount(_)), "a true repeat is called another bid");
        if outcome != Outcome::Granted {
            let holds = claim.most.keys().any(|it| *it >= safe_from && claim.least(*it) > 0);
            let is_as_new = matches!(
                outcome,
                Outcome::Full | Outcome::Refused(Refusal::Limit | Refusal::Rating)
            );
            assert!(
                !is_as_new || !holds || claim.is_shaken,
                "a grant is refused as new: {outcome:?}"
            );
            return self.meet("full", outcome == Outcome::Full);
        }
        let asked = amounts(claim.legs.iter());
        assert!(sent.before[0] == asked || claim.is_shaken, "what was given back is granted");
        // It has room on this view, unless it was granted before.
        let is_first =
            !std::mem::replace(&mut claim.was_granted, true) && claim.for_sale.is_empty();
        // Whoever repeats it knows only of the give-backs that it has sent since.
        claim.sent.retain(|sent, _| {
            !is_first || claim.period.is_none() || *sent > call || self.sent.contains_key(sent)
        });
        let later = Vec::from_iter(claim.sent.range(call..).map(|(_, (keep, _))| keep));
        let left = |(at, it)| (at, later.iter().map(|keep| keep.at((0, at))).fold(it, Amount::min));
        claim.for_sale = asked.into_iter().map(left).collect();
        let has_receipt =
            claim.period.is_none() && deal(claim, false, claim.legs.iter()).check(seen).is_ok();
        for (period, limit) in sent.limits.iter().filter(|_| has_receipt) {
            let tally = Tally::of(seen, &seen.roster.pools().all()[0], *period);
            assert!(
                tally.limit <= *limit || seen.round < self.fleet.world.view.roster.first_round(),
                "a receipt goes by a limit that was cut"
            );
        }
        self.meet("grant with a receipt", has_receipt);
        self.check_sales();
    }

    fn judge_give_back(&mut self, sent: &Sent, keep: &Keep, answer: Answer, seen: &Seen) {
        let Answer { call, outcome, remainder: rest } = answer;
        let site = self.claims[sent.claims[0]].site;
        if outcome != Outcome::Kept(rest.total()) {
            assert!(
                outcome != Outcome::Full || keep.elsewhere == Amount::MAX,
                "a give-back lacks room"
            );
            // It has had no effect, which later answers will show.
            return sent.claims.iter().for_each(|it| _ = self.claims[*it].sent.remove(&call));
        }
        let first = if self.has_calendar { self.safe_from() } else { 0 };
        for (at, before) in sent.claims.iter().zip(&sent.before) {
            self.claims[*at].check_remainder(&rest, keep, first, before);
        }
        let claim = &self.claims[sent.claims[0]];
        if rest.is_provable {
            assert_eq!(deal(claim, true, rest.legs.iter()).check(seen), Ok(()));
            let shown = Remainder::shown(seen, site, &claim.id).unwrap();
            assert_eq!((&shown.legs, shown.is_partial), (&rest.legs, rest.is_partial));
        }
        self.meet("partial receipt", rest.is_provable && rest.is_partial);
        self.meet("unsure remainder", rest.is_unsure);
    }

    fn finish(&mut self) {
        for waves in 0..100 {
            if (0..SITES).all(|it| {
                self.fleet.world.waiting(it).count() == 0 && self.fleet.world.due(it).is_none()
            }) {
                return;
            }
            (0..SITES).filter(|_| waves >= 8).for_each(|it| self.take(Step::Hurry(it, Haste::Out)));
            (0..SITES).for_each(|it| self.take(Step::Look(it)));
            for site in (0..3 * SITES).map(|it| it % SITES) {
                self.fleet.world.due(site).into_iter().for_each(|it| self.take(it));
                self.ledger.look(&self.fleet);
            }
        }
        panic!("a call never ends");
    }

    /// With no call under way: each pool counts what the books say, an id is not taken for other periods, and a
    /// repeat settles each bid whose open periods have room.
    fn rest(&mut self, site: NodeId) {
        (0..SITES).for_each(|it| self.take(Step::Surface(it)));
        self.finish();
        let (seen, open) = (self.fleet.world.view.seen(), self.first_open(site));
        let tally = |period| Tally::of(&seen, &seen.roster.pools().all()[0], period);
        for period in self.now..self.now + AHEAD {
            let (tally, claims) = (tally(period), self.claims.iter());
            let least = claims.clone().filter(|it| !it.is_shaken).map(|it| it.least(period)).sum();
            let is_exact = tally.worst_basis() == Basis::Listed;
            assert!(tally.taken() >= least, "period {period} misses a grant");
            assert!(
                !is_exact || tally.taken() <= claims.map(|it| it.most(period)).sum(),
                "period {period} has too much"
            );
        }
        let Some(at) = self.pick(site).filter(|at| self.is_listed(*at)) else { return };
        let (claim, name) = (&self.claims[at], Self::request(&self.claims[at]).name);
        let has_room = |(&period, &held): (&Period, &Amount)| {
            let tally = tally(period);
            let own = tally
                .count(site)
                .is_some_and(|it| it.basis == Basis::Listed && it.amount() < RATING);
            period < open || held == 0 || own && !tally.is_lost && tally.taken() <= tally.limit
        };
        let standing = |run: &Self| holding(run, site, name).map(|it| it.standing);
        let fits = amounts(&holding(self, site, name).unwrap().legs).iter().all(has_room);
        let (was, is_bid) = (standing(self), claim.period.is_none());
        let reuse = Request::bid(site, &claim.id, legs(&[(0, self.now + 100, &[250])]));
        self.ask(at);
        self.finish();
        assert!(!fits || standing(self) != Some(Standing::Unsure), "a bid that fits stays unsure");
        self.meet("settled", fits && was == Some(Standing::Unsure));
        if is_bid {
            let request = world::Request::Any(reuse);
            let outcome = self.fleet.call(Step::Call(Call { site, period: 0, id: 0, request }));
            assert!(matches!(outcome, Outcome::OtherAmount(_)), "a reused id gets {outcome:?}");
            self.fleet.world.answers = Some(Vec::new());
        }
    }

    fn check_ledger(&mut self) {
        let periods = 0..self.now + AHEAD;
        for (site, period) in (0..SITES).flat_map(|it| periods.clone().map(move |at| (it, at))) {
            let row = self.ledger.amounts(site, period);
            self.meet("whole row", row.is_some_and(|it| it[1] > 0));
            let Some([_, kept]) = row else { continue };
            let own = self.claims.iter().filter(|it| it.site == site);
            let bounds =
                own.clone().map(|it| it.least(period)).sum()..=own.map(|it| it.most(period)).sum();
            assert!(
                bounds.contains(&kept),
                "the ledger keeps {kept} at {site} in {period}, not {bounds:?}"
            );
        }
    }
}

fn holding(run: &Run, site: NodeId, name: Name) -> Option<stillframe_reserve::Holding> {
    run.fleet.world.holdings(site).into_iter().find(|it| it.name == name)
}

fn deal<'a>(
    claim: &Claim,
    is_give_back: bool,
    legs: impl Iterator<Item = &'a stillframe_reserve::Leg>,
) -> Deal {
    let legs =
        legs.map(|it| NamedLeg { pool: "line".into(), from: it.from, amounts: it.amounts.clone() });
    Deal { slot: claim.site, id: claim.id.clone(), is_give_back, legs: legs.collect(), time_ms: 0 }
}

#[test]
fn every_answer_is_that_of_plain_books_or_says_that_it_does_not_know() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..30".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 0..1000");
    let mut met = BTreeMap::<_, u32>::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..STEPS).for_each(|_| run.step());
        run.finish();
        run.check_ledger();
        run.met.into_iter().for_each(|(case, count)| *met.entry(case).or_default() += count);
    }
    println!("{met:?}");
    assert!(met.values().all(|count| *count > 0), "a case was never met: {met:?}");
}
