//! What must be done on a member's own machine: reading its CPU, and killing it if it leads.

use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep_until, timeout};

use super::{endpoint, rpc};
use crate::{
    load::{DEADLINE, Schedule, ScheduleArgs},
    record::Record,
};

#[derive(clap::Args)]
pub struct Args {
    /// The member's client address, as HOST:PORT.
    #[arg(long)]
    member: String,
    /// The authority that signed its certificate.
    #[arg(long)]
    ca: PathBuf,
    /// Its process id.
    #[arg(long)]
    pid: i32,
    #[command(flatten)]
    schedule: ScheduleArgs,
}

pub async fn run(args: Args) -> Result<Record> {
    let schedule = Schedule::new(&args.schedule)?;
    let channel = endpoint(&args.member, &args.ca)?.connect_lazy();
    let status = async || anyhow::Ok(timeout(DEADLINE, rpc::status(&channel)).await??);
    let cores = tokio::spawn(schedule.cores(args.pid));

    sleep_until(schedule.start).await;
    let first_term = status().await.context("the member was not serving by --start-at")?.raft_term;
    if let Some(kill_at) = schedule.kill_at {
        sleep_until(kill_at).await;
        if status().await?.leads() {
            kill_process(Pid::from_raw(args.pid).context("bad --pid")?, Signal::KILL)?;
            return Ok(Record { killed: 1, ..Record::default() });
        }
    }
    Ok(Record {
        node_cores: cores.await?,
        // An overloaded member may not answer. The others count the same terms.
        leader_changes: status().await.map_or(0, |status| status.raft_term - first_term),
        ..Record::default()
    })
}
