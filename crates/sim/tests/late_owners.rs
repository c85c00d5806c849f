//! An owner whose node is short of processor time loses no more rounds than it must.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use stillframe_core::lattice::{Round, round_of};
use stillframe_core::message::{Lane, Read};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms};

const MEMBERS: usize = 36;
const LATE: NodeId = 7;

/// For each round that has been cut, the round of the late owner's entry in the cut.
type Cuts = Rc<RefCell<BTreeMap<Round, Option<Round>>>>;

/// A fleet under load, in which messages that `is_held` picks wait for [`World::release`].
fn fleet(is_held: fn(&Parcel, NodeId) -> bool) -> (World, Cuts) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut world = World::new(Setup { geography, ..Setup::new(MEMBERS) });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    let values = ValueKind::Random(64);
    world.clients.loads.fill(Load { updates_per_second: 200.0, values, ..Load::default() });
    (0..MEMBERS).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(700)).unwrap();

    let cuts = Cuts::default();
    let seen = cuts.clone();
    world.filter(move |parcel, to| {
        if let Message::Cut(proposal) = &parcel.message {
            let own = proposal.places.list(MEMBERS).unwrap().into_iter().find(|it| it.0 == LATE);
            seen.borrow_mut().entry(proposal.cut.round).or_insert(own.map(|it| round_of(it.1)));
        }
        if is_held(parcel, to) { Verdict::Hold } else { Verdict::Pass }
    });
    (world, cuts)
}

/// How many of the last 20 cuts have an entry of the late owner's that is at most `lag` rounds old.
fn served(cuts: &Cuts, lag: Round) -> usize {
    let has_it = |(round, own): &(&Round, &Option<Round>)| **own >= Some(**round - lag);
    cuts.borrow().iter().rev().take(20).filter(has_it).count()
}

#[test]
fn an_owner_that_begins_each_round_after_its_cut_is_in_the_next() {
    let (mut world, cuts) = fleet(|parcel, to| to == LATE && parcel.message.lane() != Lane::Read);
    for count in 0..25 {
        assert!(world.run_until(ms(2000), |_| cuts.borrow().len() > count).unwrap());
        world.pass_held();
    }
    assert!(served(&cuts, 1) >= 18, "{cuts:?}");
}

#[test]
fn an_entry_that_comes_in_time_is_cut_though_its_owner_answers_polls_late() {
    let (mut world, cuts) = fleet(|parcel, _| {
        parcel.from == LATE && matches!(parcel.message, Message::Read(Read::Stated { .. }))
    });
    for _ in 0..20 {
        world.run_for(ms(370)).unwrap();
        world.pass_held();
    }
    assert!(served(&cuts, 0) >= 18, "{cuts:?}");
}
