//! Members that can only dial out. Each runs behind its router and a model of its NAT.

mod deaths;
mod letters;
mod lies;
mod model;
mod mutants;
mod neighbours;
mod searches;
mod ways;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::handover::Note;
use stillframe_core::lattice::{Equivocation, Published};
use stillframe_core::members::Members;
use stillframe_core::message::Read;
use stillframe_core::nat::margin;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms};

use self::model::{NAT_FORGETS_AFTER, fleet, serves};

#[test]
fn a_public_site_that_has_equivocated_counts_as_no_relay() {
    let (world, net) = fleet(Setup::new(13), &(2..13).collect());
    let sign = |value: &'static str| {
        Published::sign(&world.roster, &world.keys[0], 0, 8, value.into()).signed_entry()
    };
    let mut status = world.status(5).unwrap();
    status.equivocations.push(Equivocation(sign("one"), sign("another")));
    assert_eq!(margin(&status, &world.roster, &net.hidden_at(5)), 0);
}

#[test]
fn two_public_sites_carry_eleven_hidden_ones_and_the_margin_says_so() {
    let (mut world, net) = fleet(Setup::new(13), &(2..13).collect());
    let margin = |world: &World, pid: usize| {
        margin(&world.status(pid).unwrap(), &world.roster, &net.hidden_at(pid))
    };
    assert!((0..13).all(|pid| margin(&world, pid) == 1));
    world.run_for(NAT_FORGETS_AFTER * 3).unwrap();
    assert!(serves(&mut world, 0..13, ms(1000)));

    (0..13).for_each(|pid| world.crash(pid));
    world.start_all();
    assert!(serves(&mut world, 0..13, ms(8000)));

    world.crash(0);
    assert!(serves(&mut world, 1..13, ms(30_000)));
    world.run_for(ms(5000)).unwrap();
    assert!((1..13).all(|pid| margin(&world, pid) <= 0));
    world.crash(1);
    assert!(!serves(&mut world, 2..3, ms(5000)));
    assert!((2..13).all(|pid| margin(&world, pid) < 0));
}

#[test]
fn hidden_sites_end_their_doubt_after_a_blackout_though_they_never_shake_hands() {
    let (mut world, _) = fleet(Setup::new(7), &(3..7).collect());
    assert!(serves(&mut world, 0..7, ms(5000)));
    let next = world.sign(&world.roster, &[]).unwrap();
    (0..7).for_each(|pid| world.crash(pid));
    world.processes.iter_mut().for_each(|process| process.listed = next.clone());
    world.start_all();
    assert!(serves(&mut world, 0..7, ms(20_000)));
}

/// The p99 of scans and of updates, and the members that worked for others.
fn under_load(hidden: &Members) -> ([Duration; 2], BTreeMap<String, Members>) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let setup = Setup { geography, measuring: true, grain: ms(1) / 4, ..Setup::new(100) };
    let (mut world, _) = fleet(setup, hidden);
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 20.0, scans_per_second: 5.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (0..100).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(2000)).unwrap();
    let began = world.now();
    world.transport.log = Some(Vec::new());
    let recipients = Rc::new(RefCell::new(BTreeMap::<*const Parcel, usize>::new()));
    let counts = recipients.clone();
    world.filter(move |parcel, _| {
        *counts.borrow_mut().entry(parcel).or_default() += 1;
        Verdict::Pass
    });
    world.run_for(ms(4000)).unwrap();
    let p99s = [false, true].map(|is_update| {
        let operations = world.clients.operations.iter().filter(|it| {
            it.value.is_some() == is_update && (began..began + ms(3000)).contains(&it.start)
        });
        let waits = operations.map(|it| it.answer.as_ref().unwrap().at - it.start);
        let mut waits = Vec::from_iter(waits);
        waits.sort();
        waits[waits.len() * 99 / 100]
    });
    let mut workers = BTreeMap::<_, Members>::new();
    for parcel in world.transport.log.iter().flatten() {
        let is_for_others = match &parcel.message {
            Message::Cut(_) | Message::Read(Read::Question { .. }) => true,
            // Any member shows a seal to one peer that lacks it.
            Message::Seal(_) => recipients.borrow()[&Arc::as_ptr(parcel)] > 1,
            _ => false,
        };
        let workers = workers.entry(parcel.kind.clone()).or_default();
        workers.extend(is_for_others.then_some(parcel.from));
    }
    (p99s, workers)
}

#[test]
fn two_thirds_of_a_hundred_sites_only_dial_out_and_carry_nothing_and_are_hardly_slower() {
    let hidden = (0..100).filter(|id| id % 3 > 0).collect();
    let ((plain, _), (p99s, workers)) = (under_load(&Members::default()), under_load(&hidden));
    println!("p99s of scans and updates: {plain:?} without NAT, {p99s:?} with it");
    for (kind, members) in workers {
        assert!(members.is_disjoint(&hidden), "a hidden member sent others a {kind}");
    }
    assert!((0..2).all(|at| p99s[at] < plain[at] * 5 / 4));
}

/// Member 0 lies. It helps to make a hand-over, offers that to member 1, and never supplies it.
#[test]
fn a_hand_over_is_asked_of_hidden_members_once_a_public_one_has_failed() {
    let (mut world, _) = fleet(Setup::new(4), &(2..4).collect());
    let cut_off = |world: &mut World, is_offered: bool| {
        world.filter(move |parcel, to| {
            let is_offer = |note: &Note| is_offered && matches!(note, Note::InForce { .. });
            let is_lost = match (&parcel.message, parcel.from, to) {
                (Message::Under(..), 0, _) | (Message::Under(..), _, 0) => true,
                (Message::Handover(note), 0, 1) => !is_offer(note),
                (_, 1, 0) => !is_offered,
                (_, from, to) => from == 1 || to == 1,
            };
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        })
    };
    cut_off(&mut world, false);
    world.transport.log = Some(Vec::new());
    assert!(serves(&mut world, 2..4, ms(10_000)));
    let next = world.sign(&world.roster, &[]).unwrap();
    world.submit(2, &next);
    let number_at = |world: &World, pid: usize| world.processes[pid].roster.number();
    assert!(world.run_until(ms(10_000), |it| (2..4).all(|pid| number_at(it, pid) == 1)).unwrap());
    cut_off(&mut world, true);
    let is_offer = |it: &Message| matches!(it, Message::Handover(note) if matches!(**note, Note::InForce { .. }));
    let mut sent = world.transport.log.iter().flatten().map(|parcel| &parcel.message);
    let offer = sent.find(|it| is_offer(it)).unwrap().clone();
    world.send(0, &[1], offer);
    world.run_for(ms(30_000)).unwrap();
    let asks = |it: &Arc<Parcel>| matches!(&it.message, Message::Handover(note) if matches!(**note, Note::WantValues { .. }));
    assert!(world.transport.log.iter().flatten().any(asks), "no offer was taken up");
    assert_eq!((number_at(&world, 1), world.roster_in_force()), (0, 0));
    world.crash(0);
    world.filter(|_, _| Verdict::Pass);
    assert!(serves(&mut world, 1..4, ms(10_000)));
}

#[test]
fn a_site_that_restarts_with_its_port_open_soon_counts_as_public() {
    let (mut world, net) = fleet(Setup::new(7), &(2..7).collect());
    assert!(net.hidden_at(0).contains(2));
    world.crash(2);
    net.put(2, None);
    world.start(2);
    world.run_for(ms(5000)).unwrap();
    assert!((0..7).all(|pid| !net.hidden_at(pid).contains(2)));
}
