//! Followers, and observers that are fed. `stillframe-sim replay SEED --followers` shows a failing seed step by step.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::{NodeId, Time};
use stillframe_liars::guests::GatewayLie;
use stillframe_sim::changes::Step;
use stillframe_sim::chaos::{Plan, TIMEOUT};
use stillframe_sim::guests::{Crowd, Guests, Line, Visitor, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const MAIN_JOB: Load = Load {
    updates_per_second: 20.0,
    scans_per_second: 5.0,
    values: ValueKind::Telemetry,
    impatience: 0.0,
};
const ONLY_SCANS: Load = Load { updates_per_second: 0.0, ..MAIN_JOB };
/// By then every member has started.
const WARM_UP: Duration = ms(3000);

#[test]
fn the_seeds_pass_with_followers() {
    let plans = (0..60).into_par_iter().map(Plan::with_followers);
    plans.filter(|plan| plan.setup.members <= 16).for_each(|plan| {
        let seed = plan.setup.seed;
        plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// It has 20 voters, whose large values take turns.
#[test]
fn a_larger_seed_passes_with_followers() {
    Plan::with_followers(16).run(None).map(drop).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn the_seeds_pass_with_views_that_are_unpacked_on_another_thread() {
    let kinds = [Plan::with_followers, Plan::with_lying_feeds];
    let plans = (0..24).into_par_iter().map(|seed| kinds[seed as usize % 2](seed));
    plans.filter(|plan| plan.setup.members <= 16).for_each(|mut plan| {
        let seed = plan.setup.seed;
        plan.guests.as_mut().unwrap().unpacks_in = Some(ms(4 << (seed % 5)));
        plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// Voters and followers with the main job's load, in four regions 20 ms apart.
fn fleet(voters: usize, crowd: Crowd, feed_bytes_per_second: u64) -> World {
    let geography = Geography { regions: 4, round_trip_near: ms(1), round_trip_far: ms(20) };
    fleet_in(geography, voters, crowd, feed_bytes_per_second)
}

fn fleet_in(
    geography: Geography,
    voters: usize,
    crowd: Crowd,
    feed_bytes_per_second: u64,
) -> World {
    let mut setup = Setup { geography, ..Setup::new(voters) };
    setup.tuning.feed_bytes_per_second = feed_bytes_per_second;
    let mut world = World::new(setup);
    let followers_load =
        if crowd.followers_load.scans_per_second > 0.0 { crowd.followers_load } else { MAIN_JOB };
    world.admit_guests(Crowd { followers_load, per_second: 5.0, adjacent: Some(1), ..crowd });
    visitors(&mut world).for_each(|it| it.one_way = ms(1));
    world.clients.loads.fill(MAIN_JOB);
    world
}

fn crowd(followers: NodeId) -> Crowd {
    Crowd { followers, ..Crowd::default() }
}

fn guests(world: &World) -> &Guests {
    world.guests.as_ref().unwrap()
}

fn visitors(world: &mut World) -> impl Iterator<Item = &mut Visitor> {
    world.guests.iter_mut().flat_map(|it| &mut it.visitors)
}

fn warm_up(world: &mut World) {
    world.start_all();
    world.run_for(WARM_UP).unwrap();
}

/// Runs for so long, and until every call has its answer.
fn run(world: &mut World, span: Duration) {
    world.run_for(span).unwrap();
    world.serve_guests().unwrap();
}

/// The sorted waits of these visitors' calls since `since`.
fn waits<'a>(all: impl IntoIterator<Item = &'a Visitor>, wish: Wish, since: Time) -> Vec<Duration> {
    let calls = all.into_iter().flat_map(|it| &it.waits).filter(|it| it.0 == wish && it.1 >= since);
    let mut waits = Vec::from_iter(calls.map(|it| it.2));
    waits.sort_unstable();
    waits
}

fn longest(world: &World, since: Time) -> Duration {
    let each = [Wish::Scan, Wish::Update].map(|wish| waits(&guests(world).visitors, wish, since));
    each.into_iter().flatten().max().unwrap()
}

fn p99(waits: &[Duration]) -> Duration {
    waits[waits.len() * 99 / 100]
}

/// How many each member feeds.
fn subscribers(world: &World) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    guests(world)
        .visitors
        .iter()
        .filter(|it| !world.roster.is_light(it.id) || world.roster.is_follower(it.id))
        .for_each(|it| *counts.entry(it.upstream().unwrap()).or_default() += 1);
    counts
}

#[test]
fn a_scan_takes_one_poll_and_an_update_no_more_rounds_than_a_voters() {
    let mut world = fleet(16, crowd(32), u64::MAX);
    warm_up(&mut world);
    run(&mut world, ms(3000));
    let scans = waits(&guests(&world).visitors, Wish::Scan, WARM_UP);
    // A poll takes 20 ms to the other regions, up to 10 for a hub's turn, and the ticks of four hops.
    assert!(p99(&scans) < ms(50), "{:?}", p99(&scans));

    let medians = median_acknowledgments(&world);
    assert!(medians[0] < medians[1] + ms(20), "{medians:?}");
}

/// Has each of `voters` in turn stand still for 60 ms in every 200.
fn pause_in_turn(world: &mut World, voters: impl Iterator<Item = usize>) {
    for voter in voters {
        for (is_paused, span) in [(true, 60), (false, 140)] {
            world.set_paused(voter, is_paused);
            world.run_for(ms(span)).unwrap();
        }
    }
}

#[test]
fn no_scan_waits_for_one_paused_voter() {
    let mut world = fleet(28, Crowd { followers_load: ONLY_SCANS, ..crowd(56) }, u64::MAX);
    world.clients.loads.fill(ONLY_SCANS);
    warm_up(&mut world);
    let since = world.now();
    pause_in_turn(&mut world, 0..28);
    let scans = waits(&guests(&world).visitors, Wish::Scan, since);
    assert!(scans.len() > 1000 && scans.last() < Some(&ms(45)), "{:?}", scans.last());
}

#[test]
fn followers_leave_a_voter_that_keeps_pausing() {
    let mut world = fleet(28, Crowd { followers_load: ONLY_SCANS, ..crowd(56) }, u64::MAX);
    world.clients.loads.fill(ONLY_SCANS);
    world.clients.loads[0] = MAIN_JOB;
    warm_up(&mut world);
    let (voter, fed) = subscribers(&world).into_iter().max_by_key(|it| it.1).unwrap();
    let dials = |world: &World| guests(world).visitors.iter().map(|it| it.dials).sum::<usize>();
    let before = dials(&world);
    pause_in_turn(&mut world, std::iter::repeat_n(voter as usize, 50));
    assert!(fed > 2 && !subscribers(&world).contains_key(&voter));
    assert!(dials(&world) - before < 20, "{} dials", dials(&world) - before);
}

#[test]
fn far_down_the_feeds_a_scan_does_not_wait_for_the_certificate() {
    let mut world = fleet(16, crowd(96), 0);
    warm_up(&mut world);
    run(&mut world, ms(3000));
    let scans = waits(&guests(&world).visitors, Wish::Scan, WARM_UP);
    assert!(p99(&scans) < ms(50), "{:?}", p99(&scans));
    assert!(guests(&world).confirmed.0 > scans.len() / 20, "F1 was hardly used");
}

/// At followers, and at voters.
fn median_acknowledgments(world: &World) -> [Duration; 2] {
    let timed =
        world.clients.operations.iter().filter(|it| it.start >= WARM_UP && it.value.is_some());
    let mut voters = Vec::from_iter(timed.flat_map(|it| Some(it.answer.as_ref()?.at - it.start)));
    voters.sort_unstable();
    [waits(&guests(world).visitors, Wish::Update, WARM_UP), voters].map(|it| it[it.len() / 2])
}

#[test]
fn a_follower_reaches_waves_that_leave_as_soon_as_a_round_ends() {
    let geography = Geography { regions: 4, round_trip_near: ms(1), round_trip_far: ms(80) };
    let mut world = fleet_in(geography, 16, crowd(16), u64::MAX);
    visitors(&mut world).for_each(|it| it.one_way = ms(8));
    warm_up(&mut world);
    run(&mut world, ms(6000));
    // A missed wave would cost a round of about 170 ms.
    let medians = median_acknowledgments(&world);
    assert!(medians[0] < medians[1] + ms(80), "{medians:?}");
}

/// The fleet puts wire version 9 in force, and then goes back.
#[test]
fn an_observer_is_fed_whenever_all_voters_have_a_feed() {
    let mut world = fleet(7, Crowd { observers: 1, ..Crowd::default() }, u64::MAX);
    warm_up(&mut world);
    let mut roster = world.roster.clone();
    let [asked, fed, _] = [8, 9, 8].map(|version| {
        if roster.wire_version() != version {
            roster = world.sign(&roster, &[Step::Version(version)]).unwrap();
            world.submit(0, &roster);
            run(&mut world, ms(3000));
        }
        let received = |world: &World| guests(world).visitors[0].downlink.carried.1;
        let (before, since) = (received(&world), world.now());
        run(&mut world, ms(3000));
        assert_eq!(guests(&world).visitors[0].upstream().is_some(), version == 9);
        assert!(!waits(&guests(&world).visitors, Wish::Scan, since).is_empty());
        received(&world) - before
    });
    assert!(fed * 2 < asked, "differences save under half");
    assert!(longest(&world, WARM_UP) < TIMEOUT);
}

#[test]
fn no_site_feeds_more_than_a_few_however_many_follow() {
    let mut world = fleet(4, crowd(40), 0);
    warm_up(&mut world);
    run(&mut world, ms(6000));
    let counts = subscribers(&world);
    assert!(counts.values().all(|count| *count <= 2), "{counts:?}");
    assert!(longest(&world, WARM_UP) < ms(400), "moving cost {:?}", longest(&world, WARM_UP));
}

/// The p99 of scans and of updates at a follower on 200 kbit/s, which the rounds would overfill.
fn waits_on_a_thin_link() -> [Duration; 2] {
    let mut world = fleet(16, crowd(24), u64::MAX);
    let thin = visitors(&mut world).next().unwrap();
    (thin.one_way, thin.downlink) = (ms(75), Line::new(0.2, 0.0));
    warm_up(&mut world);
    world.run_for(ms(4000)).unwrap();
    let since = world.now();
    run(&mut world, ms(6000));
    let thin = &guests(&world).visitors[..1];
    assert!(!subscribers(&world).contains_key(&thin[0].id));
    [Wish::Scan, Wish::Update].map(|it| p99(&waits(thin, it, since)))
}

#[test]
fn a_thin_link_skips_views_and_queues_none() {
    // A view takes about half a second. A scan waits for the one that is under way, and the next. An update may
    // wait for one before it is signed. `journal/followers.md` has the arithmetic.
    let [scan, update] = waits_on_a_thin_link();
    assert!(scan < ms(1500) && update < ms(2500), "{scan:?} and {update:?}");
}

#[test]
fn a_load_that_begins_sends_no_view_twice_over_a_thin_link() {
    let idle = Load { updates_per_second: 0.0, ..MAIN_JOB };
    let mut world = fleet(16, Crowd { followers_load: idle, ..crowd(48) }, u64::MAX);
    world.clients.loads.fill(Load::default());
    let thin = visitors(&mut world).next().unwrap();
    (thin.one_way, thin.downlink) = (ms(75), Line::new(0.3, 0.0));
    warm_up(&mut world);
    world.clients.loads.fill(MAIN_JOB);
    world.guests.as_mut().unwrap().crowd.followers_load = MAIN_JOB;
    run(&mut world, ms(3000));
    // The first values take the link for about a second, and a rival would send them again.
    assert!(longest(&world, WARM_UP) < ms(2800), "{:?}", longest(&world, WARM_UP));
}

/// Its base would be forgotten during the handshake, and a whole view fills a thin link for a second.
#[test]
fn a_very_far_follower_stays_with_a_voter_even_while_it_skips_no_view() {
    let mut world = fleet(4, crowd(16), 0);
    visitors(&mut world).take(6).for_each(|it| it.one_way = ms(75));
    warm_up(&mut world);
    world.run_for(ms(3000)).unwrap();
    let (far, near) = guests(&world).visitors.split_at(6);
    assert!(far.iter().all(|it| it.upstream() < Some(4)));
    assert!(near.iter().any(|it| it.upstream() >= Some(4)));
}

#[test]
fn on_a_full_machine_followers_keep_their_voters() {
    let (mut world, mut rng) = (fleet(7, crowd(36), u64::MAX), fastrand::Rng::with_seed(0));
    let mut voters = [Time::ZERO; 7];
    warm_up(&mut world);
    let mut dials_after = |span: Duration| {
        let until = world.now() + span;
        while world.now() < until {
            let now = world.now();
            // Each runs for a moment, and then waits for up to 100 ms.
            let mut pause = |until: &mut Time| {
                (*until + ms(4) < now).then(|| *until = now + ms(100).mul_f64(rng.f64().powi(3)));
            };
            visitors(&mut world).for_each(|it| pause(&mut it.paused_until));
            for (pid, until) in voters.iter_mut().enumerate() {
                pause(until);
                world.set_paused(pid, now < *until);
            }
            world.run_for(ms(2)).unwrap();
        }
        guests(&world).visitors.iter().map(|it| it.dials).sum::<usize>()
    };
    let [before, after] = [ms(1000), ms(5000)].map(&mut dials_after);
    assert!(after - before < 18, "{} dials", after - before);
}

/// The seed once took 5.03 s. It has had another course since, and the cause was never traced.
#[test]
fn no_voters_call_is_late_after_faults_among_followers() {
    let ending = Plan::with_followers(1472).run(None);
    ending.map(drop).unwrap_or_else(|violation| panic!("seed 1472: {violation}"));
}

#[test]
fn when_a_regions_voters_hang_its_followers_move_within_a_timeout() {
    let mut world = fleet(16, crowd(32), 0);
    warm_up(&mut world);
    (0..4).for_each(|pid| world.set_paused(pid, true));
    run(&mut world, ms(6000));
    assert!(longest(&world, WARM_UP) < TIMEOUT, "{:?}", longest(&world, WARM_UP));
    assert!(subscribers(&world).keys().all(|id| *id >= 4));
}

#[test]
fn when_a_follower_hangs_those_below_it_move_within_a_second() {
    let mut world = fleet(4, crowd(24), 0);
    warm_up(&mut world);
    world.run_for(ms(3000)).unwrap();
    let (since, feeder) = (world.now(), *subscribers(&world).keys().find(|id| **id >= 4).unwrap());
    visitors(&mut world).find(|it| it.id == feeder).unwrap().paused_until = since + ms(4000);
    world.run_for(ms(3000)).unwrap();
    let others = || guests(&world).visitors.iter().filter(|it| it.id != feeder);
    assert!(others().all(|it| it.unfinished(world.now() - ms(1000)).is_none()));
    assert!(waits(others(), Wish::Scan, since).last() < Some(&ms(1000)));
}

#[test]
fn with_f_voters_and_a_quarter_of_the_followers_lying_every_call_is_in_time() {
    GatewayLie::ALL.into_par_iter().for_each(|lie| {
        let crowd = Crowd { gateway_lies: vec![lie], feed_lies: vec![lie; 4], ..crowd(16) };
        let mut world = fleet(7, crowd, 0);
        [0, 3].into_iter().for_each(|id| world.corrupt(id, Box::new(|site| Box::new(site))));
        warm_up(&mut world);
        run(&mut world, ms(5000));
        let longest = longest(&world, WARM_UP);
        assert!(longest < TIMEOUT, "{lie:?} cost {longest:?}");
        assert!(guests(&world).lies_told > 0, "{lie:?} was never told");
    });
}

#[test]
fn followers_write_the_largest_values_while_the_voters_are_idle() {
    // Each begins with its request's number.
    let values = ValueKind::Random(stillframe_core::VALUE_BYTES_MAX - 8);
    let followers_load = Load { updates_per_second: 2.0, values, ..MAIN_JOB };
    let mut world = fleet(16, Crowd { followers_load, ..crowd(6) }, u64::MAX);
    world.clients.loads.fill(Load::default());
    warm_up(&mut world);
    run(&mut world, ms(3000));
    assert!(longest(&world, WARM_UP) < ms(1000), "{:?}", longest(&world, WARM_UP));
}

#[test]
fn the_seeds_pass_with_followers_that_are_fed_only_the_main_slots() {
    let plans = (0..24).into_par_iter().map(Plan::with_homes);
    plans.filter(|plan| plan.setup.members <= 10).for_each(|plan| {
        let seed = plan.setup.seed;
        plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn light_slots_are_fed_only_to_a_follower_that_has_lately_been_asked_for_one() {
    let followers_load = Load { values: ValueKind::Tiny, updates_per_second: 2.0, ..MAIN_JOB };
    let crowd = Crowd { light: 40, followers_load, main_share: 1.0, ..crowd(16) };
    let mut world = fleet(4, crowd, 0);
    world.clients.loads.fill(followers_load);
    warm_up(&mut world);
    let holds_light_slots = |world: &mut World| {
        let followers = visitors(world).filter(|it| it.id >= 44);
        Vec::from_iter(followers.map(|it| it.holds_whole_views()))
    };
    run(&mut world, ms(2000));
    assert_eq!(holds_light_slots(&mut world), [false; 16]);
    assert!(guests(&world).confirmed.0 > 0, "F1 was not used");
    assert!(subscribers(&world).keys().any(|id| *id >= 44), "no follower feeds another");

    // Its upstream has no light slot. Only this scan is under way, so no higher view comes.
    world.guests.iter_mut().for_each(|it| it.crowd.per_second = 0.0);
    world.clients.loads.fill(Load::default());
    run(&mut world, ms(1000));
    world.run_for(ms(2000)).unwrap();
    world.guests.iter_mut().for_each(|it| it.crowd.main_share = 0.0);
    let asked = visitors(&mut world).find(|it| it.id >= 44 && it.upstream() >= Some(44)).unwrap();
    asked.wishes.push(Wish::Scan);
    let (id, since) = (asked.id, world.now());
    world.drain_guests().unwrap();
    assert!(longest(&world, since) < ms(200));
    assert_eq!(holds_light_slots(&mut world), Vec::from_iter((44..60).map(|it| it == id)));

    world.guests.iter_mut().for_each(|it| (it.crowd.per_second, it.crowd.main_share) = (0.1, 1.0));
    world.run_for(ms(55_000)).unwrap();
    assert!(holds_light_slots(&mut world).contains(&true));
    run(&mut world, ms(7000));
    assert_eq!(holds_light_slots(&mut world), [false; 16]);
    assert!(longest(&world, since) < ms(2000), "{:?}", longest(&world, since));
}
