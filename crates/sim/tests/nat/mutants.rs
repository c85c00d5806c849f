//! A member that changes the fields of routers' messages, and labels its letters as their writer can.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;
use stillframe_core::nat::Nat;
use stillframe_core::{Message, NodeId};
use stillframe_liars::Mutator;
use stillframe_sim::nat::label;
use stillframe_sim::{Setup, ms};

use crate::model::{fleet, serves};

/// Of five members the last three are hidden.
fn run(seed: u64) {
    let (mut world, _) = fleet(Setup { seed, ..Setup::new(5) }, &(2..5).collect());
    let (liar, mut mutator) = (seed as NodeId % 5, Mutator::new(Rng::with_seed(seed)));
    let correct = Vec::from_iter((0..5).filter(|id| *id != liar));
    world.watch.dishonest.insert(liar);
    let mut last_of_kind = BTreeMap::new();
    for step in 0..1000 {
        let sent = world.transport.log.replace(Vec::new()).unwrap_or_default();
        let heard = sent.iter().flat_map(|it| Nat::within(&it.message)).cloned();
        for nat in heard.chain(mutator.make_up()) {
            last_of_kind.insert(borsh::to_vec(&nat).unwrap()[0], nat);
        }
        for nat in last_of_kind.values().filter(|_| step % 2 == 0) {
            let mut lie = mutator.mutate(nat.clone());
            if let Nat::Forward { to, letter } = &mut lie {
                if let Ok(inner) = Message::decode(&letter.message) {
                    letter.message = mutator.mutate(inner).encode().into();
                }
                for (to, it) in to.iter_mut().filter(|it| correct.contains(&it.0)) {
                    let keys = &world.keys[liar as usize];
                    *it = label(&world.roster, keys, (liar, *to), it.place, letter);
                }
            }
            world.send(liar as usize, &correct, lie.into());
        }
        world.update(correct[step % 4] as usize);
        world.run_for(ms(10)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    assert!(last_of_kind.len() > 8, "seed {seed} told few kinds of lie");
    assert!(serves(&mut world, correct.into_iter().map(|id| id as usize), ms(5000)), "seed {seed}");
    world.check_history().unwrap();
}

/// `ROUTER_SEEDS` makes it longer.
#[test]
fn no_changed_message_stops_a_router() {
    let seeds = std::env::var("ROUTER_SEEDS").map_or(5, |it| it.parse().unwrap());
    (0..seeds).into_par_iter().for_each(run);
}
