//! What the entries and views of all of a feeder's guests can cost it, however many are hostile.
//!
//! Each follower tries the voters in an order of its own, so a correct one is mostly at a voter that it ranks high.
//! One that dials every voter cannot rank them all high. For each kind of work, the few guests that rank this feeder
//! highest are its **regulars**, and each has a budget of its own. The other guests share about two such budgets.
//! Beyond that anyone is served, while the feeder as a whole is within its **pool**. What is not served waits.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Budget;
use crate::guest::order_of;
use crate::timing::CHECK_EVERY;
use crate::{NodeId, Roster, Time};

/// A voter has this many regulars, and twice its even share of the followers.
const REGULARS_MIN: usize = 4;
/// A follower's are those that came first.
const REGULARS_AT_FOLLOWER: usize = 8;
/// A guest keeps its place for this long after it last asked.
pub(super) const IDLE_MAX: Duration = Duration::from_secs(3);
const POOL_SAVED: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) enum Work {
    Entry,
    View,
    /// One that has no base, and so has every value.
    WholeView,
}

impl Work {
    /// What it costs a regular, how much a regular can save up, and what it costs the others together.
    fn terms(self) -> [Duration; 3] {
        let millis = match self {
            Self::Entry => [20, 1000, 20],
            Self::View => [0, 0, 75],
            Self::WholeView => [4000, 8000, 300],
        };
        millis.map(Duration::from_millis)
    }
}

/// A guest, and where this feeder is in its order.
#[derive(Clone, Copy, Default)]
pub(super) struct Rank {
    pub place: usize,
    pub guest: NodeId,
}

impl Rank {
    /// `voter` is the feeder's own id, if it is a voter. Observers come last.
    pub fn of(roster: &Roster, guest: NodeId, voter: Option<NodeId>) -> Self {
        let place =
            voter.and_then(|voter| order_of(roster, guest).iter().position(|it| *it == voter));
        let place = if roster.is_follower(guest) { place.unwrap_or_default() } else { usize::MAX };
        Self { place, guest }
    }
}

#[derive(Default)]
struct User {
    place: usize,
    since: Time,
    asked_at: Time,
    served_at: Time,
    own: Budget,
    is_regular: bool,
}

/// Those that have asked for one kind of work of late.
#[derive(Default)]
struct Users {
    all: BTreeMap<NodeId, User>,
    others: u32,
    pool: Budget,
}

impl Users {
    fn pick_regulars(&mut self, now: Time, count: usize) {
        let is_active = |it: &User| now < it.asked_at + IDLE_MAX;
        // To leave and come back must not clear a debt.
        self.all.retain(|_, it| is_active(it) || it.own.ready_at(Duration::ZERO) > now);
        let mut all = Vec::from_iter(self.all.values_mut());
        all.sort_by_key(|it| (!is_active(it), it.place, it.since));
        self.others = all.iter().skip(count).filter(|it| is_active(it)).count() as u32;
        all.into_iter().enumerate().for_each(|(at, it)| it.is_regular = at < count);
    }
}

pub(super) struct Rations {
    /// Of entries and of views.
    users: [Users; 2],
    regulars: usize,
    review_at: Time,
}

impl Default for Rations {
    fn default() -> Self {
        let (users, review_at) = Default::default();
        Self { users, regulars: REGULARS_AT_FOLLOWER, review_at }
    }
}

impl Rations {
    /// `voter` gives the feeder's own id and how many voters cannot be dialled, if it is a voter.
    pub fn review(
        &mut self,
        now: Time,
        roster: &Roster,
        voter: impl FnOnce() -> Option<(NodeId, usize)>,
    ) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + CHECK_EVERY;
        if let Some((me, hidden)) = voter() {
            let region = |id: NodeId| &roster.listing().members[id as usize].region;
            let near = roster.voters().iter().filter(|id| region(*id) == region(me)).count();
            let locals = roster.owners().iter().flat_map(|id| roster.location(id));
            let locals = locals.filter(|it| it.region == *region(me)).count();
            let gateways = roster.voters().len().saturating_sub(hidden).max(1);
            let share = roster.followers().div_ceil(gateways).max(locals.div_ceil(near.max(1)));
            self.regulars = REGULARS_MIN + share * 2;
        }
        self.users.iter_mut().for_each(|it| it.pick_regulars(now, self.regulars));
    }

    fn users(&mut self, work: Work) -> &mut Users {
        let [entries, views] = &mut self.users;
        match work {
            Work::Entry => entries,
            Work::View | Work::WholeView => views,
        }
    }

    /// When the guest may have that work done. It must ask again at least every second meanwhile.
    pub fn ready_at(&mut self, now: Time, Rank { place, guest }: Rank, work: Work) -> Time {
        let (regulars, [cost, saved, shared]) = (self.regulars, work.terms());
        let users = self.users(work);
        let new = || User { since: now, served_at: now, ..User::default() };
        let is_known = users.all.contains_key(&guest);
        let user = users.all.entry(guest).or_insert_with(new);
        (user.place, user.asked_at) = (place, now);
        (!is_known).then(|| users.pick_regulars(now, regulars));
        let user = &users.all[&guest];
        let own_at = match user.is_regular {
            true if cost.is_zero() => now,
            true => user.own.ready_at(saved),
            false => user.served_at + shared * users.others.max(1),
        };
        own_at.min(users.pool.ready_at(POOL_SAVED)).min(now + CHECK_EVERY)
    }

    /// The work has been done. `sending` is what a view takes of the feeder's upload.
    pub fn spend(&mut self, now: Time, rank: Rank, work: Work, sending: Duration) {
        let [cost, saved, _] = work.terms();
        let of_pool = match work {
            Work::Entry => cost,
            Work::View | Work::WholeView => sending,
        };
        let users = self.users(work);
        users.pool.spend(now, of_pool);
        users.pool.forgive_beyond(now + Budget::SAVED * 2);
        if let Some(user) = users.all.get_mut(&rank.guest) {
            user.served_at = now;
            (!cost.is_zero()).then(|| {
                user.own.spend(now, cost);
                user.own.forgive_beyond(now + saved + cost);
            });
        }
    }
}

#[test]
fn a_flood_gets_a_few_budgets_and_a_regular_never_waits() {
    let mut rations = Rations { regulars: 8, ..Rations::default() };
    let mut served = [0; 100];
    for now in (0..1000).map(|tick| Time::from_millis(tick * 10)) {
        for guest in (0..100).rev().filter(|guest| *guest != 5 || now.as_millis() % 200 == 0) {
            let rank = Rank { place: guest as usize, guest };
            if rations.ready_at(now, rank, Work::Entry) <= now {
                rations.spend(now, rank, Work::Entry, Duration::ZERO);
                served[guest as usize] += 1;
            }
        }
    }
    assert_eq!(served[5], 50);
    assert!(served.iter().sum::<u32>() < 4500 && !served.contains(&0), "{served:?}");
}
