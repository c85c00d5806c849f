//! A quorum with no member to spare, in which every owner writes the largest values.

use stillframe_core::VALUE_BYTES_MAX;
use stillframe_core::lattice::round_of;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, World, ms};

use crate::script::Script;
use crate::{busy, spread_out, with_seeds};

fn largest(updates_per_second: f64) -> Load {
    Load { values: ValueKind::Random(VALUE_BYTES_MAX), ..busy(updates_per_second) }
}

/// Seed 540485 found this.
#[test]
fn a_bare_quorum_is_soon_quick_after_links_that_kept_changing() {
    let mut setup = spread_out(14, 4, 7);
    (setup.tuning.code_from_bytes, setup.tuning.least_caps) = (1, true);
    with_seeds(0..24, &setup, |setup| {
        let mut rng = fastrand::Rng::with_seed(setup.seed);
        let (mut script, all) = (Script::settled(setup), Vec::from_iter(0..14));
        script.load(&all, largest(3.0));
        for _ in 0..200 {
            script.set_link_rate(rng.usize(..14), Some(100_000 << rng.u8(..8)));
            script.wait(ms(45));
        }
        let oldest = script.clients.pending().next().unwrap().1.start;
        assert!(script.now() - oldest > ms(3000), "the links were not full");
        all.iter().for_each(|pid| script.set_link_rate(*pid, None));
        let correct = script.leave_a_bare_quorum();
        script.assert_serves_in_time(&correct, ms(100));
    });
}

/// Seed 686513 found this.
#[test]
fn an_owner_of_large_values_misses_few_rounds() {
    let mut setup = spread_out(8, 5, 115);
    (setup.tuning.flat_voters_max, setup.tuning.least_caps) = (3, true);
    setup.disk_latency = ms(29);
    with_seeds(0..16, &setup, |setup| {
        let mut script = Script::settled(setup);
        let correct = script.leave_a_bare_quorum();
        script.load(&correct, largest(28.0));
        script.assert_serves_in_time(&correct, ms(15_000));
    });
}

/// The cycle of turns follows the sum of the large values, so it changes with each of them.
#[test]
fn a_cycle_that_keeps_changing_passes_no_owner_over_for_long() {
    let mut setup = Setup::new(13);
    setup.tuning.wave_bytes_per_second = 2_000_000;
    let mut world = World::new(setup);
    let load = |bytes| Load {
        updates_per_second: 10.0,
        values: ValueKind::Random(bytes),
        ..Load::default()
    };
    world.clients.loads.fill(load(100));
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    let (mut rng, mut most) = (fastrand::Rng::with_seed(0), 0);
    for step in 0..100 {
        world.clients.loads[..6].fill_with(|| load(rng.usize(20_000..65_000)));
        world.run_for(ms(200)).unwrap();
        let view = world.status(12).unwrap().snapshot;
        let ages = (0..6).map(|slot| view.round() - round_of(view.view.seq(slot)));
        most = ages.filter(|_| step > 10).fold(most, u64::max);
    }
    // It signs after 48 rounds. Relays then refuse the entry, so it must plead too.
    assert!((30..=72).contains(&most), "an owner has waited for {most} rounds");
}
