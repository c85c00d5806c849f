//! A tracer can be returned only by those that it has reached.

use std::cell::RefCell;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_sim::load::ValueKind;
use stillframe_sim::{Setup, Verdict, World, ms};

/// A liar that could work out the one from the other would return a tracer that still queues.
#[test]
fn a_pilot_does_not_give_away_its_tracers_number() {
    let mut world = World::new(Setup::new(7));
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    let numbers = Rc::new(RefCell::new([Vec::new(), Vec::new()]));
    let seen = numbers.clone();
    world.filter(move |parcel, to| {
        match (&parcel.message, to) {
            (Message::Pilot(number), 1) => seen.borrow_mut()[0].push(*number),
            (Message::Tracer(number), 1) => seen.borrow_mut()[1].push(*number),
            _ => {}
        }
        Verdict::Pass
    });
    world.clients.loads[0].values = ValueKind::Random(16_000);
    for _ in 0..2 {
        world.update(0);
        world.run_for(ms(6000)).unwrap();
    }
    let [pilots, tracers] = numbers.take();
    assert_ne!(pilots[0] ^ tracers[0], pilots[1] ^ tracers[1]);
}
