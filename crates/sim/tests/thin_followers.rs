//! Followers on links that take seconds for a view, with and without liars.

use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::NodeId;
use stillframe_core::members::Members;
use stillframe_liars::guests::FeedChoice;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::guests::{Crowd, Line, Visitor, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const TELEMETRY: Load = Load {
    updates_per_second: 20.0,
    scans_per_second: 5.0,
    values: ValueKind::Telemetry,
    impatience: 0.0,
};

/// Ten voters and 16 followers under load. The first follower has a round trip of 150 ms, and so many Mbit/s.
fn fleet(seed: u64, load: Load, mbit: f64) -> World {
    let geography = Geography { regions: 2, round_trip_near: ms(1), round_trip_far: ms(20) };
    let mut setup = Setup { geography, seed, ..Setup::new(10) };
    setup.tuning.feed_bytes_per_second = u64::MAX;
    let mut world = World::new(setup);
    let crowd = Crowd { followers: 16, followers_load: load, ..Crowd::default() };
    world.admit_guests(Crowd { per_second: 5.0, adjacent: Some(1), ..crowd });
    let visitors = &mut world.guests.as_mut().unwrap().visitors;
    visitors.iter_mut().for_each(|it| it.one_way = ms(1));
    (visitors[0].one_way, visitors[0].downlink) = (ms(75), Line::new(mbit, 0.0));
    world.clients.loads.fill(load);
    world.start_all();
    world
}

fn thin(world: &World) -> &Visitor {
    &world.guests.as_ref().unwrap().visitors[0]
}

/// Runs for so long. Returns the longest wait of the thin follower's calls of that kind, and how many have ended.
fn longest(world: &mut World, wish: Wish, span: Duration) -> (Duration, usize) {
    let since = world.now();
    world.run_for(span).unwrap();
    let waits = thin(world).waits.iter().filter(|it| it.0 == wish && it.1 >= since);
    (waits.clone().map(|it| it.2).max().unwrap_or(span), waits.count())
}

fn turn_liars(world: &mut World, lie: &str, voters: &[NodeId]) {
    let voters = Members::from_iter(voters.iter().copied());
    let cast = lie.parse::<FeedChoice>().unwrap().cast(&world.roster, &voters, 0, 0);
    world.turn_feed_liars(&cast);
}

/// The link is to these 26 slots as one of 3 Mbit/s is to 600. The liars are the first voters that it tries.
#[test]
fn it_leaves_several_liars_in_a_row_before_an_update_times_out() {
    let cases = [("drip", &[0, 1][..]), ("stall", &[0, 1, 4]), ("creep", &[0, 1])];
    cases.into_par_iter().for_each(|(lie, liars)| {
        let mut world = fleet(1, TELEMETRY, 0.13);
        world.run_for(ms(5000)).unwrap();
        turn_liars(&mut world, lie, liars);
        let (longest, count) = longest(&mut world, Wish::Update, ms(12_000));
        assert!(longest < TIMEOUT * 4 / 5 && count > 150, "{lie}: {longest:?} for {count}");
    });
}

/// A poll dates only a certificate that has come within 5 s of it (R17), and a rival would halve the link.
#[test]
fn where_a_view_takes_nine_seconds_each_one_ends_scans_and_none_comes_twice() {
    let values = ValueKind::Random(4000);
    let load = Load { updates_per_second: 1.0, scans_per_second: 0.5, values, impatience: 0.0 };
    let mut world = fleet(0, load, 0.1);
    let (longest, count) = longest(&mut world, Wish::Scan, ms(60_000));
    assert!(longest < ms(19_000) && count > 20, "{longest:?} for {count}");
    assert!(thin(&world).dials < 25, "{} dials", thin(&world).dials);
}
