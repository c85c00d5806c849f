//! How the load's machine used its processors during the measured time.

use std::time::Instant;

use cpu_time::ProcessTime;

use super::Run;

pub(super) struct Used {
    /// By this process.
    pub own_cores: f64,
    /// The share of all processor time that the machine's host gave to others. Only Linux tells.
    pub steal: Option<f64>,
}

/// Returns once the load has ended.
pub(super) async fn measure(run: &Run) -> Used {
    let ticks = || parse_ticks(&std::fs::read_to_string("/proc/stat").ok()?);
    let measured = run.workload.measured(run.start);
    run.stop.run_until_cancelled(run.clock.sleep_until(measured.start)).await;
    let (began, used, before) = (Instant::now(), ProcessTime::now(), ticks());
    run.stop.cancelled().await;
    Used {
        own_cores: used.elapsed().as_secs_f64() / began.elapsed().as_secs_f64().max(1e-6),
        steal: before.zip(ticks()).map(|(old, new)| (new.0 - old.0) / (new.1 - old.1).max(1.0)),
    }
}

/// The stolen ticks, and all ticks. The columns after steal count guests, which are in the first two already.
fn parse_ticks(stat: &str) -> Option<(f64, f64)> {
    let columns = stat.strip_prefix("cpu ")?.split_whitespace().take(8);
    let columns = Vec::from_iter(columns.map_while(|it| it.parse::<f64>().ok()));
    Some((*columns.get(7)?, columns.iter().sum()))
}

#[test]
fn steal_is_the_eighth_column() {
    let stat = "cpu  100 0 50 800 10 0 5 35 7 0\ncpu0 1 2 3 4 5 6 7 8 9 0\n";
    assert_eq!(parse_ticks(stat), Some((35.0, 1000.0)));
}
