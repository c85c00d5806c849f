//! Exhaustive searches at n = 4, f = 1.
//!
//! `schedules` drives the real core. The others check abstract models of the rules, and show that
//! each model breaks when a rule is weakened.

mod beginnings;
mod choices;
mod hand_overs;
mod old_disks;
mod schedules;
mod seals;
mod votes;

use stateright::{Checker, HasDiscoveries, Model};

const MEMBERS: usize = 4;

/// A set of members, one bit each.
type Set = u8;

fn sets_of(size: u32) -> impl Iterator<Item = Set> {
    (0..1 << MEMBERS).filter(move |set: &Set| set.count_ones() == size)
}

fn members_of(set: Set) -> impl Iterator<Item = usize> {
    (0..MEMBERS).filter(move |member| set & 1 << member != 0)
}

/// Visits every state, unless one breaks a property.
fn search<M>(model: M) -> impl Checker<M>
where
    M: Model + Send + Sync + 'static,
    M::State: std::hash::Hash + Send + Sync + Clone + PartialEq + 'static,
    M::Action: Clone + PartialEq,
{
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}
