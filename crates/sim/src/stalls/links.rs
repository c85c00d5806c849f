//! Fleets with thin or full links. Tests share them with the table of stalls.

use std::ops::Range;
use std::time::Duration;

use stillframe_core::message::Frame;
use stillframe_core::message::feed::Down;
use stillframe_core::{Message, NodeId};

use crate::load::{Load, ValueKind};
use crate::{Setup, Verdict, World, ms};

/// The member whose link is thin.
pub const THIN: usize = 1;
/// A view of 16 values of 2 KB takes 2 s at this rate.
pub const THIN_BITS: u64 = 130_000;

/// What the message carries of the feed between voters.
pub fn frame(message: &Message) -> Option<&Frame> {
    if let Message::Tunnel(tunnel) = message.bare() { Some(&tunnel.frame) } else { None }
}

/// Whether that is a piece of a view.
pub fn is_piece(message: &Message) -> bool {
    matches!(frame(message), Some(Frame::Down(_, Down::Cells { .. })))
}

/// 16 busy members, of whom one has been on a thin link for 15 s.
pub fn with_settled_thin_link(seed: u64) -> World {
    settle_thin_link(Setup { seed, ..Setup::new(16) })
}

pub fn settle_thin_link(setup: Setup) -> World {
    let mut world = World::new(setup);
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 20.0, scans_per_second: 5.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world.set_link_rate(THIN, Some(THIN_BITS));
    world.run_for(ms(15_000)).unwrap();
    world
}

/// Then f others die, and the load is light.
pub fn called_back(seed: u64) -> World {
    let mut world = with_settled_thin_link(seed);
    let load = Load { updates_per_second: 1.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(load);
    world.run_for(ms(100)).unwrap();
    (11..16).for_each(|pid| world.crash(pid));
    world
}

/// Under a light load, f members have died, and then the link has become thin.
pub fn needed_from_the_start(seed: u64) -> World {
    need_from_the_start(Setup { seed, ..Setup::new(16) })
}

pub fn need_from_the_start(setup: Setup) -> World {
    let mut world = World::new(setup);
    let load = Load { updates_per_second: 1.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    (11..16).for_each(|pid| world.crash(pid));
    world.run_for(ms(5000)).unwrap();
    world.set_link_rate(THIN, Some(THIN_BITS));
    world
}

/// 13 busy members, of whom one has just got a link on which a view takes about a second.
pub fn with_new_thin_link(seed: u64) -> World {
    new_thin_link(Setup { seed, ..Setup::new(13) })
}

pub fn new_thin_link(setup: Setup) -> World {
    let mut world = World::new(setup);
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 10.0, scans_per_second: 1.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.age(100_000);
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world.set_link_rate(THIN, Some(200_000));
    world
}

/// How long its first update and scan take.
pub fn first_wait_after_a_restart(seed: u64, bits_per_second: u64) -> Duration {
    let mut world = with_new_thin_link(seed);
    world.crash(THIN);
    world.set_link_rate(THIN, Some(bits_per_second));
    world.run_for(ms(2000)).unwrap();
    world.start(THIN);
    let (calls, started_at) = ([world.update(THIN), world.scan(THIN)], world.now());
    let are_done = |world: &World| calls.iter().all(|it| world.clients.answer(*it).is_some());
    assert!(world.run_until(ms(30_000), are_done).unwrap(), "seed {seed} never serves");
    world.now() - started_at
}

pub fn cut_off(world: &mut World, for_ms: u64) {
    let is_cut = |from: NodeId, to: NodeId| [from, to].contains(&(THIN as NodeId));
    world.filter(move |it, to| if is_cut(it.from, to) { Verdict::Drop } else { Verdict::Pass });
    world.run_for(ms(for_ms)).unwrap();
    world.filter(|_, _| Verdict::Pass);
}

/// How long a scan takes at the thin voter, once six others have written 60 KB each while it was cut off.
/// Those that are `writers` go on, and any others among them write small values.
pub fn scan_after_large_values(seed: u64, link_bits: u64, writers: Range<usize>) -> Duration {
    let mut world = World::new(Setup { seed, ..Setup::new(10) });
    world.start_all();
    world.run_for(ms(8000)).unwrap();
    world.set_link_rate(THIN, Some(link_bits));
    let small = Load { updates_per_second: 1.0, ..Load::default() };
    world.clients.loads[2..8].fill(Load { values: ValueKind::Random(60_000), ..small });
    world.clients.loads[8..].fill(Load { updates_per_second: 3.0, ..small });
    (2..10).for_each(|pid| world.begin_load(pid));
    cut_off(&mut world, 5500);
    for pid in (2..10).filter(|pid| !writers.contains(pid)) {
        world.clients.loads[pid].updates_per_second = 0.0;
    }
    cut_off(&mut world, 500);
    let (began_at, scan) = (world.now(), world.scan(THIN));
    world.run_until(ms(120_000), |it| it.clients.answer(scan).is_some()).unwrap();
    world.now() - began_at
}

/// Each seed clears the links at another point of a wave. The first `down` members are killed before they fill.
pub fn fill_and_clear(setup: Setup, down: usize, bits_per_second: u64, full_for_ms: u64) -> World {
    let (pids, seed, values) = (down..setup.members, setup.seed, ValueKind::Random(64 << 10));
    let mut world = World::new(setup);
    world.clients.loads.fill(Load { updates_per_second: 3.0, values, ..Load::default() });
    world.start_all();
    world.run_for(ms(1000)).unwrap();
    (0..down).for_each(|pid| world.crash(pid));
    pids.clone().for_each(|pid| world.set_link_rate(pid, Some(bits_per_second)));
    world.run_for(ms(full_for_ms + seed * 1100)).unwrap();
    pids.for_each(|pid| world.set_link_rate(pid, None));
    world
}
