//! Status names the slow members among 100, in regions of which one is far from every quorum.

use stillframe_core::NodeId;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const MEMBERS: usize = 100;
/// One loses a fifth of its packets, one has a slow disk, and one a slow link.
const SLOW: [NodeId; 3] = [37, 12, 58];

/// Nine in ten of the others must name each, and no one may ever name a healthy one.
#[test]
fn slow_members_are_named_and_healthy_ones_are_not() {
    let geography = Geography { regions: 4, ..Geography::default() };
    let setup = Setup { geography, measuring: true, grain: ms(1), ..Setup::new(MEMBERS) };
    let mut world = World::new(setup);
    let values = ValueKind::Random(256);
    let load = Load { updates_per_second: 5.0, scans_per_second: 1.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.network.noise.jitter = ms(2);
    world.network.lag[75..].fill(ms(15));
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let [lossy, slow_disk, slow_link] = SLOW.map(|id| id as usize);
    world.network.packet_loss[lossy] = 0.2;
    world.set_disk(slow_disk, ms(400), false);
    world.network.lag[slow_link] = ms(150);
    let mut naming = [0; 3];
    for second in 0..64 {
        world.run_for(ms(1000)).unwrap();
        let named = Vec::from_iter((0..MEMBERS).map(|pid| world.status(pid).unwrap().slow));
        let wrong = named.iter().position(|slow| slow.iter().any(|id| !SLOW.contains(id)));
        assert_eq!(wrong.map(|pid| (pid, &named[pid])), None, "in second {second}");
        naming = SLOW.map(|id| named.iter().filter(|slow| slow.contains(&id)).count());
    }
    assert!(naming.iter().all(|count| *count >= MEMBERS * 9 / 10), "only {naming:?} name them");
}
