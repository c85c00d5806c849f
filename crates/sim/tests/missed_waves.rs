//! A large fleet regains its beat after waves have missed their cuts.

use std::cell::Cell;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_core::lattice::{Round, round_of};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

/// Just enough for a large fleet.
const MEMBERS: usize = 104;

/// Runs until `round` is cut, and returns how many entries of its own wave the cut has.
fn cut_in_time(world: &mut World, round: Round, is_wave_held: bool) -> usize {
    let count = Rc::new(Cell::new(None));
    let seen = count.clone();
    world.filter(move |parcel, _| {
        let is_of_wave = match &parcel.message {
            Message::Bundle(entries) => entries.iter().any(|it| round_of(it.seq) == round),
            Message::Supply { .. } => true,
            Message::Cut(proposal) if proposal.cut.round == round => {
                let places = proposal.places.list(MEMBERS).unwrap();
                seen.set(Some(places.iter().filter(|(_, seq)| round_of(*seq) == round).count()));
                false
            }
            _ => false,
        };
        if is_of_wave && is_wave_held { Verdict::Hold } else { Verdict::Pass }
    });
    world.run_until(ms(2000), |_| count.get().is_some()).unwrap();
    world.filter(|_, _| Verdict::Pass);
    world.release();
    count.get().expect("the round was not cut")
}

/// A cutter that takes the missed wave at once makes the next one miss too.
#[test]
fn a_wave_that_missed_its_cut_makes_no_later_one_miss() {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut world = World::new(Setup { geography, ..Setup::new(MEMBERS) });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let values = ValueKind::Random(64);
    world.clients.loads.fill(Load { updates_per_second: 100.0, values, ..Load::default() });
    (0..MEMBERS).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(700)).unwrap();

    let first = world.status(0).unwrap().round + 2;
    let cuts = Vec::from_iter((0..6).map(|at| cut_in_time(&mut world, first + at, at < 2)));
    assert!(cuts[..2].iter().all(|it| *it < MEMBERS / 10), "no wave was missed: {cuts:?}");
    assert!(cuts[2..].iter().all(|it| *it > MEMBERS * 2 / 3), "{cuts:?}");
}
