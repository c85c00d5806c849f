//! A ledger that is shown only some views, while a site fills its list and forgets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stillframe_kernel::roster::Edit;
use stillframe_kernel::roster::pools::{Calendar, PoolEdit, Terms};
use stillframe_kernel::{NodeId, Roster};
use stillframe_reserve::Outcome::{self, Granted};
use stillframe_reserve::ledger::{
    Absence, Account, Balance, Key, Miss, ViewName, changed, missed, replay,
};
use stillframe_reserve::{Amount, Keep, Name, Period, Request as Asked, Seen};

use crate::selling::{fill, market, take};
use crate::waves::Fleet;
use crate::world::Change::{Disaster, Rekey, Retire, Version};
use crate::world::Step::{self, Backup, Certify, Change, Clock, Crash, Hear, Sign, Surface};
use crate::world::{Call, Request, World};
use crate::{bid, cancel, give_back, keep, legs, reserve};

const NOW: Period = 2_000_000;

#[derive(Default)]
pub struct Ledger {
    views: Vec<Seen>,
    is_away: bool,
    /// By its own clock, in seconds.
    now: u64,
    /// Each with the proofs that it has handed over.
    accounts: BTreeMap<Key, (Account, Vec<ViewName>)>,
    misses: Vec<Miss>,
}

impl Ledger {
    pub fn look(&mut self, fleet: &Fleet) {
        let (last, seen, name) = (self.views.last(), fleet.world.view.seen(), self.views.len());
        let restart = |it: &Seen| it.roster.restarted_by(it.roster.number());
        let follows = last.is_none_or(|it| restart(it) == restart(&seen));
        for key in changed(last, &seen) {
            let (account, proofs) = self.accounts.entry(key).or_default();
            let names = [name.saturating_sub(1), name].map(|it| it as ViewName);
            proofs.extend(account.observe(key, &seen, names, follows));
        }
        let absence = Absence { since: self.now, ..Absence::default() };
        let absence = (std::mem::take(&mut self.is_away) || !follows).then_some(absence);
        self.misses.extend(missed(last, &seen, self.now, absence));
        self.views.push(seen);
    }

    pub fn balance(&self, slot: NodeId, period: Period) -> Balance {
        let account = self.accounts.get(&Key { pool: 0, period, slot });
        account.map(|it| it.0.balance()).unwrap_or_default()
    }

    /// What was claimed and kept, with what is undecided, unless it says that it may be wrong.
    pub fn amounts(&self, slot: NodeId, period: Period) -> Option<[Amount; 2]> {
        let (balance, roster) = (self.balance(slot, period), &self.views.last()?.roster);
        let is_doubted = |it: u32| roster.pools().all()[0].doubts[it as usize].is_on(period);
        let covers = |it: &Miss| {
            (it.pool, it.slot) == (0, slot)
                && it.periods.contains(&period)
                && it.doubt.is_none_or(is_doubted)
        };
        let is_whole = !balance.is_partial && !self.misses.iter().any(covers);
        is_whole.then_some([balance.claimed(), balance.kept].map(|it| it + balance.undecided))
    }

    /// Checks that the proofs of some periods give their amounts again.
    pub fn check_proofs(&self, periods: Range<Period>) {
        let is_wanted = |key: &Key| periods.contains(&key.period);
        let wanted = || self.accounts.iter().filter(|it| is_wanted(it.0));
        // An empty account has no row in which to name any.
        let names = wanted()
            .filter(|it| !it.1.0.is_empty())
            .flat_map(|(_, (it, more))| it.proofs().into_iter().chain(more.clone()));
        let views = BTreeSet::from_iter(names).into_iter().map(|it| &self.views[it as usize]);
        let again = replay(views.map(|it| (it, 0)), is_wanted);
        for (key, (account, _)) in wanted() {
            let (own, shown) = (account.balance(), again.get(key).cloned().unwrap_or_default());
            let Balance { given_back, kept, .. } = shown.balance();
            assert_eq!(
                (given_back, kept),
                (own.given_back, own.kept),
                "{key:?}: {shown:?} for {account:?}"
            );
            assert!(shown.undecided().contains(&own.undecided), "{key:?}");
        }
    }
}

/// Each sale claims 4 of `length` periods, and keeps 0 or 1. Gives the share of the periods that are whole.
fn trade(world: World, site: NodeId, length: usize, absences: &[u32], seed: u64) -> f64 {
    let (mut fleet, mut rng) = (Fleet::of(world), fastrand::Rng::with_seed(seed));
    let (mut ledger, mut books) = (Ledger::default(), BTreeMap::<Period, [Amount; 2]>::new());
    let away = BTreeSet::from_iter(absences.chunks(2).flat_map(|it| it[0]..it[1]));
    for id in 0..900 {
        let (from, kept) = (NOW + Period::from(id) * length as Period / 2, rng.u64(..4) / 3);
        let steps: [Step; 2] = match length {
            1 => [reserve(site, from, id, 4), give_back(site, from, id, kept)],
            _ => [
                bid(site, id, &[(0, from, &vec![4; length])]),
                keep(site, id, Keep::everywhere(kept)),
            ],
        };
        for (at, step) in steps.into_iter().enumerate() {
            assert!(fleet.call(step) == Granted || at == 1);
            ledger.is_away |= away.contains(&id);
            (!away.contains(&id)).then(|| ledger.look(&fleet));
        }
        for period in from..from + length as Period {
            let [claimed, all_kept] = books.entry(period).or_default();
            (*claimed, *all_kept) = (*claimed + 4, *all_kept + kept);
        }
        (rng.u8(..40) == 0).then(|| fleet.take(Crash(site)));
    }
    for period in books.keys().filter(|it| ledger.amounts(site, **it).is_some()) {
        assert_eq!(ledger.balance(site, *period).undecided, 0, "period {period}");
    }
    let whole =
        books.iter().filter_map(|(period, own)| Some((ledger.amounts(site, *period)?, own)));
    whole.map(|(told, own)| assert_eq!(told, *own)).count() as f64 / books.len() as f64
}

#[test]
fn a_ledger_is_the_sellers_own_but_where_it_says_that_it_has_missed_something() {
    let terms = || Terms::new("line", 1000, 600);
    let home =
        |length, absences: &[u32]| trade(World::with_a_home(terms()), 3, length, absences, 1);
    for length in [1, 8] {
        assert_eq!([home(length, &[]), home(length, &[400, 402])], [1.0; 2]);
        let share = home(length, &[500, 850]);
        assert!((0.05..0.9).contains(&share), "{share}");
    }
}

#[test]
fn so_is_one_of_wire_version_8_after_a_gap() {
    let voter = |absences| trade(World::new(3, Terms::new("line", 1000, 600)), 0, 1, absences, 2);
    assert_eq!(voter(&[]), 1.0);
    assert!(voter(&[300, 850]) < 0.5);
}

const DAY: Period = 96;

/// Two sites trade day after day as the manual says, with lists that are soon full, and keep their own books.
struct Market {
    fleet: Fleet,
    ledger: Ledger,
    rng: fastrand::Rng,
    is_watched: bool,
    /// By site and period, what was claimed and what is kept.
    books: BTreeMap<(NodeId, Period), [Amount; 2]>,
}

impl Market {
    fn new(seed: u64) -> Self {
        let fleet = Fleet::of(World::with_bids(5, Terms::new("line", 100_000, 20_000)));
        let (ledger, rng, books) =
            (Ledger::default(), fastrand::Rng::with_seed(seed), BTreeMap::new());
        Self { fleet, ledger, rng, is_watched: true, books }
    }

    fn look(&mut self) {
        self.ledger.is_away |= !self.is_watched;
        self.is_watched.then(|| self.ledger.look(&self.fleet));
    }

    fn take(&mut self, step: Step) {
        self.fleet.take(step);
        self.look();
    }

    fn call(&mut self, step: Step) -> Outcome {
        let outcome = self.fleet.call(step);
        self.look();
        outcome
    }

    /// Bids twice for the day, and then gives back a part of the first bid, in some periods all of it.
    fn trade(&mut self, site: NodeId, day: u32) {
        let (first, rng) = (NOW + Period::from(day) * DAY, &mut self.rng);
        let [base, extra] = [(); 2].map(|()| Vec::from_iter((0..DAY).map(|_| rng.u64(300..900))));
        let sold = Vec::from_iter(base.iter().map(|it| it.saturating_sub(rng.u64(..400))));
        assert_eq!(self.call(bid(site, 2 * day, &[(0, first, &base)])), Granted);
        assert_eq!(self.call(bid(site, 2 * day + 1, &[(0, first, &extra)])), Granted);
        self.call(keep(site, 2 * day, Keep { legs: legs(&[(0, first, &sold)]), elsewhere: 0 }));
        for (period, at) in (first..).zip(0..base.len()) {
            self.books.insert((site, period), [base[at] + extra[at], sold[at] + extra[at]]);
        }
    }

    /// How many rows are marked or undecided. All others must be the sellers' own, and any day's proofs must show it.
    fn audit(&mut self, days: u32) -> usize {
        for day in 0..Period::from(days) {
            let first = NOW + day * DAY + self.rng.u64(..DAY);
            self.ledger.check_proofs(first..first + DAY);
        }
        let is_marked = |&(&(site, period), own): &(&(NodeId, Period), &[Amount; 2])| {
            let told = self.ledger.amounts(site, period);
            assert!(
                told.is_none_or(|it| it == *own),
                "site {site}, {period}: {told:?} for {own:?}"
            );
            told.is_none() || self.ledger.balance(site, period).undecided > 0
        };
        self.books.iter().filter(is_marked).count()
    }
}

/// Gives the number of rows that are marked.
fn run_market(seed: u64, has_outages: bool) -> usize {
    const DAYS: u32 = 60;
    let (mut market, mut dice) = (Market::new(seed), fastrand::Rng::with_seed(!seed));
    let retirement = dice.u32(25..DAYS);
    for day in 0..DAYS {
        let free_from = Some(NOW + Period::from(day) * DAY);
        if has_outages && dice.u8(..if market.is_watched { 12 } else { 8 }) == 0 {
            market.is_watched = !market.is_watched;
        }
        match dice.u8(..16) {
            _ if day == retirement => market.take(Change(Retire(1), free_from)),
            0 if day > 18 => market.take(Change(Rekey(0), free_from)),
            1 | 2 => market.take(Crash(0)),
            3 => market.take(Backup),
            4 if has_outages && dice.bool() => market.take(Change(Disaster, free_from)),
            _ => {}
        }
        (0..1 + u32::from(day < retirement)).for_each(|site| market.trade(site, day));
    }
    market.is_watched = true;
    market.look();
    market.audit(DAYS)
}

#[test]
fn through_new_keys_and_retirements_each_row_is_the_sellers_own_and_none_is_marked() {
    (0..6).for_each(|seed| assert_eq!(run_market(seed, false), 0, "seed {seed}"));
}

#[test]
fn through_outages_and_disasters_too_each_row_is_the_sellers_own_or_is_marked() {
    let marked = Vec::from_iter((0..16).map(|seed| run_market(seed, true)));
    assert!(marked.iter().any(|it| *it > 0), "{marked:?}");
}

#[test]
fn what_was_dropped_unseen_before_a_switch_to_wire_version_9_is_marked() {
    let terms = Terms { periods: 10, ..Terms::new("line", 1000, 600) };
    let (mut fleet, mut ledger) = (Fleet::new(3, terms), Ledger::default());
    ledger.look(&fleet);
    for period in 1000..1030 {
        (period == 1029).then(|| fleet.take(Change(Version(9), None)));
        assert_eq!(fleet.call(reserve(0, period, 0, 100)), Granted);
    }
    ledger.is_away = true;
    ledger.look(&fleet);
    assert!((1000..1019).all(|period| ledger.amounts(0, period).is_none()));
}

#[test]
fn the_proofs_of_a_busy_period_show_all_of_it() {
    let mut market = Market::new(0);
    for id in 0..2200 {
        let request = Request::Reserve { amount: 5, is_repeatable: false };
        assert_eq!(market.call(Step::Call(Call { site: 0, period: NOW, id, request })), Granted);
        (id % 10 == 0).then(|| market.call(give_back(0, NOW, id, 2)));
    }
    assert_eq!(market.ledger.amounts(0, NOW), Some([11_000, 11_000 - 3 * 220]));
    market.ledger.check_proofs(NOW..NOW + 1);
}

#[test]
fn a_bid_that_was_given_back_unseen_before_the_way_back_is_marked() {
    for is_away in [true, false] {
        let mut fleet = Fleet::of(World::with_bids(3, Terms::new("line", 1000, 600)));
        let mut ledger = Ledger::default();
        assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600])])), Granted);
        ledger.look(&fleet);
        fleet.call(cancel(0, 1));
        fleet.take(Change(Version(8), None));
        assert_eq!(fleet.call(reserve(0, 9, 2, 1)), Granted);
        ledger.is_away = is_away;
        ledger.look(&fleet);
        assert_eq!(ledger.amounts(0, 5), None);
    }
}

/// It has missed bids that were forgotten, all for hour 500,024 and its first quarter.
fn after_lapses_in_two_calendars() -> Ledger {
    const TIME: u64 = 3600 * 500_000;
    let pool = |(name, seconds): (&str, u32)| {
        let calendar =
            PoolEdit::Calendar { pool: name.into(), calendar: Calendar { seconds, ahead: 200 } };
        [Terms::new(name, 1000, 600).into(), Edit::Pool(calendar)]
    };
    let edits = [("hours", 3600), ("quarters", 900)].into_iter().flat_map(pool);
    let edits = edits.chain([Edit::Version(9)]).collect();
    let mut fleet = Fleet::of(World::founded(Roster::stand_in(3, 1).0, edits));
    let mut ledger = Ledger { now: TIME, ..Ledger::default() };
    ledger.look(&fleet);
    fleet.take(Clock(0, TIME));
    for id in 0..400 {
        assert_eq!(fleet.call(bid(0, id, &[(0, 500_024, &[5]), (1, 2_000_096, &[5])])), Granted);
        fleet.call(cancel(0, id));
    }
    ledger.look(&fleet);
    ledger
}

#[test]
fn a_forgotten_bid_in_two_calendars_marks_no_far_future() {
    let ledger = after_lapses_in_two_calendars();
    assert_eq!([500_024, 500_300].map(|it| ledger.amounts(0, it)), [None, Some([0, 0])]);
}

#[test]
fn a_forgotten_bid_in_two_calendars_marks_no_other_period_that_was_on_sale() {
    let ledger = after_lapses_in_two_calendars();
    assert!(ledger.amounts(0, 500_150).is_some(), "no bid named that hour");
}

#[test]
fn a_ledgers_fast_clock_unmarks_nothing_that_a_disaster_may_have_lost() {
    for has_sales in [false, true] {
        let mut fleet = Fleet::of(World::with_calendar(Terms::new("line", 1000, 600), 200, 2000));
        let mut ledger = Ledger { now: 1700, ..Ledger::default() };
        [0, 1].into_iter().for_each(|site| _ = fleet.take(Clock(site, 1000)));
        has_sales.then(|| fleet.call(reserve(1, 1150, 1, 1)));
        fleet.take(Backup);
        ledger.look(&fleet);
        assert_eq!(fleet.call(reserve(0, 1096, 1, 600)), Granted);
        fleet.take(Change(Disaster, None));
        ledger.look(&fleet);
        assert_eq!(ledger.amounts(0, 1096), None);
        assert_eq!(ledger.amounts(0, 900).is_some(), has_sales);
    }
}

#[test]
fn under_wire_version_8_what_stays_of_a_claim_is_kept_unless_it_was_seen_unsure() {
    for has_crashed in [false, true] {
        let (mut fleet, mut ledger) =
            (Fleet::new(3, Terms::new("line", 1000, 600)), Ledger::default());
        fleet.take(reserve(0, 5, 1, 600));
        fleet.wave();
        ledger.look(&fleet);
        if has_crashed {
            fleet.take(Crash(0));
            fleet.call(reserve(0, 6, 2, 1));
            ledger.look(&fleet);
        }
        fleet.call(give_back(0, 5, 1, 250));
        ledger.look(&fleet);
        let Balance { kept, undecided, .. } = ledger.balance(0, 5);
        assert_eq!([kept, undecided], if has_crashed { [0, 250] } else { [250, 0] });
        ledger.check_proofs(5..6);
    }
}

/// The ledger has seen a mark of site 0 that landed after its process had died. The next one has signed a list without it.
fn after_a_late_mark() -> (Fleet, Ledger) {
    let (mut fleet, mut ledger) = (market(), Ledger::default());
    take(&mut fleet, [bid(0, 1, &[(0, 5, &[600])]), Sign(0), Certify(0), Hear(0), Sign(0)]);
    ledger.look(&fleet);
    take(&mut fleet, [Crash(0), cancel(0, 2), Sign(0), Surface(0)]);
    (fleet, ledger)
}

#[test]
fn a_bid_whose_late_mark_was_hidden_unseen_is_not_called_sold() {
    for next in [cancel(0, 3), cancel(0, 1), bid(0, 1, &[(0, 5, &[400])])] {
        let (mut fleet, mut ledger) = after_a_late_mark();
        ledger.look(&fleet);
        assert_eq!(ledger.balance(0, 5).kept, 600);
        fleet.finish();
        fleet.call(next.clone());
        ledger.look(&fleet);
        assert_eq!(ledger.amounts(0, 5), None, "{next:?}");
    }
}

/// Site 0 gives a bid back, and forgets it.
fn sell_and_forget(fleet: &mut Fleet, ledger: &mut Ledger) {
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[500])])), Granted);
    fleet.take(Backup);
    ledger.look(fleet);
    fleet.call(cancel(0, 1));
    ledger.look(fleet);
    forget(fleet);
}

fn forget(fleet: &mut Fleet) {
    let uneven = Vec::from_iter((0..400).map(|it| 200 + it % 2));
    let is_listed = |it: &Fleet| it.world.view.seen().bid(0, Name::of_bid(0, "bid-1")).is_some();
    for id in 100.. {
        assert_eq!(
            fleet.call(bid(0, id, &[(0, 50, &uneven[..if id < 110 { 400 } else { 1 }])])),
            Granted
        );
        fleet.call(cancel(0, id));
        if !is_listed(fleet) {
            // A process with no folder knows nothing of the id.
            fleet.take(Crash(0));
            return;
        }
    }
}

fn plain_market() -> Fleet {
    Fleet::of(World::with_bids(3, Terms::new("line", 1000, 600)))
}

#[test]
fn an_id_that_is_used_again_just_after_a_disaster_has_proofs() {
    let (mut fleet, mut ledger) = (plain_market(), Ledger::default());
    sell_and_forget(&mut fleet, &mut ledger);
    ledger.look(&fleet);
    take(&mut fleet, [Backup, Change(Disaster, Some(0))]);
    ledger.look(&fleet);
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[300])])), Granted);
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), Some([800, 300]));
    ledger.check_proofs(5..6);
}

#[test]
fn an_id_that_is_used_again_in_the_gap_of_a_disaster_is_marked() {
    for (is_backed_up, amount) in [(false, 300), (true, 300), (true, 500)] {
        let (mut fleet, mut ledger) = (plain_market(), Ledger::default());
        if is_backed_up {
            sell_and_forget(&mut fleet, &mut ledger);
        } else {
            assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[500])])), Granted);
        }
        ledger.look(&fleet);
        fleet.take(Change(Disaster, Some(0)));
        if is_backed_up {
            fleet.call(cancel(0, 1));
            forget(&mut fleet);
        }
        assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[amount])])), Granted);
        ledger.look(&fleet);
        assert_eq!(ledger.amounts(0, 5), None, "{is_backed_up} {amount}");
    }
}

#[test]
fn a_restore_that_the_ledger_has_missed_counts_no_bid_twice() {
    let (mut fleet, mut ledger) = (plain_market(), Ledger::default());
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[500])])), Granted);
    let backup = fleet.world.view.slots.clone();
    sell_and_forget(&mut fleet, &mut ledger);
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), Some([500, 0]));
    std::sync::Arc::make_mut(&mut fleet.world.view).slots = backup;
    ledger.is_away = true;
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), None);
}

#[test]
fn a_restore_that_the_ledger_has_missed_hides_no_second_use_of_an_id() {
    let (mut fleet, mut ledger) = (plain_market(), Ledger::default());
    let backup = fleet.world.view.slots.clone();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[300])])), Granted);
    ledger.look(&fleet);
    std::sync::Arc::make_mut(&mut fleet.world.view).slots = backup;
    fleet.take(Crash(0));
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[500])])), Granted);
    ledger.is_away = true;
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), None);
}

#[test]
fn an_undecided_bid_that_was_merged_before_a_disaster_brought_it_back_has_proofs() {
    let (mut fleet, mut ledger) = (plain_market(), Ledger::default());
    let sell = |fleet: &mut Fleet, id: u32, period, amount| {
        let request = Asked::bid(0, &format!("{id:0200}"), legs(&[(0, period, &[amount])]));
        let call = Call { site: 0, period, id, request: Request::Any(request) };
        assert_eq!(fleet.call(Step::Call(call)), Granted);
    };
    sell(&mut fleet, 0, 5, 500);
    take(&mut fleet, [Change(Rekey(0), Some(300)), Backup]);
    ledger.look(&fleet);
    let old = Name::of_bid(0, &"0".repeat(200));
    for id in 1.. {
        sell(&mut fleet, id, 300, 1);
        ledger.look(&fleet);
        if fleet.world.view.seen().bid(0, old).is_none() {
            break;
        }
    }
    fleet.take(Change(Disaster, Some(600)));
    ledger.look(&fleet);
    assert_eq!(ledger.balance(0, 5).undecided, 500);
    ledger.check_proofs(5..6);
}

#[test]
fn a_bid_that_was_granted_and_dropped_while_the_ledger_was_away_is_marked() {
    let (mut fleet, mut ledger) = (market(), Ledger::default());
    take(&mut fleet, [bid(0, 1, &[(0, 5, &[500; 40])]), Sign(0), Certify(0)]);
    ledger.look(&fleet);
    fleet.finish();
    fleet.take(Clock(0, 100));
    fill(&mut fleet, 0, 100);
    ledger.is_away = true;
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), None);
}
