//! Members that fall behind cost the rest little, and catch up while the load goes on. Times are simulated.

use std::time::Duration;

use stillframe_core::NodeId;
use stillframe_core::{Message, Tuning};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, World, ms};

const MEMBERS: usize = 64;

/// A view has 1 MB, and changes wholly in each round. Returns the correct members too.
fn busy_fleet(lie: &str) -> (World, Vec<Pid>) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let setup = Setup { geography, measuring: true, grain: ms(1), ..Setup::new(MEMBERS) };
    let mut world = World::new(setup);
    let values = ValueKind::Random(16_000);
    world.clients.loads.fill(Load { updates_per_second: 10.0, values, ..Load::default() });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &lie.parse().unwrap(), world.roster.faults() - 3, 0);
    for &id in plot.cast.keys() {
        let (keys, told) = (world.keys[id as usize].clone(), world.told.clone());
        world.turn_liar(id as usize, |node| Box::new(Liar::new(node, id, keys, &plot, told)));
    }
    let correct = (0..MEMBERS).filter(|pid| !world.faulty().contains(*pid as NodeId)).collect();
    (world, correct)
}

/// The largest part of the waves' rate that any of `pids` spends on answers, over the next 3 s.
fn share_of_answers(world: &mut World, pids: &[Pid]) -> f64 {
    world.transport.log = Some(Vec::new());
    world.run_for(ms(3000)).unwrap();
    let mut bytes = [0; MEMBERS];
    for parcel in world.transport.log.take().unwrap() {
        if matches!(parcel.message, Message::Supply { .. }) {
            bytes[parcel.from as usize] += parcel.bytes;
        }
    }
    let most = pids.iter().map(|pid| bytes[*pid]).max().unwrap();
    most as f64 / 3.0 / Tuning::default().wave_bytes_per_second as f64
}

/// Restarts three of `pids` after 2 s, and returns the time until each has had an update saved.
fn time_to_return(world: &mut World, pids: &[Pid]) -> Duration {
    let late = [pids[0], pids[pids.len() / 2], pids[pids.len() - 1]];
    late.iter().for_each(|pid| world.crash(*pid));
    world.run_for(ms(2000)).unwrap();
    late.iter().for_each(|pid| world.start(*pid));
    let (began, updates) = (world.now(), late.map(|pid| world.update(pid)));
    let are_saved = |it: &World| updates.iter().all(|update| it.clients.answer(*update).is_some());
    world.run_until(ms(10_000), are_saved).unwrap();
    world.now() - began
}

#[test]
fn liars_that_fetch_without_end_get_little_and_keep_no_one_behind() {
    let (mut world, correct) = busy_fleet("flood-fetches");
    world.run_for(ms(2000)).unwrap();
    let share = share_of_answers(&mut world, &correct);
    let took = time_to_return(&mut world, &correct);
    assert!(share < 0.5, "answers took {share:.2} of the waves' rate");
    assert!(took < ms(5000), "the return took {took:?}");
}
