//! Faults after which a large fleet is slow to serve again, in miniature.
//!
//! Each test first runs a control, which panics with other words. Times are simulated.

use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::Message;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::disk::Image;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::measure::leave_unheard;
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

const VOTERS: usize = 25;
const THIN: usize = VOTERS - 1;

fn busy(setup: Setup) -> World {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut world = World::new(Setup { geography, grain: ms(1), ..setup });
    let load = Load { updates_per_second: 4.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(Load { values: ValueKind::Telemetry, ..load });
    world.clients.timeout = Some(TIMEOUT);
    world.start_all();
    world
}

/// One voter's link and the budget for waves shrink with the fleet. So a view takes that link as long as
/// one of 600 slots takes `mbit`: 3.4 s at 3 Mbit/s.
fn with_a_thin_voter(seed: u64, mbit: u64) -> World {
    let shrunk = |amount: u64| amount * THIN as u64 / 600;
    let mut setup = Setup { seed, ..Setup::new(VOTERS) };
    setup.tuning.wave_bytes_per_second = shrunk(setup.tuning.wave_bytes_per_second);
    let mut world = busy(setup);
    world.clients.loads[THIN].values = ValueKind::Tiny;
    world.network.uplink[THIN] = (ms(150), 0.01);
    world.set_link_rate(THIN, Some(shrunk(mbit * 1_000_000)));
    world.run_for(ms(15_000)).unwrap();
    world
}

/// Runs until a new update has been saved at each of `pids`, and returns how long each had to wait for that.
fn waits<const N: usize>(world: &mut World, pids: [usize; N]) -> [Duration; N] {
    let (began, first) = (world.now(), world.clients.operations.len());
    let wait = |world: &World, pid| {
        let updates = world.clients.operations[first..].iter().filter(|it| it.value.is_some());
        updates.filter(|it| it.pid == pid).find_map(|it| Some(it.answer.as_ref()?.at - began))
    };
    while pids.iter().any(|pid| wait(world, *pid).is_none()) {
        assert!(world.now() < began + ms(90_000), "the known issue has grown past 90 s");
        world.run_for(ms(250)).unwrap();
    }
    pids.map(|pid| wait(world, pid).unwrap())
}

/// Every value whole, and the call back, take the thin voter 5.4 s. It is allowed twice that.
#[test]
fn updates_go_on_soon_when_empty_disks_make_a_quorum_need_a_thin_voter() {
    let stall = |seed, wiped: usize| {
        let mut world = with_a_thin_voter(seed, 3);
        for pid in (0..).step_by(3).take(wiped) {
            world.swap_disk(pid, Image::default());
            world.start(pid);
        }
        let began = world.now();
        world.run_for(ms(30_000)).unwrap();
        let ended = world.clients.operations.iter().filter(|it| it.start + TIMEOUT < world.now());
        // Neither the wiped voters nor the thin one are among these.
        let updates = ended.filter(|it| it.value.is_some() && it.pid % 3 != 0);
        let timeouts = updates.filter(|it| it.answer.is_none()).map(|it| it.start + TIMEOUT);
        timeouts.max().unwrap_or(began).saturating_sub(began)
    };
    let f = (VOTERS - 1) / 3;
    assert_eq!(stall(0, f - 1), Duration::ZERO, "in the control");
    let all: Vec<_> = (0..4).into_par_iter().map(|seed| stall(seed, f)).collect();
    assert!(all.iter().all(|it| *it < ms(10_900)), "updates on fibre fail for {all:?}");
}

/// Every value whole, and three more views, take the thin voter 6.5 s. It is allowed 3 s more.
#[test]
fn a_thin_voter_serves_soon_after_a_blackout() {
    let lag = |seed, mbit| {
        let mut world = with_a_thin_voter(seed, mbit);
        (0..VOTERS).for_each(|pid| world.crash(pid));
        world.run_for(ms(3000)).unwrap();
        world.start_all();
        let [fibre, thin] = waits(&mut world, [1, THIN]);
        thin.saturating_sub(fibre)
    };
    assert!(lag(0, 20) < ms(9500), "the control is slow");
    let all: Vec<_> = (0..12).into_par_iter().map(|seed| lag(seed, 3)).collect();
    assert!(all.iter().all(|it| *it < ms(9500)), "the thin voter lags by {all:?}");
}

/// The region leaves the rounds while no one hears it. Among 600 voters it then stays away, and most of the rest
/// have missed its word. In a small fleet it would return or remind them at once. So here thin links keep it away,
/// and its words are lost for 8 s after the healing.
#[test]
fn a_region_whose_word_was_missed_is_not_left_out() {
    let timeouts = |are_words_lost: bool| {
        let mut setup = Setup::new(32);
        setup.tuning.wave_gap_min = ms(250);
        let (mut world, region) = (busy(setup), Vec::from_iter(8..16));
        world.run_for(ms(6000)).unwrap();
        region.iter().for_each(|pid| world.set_link_rate(*pid, Some(400_000)));
        leave_unheard(&mut world, &region, ms(12_000)).unwrap();

        world.filter(move |parcel, _| match parcel.message.bare() {
            Message::Away(true) if are_words_lost => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let first = world.clients.operations.len();
        world.run_for(ms(8000)).unwrap();
        let last = world.clients.operations.len();
        world.filter(|_, _| Verdict::Pass);
        world.run_for(TIMEOUT).unwrap();
        let updates = world.clients.operations[first..last].iter().filter(|it| it.value.is_some());
        updates.filter(|it| region.contains(&it.pid) && it.answer.is_none()).count()
    };
    let (control, count) = rayon::join(|| timeouts(false), || timeouts(true));
    assert_eq!(control, 0, "in the control");
    assert!(count == 0, "{count} updates timed out");
}
