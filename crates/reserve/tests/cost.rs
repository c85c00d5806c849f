//! What one bid costs its site. Work is counted as the bytes that it allocates, which no busy machine changes.

use std::alloc::System;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use stillframe_kernel::crypto::SecretKeys;
use stillframe_kernel::lattice::{Body, Draft};
use stillframe_kernel::roster::pools::{PoolEdit, Terms};
use stillframe_kernel::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_kernel::{NodeId, Roster};
use stillframe_reserve::{Desk, Leg, Legs, Outcome, Period, Request, Seen, Tallies};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
/// The allocator counts for all threads.
static ALONE: Mutex<()> = Mutex::new(());

const NOW: Period = 2_000_000;
const LINES: u16 = 4;

/// Site 0, on a store that saves each of its writes at once.
struct Seller {
    roster: Arc<Roster>,
    desk: Desk,
    draft: Draft,
    body: Bytes,
    last_body: Bytes,
    /// What each other site lists.
    others: Bytes,
    bids: u64,
}

impl Seller {
    /// Its pools have a horizon, within which so many homes have been retired.
    fn among(retired: NodeId) -> Self {
        Self::of(3, retired)
    }

    fn of(voters: NodeId, retired: NodeId) -> Self {
        let operator = SecretKeys::from_seed(&[0; 32]);
        let pool = |at| {
            let pool = format!("line{at}");
            [
                Terms::new(&pool, 1 << 40, 1000).into(),
                Edit::Pool(PoolEdit::Open { pool, until: 2 * NOW }),
            ]
        };
        let edits = (0..LINES).flat_map(pool).chain([Edit::Version(9)]).collect();
        let mut roster = Roster::stand_in(voters as usize, 1).0.founded(edits, &operator).unwrap();
        for homes in Vec::from_iter(voters..voters + retired).chunks(5000) {
            let keys = |id: &NodeId| GuestKeys::from(&SecretKeys::stand_in(*id, 0).public());
            let admit = GuestEdit::Admit(homes.iter().map(keys).collect(), Some(Limits::default()));
            for edit in [admit, GuestEdit::Retire(homes.into())] {
                let signed = roster.propose(vec![Edit::Guests(edit)]).sign(&operator);
                roster = roster.follow(&[signed]).unwrap();
            }
        }
        let (desk, draft, body, last_body, others, bids) = Default::default();
        let mut seller =
            Self { roster: Arc::new(roster), desk, draft, body, last_body, others, bids };
        seller.desk = Desk::open(0, &seller.seen());
        seller
    }

    fn seen(&self) -> Seen {
        let round = self.roster.first_round();
        let mut seen = Seen::new(self.roster.clone(), round).unwrap();
        for slot in 0..self.roster.slots() as NodeId {
            let body = Body::of(if slot == 0 { &self.body } else { &self.others });
            seen.read(slot, round, Some(body), None);
        }
        seen
    }

    /// Has an even bid granted, and returns the MB that this allocated.
    fn bid(&mut self, lines: u16, from: Period, periods: usize) -> usize {
        let legs = (0..lines).map(|pool| Leg { pool, from, amounts: vec![400; periods] });
        let legs = Legs::new(legs.collect()).unwrap();
        self.bids += 1;
        let (region, began) = (Region::new(ALLOCATOR), Instant::now());
        self.desk.handle_call(self.bids, Request::bid(0, &self.bids.to_string(), legs));
        loop {
            self.desk.advance(&self.seen());
            if let Some(stillframe_reserve::Answer { outcome, .. }) = self.desk.poll_answer() {
                assert_eq!(outcome, Outcome::Granted);
                let megabytes = region.change().bytes_allocated >> 20;
                println!("{lines} x {periods} periods: {megabytes} MB, {:?}", began.elapsed());
                return megabytes;
            }
            self.save();
        }
    }

    fn save(&mut self) {
        let (edition, update) = self.desk.poll_write().expect("it waits only for its writes");
        self.draft.take(update);
        self.last_body = self.body.clone();
        self.body = self.draft.body(&self.roster, 0, self.roster.first_round(), &self.body);
        self.desk.handle_saved(edition);
    }
}

#[test]
fn a_bid_costs_its_periods_plus_the_retired_sites() {
    let _alone = ALONE.lock();
    let mut seller = Seller::among(1000);
    let (short, long) = (seller.bid(1, NOW, 1), seller.bid(1, NOW + 1, 960));
    assert!(long <= short + 5, "{long} MB, and {short} for one period");
}

#[test]
fn making_room_for_a_long_bid_takes_few_tries() {
    let _alone = ALONE.lock();
    let mut seller = Seller::among(0);
    let costs = Vec::from_iter((0..8).map(|at| seller.bid(LINES, NOW + 960 * at, 960)));
    assert!(costs.iter().all(|it| *it <= 6 * costs[3]), "{costs:?}");
}

/// The MB of a month's tallies among 200 sites with the same bid.
fn tallies_among_sellers(are_decided: bool) -> usize {
    let _alone = ALONE.lock();
    let mut seller = Seller::of(200, 0);
    seller.bid(1, NOW, 2880);
    seller.others = if are_decided { &seller.body } else { &seller.last_body }.clone();
    let seen = seller.seen();
    let legs = Legs::new(vec![Leg { pool: 0, from: NOW, amounts: vec![1; 2880] }]).unwrap();
    let region = Region::new(ALLOCATOR);
    let tallies = Tallies::of(&seen, 0, &legs).unwrap();
    let megabytes = region.change().bytes_allocated >> 20;
    assert!(tallies.0.iter().all(|it| it.taken() == 200 * 400));
    megabytes
}

#[test]
fn a_long_bid_keeps_no_row_for_each_seller() {
    assert!(tallies_among_sellers(true) < 4);
}

#[test]
#[should_panic = "a row for each rival"]
fn known_issue_a_long_bid_among_many_undecided_rivals_fills_memory() {
    assert!(tallies_among_sellers(false) < 4, "a row for each rival");
}

/// Run it with `--ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn bids_among_30_000_retired_homes() {
    let _alone = ALONE.lock();
    let mut seller = Seller::among(30_000);
    seller.bid(1, NOW, 96);
    (1..9).for_each(|at| _ = seller.bid(LINES, NOW + 1024 * at, 1024));
}
