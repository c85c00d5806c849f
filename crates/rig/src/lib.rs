//! Starts and faults real processes on loopback, for the tests and for `stillframe-chaos`.

mod cluster;
mod filler;
mod ports;
mod process;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
pub use cluster::Cluster;
pub use filler::fill_roster;
pub use ports::Ports;
pub use process::Process;

/// How long anything may take before it counts as stuck.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
    let start = Instant::now();
    while !holds().await {
        ensure!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}
