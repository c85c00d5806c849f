//! A tracer can be returned only by those that it has reached.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_sim::load::ValueKind;
use stillframe_sim::{Setup, Verdict, World, ms};

/// The numbers of the tracers that member 0 sends to member 1, in order.
fn numbers(seed: u64) -> Vec<u64> {
    let mut world = World::new(Setup { seed, ..Setup::new(7) });
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    let numbers = Rc::new(RefCell::new(Vec::new()));
    let seen = numbers.clone();
    world.filter(move |parcel, to| {
        if let (Message::Tracer(number), 0, 1) = (&parcel.message, parcel.from, to) {
            seen.borrow_mut().push(*number);
        }
        Verdict::Pass
    });
    world.clients.loads[0].values = ValueKind::Random(60_000);
    // Some follow while the last is remembered, and some once it is forgotten.
    for gap in [300, 300, 300, 6000, 6000, 6000] {
        world.update(0);
        world.run_for(ms(gap)).unwrap();
    }
    numbers.take()
}

/// A liar that could work a number out would return a tracer that still queues.
#[test]
fn a_tracers_number_follows_neither_from_the_last_one_nor_from_another_runs() {
    let runs = [0, 1].map(numbers);
    assert!(runs.iter().all(|run| run.len() >= 6));
    let pairs = Vec::from_iter(runs.iter().flat_map(|run| run.windows(2)));
    let guesses: [fn(u64, u64) -> u64; 3] =
        [|next, _| next, u64::wrapping_sub, |next, last| next ^ last];
    for guess in guesses {
        let steps = BTreeSet::from_iter(pairs.iter().map(|pair| guess(pair[1], pair[0])));
        assert_eq!(steps.len(), pairs.len(), "{runs:?}");
        // A count or a time changes only in its low bits.
        assert!(steps.iter().all(|step| step >> 40 != 0), "{runs:?}");
    }
}
