//! Longer stories, in which all sites' writes are saved together, one wave after another.

use std::collections::BTreeSet;

use bytes::Bytes;
use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::Body;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{self, Granted, Kept, Refused};
use stillframe_reserve::{CLAIMS_A_PERIOD_MAX, Haste, Refusal, objection};

use crate::world::Change::{Disaster, Limit, Rating, Rekey, Retire, Settle};
use crate::world::Step::{self, Age, Change, Crash, Die, Steal, Telemetry};
use crate::world::{Call, Request, World};
use crate::{LIMIT, RATING, give_back, reserve, terms};

pub struct Fleet {
    pub world: World,
    steps: u64,
}

impl Fleet {
    pub fn new(sites: usize, terms: Terms) -> Self {
        Self::of(World::new(sites, terms))
    }

    pub fn of(world: World) -> Self {
        Self { world, steps: 0 }
    }

    pub fn take(&mut self, step: Step) -> u64 {
        self.steps += 1;
        if self.world.allows(&step) {
            self.world.take(self.steps, &step).unwrap();
        }
        self.steps
    }

    /// One acknowledgment's time.
    pub fn wave(&mut self) {
        self.take(Age(1));
        for stage in [Step::Sign, Step::Certify, Step::Look, Step::Hear] {
            for (id, step) in self.world.ids().map(|id| (id, stage(id))) {
                let looks = step == Step::Look(id) && self.world.allows(&Telemetry(id));
                if looks || self.world.due(id).as_ref() == Some(&step) {
                    self.world.take(0, &step).unwrap();
                }
            }
        }
    }

    fn hurry(&mut self, haste: Haste) {
        self.world.ids().for_each(|id| _ = self.take(Step::Hurry(id, haste)));
    }

    /// How many waves it took until every call had ended.
    pub fn finish(&mut self) -> usize {
        let mut waves = 0;
        while self.world.calls.values().any(|(_, outcome)| outcome.is_none()) {
            self.wave();
            waves += 1;
            (waves == 10).then(|| self.hurry(Haste::Impatient));
            assert!(waves < 100, "a call never ends");
        }
        self.wave();
        waves
    }

    pub fn call(&mut self, step: Step) -> Outcome {
        let number = self.take(step);
        self.finish();
        self.world.calls.remove(&number).unwrap().1.unwrap()
    }

    pub fn body(&self, site: NodeId) -> Option<Bytes> {
        self.world.view.slots[site as usize].1.clone()
    }

    pub fn free(&self, period: u64) -> u64 {
        self.world.view.free(period)
    }
}

#[test]
fn an_uncontested_call_takes_two_acknowledgments() {
    let mut fleet = Fleet::new(3, terms());
    for (site, amount) in [(0, 3), (1, 3), (2, 4)] {
        fleet.take(reserve(site, 1, 0, amount));
    }
    assert_eq!((fleet.finish(), fleet.free(1)), (2, 0));
}

#[test]
fn all_at_once_end_within_five_acknowledgments_and_no_refused_amount_fits() {
    let mut rng = fastrand::Rng::with_seed(38);
    for _ in 0..300 {
        let sites = rng.u32(2..40);
        let mut fleet = Fleet::new(sites as usize, Terms::new("line", 1000, 600));
        let (period, most) = (rng.u64(..), rng.u64(50..=600));
        // Calls that are made at once can fall on both sides of a wave.
        let late = rng.u32(..sites);
        for site in 0..sites {
            (site == late).then(|| fleet.wave());
            fleet.take(reserve(site, period, 0, rng.u64(1..=most)));
        }
        let waves = fleet.finish();
        assert!(waves <= 4, "{waves} waves, and one to wait for the first");
        for (call, outcome) in fleet.world.calls.values() {
            let Request::Reserve { amount, .. } = call.request else { unreachable!() };
            assert!(*outcome == Some(Granted) || amount > fleet.free(period));
        }
    }
}

#[test]
fn every_site_wins_its_share_of_contests() {
    let mut fleet = Fleet::new(4, terms());
    let mut wins = [0; 4];
    for period in 0..200 {
        (0..4).for_each(|site| _ = fleet.take(reserve(site, period, 0, 6)));
        fleet.finish();
        (0..4).for_each(|it| wins[it as usize] += fleet.world.sold(period, |site| site == it) / 6);
    }
    assert!(wins.iter().sum::<u64>() == 200 && wins.iter().all(|it| *it >= 25), "{wins:?}");
}

/// What a site shows whose claim is undecided, and so young that it never grows stale.
fn undecided(site: NodeId, amount: u64) -> Option<Bytes> {
    let mut fleet = Fleet::new(6, Terms::new("line", 1 << 50, 1 << 50));
    fleet.take(Age(1 << 30));
    fleet.take(reserve(site, 1, 0, amount));
    fleet.wave();
    fleet.body(site)
}

#[test]
fn liars_that_never_step_back_keep_back_their_claims_and_no_more() {
    for waves in [3, 30] {
        let mut fleet = Fleet::new(6, terms());
        fleet.take(Steal(4, undecided(4, 3)));
        fleet.take(Steal(5, undecided(5, 2)));
        (0..4).for_each(|site| _ = fleet.take(reserve(site, 1, 0, 5)));
        (0..waves).for_each(|_| fleet.wave());
        fleet.hurry(Haste::Impatient);
        (0..3).for_each(|_| fleet.wave());
        assert_eq!(fleet.world.sold(1, |_| true), 5);
    }
}

#[test]
fn a_liar_keeps_back_its_rating_and_no_more() {
    for body in [undecided(2, 1 << 40), Some(Body::setting_claims(0, b"\xff")), None] {
        let mut fleet = Fleet::new(3, terms());
        fleet.take(Steal(2, body));
        assert_eq!(fleet.free(1), LIMIT - RATING);
        assert_eq!(fleet.call(reserve(0, 1, 0, LIMIT - RATING)), Granted);
    }
}

#[test]
fn a_dead_sites_claim_counts_and_nobody_waits_for_it_for_ever() {
    let mut fleet = Fleet::new(3, terms());
    fleet.take(reserve(0, 1, 0, 6));
    fleet.wave();
    fleet.take(Die(0));
    let call = fleet.take(reserve(1, 1, 0, 5));
    for haste in [Haste::Impatient, Haste::Out] {
        (0..20).for_each(|_| fleet.wave());
        fleet.hurry(haste);
    }
    assert_eq!(fleet.world.calls[&call].1, Some(Refused(Refusal::Contested)));
    assert_eq!(fleet.call(reserve(1, 1, 1, 4)), Granted);
}

#[test]
#[should_panic = "it stays unsold"]
fn known_issue_a_claim_that_a_crash_left_undecided_is_never_freed() {
    let mut fleet = Fleet::new(3, terms());
    for step in [reserve(0, 1, 0, 6), Step::Sign(0), Step::Certify(0), Die(0)] {
        fleet.take(step);
    }
    assert_eq!((fleet.world.sold(1, |_| true), fleet.free(1)), (0, LIMIT - 6));
    (0..100).for_each(|_| fleet.wave());
    assert_eq!(fleet.free(1), LIMIT, "it stays unsold");
}

#[test]
fn a_caller_that_gives_up_frees_its_claim() {
    let mut fleet = Fleet::new(3, terms());
    for step in [reserve(0, 1, 0, 6), Step::Sign(0), Step::Certify(0)] {
        fleet.take(step);
    }
    assert_eq!(fleet.free(1), 4);
    fleet.take(Step::Cancel(0));
    (0..2).for_each(|_| fleet.wave());
    assert_eq!(fleet.free(1), LIMIT);
}

#[test]
fn a_repeat_gets_the_same_answer_until_the_claim_is_given_back() {
    let mut fleet = Fleet::new(3, terms());
    fleet.take(reserve(0, 1, 7, 6));
    fleet.wave();
    for _ in 0..2 {
        fleet.take(Crash(0));
        assert_eq!((fleet.call(reserve(0, 1, 7, 6)), fleet.free(1)), (Granted, 4));
    }
    assert_eq!(fleet.call(reserve(0, 1, 7, 5)), Outcome::OtherAmount(6));
    assert_eq!(fleet.call(give_back(0, 1, 8, 0)), Outcome::Unknown);
    for keep in [2, 2, 5] {
        assert_eq!((fleet.call(give_back(0, 1, 7, keep)), fleet.free(1)), (Kept(2), 8));
    }
    assert_eq!(fleet.call(reserve(0, 1, 7, 6)), Refused(Refusal::GivenBack));
}

#[test]
fn no_number_of_wild_periods_stops_a_site_or_frees_a_sale() {
    // A list has room for about the first number.
    [300, 600].into_iter().for_each(sell_among_wild_periods);
}

fn sell_among_wild_periods(count: u64) {
    const NOW: u64 = 2_000_000;
    let hashes = (0..20).map(|seed| -> Box<dyn FnMut(u64) -> u64> {
        let mut rng = fastrand::Rng::with_seed(seed);
        Box::new(move |_| rng.u64(..) >> (seed % 4 * 8))
    });
    let kinds: [Box<dyn FnMut(u64) -> u64>; 5] = [
        Box::new(|count| count * 7),
        Box::new(|count| u64::MAX - count * 3),
        Box::new(|count| NOW * 900_000 + count * 1234),
        Box::new(|count| (count + 3) * 1_000_000),
        Box::new(|count| NOW + 35_040 + count * 2),
    ];
    let lists = std::iter::repeat_n(8, 9).chain(std::iter::repeat(99));
    for (mut wild, periods) in kinds.into_iter().chain(hashes).zip(lists) {
        let mut fleet = Fleet::new(3, Terms { periods, ..terms() });
        let periods = (0..50).map(|it| NOW - 150 + 3 * it).chain((0..count).map(&mut wild));
        let mut sold = BTreeSet::new();
        for period in periods.chain((0..100).map(|it| NOW + 2 * it)) {
            let outcome = fleet.call(reserve(0, period, 0, 5));
            assert!(outcome == Granted || period.abs_diff(NOW) > 200, "period {period}");
            sold.extend((count == 300 || outcome != Outcome::Full).then_some(period));
        }
        assert!(sold.iter().all(|period| fleet.free(*period) <= 5));
        assert_eq!(fleet.call(reserve(0, NOW, 1, 1)), Refused(Refusal::Dropped));
    }
}

#[test]
fn refusals_push_no_period_out() {
    let mut fleet = Fleet::new(3, Terms { periods: 1, ..terms() });
    assert_eq!(fleet.call(reserve(0, 1, 0, 1)), Granted);
    for period in 2..10 {
        assert_eq!(fleet.call(reserve(0, period, 0, RATING + 1)), Refused(Refusal::Rating));
    }
    assert_eq!(fleet.free(1), LIMIT - 1);
}

#[test]
fn claims_stay_within_their_size_and_lose_no_amount() {
    let mut fleet = Fleet::new(2, Terms::new("line", 1 << 50, 1 << 50));
    let most = CLAIMS_A_PERIOD_MAX as u32;
    for id in 0..3 * most {
        let request = Request::Reserve { amount: 1, is_repeatable: false };
        fleet.take(Step::Call(Call { site: 0, period: 1, id, request }));
    }
    fleet.finish();
    assert_eq!(fleet.free(1), (1 << 50) - u64::from(3 * most));
    for period in 2..5 {
        (0..most).for_each(|id| assert_eq!(fleet.call(reserve(0, period, id, 1000)), Granted));
        assert_eq!(fleet.call(reserve(0, period, most, 1000)), Outcome::Full);
        assert_eq!(fleet.call(reserve(0, period, 0, 1000)), Granted);
    }
    assert_eq!(fleet.free(2), 0);
}

#[test]
fn a_new_key_sells_again_whatever_a_thief_left() {
    let mut thief = Fleet::new(3, Terms { periods: 1, ..terms() });
    (1..9).for_each(|period| _ = thief.call(reserve(0, period, 0, 1)));
    for left in [thief.body(0), Some(Body::setting_claims(0, b"\xff")), None] {
        let mut fleet = Fleet::new(3, terms());
        for step in [Steal(0, left), Change(Rekey(0), Some(2)), Telemetry(0)] {
            fleet.take(step);
        }
        fleet.wave();
        fleet.take(Crash(0));
        assert_eq!([fleet.free(1), fleet.free(2)], [LIMIT - RATING, LIMIT]);
        assert_eq!(fleet.call(reserve(0, 1, 0, 1)), Refused(Refusal::InDoubt));
        assert_eq!(fleet.call(reserve(0, 2, 0, RATING)), Granted);
    }
}

#[test]
fn each_doubt_lasts_until_the_period_that_the_operator_names() {
    for (change, in_doubt, after) in [(Retire(2), 4, 10), (Disaster, 0, 10), (Limit(20), 10, 10)] {
        let mut fleet = Fleet::new(3, terms());
        fleet.take(Change(change, None));
        // This word is only about its own change.
        fleet.take(Change(Rating(RATING), Some(0)));
        assert_eq!(fleet.free(u64::MAX), in_doubt);
        for period in [1 << 40, 5, 9] {
            fleet.take(Change(Settle, Some(period)));
        }
        assert_eq!([fleet.free(4), fleet.free(5)], [in_doubt, after]);
        assert_eq!(fleet.call(reserve(0, 5, 0, RATING)), Granted);
    }
}

#[test]
fn the_first_of_slow_rivals_keeps_its_turn_and_wins_with_their_next_writes() {
    for haste in [Haste::Patient, Haste::Firm] {
        let mut fleet = Fleet::new(6, terms());
        (0..6).for_each(|site| _ = fleet.take(reserve(site, 1, 0, 6)));
        fleet.take(Age(100));
        fleet.hurry(haste);
        // The third has its mark.
        (0..3).for_each(|_| fleet.wave());
        assert_eq!(fleet.world.sold(1, |_| true), 6);
    }
}

#[test]
fn a_sites_highest_rating_is_known_without_a_walk_through_the_doubts() {
    let mut fleet =
        Fleet::new(3, Terms { ratings: std::sync::Arc::new([(1, 2)].into()), ..terms() });
    fleet.take(Change(Rating(9), None));
    fleet.take(Change(Rating(1), None));
    let mut pool = fleet.world.view.roster.pools().all()[0].clone();
    pool.doubts.clear();
    assert_eq!([0, 1].map(|slot| pool.highest_rating(slot)), [9, 2]);
}

#[test]
fn a_settling_is_judged_by_the_operators_period_although_a_raised_limit_was_lowered() {
    const NOW: u64 = 2_000_000;
    let objected = |period| {
        let mut fleet = Fleet::new(3, terms());
        assert_eq!(fleet.call(reserve(0, NOW, 0, 1)), Granted);
        fleet.take(Change(Rekey(2), None));
        fleet.take(Change(Limit(2 * LIMIT), Some(NOW + 300)));
        fleet.take(Change(Limit(LIMIT - 1), None));
        let before = fleet.world.view.seen();
        fleet.take(Change(Settle, Some(period)));
        objection(&before, &fleet.world.view.roster.pools().all()[0], 0).map(|it| it.free)
    };
    assert_eq!([NOW + 200, 3].map(objected), [None, Some(3)]);
}
