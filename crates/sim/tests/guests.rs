//! Light sites and observers. `stillframe-sim replay SEED --guests` shows a failing seed step by step.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::crypto::Work;
use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};
use stillframe_liars::guests::{GatewayLie, GuestLie};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::changes::Step;
use stillframe_sim::chaos::{Plan, TIMEOUT};
use stillframe_sim::clients::Operation;
use stillframe_sim::guests::{Crowd, Guests, Wish};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, Verdict, World, ms};

#[test]
fn the_seeds_pass_with_guests() {
    let plans = (0..150).into_par_iter().map(Plan::with_guests);
    plans.filter(|plan| plan.setup.members <= 16).for_each(|plan| {
        let seed = plan.setup.seed;
        plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// Voters under a steady load, with guests that are 10 ms from each of them.
fn fleet(setup: Setup, crowd: Crowd) -> World {
    let mut world = World::new(setup);
    world.admit_guests(crowd);
    world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.one_way = ms(10));
    world.clients.loads.fill(Load {
        updates_per_second: 5.0,
        scans_per_second: 5.0,
        ..Load::default()
    });
    world
}

fn run(world: &mut World, seconds: u64) {
    world.start_all();
    world.run_for(Duration::from_secs(seconds)).unwrap();
    world.serve_guests().unwrap();
    world.serve(&Vec::from_iter(0..world.setup.members)).unwrap();
}

fn guests(world: &World) -> &Guests {
    world.guests.as_ref().unwrap()
}

#[test]
fn with_f_gateways_lying_every_operation_of_a_guest_is_in_time() {
    GatewayLie::ALL.into_par_iter().for_each(|lie| {
        let crowd = Crowd { light: 30, observers: 3, per_second: 1.0, ..Crowd::default() };
        let mut world = fleet(Setup::new(16), Crowd { gateway_lies: vec![lie], ..crowd });
        (0..5).for_each(|id| world.corrupt(id * 3, Box::new(|site| Box::new(site))));
        run(&mut world, 10);
        let waits = guests(&world).visitors.iter().flat_map(|it| &it.waits);
        let longest = waits.map(|(.., wait)| *wait).max().unwrap();
        assert!(longest < TIMEOUT, "{lie:?} cost {longest:?}");
        assert!(guests(&world).lies_told > 0, "{lie:?} was never told");
    });
}

#[test]
fn guests_soon_find_the_few_voters_that_can_be_dialled() {
    let crowd = Crowd { light: 30, per_second: 1.0, hidden: (2..31).collect(), ..Crowd::default() };
    let mut world = fleet(Setup::new(31), crowd);
    run(&mut world, 3);
    let waits = guests(&world).visitors.iter().flat_map(|it| &it.waits);
    let longest = waits.map(|(.., wait)| *wait).max().unwrap();
    assert!(longest < TIMEOUT / 2, "{longest:?}");
}

/// The voters' p99 for scans and for updates, once they have started.
fn voters_p99(operations: &[Operation]) -> [Duration; 2] {
    [false, true].map(|is_update| {
        let timed =
            operations.iter().filter(|it| it.start > ms(3000) && it.value.is_some() == is_update);
        let mut waits =
            Vec::from_iter(timed.flat_map(|it| Some(it.answer.as_ref()?.at - it.start)));
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    })
}

/// A p99 needs many calls. Even among calm voters, one scan in a hundred meets a vote, and a stand-in now and then
/// slows the updates of a few rounds.
#[test]
fn hostile_light_sites_slow_the_voters_by_less_than_half() {
    const LIGHT: NodeId = 40;
    let p99 = |(voters, seeds), lies: Vec<GuestLie>| {
        let crowd = Crowd { light: lies.len() as NodeId, per_second: 20.0, ..Crowd::default() };
        let crowd = Crowd { guest_lies: lies, adjacent: Some(20), ..crowd };
        let operations = (0..seeds).flat_map(|seed| {
            let mut world = fleet(Setup { seed, ..Setup::new(voters) }, crowd.clone());
            run(&mut world, 12);
            world.clients.operations
        });
        voters_p99(&Vec::from_iter(operations))
    };
    [(7, 12), (16, 2)].into_par_iter().for_each(|size @ (voters, _)| {
        let calm = p99(size, Vec::new());
        GuestLie::ALL.into_par_iter().for_each(|lie| {
            let slowed = p99(size, vec![lie; LIGHT as usize]);
            let is_within = (0..2).all(|kind| slowed[kind] <= calm[kind] * 3 / 2);
            assert!(is_within, "{lie:?} among {voters} makes {calm:?} into {slowed:?}");
        });
    });
}

/// 16 voters, and 40 light sites that each send every poll and entry to all of them.
#[test]
fn a_floods_polls_share_packets_and_its_entries_share_checks() {
    let guest_lies = vec![GuestLie::Flood; 40];
    let crowd = Crowd { light: 40, per_second: 20.0, guest_lies, ..Crowd::default() };
    let mut world = fleet(Setup::new(16), crowd);
    world.start_all();
    world.run_for(ms(4000)).unwrap();

    // The guests' polls, the messages that they took, and the different entries.
    let counts = Rc::new(RefCell::new((0, 0, BTreeSet::new())));
    let seen = counts.clone();
    world.filter(move |parcel, _| {
        let (polls, messages, entries) = &mut *seen.borrow_mut();
        let all = match &parcel.message {
            Message::Read(Read::Poll(poll)) => std::slice::from_ref(poll),
            Message::Read(Read::Polls(all)) => all,
            Message::Light(all) => {
                entries.extend(all.iter().map(|it| (it.entry.slot, it.entry.seq)));
                &[]
            }
            _ => &[],
        };
        let count = all.iter().filter(|poll| poll.request.guest.is_some()).count();
        (*polls, *messages) = (*polls + count, *messages + count.min(1));
        Verdict::Pass
    });
    let signatures = Work::of(|| world.run_for(ms(2000)).unwrap()).signatures as usize;
    let (polls, messages, entries) = counts.take();
    assert!(polls > 10_000 && polls > messages * 10, "{polls} polls in {messages} messages");
    // A voter checks an entry as a gateway, and often as a row mate or a subscriber, and voters write too.
    // That makes about 35 for each entry, and 90 if the copies from several gateways share no check.
    let entries = entries.len();
    assert!(entries > 100 && signatures < entries * 40, "{signatures} for {entries} entries");
}

#[test]
fn every_voter_convicts_the_light_sites_that_equivocate_and_no_other() {
    let guest_lies = vec![GuestLie::Equivocate; 30];
    let crowd = Crowd { light: 40, per_second: 5.0, guest_lies, ..Crowd::default() };
    let mut world = fleet(Setup::new(16), crowd);
    run(&mut world, 6);
    for pid in 0..16 {
        assert_eq!(world.status(pid).unwrap().equivocations.len(), 30, "voter {pid}");
    }
}

/// Waves are about five gatherings apart here, and each gateway has an entry in most gatherings.
#[test]
fn light_entries_leave_with_the_waves() {
    let crowd = Crowd { light: 800, per_second: 1.0, adjacent: Some(1), ..Crowd::default() };
    let mut world = fleet(Setup { disk_latency: ms(30), ..Setup::new(16) }, crowd);
    world.clients.loads.fill(Load { updates_per_second: 50.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(3000)).unwrap();

    // How many came right after a bundle on their link, and how many did not.
    let (counts, mut last_was_bundle) = (Rc::new(RefCell::new([0, 0])), BTreeMap::new());
    let seen = counts.clone();
    world.filter(move |parcel, to| {
        if matches!(parcel.message, Message::Bundle(_) | Message::Light(_)) {
            let is_bundle = matches!(parcel.message, Message::Bundle(_));
            let is_alone = last_was_bundle.insert((parcel.from, to), is_bundle) != Some(true);
            seen.borrow_mut()[usize::from(is_alone)] += usize::from(!is_bundle);
        }
        Verdict::Pass
    });
    world.run_for(ms(2000)).unwrap();
    let [along, alone] = *counts.borrow();
    assert!(along > 1000 && alone < along / 10, "{along} left with a wave, and {alone} alone");
}

fn finished(world: &World, wish: Wish) -> usize {
    guests(world).visitors.iter().flat_map(|it| &it.waits).filter(|it| it.0 == wish).count()
}

/// 49 voters, and 400 light sites that each write and scan twice a second.
#[test]
fn a_light_operation_costs_each_voter_one_signature_and_few_packets() {
    // Work is counted for each thread, so every node must take its turns on this one.
    let _pool =
        rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build().unwrap();
    let crowd = Crowd { light: 400, per_second: 2.0, adjacent: Some(1), ..Crowd::default() };
    let mut world = fleet(Setup { disk_latency: ms(30), measuring: true, ..Setup::new(49) }, crowd);
    world.start_all();
    world.run_for(ms(2500)).unwrap();
    world.clients.loads.fill(Load { scans_per_second: 100.0, ..Load::default() });

    // Guests' polls that went alone, and along with another. The cuts that one voter got, and their bytes.
    let counts = Rc::new(RefCell::new([0; 4]));
    let seen = counts.clone();
    world.filter(move |parcel, to| {
        let [alone, along, cuts, bytes] = &mut *seen.borrow_mut();
        match &parcel.message {
            Message::Read(Read::Poll(it)) if it.request.guest.is_some() => *alone += 1,
            Message::Read(Read::Polls(all)) => *along += all.len() - 1,
            cut @ Message::Cut(_) if to == 0 => {
                (*cuts, *bytes) = (*cuts + 1, *bytes + cut.encode().len())
            }
            _ => {}
        }
        Verdict::Pass
    });
    let before = finished(&world, Wish::Update);
    let signatures = Work::of(|| world.run_for(ms(1000)).unwrap()).signatures as usize;
    let (entries, [alone, along, cuts, bytes]) =
        (finished(&world, Wish::Update) - before, *counts.borrow());
    assert!(entries > 500, "{entries}");
    // The site signs, and each voter checks once.
    assert!(
        (entries * 45..entries * 56).contains(&signatures),
        "{signatures} signatures for {entries} entries"
    );
    assert!(bytes < cuts * 150 + entries * 2, "{bytes} bytes in {cuts} cuts of {entries} entries");
    assert!(along > 500 && alone < along * 2, "{along} polls shared a packet, and {alone} did not");
}

/// Every job is then late, and raced.
#[test]
fn guests_do_not_keep_dialling_while_rounds_are_slow() {
    let crowd = Crowd { light: 20, per_second: 0.5, adjacent: Some(1), ..Crowd::default() };
    let mut world = fleet(Setup { disk_latency: ms(600), ..Setup::new(7) }, crowd);
    world.start_all();
    let dials = |world: &World| guests(world).visitors.iter().map(|it| it.dials).sum::<usize>();
    world.run_for(ms(20_000)).unwrap();
    let before = (dials(&world), finished(&world, Wish::Update));
    world.run_for(ms(30_000)).unwrap();
    let (dials, updates) = (dials(&world) - before.0, finished(&world, Wish::Update) - before.1);
    assert!(updates > 200 && dials * 10 < updates, "{dials} dials for {updates} updates");
}

#[test]
fn a_light_site_that_signs_ahead_is_kept_to_its_rate() {
    let crowd =
        Crowd { light: 1, per_second: 20.0, guest_lies: vec![GuestLie::Hurry], ..Crowd::default() };
    let mut world = fleet(Setup::new(7).under_version_8(), crowd);
    run(&mut world, 10);
    let answers = world.clients.operations.iter().flat_map(|it| &it.answer);
    let seqs =
        BTreeSet::from_iter(answers.filter(|it| it.at < ms(10_000)).map(|it| it.view.seq(7)));
    // Five a second, nine that it has saved up, and seq 0.
    assert!((10..=60).contains(&seqs.len()), "{} values in 10 s", seqs.len());
}

/// Among a few voters, each is the hub of its own polls and of its guests'.
#[test]
fn guests_polls_do_not_push_a_voters_own_out() {
    let mut setup = Setup::new(4);
    (setup.tuning.least_caps, setup.geography.round_trip_far) = (true, ms(130));
    let crowd = Crowd {
        light: 8,
        per_second: 20.0,
        guest_lies: vec![GuestLie::Flood; 8],
        ..Crowd::default()
    };
    let mut world = fleet(setup, crowd);
    run(&mut world, 10);
    let [scans, _] = voters_p99(&world.clients.operations);
    assert!(scans < ms(500), "{scans:?}");
}

/// A light site's bytes a second, with 130 for each message's headers and acknowledgment.
fn traffic((light, are_scattered): (NodeId, bool), per_second: f64, seconds: u64) -> f64 {
    let crowd =
        Crowd { light, per_second, value_bytes: 256, adjacent: Some(20), ..Crowd::default() };
    let mut world = fleet(Setup::new(4), Crowd { are_scattered, ..crowd });
    world.clients.loads.fill(Load::default());
    world.guests.as_mut().unwrap().visitors.truncate(20);
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.traffic = (0, 0));
    world.run_for(Duration::from_secs(seconds)).unwrap();
    let bytes = guests(&world).visitors.iter().map(|it| it.traffic.0 * 130 + it.traffic.1);
    bytes.sum::<usize>() as f64 / 20.0 / seconds as f64
}

#[test]
fn a_light_sites_traffic_hardly_grows_with_the_slots() {
    let gigabytes_a_month = |rate: f64| rate * 30.0 * 86_400.0 / 1e9;
    let [small, large, idle] = [(996, 0.2, 60), (9996, 0.2, 60), (9996, 0.0, 120)]
        .map(|(light, rate, seconds)| gigabytes_a_month(traffic((light, false), rate, seconds)));
    println!("{small:.2} GB a month at 1,000 slots, {large:.2} at 10,000, and {idle:.2} when idle");
    let scattered = [996, 9996].map(|light| gigabytes_a_month(traffic((light, true), 0.2, 30)));
    println!("{scattered:.2?} for scattered slots, of which only the site's own changes");
    assert!(large < 10.0 && large < small * 1.2 && idle < 0.3);
}

fn longest_wait_since(world: &World, since: Duration) -> Duration {
    let waits = guests(world).visitors.iter().flat_map(|it| &it.waits);
    waits.filter(|(_, at, _)| *at >= since).map(|(.., wait)| *wait).max().unwrap()
}

/// Each light site writes every 5 s, in turn. Returns the longest wait once all have found a gateway.
fn write_in_turn(world: &mut World) -> Duration {
    let count = guests(world).visitors.len();
    world.start_all();
    for turn in 0..count * 8 {
        world.guests.as_mut().unwrap().visitors[turn % count].wishes.push(Wish::Update);
        world.run_for(ms(5000) / count as u32).unwrap();
    }
    let end = world.now();
    world.run_for(TIMEOUT).unwrap();
    assert_eq!(guests(world).visitors.iter().find_map(|it| it.unfinished(end)), None);
    longest_wait_since(world, ms(15_000))
}

#[test]
fn two_gateways_of_many_voters_carry_what_the_roster_allows() {
    // Each site's gap is 3.2 s.
    let crowd = Crowd { light: 30, total_bytes_per_second: Some(3200), ..Crowd::default() };
    let crowd = Crowd { hidden: (2..25).collect(), adjacent: Some(1), ..crowd };
    let longest = write_in_turn(&mut fleet(Setup::new(25), crowd));
    assert!(longest < TIMEOUT / 2, "{longest:?}");
}

/// Sponsors are handed entries of 64 KiB that can raise no view.
#[test]
fn a_liar_that_poses_as_away_has_nothing_spread_and_starves_no_light_site() {
    let crowd = Crowd { light: 4, total_bytes_per_second: Some(11_000), ..Crowd::default() };
    let mut world = fleet(Setup::new(7), Crowd { adjacent: Some(1), ..crowd });
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &"sponge".parse().unwrap(), 1, 0);
    let id = *plot.cast.keys().next().unwrap();
    let (keys, told) = (world.keys[id as usize].clone(), world.told.clone());
    let liar = move |site| Liar::new(Box::new(site), id, keys.clone(), &plot, told.clone());
    world.corrupt(id, Box::new(move |site| Box::new(liar(site))));
    let spread = Rc::new(RefCell::new(0));
    let count = spread.clone();
    world.filter(move |parcel, _| {
        if let Message::Light(entries) = parcel.message.bare() {
            *count.borrow_mut() += entries.iter().filter(|it| it.entry.slot == id).count();
        }
        Verdict::Pass
    });
    let longest = write_in_turn(&mut world);
    assert!(longest < TIMEOUT / 2, "{longest:?}");
    assert_eq!(spread.take(), 0);
}

#[test]
fn an_idle_guest_hears_from_its_gateway_that_this_has_been_retired() {
    let crowd = Crowd { observers: 1, hidden: (0..4).collect(), ..Crowd::default() };
    let mut world = fleet(Setup::new(5), crowd);
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    let next = world.sign(&world.roster, &[Step::Retire(4)]).unwrap();
    world.submit(0, &next);
    world.run_for(ms(3000)).unwrap();
    assert_eq!(guests(&world).visitors[0].roster.number(), 1);
}

/// A scanner that has no voter to spare asks thoroughly, for every straggler's answer.
#[test]
fn convicted_light_sites_are_not_counted_as_missing_voters() {
    let guest_lies = vec![GuestLie::Equivocate; 10];
    let crowd = Crowd { light: 10, per_second: 5.0, guest_lies, ..Crowd::default() };
    let mut world = fleet(Setup::new(16), crowd);
    world.clients.loads.iter_mut().for_each(|load| load.scans_per_second = 20.0);
    world.start_all();
    world.run_for(ms(8000)).unwrap();
    assert!(world.status(0).unwrap().equivocations.len() > 5);
    world.transport.log = Some(Vec::new());
    world.run_for(ms(1000)).unwrap();
    let polls = world.transport.log.iter().flatten().filter_map(|it| match &it.message {
        Message::Read(Read::Poll(it)) if it.request.guest.is_none() => Some(it.request.thorough),
        _ => None,
    });
    let (thorough, plain): (Vec<_>, Vec<_>) = polls.partition(|it| *it);
    assert!(thorough.len() < plain.len(), "{} and {}", thorough.len(), plain.len());
}

/// The limit of `a_light_site_that_signs_ahead_is_kept_to_its_rate`, on many seeds.
#[test]
fn a_light_site_gains_nothing_from_cutters_that_let_in_different_entries() {
    let count = |seed| {
        let hurried = Crowd { guest_lies: vec![GuestLie::Hurry], ..Crowd::default() };
        let setup = Setup { seed, ..Setup::new(7) };
        let mut world = fleet(setup, Crowd { light: 1, per_second: 20.0, ..hurried });
        run(&mut world, 10);
        let answers = world.clients.operations.iter().flat_map(|it| &it.answer);
        let early = answers.filter(|it| it.at < ms(10_000));
        BTreeSet::from_iter(early.map(|it| it.view.seq(7))).len()
    };
    let count = (0..24).into_par_iter().map(count).max().unwrap();
    assert!(count <= 60, "{count} values in 10 s");
}
