//! What the lies of the feed cost correct followers. `stillframe-sim measure --feed-lie NAME` measures larger fleets.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Time, VALUE_BYTES_MAX};
use stillframe_liars::guests::{FeedCast, FeedChoice, FeedLie, GatewayLie};
use stillframe_sim::chaos::{Plan, TIMEOUT};
use stillframe_sim::guests::{Crowd, Guests, Line, Visitor, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const LOAD: Load = Load {
    updates_per_second: 20.0,
    scans_per_second: 5.0,
    values: ValueKind::Random(100),
    impatience: 0.0,
};

fn passes(seed: u64) {
    let ending = Plan::with_lying_feeds(seed).run(None);
    ending.map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
}

#[test]
fn the_seeds_pass_with_lying_feeds() {
    (0..16).into_par_iter().for_each(passes);
}

/// Two liars alone hold the best certificate, and a bare quorum needs a voter that is fetching its view.
#[test]
fn a_fetch_gets_past_an_even_number_of_lying_holders() {
    passes(44_851);
}

/// They answer its polls, and no other site writes.
#[test]
fn a_follower_leaves_two_voters_that_drop_its_entries() {
    passes(56_845);
}

/// A bare quorum needs voters that answer only two questions a second from each hub.
#[test]
fn a_flooding_follower_crowds_out_no_other_guests_polls() {
    [10_584, 41_139, 66_052].into_par_iter().for_each(passes);
}

/// Hubs keep two questions each, and messages take up to a second.
#[test]
fn a_hub_with_no_room_keeps_polls_until_it_has_some() {
    [8497, 11_901, 12_373].into_par_iter().for_each(passes);
}

/// Voters and followers under load in two regions 20 ms apart, three seconds after their start.
fn fleet(voters: usize, crowd: Crowd, feed_bytes_per_second: u64) -> World {
    started(unstarted(voters, crowd, feed_bytes_per_second))
}

fn unstarted(voters: usize, crowd: Crowd, feed_bytes_per_second: u64) -> World {
    let geography = Geography { regions: 2, round_trip_near: ms(1), round_trip_far: ms(20) };
    let mut setup = Setup { geography, ..Setup::new(voters) };
    setup.tuning.feed_bytes_per_second = feed_bytes_per_second;
    let mut world = World::new(setup);
    world.admit_guests(Crowd { followers_load: LOAD, per_second: 5.0, adjacent: Some(1), ..crowd });
    world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.one_way = ms(1));
    world.clients.loads.fill(LOAD);
    world
}

fn started(mut world: World) -> World {
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world
}

fn crowd(followers: NodeId) -> Crowd {
    Crowd { followers, ..Crowd::default() }
}

fn guests(world: &World) -> &Guests {
    world.guests.as_ref().unwrap()
}

/// Runs for so long, and until every call has its answer. Returns the sorted waits of correct followers' scans and updates.
fn run(world: &mut World, span: Duration) -> [Vec<Duration>; 2] {
    let since = world.now();
    world.run_for(span).unwrap();
    world.serve_guests().unwrap();
    [Wish::Scan, Wish::Update].map(|wish| waits(&guests(world).visitors, wish, since))
}

fn waits(all: &[Visitor], wish: Wish, since: Time) -> Vec<Duration> {
    let calls = all.iter().filter(|it| !it.is_hostile()).flat_map(|it| &it.waits);
    let mut waits = Vec::from_iter(calls.filter(|it| it.0 == wish && it.1 >= since).map(|it| it.2));
    waits.sort_unstable();
    waits
}

fn p99(waits: &[Duration]) -> Duration {
    waits[waits.len() * 99 / 100]
}

fn cast(world: &World, lies: &str, voters: &[NodeId], followers: usize) -> FeedCast {
    let voters = Members::from_iter(voters.iter().copied());
    lies.parse::<FeedChoice>().unwrap().cast(&world.roster, &voters, followers, 0)
}

fn upstreams(world: &World) -> Vec<NodeId> {
    guests(world).visitors.iter().map(|it| it.upstream().unwrap()).collect()
}

#[test]
fn f_lying_voters_and_a_fifth_of_the_followers_cost_a_few_moves_and_then_little() {
    let choice = FeedChoice { by_followers: Vec::new(), ..FeedChoice::mixed() };
    choice.names().into_par_iter().for_each(|lie| {
        let mut world = fleet(10, crowd(20), 0);
        let calm = run(&mut world, ms(1000)).map(|it| p99(&it));
        world.turn_feed_liars(&cast(&world, &lie, &[0, 3, 7], 4));
        let longest = run(&mut world, ms(4000)).into_iter().flatten().max().unwrap();
        assert!(longest < ms(1200), "{lie} cost {longest:?}");
        let later = run(&mut world, ms(2000)).map(|it| it[it.len() * 95 / 100]);
        assert!(later[0] < calm[0] * 2 && later[1] < calm[1] * 2, "{lie}: {later:?} for {calm:?}");
        assert!(guests(&world).lies_told > 0, "{lie} was never told");
    });
}

#[test]
fn one_liar_near_the_root_costs_those_below_it_one_move() {
    [FeedLie::Drip, FeedLie::Stall, FeedLie::Creep].into_par_iter().for_each(|lie| {
        let mut world = fleet(4, crowd(30), 0);
        world.run_for(ms(3000)).unwrap();
        let above = upstreams(&world);
        let root = |id: &NodeId| {
            let way = std::iter::successors(Some(*id), |id| {
                above.get(id.checked_sub(4)? as usize).copied()
            });
            way.take_while(|id| *id >= 4).last()
        };
        let roots = Vec::from_iter(above.iter().flat_map(root));
        let below = |id: &NodeId| roots.iter().filter(|it| *it == id).count();
        let liar = roots.iter().copied().max_by_key(below).unwrap();
        assert!(below(&liar) >= 3, "the feeds are too shallow: {above:?}");
        let feeders = [(liar, GatewayLie::Feed(lie))].into();
        world.turn_feed_liars(&FeedCast { feeders, ..FeedCast::default() });
        let [scans, updates] = run(&mut world, ms(3000)).map(|it| it[it.len() - 1]);
        assert!(scans < ms(250) && updates < ms(450), "{lie:?} cost {scans:?} and {updates:?}");
    });
}

#[test]
fn after_two_bad_upstreams_a_follower_stays_with_voters() {
    let mut world = fleet(4, crowd(24), 0);
    world.turn_feed_liars(&cast(&world, "stall", &[], 24));
    world.run_for(ms(14_000)).unwrap();
    let dials = |world: &World| guests(world).visitors.iter().map(|it| it.dials).sum::<usize>();
    let before = dials(&world);
    let [scans, _] = run(&mut world, ms(6000));
    assert!(upstreams(&world).iter().all(|id| *id < 4), "{:?}", upstreams(&world));
    assert!(dials(&world) < before + 12 && p99(&scans) < ms(100), "{:?}", p99(&scans));
}

#[test]
fn followers_go_back_to_near_voters_after_an_outage() {
    let mut world = fleet(16, crowd(12), u64::MAX);
    let region = |world: &World, voter: NodeId| {
        world.roster.listing().members[voter as usize].region.clone()
    };
    let away = |world: &World| {
        let is_away = |it: &&Visitor| {
            region(world, it.upstream().unwrap()) != world.roster.location(it.id).unwrap().region
        };
        guests(world).visitors.iter().filter(is_away).count()
    };
    assert_eq!(away(&world), 0);
    // No dial or message of a follower reaches the first region.
    world.guests.as_mut().unwrap().crowd.hidden = (0..8).collect();
    world.run_for(ms(3000)).unwrap();
    assert_eq!(away(&world), 6);
    world.guests.as_mut().unwrap().crowd.hidden = Members::default();
    world.clients.loads.fill(Load::default());
    let [scans, _] = run(&mut world, ms(45_000));
    assert_eq!(away(&world), 0);
    assert!(scans[scans.len() - 1] < ms(200), "moving cost {:?}", scans.last());
}

#[test]
fn followers_behind_nat_are_soon_offered_to_no_one() {
    let hidden = Members::from_iter((4..28).filter(|id| id % 3 > 0));
    let mut world = fleet(4, Crowd { hidden: hidden.clone(), ..crowd(24) }, 0);
    let [scans, _] = run(&mut world, ms(20_000));
    assert!(p99(&scans) < ms(100), "{:?}", p99(&scans));
    let above = upstreams(&world);
    let feeders = BTreeSet::from_iter(above.iter().copied());
    assert!(feeders.iter().all(|id| !hidden.contains(*id)));
    // Each voter keeps two, and more only if none of its followers can be dialled.
    assert!(above.iter().filter(|id| **id < 4).count() <= 12, "{above:?}");
}

#[test]
fn hostile_followers_cost_a_voter_a_bounded_share_and_correct_ones_no_call() {
    ["flood", "gorge", "squat", "equivocate", "overstep"].into_par_iter().for_each(|lie| {
        let mut world = fleet(20, crowd(40), 100_000);
        let sent = |world: &World| (0..20).map(|pid| guests(world).sent_by(pid).1).sum::<usize>();
        let began = sent(&world);
        let calm = run(&mut world, ms(2000)).map(|it| p99(&it));
        let (calm_bytes, began) = (sent(&world) - began, sent(&world));
        world.turn_feed_liars(&cast(&world, lie, &[], 30));
        let waits = run(&mut world, ms(2000)).map(|it| p99(&it));
        assert!(waits[0] < calm[0] * 3 && waits[1] < calm[1] * 3, "{lie}: {waits:?} for {calm:?}");
        // Each subscribes at all 20 voters, which would take 15 times the bytes. The other lies write larger values.
        let bytes = sent(&world) - began;
        let is_bounded = !["gorge", "squat"].contains(&lie) || bytes < calm_bytes * 10;
        assert!(is_bounded, "{lie} drew {bytes} bytes, for {calm_bytes}");
    });
}

/// 32 followers that write 16 KiB in every round would put 520 KB into each view, which takes the thin link 1.5 s.
#[test]
fn followers_that_bloat_cost_a_thin_link_no_call_and_keep_no_large_value_out() {
    let mut world = unstarted(10, crowd(40), u64::MAX);
    let cast = cast(&world, "bloat", &[], 32);
    let visitors = world.guests.iter_mut().flat_map(|it| &mut it.visitors);
    let mut correct = visitors.filter(|it| !cast.hostile.contains_key(&it.id));
    let (thin, large) = correct.next().zip(correct.next()).unwrap();
    (thin.one_way, thin.downlink) = (ms(75), Line::new(3.0, 0.0));
    let values = ValueKind::Random(VALUE_BYTES_MAX - 8);
    large.load = Some(Load { updates_per_second: 0.5, values, ..LOAD });
    let [thin, large] = [thin.id, large.id].map(|id| id as usize - 10).map(|at| at..at + 1);
    let mut world = started(world);
    world.turn_feed_liars(&cast);
    let since = world.now();
    run(&mut world, ms(12_000));
    let [thin, large] =
        [thin, large].map(|at| waits(&guests(&world).visitors[at], Wish::Update, since));
    assert!(thin.last() < Some(&TIMEOUT) && thin[thin.len() / 2] < ms(2000), "{thin:?}");
    assert!(large.len() > 2 && large.last() < Some(&ms(3500)), "{large:?}");
}

#[test]
fn however_many_followers_bloat_they_get_a_bounded_part_of_the_waves() {
    [30, 120].into_par_iter().for_each(|hostile| {
        let mut world = fleet(4, crowd(hostile + 4), 0);
        world.turn_feed_liars(&cast(&world, "bloat", &[], hostile as usize));
        world.run_for(ms(1000)).unwrap();
        let fed = |world: &World| {
            let correct = guests(world).visitors.iter().filter(|it| !it.is_hostile());
            correct.map(|it| it.downlink.carried.1).max().unwrap()
        };
        let (began, before) = (world.now(), fed(&world));
        let waits = run(&mut world, ms(5000)).map(|it| it[it.len() * 9 / 10]);
        let rate = (fed(&world) - before) as f64 / (world.now() - began).as_secs_f64();
        assert!(rate < world.setup.tuning.wave_bytes_per_second as f64 / 4.0, "{hostile}: {rate}");
        assert!(waits[1] < ms(300), "{hostile}: {waits:?}");
    });
}

/// The longest update of the first correct follower, which has this `line`. One that is overdue counts as a timeout.
fn longest_on_a_thin_link(mut world: World, cast: &FeedCast, line: Line) -> Duration {
    let visitors = &mut world.guests.as_mut().unwrap().visitors;
    let at = visitors.iter().position(|it| !cast.liars().contains(it.id)).unwrap();
    (visitors[at].one_way, visitors[at].downlink) = (ms(75), line);
    let mut world = started(world);
    world.run_for(ms(2000)).unwrap();
    world.turn_feed_liars(cast);
    let since = world.now();
    world.run_for(ms(15_000)).unwrap();
    let thin = &guests(&world).visitors[at..=at];
    let is_overdue = thin[0].unfinished(world.now() - TIMEOUT).is_some();
    waits(thin, Wish::Update, since).pop().unwrap_or_default().max(TIMEOUT * u32::from(is_overdue))
}

/// The link is to these 26 slots as one of 3 Mbit/s is to 600. Its first three voters lie.
#[test]
fn a_thin_follower_leaves_several_liars_in_time() {
    let [calm, longest] = [&[][..], &[0, 1, 4]].map(|liars| {
        let mut world = unstarted(10, crowd(16), u64::MAX);
        let load = Load { values: ValueKind::Telemetry, ..LOAD };
        world.clients.loads.fill(load);
        world.guests.as_mut().unwrap().crowd.followers_load = load;
        let cast = cast(&world, "drip", liars, 0);
        longest_on_a_thin_link(world, &cast, Line::new(0.13, 0.0))
    });
    assert!(calm < TIMEOUT, "the control needs {calm:?}");
    assert!(longest < TIMEOUT, "an update took {longest:?}");
}

/// Their rests end before their own calls would time out.
#[test]
#[should_panic(expected = "an update took")]
fn known_issue_enough_followers_with_large_values_fill_a_thin_link() {
    let world = unstarted(4, crowd(26), u64::MAX);
    let cast = cast(&world, "bloat", &[], 24);
    let longest = longest_on_a_thin_link(world, &cast, Line::new(1.0, 0.0));
    assert!(longest < TIMEOUT, "an update took {longest:?}");
}
