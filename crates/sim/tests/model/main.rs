//! Exhaustive searches at n = 4, f = 1.
//!
//! `schedules` drives the real core. The others check abstract models of the rules that are outside
//! the kernel, and show that each breaks when a rule is weakened. The kernel has its own model check.

mod choices;
mod late_votes;
mod old_disks;
mod schedules;

use stateright::{Checker, HasDiscoveries, Model};

const MEMBERS: usize = 4;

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
