//! Voters among tens of thousands of light slots. Times are simulated.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::handover::Note;
use stillframe_core::message::{Goods, WIRE_VERSION, Want};
use stillframe_core::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_core::{Message, NodeId, Roster};
use stillframe_liars::guests::GatewayLie;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::guests::{Crowd, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms};

/// Voters on links of 80 Mbit/s, beside a few homes that write and so many that are `absent`.
fn fleet(voters: usize, absent: NodeId) -> World {
    let geography = Geography { regions: 4, ..Geography::default() };
    let setup = Setup { geography, grain: ms(1), wire_version: WIRE_VERSION, ..Setup::new(voters) };
    let mut world = World::new(setup);
    let crowd = Crowd { light: 10, absent, per_second: 0.5, adjacent: Some(2), ..Crowd::default() };
    world.admit_guests(Crowd { total_bytes_per_second: Some(u32::MAX), ..crowd });
    let load = Load { updates_per_second: 4.0, scans_per_second: 2.0, ..Load::default() };
    world.clients.loads.fill(load);
    world.start_all();
    (0..voters).for_each(|pid| world.set_link_rate(pid, Some(80_000_000)));
    world.run_for(ms(3000)).unwrap();
    world
}

/// Counts the bytes that each voter is sent from now on, in the messages that `is_counted`.
fn meter(
    world: &mut World,
    is_counted: fn(&Message) -> bool,
    mut judge: impl FnMut(&Parcel, NodeId) -> Verdict + 'static,
) -> Rc<RefCell<Vec<usize>>> {
    let bytes = Rc::new(RefCell::new(vec![0; world.setup.members]));
    let counted = bytes.clone();
    world.filter(move |parcel, to| {
        let verdict = judge(parcel, to);
        if matches!(verdict, Verdict::Pass) && is_counted(parcel.message.bare()) {
            counted.borrow_mut()[to as usize] += parcel.bytes;
        }
        verdict
    });
    bytes
}

fn longest_update_since(world: &World, since: Duration) -> Duration {
    let updates = world.clients.operations.iter().filter(|it| it.value.is_some());
    let waits = updates.filter(|it| it.start >= since).map(|it| {
        it.answer.as_ref().map_or(world.now(), |answer| answer.at).saturating_sub(it.start)
    });
    waits.max().unwrap()
}

fn is_fetch(message: &Message) -> bool {
    matches!(message, Message::Supply { .. } | Message::Want { .. })
}

#[test]
fn a_voter_that_has_missed_rounds_fetches_only_what_has_changed() {
    let mut world = fleet(7, 30_000);
    world.crash(6);
    world.run_for(ms(3000)).unwrap();
    let bytes = meter(&mut world, is_fetch, |_, _| Verdict::Pass);
    world.start(6);
    world.serve(&[6]).unwrap();
    let all: usize = bytes.borrow().iter().sum();
    // A whole view has 1,200,000.
    assert!(all < 100_000, "{all} bytes");
}

#[test]
fn a_voter_that_rebuilds_fetches_no_value_that_its_records_have() {
    let mut world = fleet(16, 3000);
    let load =
        Load { updates_per_second: 4.0, values: ValueKind::Random(16_000), ..Load::default() };
    world.clients.loads.fill(load);
    world.run_for(ms(2000)).unwrap();
    // The others' values rest, and are then stored whole.
    world.clients.loads[4..].fill(Load::default());
    world.run_for(ms(8000)).unwrap();
    world.crash(15);
    world.run_for(ms(500)).unwrap();
    let is_values = |it: &Message| {
        matches!(it, Message::Supply { goods: Goods::Entries(all), .. }
            if all.iter().any(|it| (4..16).contains(&it.slot)))
    };
    let bytes = meter(&mut world, is_values, |_, _| Verdict::Pass);
    world.start(15);
    world.run_for(ms(3000)).unwrap();
    assert_eq!(bytes.borrow()[15], 0);
    world.serve(&[15]).unwrap();
}

#[test]
fn voters_that_all_rebuild_send_each_other_no_entry_that_their_records_have() {
    let mut world = fleet(16, 3000);
    let load =
        Load { updates_per_second: 4.0, values: ValueKind::Random(16_000), ..Load::default() };
    world.clients.loads.fill(load);
    world.run_for(ms(2000)).unwrap();
    // Its checkpoint is then newer than the others', and lacks only the last values of slots 0 to 3.
    world.clients.loads[4..].fill(Load::default());
    world.run_for(ms(1000)).unwrap();
    world.crash(15);
    world.start(15);
    world.run_for(ms(12_000)).unwrap();
    (0..16).for_each(|pid| world.crash(pid));
    let is_known = |it: &Message| {
        matches!(it, Message::Supply { goods: Goods::Changes(_, all), .. }
            if all.iter().any(|it| (4..15).contains(&it.slot)))
    };
    let bytes = meter(&mut world, is_known, |_, _| Verdict::Pass);
    world.start_all();
    world.serve(&[0, 15]).unwrap();
    assert_eq!(bytes.borrow().iter().sum::<usize>(), 0);
}

#[test]
fn a_voter_whom_no_changes_fit_asks_for_a_whole_view() {
    let mut world = fleet(7, 3000);
    world.crash(6);
    world.run_for(ms(3000)).unwrap();
    let spoilt = Rc::new(RefCell::new(Vec::new()));
    let kept = spoilt.clone();
    let is_whole = |it: &Message| matches!(it, Message::Want { want: Want::View { .. }, .. });
    let bytes = meter(&mut world, is_whole, move |parcel, to| match parcel.message.bare() {
        Message::Supply { job, goods: Goods::Changes(certificate, all) } if !all.is_empty() => {
            let goods = Goods::Changes(certificate.clone(), Vec::new());
            kept.borrow_mut().push((parcel.from, to, Message::Supply { job: *job, goods }));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.start(6);
    let update = world.update(6);
    for _ in 0..500 {
        world.run_for(ms(10)).unwrap();
        for (from, to, message) in spoilt.take() {
            world.send(from as usize, &[to], message);
        }
    }
    assert!(world.clients.answer(update).is_some() && bytes.borrow().iter().any(|it| *it > 0));
}

/// A change of nearly a megabyte.
fn admit(roster: &Roster) -> Arc<Roster> {
    let key = |at: u32| Digest::plain(&(roster.number() << 16 | at).to_le_bytes()).0;
    let keys = (0..15_000).map(key).map(|key| GuestKeys { signing: key, exchange: key });
    let limits = Limits { value_bytes: 0, gap_ms: u32::MAX };
    changed(roster, GuestEdit::Admit(keys.collect(), Some(limits)))
}

fn changed(roster: &Roster, edit: GuestEdit) -> Arc<Roster> {
    let change = roster.propose(vec![Edit::Guests(edit)]).sign(&SecretKeys::from_seed(&[0; 32]));
    roster.follow(&[change]).unwrap().into()
}

fn put_in_force(world: &mut World, roster: &Roster) {
    world.submit(0, roster);
    let is_in_force = |it: &World| it.roster_in_force() == roster.number();
    assert!(world.run_until(ms(60_000), is_in_force).unwrap());
}

#[test]
fn a_total_that_was_too_low_holds_no_update_up_once_it_is_raised() {
    let mut world = fleet(4, 0);
    let low = changed(&world.roster, GuestEdit::Cap(10));
    put_in_force(&mut world, &low);
    world.run_for(ms(10_000)).unwrap();
    put_in_force(&mut world, &changed(&low, GuestEdit::Cap(1_000_000)));
    world.guests.as_mut().unwrap().crowd.per_second = 2.0;
    world.run_for(ms(4000)).unwrap();
    let began = world.now();
    world.run_for(TIMEOUT).unwrap();
    let homes = &world.guests.as_ref().unwrap().visitors;
    assert_eq!(homes.iter().find_map(|it| it.unfinished(began)), None);
}

/// Submits so many of those, each as soon as the last is in force.
fn admit_in_turn(world: &mut World, count: usize) {
    let mut roster = world.roster.clone();
    for _ in 0..count {
        roster = admit(&roster);
        put_in_force(world, &roster);
    }
}

fn is_note(message: &Message) -> bool {
    matches!(message, Message::Handover(_))
}

#[test]
fn large_changes_reach_each_voter_about_once_and_hold_no_update_up_for_a_second() {
    let mut world = fleet(40, 0);
    let (began, bytes) = (world.now(), meter(&mut world, is_note, |_, _| Verdict::Pass));
    admit_in_turn(&mut world, 3);
    world.run_for(ms(3000)).unwrap();
    let (all, longest) =
        (bytes.borrow().iter().sum::<usize>(), longest_update_since(&world, began));
    assert!(all < 40 * 3 * 1_500_000 && longest < ms(1000), "{all} bytes, and {longest:?}");
}

#[test]
fn a_voter_that_was_off_gets_large_changes_though_two_peers_never_supply_one() {
    let mut world = fleet(7, 0);
    world.crash(6);
    admit_in_turn(&mut world, 3);
    let bytes = meter(&mut world, is_note, |parcel, _| match parcel.message.bare() {
        Message::Handover(note) if parcel.from < 2 && matches!(**note, Note::Changes(_)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.start(6);
    world.serve(&[6]).unwrap();
    assert!(bytes.borrow()[6] < 3 * 2_100_000, "{} bytes", bytes.borrow()[6]);
}

#[test]
fn a_voter_that_keeps_asking_for_a_large_change_gets_a_trickle() {
    let mut world = fleet(4, 0);
    admit_in_turn(&mut world, 1);
    let signature = world.processes[0].roster.changes().last().unwrap().signature;
    let bytes = meter(&mut world, is_note, |_, _| Verdict::Pass);
    for _ in 0..500 {
        world.send(3, &[1], Note::WantChange(signature).into());
        world.run_for(ms(20)).unwrap();
    }
    assert!((900_000..2_100_000).contains(&bytes.borrow()[3]), "{:?} in 10 s", bytes.borrow());
}

/// 100,000 homes in miniature: so many that the gateways take 17 s to poll for each once.
#[test]
fn a_crowd_returns_after_all_voters_have_restarted() {
    let setup = Setup { grain: ms(10), wire_version: WIRE_VERSION, ..Setup::new(7) };
    let mut world = World::new(setup);
    world.admit_guests(Crowd {
        light: 1170,
        absent: 10_530,
        // Guests take a fifth of their turns at this grain.
        per_second: 5.0 / 40.0,
        adjacent: Some(2),
        total_bytes_per_second: Some(u32::MAX),
        poll_gap: ms(100),
        timeout: Some(TIMEOUT),
        ..Crowd::default()
    });
    world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.one_way = ms(20));
    world.clients.loads.fill(Load { updates_per_second: 1.0, ..Load::default() });
    world.start_all();
    // A tenth of them write every 5 s.
    let run = |world: &mut World, seconds: usize| {
        for turn in 0..seconds * 10 {
            let homes = world.guests.as_mut().unwrap().visitors.iter_mut().take(117);
            homes.skip(turn % 50).step_by(50).for_each(|it| it.wishes.push(Wish::Update));
            world.run_for(ms(100)).unwrap();
        }
    };
    run(&mut world, 30);
    (0..7).for_each(|pid| world.crash(pid));
    run(&mut world, 30);
    world.start_all();
    let began = world.now();
    run(&mut world, 25);
    let homes = &world.guests.as_ref().unwrap().visitors;
    let failed = homes.iter().flat_map(|it| &it.timeouts).map(|(_, at)| *at);
    // Calls of the last seconds before the crash time out in it.
    let late =
        failed.filter(|at| (ms(12_000)..ms(25_000)).contains(at) || *at > began + ms(10_000));
    assert_eq!(late.count(), 0);
}

#[test]
fn among_gateways_that_tell_different_lies_every_first_update_of_a_crowd_is_in_time() {
    // In these, a dawdler is among a home's first gateways, and the others lie too.
    [2, 5, 11].into_par_iter().for_each(|seed| {
        let setup = Setup { seed, grain: ms(4), wire_version: WIRE_VERSION, ..Setup::new(13) };
        let mut world = World::new(setup);
        world.admit_guests(Crowd {
            light: 400,
            absent: 9600,
            adjacent: Some(2),
            total_bytes_per_second: Some(u32::MAX),
            gateway_lies: GatewayLie::ALL.into(),
            ..Crowd::default()
        });
        (0..4).for_each(|id| world.corrupt(id * 3, Box::new(|site| Box::new(site))));
        world.clients.loads.fill(Load { updates_per_second: 2.0, ..Load::default() });
        for (at, home) in (0..).zip(&mut world.guests.as_mut().unwrap().visitors) {
            (home.one_way, home.paused_until) = (ms(5), ms(3000 + 10 * at));
            home.wishes.push(Wish::Update);
        }
        world.start_all();
        world.run_for(ms(7000)).unwrap();
        world.drain_guests().unwrap();
        let homes = &world.guests.as_ref().unwrap().visitors;
        let longest = homes.iter().flat_map(|it| &it.waits).map(|it| it.2).max().unwrap();
        assert!(longest < TIMEOUT, "seed {seed}: {longest:?}");
    });
}
