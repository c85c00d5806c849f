//! Fleets whose sites are behind their routers.

use std::time::Duration;

use stillframe_core::members::Members;
pub use stillframe_sim::nat::{Lie, NAT_FORGETS_AFTER, Net};
use stillframe_sim::{Setup, World, ms};

/// A world that has yet to start, in which each of the `hidden` has a NAT of its own.
pub fn wire(setup: Setup, hidden: &Members) -> (World, Net) {
    let mut world = World::new(setup);
    let net = world.hide(hidden);
    (world, net)
}

pub fn fleet(setup: Setup, hidden: &Members) -> (World, Net) {
    let (mut world, net) = wire(setup, hidden);
    world.start_all();
    world.run_for(ms(6000)).unwrap();
    (world, net)
}

/// Whether an update and a scan at each of `members` finish within `limit`.
pub fn serves(
    world: &mut World,
    members: impl IntoIterator<Item = usize>,
    limit: Duration,
) -> bool {
    let asked =
        Vec::from_iter(members.into_iter().flat_map(|pid| [world.update(pid), world.scan(pid)]));
    let is_done = |world: &World| asked.iter().all(|it| world.clients.answer(*it).is_some());
    world.run_until(limit, is_done).unwrap()
}
