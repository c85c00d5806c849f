//! Fleets whose sites are behind their routers. Tests share them with the table of stalls.

use std::time::Duration;

use stillframe_core::members::Members;
use stillframe_core::message::Lane;

use crate::load::{Load, ValueKind};
use crate::nat::Net;
use crate::network::Geography;
use crate::{Setup, Verdict, World, ms};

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

/// The times of `count` rounds of calls, shortest first, among 40 members whose links lose one small message in `every`.
pub fn times_among(
    seed: u64,
    hidden: &Members,
    dead: &[usize],
    every: u8,
    count: usize,
) -> Vec<Duration> {
    let geography = Geography { regions: 3, ..Geography::default() };
    let setup = Setup { seed, geography, measuring: true, ..Setup::new(40) };
    let (mut world, _) = fleet(setup, hidden);
    let values = ValueKind::Random(2048);
    world.clients.loads.fill(Load {
        updates_per_second: 1.0,
        scans_per_second: 0.2,
        values,
        impatience: 0.0,
    });
    (0..40).for_each(|pid| world.begin_load(pid));
    dead.iter().for_each(|pid| world.crash(*pid));
    let mut random = fastrand::Rng::with_seed(seed);
    world.filter(move |parcel, _| {
        if parcel.lane != Lane::Bulk && random.u8(..every) == 0 {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    world.run_for(ms(5000)).unwrap();
    let took = |_| {
        let began = world.now();
        serves(&mut world, (0..40).filter(|pid| !dead.contains(pid)), ms(30_000));
        world.now() - began
    };
    let mut times = Vec::from_iter((0..count).map(took));
    times.sort();
    times
}

/// The longest wait at the rest, once all public members but one have fallen silent with no reset of any connection.
pub fn wait_as_relays_fall_silent(seed: u64) -> Duration {
    let geography = Geography { regions: 3, round_trip_near: ms(40), round_trip_far: ms(40) };
    let setup = Setup { seed, geography, measuring: true, ..Setup::new(40) };
    let (mut world, net) = fleet(setup, &(14..40).collect());
    net.vouch_until(Duration::MAX);
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 2.0, scans_per_second: 2.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (0..40).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(3000 + seed * 137)).unwrap();
    net.vouch_until(world.now() + ms(1100));
    (0..13).for_each(|pid| world.set_paused(pid, true));
    world.run_for(ms(6000)).unwrap();
    let live = world.clients.operations.iter().filter(|it| it.pid >= 13);
    live.map(|it| it.answer.as_ref().map_or(world.now(), |it| it.at) - it.start).max().unwrap()
}
