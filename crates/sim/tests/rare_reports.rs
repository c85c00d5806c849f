//! A site that seldom reports, among sites that keep the rounds going.

use stillframe_core::Message;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, World, ms};

#[test]
fn a_value_travels_as_a_difference_however_old_its_last_version_is() {
    let mut world = World::new(Setup::new(16));
    world.clients.loads[0].values = ValueKind::Telemetry;
    world.clients.loads[1] = Load { updates_per_second: 100.0, ..Load::default() };
    world.start_all();
    let report = |world: &mut World| {
        let request = world.update(0);
        assert!(world.run_until(ms(5000), |it| it.clients.answer(request).is_some()).unwrap());
        world.clients.answer(request).unwrap().round
    };
    let first = report(&mut world);
    world.run_for(ms(20_000)).unwrap();
    world.transport.log = Some(Vec::new());
    assert!(report(&mut world) > first + 300);
    let log = world.transport.log.take().unwrap();
    let carries_it =
        |message: &Message| stillframe_sim::wire::carried(message).any(|it| it.slot == 0);
    let sizes = Vec::from_iter(log.iter().filter(|it| carries_it(&it.message)).map(|it| it.bytes));
    assert!(!sizes.is_empty() && sizes.iter().all(|bytes| *bytes < 500), "{sizes:?}");
}
