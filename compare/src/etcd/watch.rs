//! What must be done on a member's own machine: reading its CPU, and killing it.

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
    /// The members' client addresses, as HOST:PORT, in the same order for every member.
    #[arg(long, required = true, value_delimiter = ',')]
    members: Vec<String>,
    /// This member's place in the list, from 0.
    #[arg(long)]
    index: usize,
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
    let status_of = async |index: usize| {
        let member = args.members.get(index).context("--index is past the end of --members")?;
        let channel = endpoint(member, &args.ca)?.connect_lazy();
        anyhow::Ok(timeout(DEADLINE, rpc::status(&channel)).await??)
    };
    let status = || status_of(args.index);
    let cores = tokio::spawn(schedule.cores(args.pid));

    sleep_until(schedule.start).await;
    let first_term = status().await.context("the member was not serving by --start-at")?.raft_term;
    if let Some(kill_at) = schedule.kill_at {
        sleep_until(kill_at).await;
        if status_of(schedule.fatal_leader(args.index, args.members.len())).await?.leads() {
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
