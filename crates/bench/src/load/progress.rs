//! A progress bar with the last second's figures. It shows only on a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::Run;
use crate::recording::{Operation, Sample};
use crate::report::Waits;

const SECOND: u64 = 1_000_000;

/// Returns when the load is due to end.
pub(super) async fn show(run: &Run) {
    let measured = run.workload.measured(run.start);
    let style = ProgressStyle::with_template("{prefix:>9} {bar:20} {pos}/{len} s  {wide_msg}");
    let bar = ProgressBar::new((measured.end - run.start).div_ceil(SECOND))
        .with_style(style.expect("the template is well formed"))
        .with_prefix("waiting")
        .with_finish(ProgressFinish::AndClear);
    bar.tick();
    let mut shown = 0;
    for tick in (run.start..measured.end).step_by(SECOND as usize) {
        run.clock.sleep_until(tick).await;
        if bar.is_hidden() {
            continue;
        }
        let samples = run.record(|recording| recording.timings.samples[shown..].to_vec());
        shown += samples.len();
        bar.set_prefix(if tick < measured.start { "warming" } else { "measuring" });
        bar.set_position((tick - run.start) / SECOND);
        let failed = samples.iter().filter(|sample| sample.wait.is_none()).count();
        let (scans, updates) = (rate(&samples, Operation::Scan), rate(&samples, Operation::Update));
        bar.set_message(format!("scans {scans}   updates {updates}   failed {failed}"));
    }
    run.clock.sleep_until(measured.end).await;
}

fn rate(samples: &[Sample], operation: Operation) -> String {
    let waits = samples.iter().filter(|sample| sample.operation == operation).map(|s| s.wait);
    Waits::of(waits)
        .map_or("-".into(), |waits| format!("{}/s p99 {} ms", waits.count, waits.p99_ms))
}
