//! A quorum with no member to spare, in which every owner writes the largest values.

use stillframe_core::VALUE_BYTES_MAX;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::ms;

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
