//! H5: three real kernels and a liar choose among three rival successors.
//!
//! A member may be shown any bid at any time, with or without a quorum's backing, and may crash before
//! or after it has synced that. It is asked for every pledge at every step, and those count for ever.

use std::sync::{Arc, LazyLock};

use rustc_hash::{FxHashMap, FxHashSet};
use stillframe_kernel::crypto::{Rank, Statement};
use stillframe_kernel::{Bid, NodeId, Roster};

use crate::member::{Disk, Member};
use crate::world::{self, LIAR, OWNER};

/// A bid's place in the order of ranks: its level times [`COUNT`], plus its rival's place.
type Place = usize;
/// Places, one bit each.
type Places = u16;

const COUNT: Place = 3;
const PLACES: Place = 4 * COUNT;
/// The places of the lowest rival.
const LOWEST: Places = 0b001_001_001_001;

static RIVALS: LazyLock<[Arc<Roster>; COUNT]> = LazyLock::new(world::rivals);

fn rank(place: Place) -> Rank {
    Rank { level: (place / COUNT) as u32, successor: RIVALS[place % COUNT].digest() }
}

fn bid(place: Place, is_backed: bool) -> Bid {
    let (roster, first) =
        (world::roster(0), Bid::first(RIVALS[place % COUNT].changes()[0].clone()));
    let Some(below) = rank(place).below() else { return first };
    let backers: &[NodeId] = if is_backed { &[1, 2, LIAR] } else { &[2, LIAR] };
    let backing = world::sum(roster, Statement::Back(below).topic(roster), backers);
    Bid { level: below.level + 1, backing, ..first }
}

/// A member, with all that it has ever pledged.
#[derive(Clone)]
struct Voter {
    member: Member,
    backed: Places,
    committed: Places,
}

impl Voter {
    fn new() -> Self {
        Self { member: Member::voting(OWNER, 5), backed: 0, committed: 0 }
    }

    fn after(&self, step: impl FnOnce(&mut Member)) -> Self {
        let mut next = self.clone();
        step(&mut next.member);
        for place in 0..PLACES {
            let Some(pledge) = next.member.kernel.pledge(rank(place)) else { continue };
            next.backed |= 1 << place;
            next.committed |= Places::from(pledge.commitment.is_some()) << place;
        }
        next
    }

    /// It starts on `disk`, and catches up far enough to commit (H10).
    fn restarted_on(&self, disk: Disk) -> Self {
        let started = self.after(|it| *it = it.restart_on(disk));
        started.after(|it| {
            (0..4).for_each(|from| it.hear_from(from, Default::default(), &[], true));
            it.reach(it.kernel.round() + 5);
        })
    }

    fn outcomes_of(&self, bid: Bid) -> [Self; 3] {
        let shown = self.after(|it| _ = it.kernel.take_bid(bid));
        let synced = shown.after(Member::flush);
        let [early, late] = [&shown, &synced].map(|it| it.restarted_on(it.member.disk.clone()));
        [early, late, synced]
    }

    fn key(&self) -> (Option<(u32, [u8; 32])>, [Places; 3]) {
        let kernel = &self.member.kernel;
        let contested = (0..PLACES).filter(|it| kernel.is_contested(rank(*it))).map(|it| 1 << it);
        let best = kernel.best_rank().map(|it| (it.level, it.successor.0));
        (best, [contested.sum(), self.backed, self.committed])
    }
}

/// The places that two of three have signed. With the liar they are a quorum.
fn by_two([a, b, c]: [Places; 3]) -> Places {
    a & b | a & c | b & c
}

#[test]
fn only_one_successor_is_chosen() {
    let mut voters = vec![Voter::new()];
    let mut numbers = FxHashMap::from_iter([(voters[0].key(), 0)]);
    let mut outcomes = FxHashMap::<_, FxHashSet<usize>>::default();
    // The members are interchangeable, so a state is their sorted numbers.
    let (mut seen, mut open) = (FxHashSet::default(), vec![[0; 3]]);
    let mut has_chosen_the_outbid = false;
    while let Some(state) = open.pop() {
        let backed = by_two(state.map(|it| voters[it].backed));
        let chosen = by_two(state.map(|it| voters[it].committed));
        let winners = (0..COUNT).filter(|rival| chosen & LOWEST << rival != 0).count();
        assert!(winners <= 1, "H5: rivals are chosen, at the places {chosen:#b}");
        has_chosen_the_outbid |= chosen & LOWEST != 0 && backed & 1 << (COUNT - 1) != 0;

        for (who, place) in (0..3).flat_map(|who| (0..PLACES).map(move |place| (who, place))) {
            let is_backed = backed << COUNT >> place & 1 == 1;
            let results = outcomes.entry((state[who], place, is_backed)).or_insert_with(|| {
                let results = voters[state[who]].outcomes_of(bid(place, is_backed));
                FxHashSet::from_iter(results.map(|voter| {
                    *numbers.entry(voter.key()).or_insert_with(|| {
                        voters.push(voter);
                        voters.len() - 1
                    })
                }))
            });
            for &result in results.iter().filter(|it| **it != state[who]) {
                let mut next = state;
                next[who] = result;
                next.sort_unstable();
                open.extend(seen.insert(next).then_some(next));
            }
        }
    }
    println!("{} states, {} of one member", seen.len() + 1, voters.len());
    assert!(has_chosen_the_outbid);
}

#[test]
fn bids_that_come_faster_than_the_disk_syncs_hold_up_only_their_own_pledges() {
    let mut member = Voter::new().member;
    [0, COUNT].into_iter().for_each(|place| member.kernel.take_bid(bid(place, true)).unwrap());
    member.take_effects().unwrap();
    for (write, may_pledge) in member.unsynced.iter().zip([[true, false], [true, true]]) {
        member.kernel.handle_synced(write.number);
        assert_eq!([0, COUNT].map(|place| member.kernel.may_pledge(rank(place))), may_pledge);
    }
    assert_eq!(member.unsynced.len(), 2);
}

#[test]
fn a_member_with_an_empty_disk_pledges_nothing() {
    let wiped = Voter::new().after(|it| *it = it.restart_on(Disk::default()));
    let shown = wiped.after(|it| it.kernel.take_bid(bid(0, true)).unwrap());
    assert_eq!(shown.after(Member::flush).backed, 0);
}

/// H10.
#[test]
fn a_stored_bid_makes_the_next_life_wary_and_that_commits_only_after_five_rounds() {
    let [.., holder] = Voter::new().outcomes_of(bid(COUNT, true));
    assert!(holder.member.kernel.is_wary());
    let disk = holder.member.disk.clone();
    let started = holder.member.restart_on(disk.clone()).kernel;
    assert!(started.is_wary() && started.may_pledge(rank(0)) && !started.may_pledge(rank(COUNT)));
    assert!(holder.restarted_on(disk).member.kernel.may_pledge(rank(COUNT)));
}
