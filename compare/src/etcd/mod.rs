//! The sites as etcd clients: an update is a put, and a scan is a linearizable range read.

mod rpc;

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::{
    load::{DEADLINE, Kind, Schedule, ScheduleArgs, VALUE_BYTES, random_value},
    record::{Record, Sample},
};

/// Large enough that flow control never splits a scan into several round trips.
const WINDOW_BYTES: u32 = 16 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Args {
    /// The members' client addresses, as HOST:PORT.
    #[arg(long, required = true, value_delimiter = ',')]
    members: Vec<String>,
    /// The authority that signed the members' certificate, for the name "etcd".
    #[arg(long)]
    ca: PathBuf,
    /// The members' process ids in the same order, if they run on this machine. The CPU figures
    /// and --kill-leader need them.
    #[arg(long, value_delimiter = ',', required_if_eq("kill_leader", "true"))]
    pids: Vec<i32>,
    /// Sites in the whole fleet.
    #[arg(long)]
    sites: usize,
    /// How many driver processes share the sites.
    #[arg(long, default_value_t = 1)]
    drivers: usize,
    /// Which of those drivers this is, from 0.
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// Send a request again after this long. etcd drops what it has forwarded to a dead leader.
    #[arg(long, default_value_t = 5000)]
    retry_ms: u64,
    #[command(flatten)]
    schedule: ScheduleArgs,
}

/// One site, with a connection of its own. It moves to the next member when its member fails.
struct Site {
    number: usize,
    sites: usize,
    channels: Vec<Channel>,
    member: AtomicUsize,
    retry: Duration,
}

pub async fn run(args: Args) -> Result<Record> {
    ensure!(args.index < args.drivers, "--index must be below --drivers");
    ensure!(
        args.pids.is_empty() || args.pids.len() == args.members.len(),
        "--pids needs one id for each member"
    );
    let schedule = Schedule::new(&args.schedule)?;
    let endpoints = endpoints(&args)?;
    let connect = || endpoints.iter().map(Endpoint::connect_lazy).collect::<Vec<_>>();
    let control = connect();

    let (mut fills, mut players) = (JoinSet::new(), JoinSet::new());
    for number in (args.index..args.sites).step_by(args.drivers) {
        let site = Arc::new(Site {
            number,
            sites: args.sites,
            channels: connect(),
            member: number.into(),
            retry: Duration::from_millis(args.retry_ms),
        });
        // Connects and fills the slot, so that every scan returns the whole fleet.
        let filler = site.clone();
        fills.spawn(async move { filler.finish(Kind::Update, schedule.start).await });
        for kind in Kind::ALL {
            players.spawn(site.clone().play(kind, schedule));
        }
    }
    ensure!(!fills.join_all().await.contains(&false), "etcd was not serving by --start-at");

    let cores = tokio::spawn(schedule.cores(args.pids.clone()));
    let (_, first_term) = leader(&control).await?;
    if let Some(kill_at) = schedule.kill_at {
        sleep_until(kill_at).await;
        let (member, _) = leader(&control).await?;
        kill_process(Pid::from_raw(args.pids[member]).context("bad --pids")?, Signal::KILL)?;
    }
    Ok(Record {
        samples: players.join_all().await.into_iter().flatten().collect(),
        node_cores: cores.await?,
        killed: schedule.kill_at.iter().count(),
        // An overloaded cluster may end the run in the middle of an election.
        leader_changes: leader(&control).await.map_or(1, |(_, term)| term - first_term),
    })
}

fn endpoints(args: &Args) -> Result<Vec<Endpoint>> {
    let ca = fs::read(&args.ca).with_context(|| format!("cannot read {}", args.ca.display()))?;
    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca)).domain_name("etcd");
    let endpoint = |member| {
        Ok(Endpoint::from_shared(format!("https://{member}"))?
            .tls_config(tls.clone())?
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES))
    };
    args.members.iter().map(endpoint).collect()
}

/// The leader's place in the list, and its term.
async fn leader(channels: &[Channel]) -> Result<(usize, u64)> {
    for (member, channel) in channels.iter().enumerate() {
        if let Ok(Ok(status)) = timeout(DEADLINE, rpc::status(channel)).await
            && status.leads()
        {
            return Ok((member, status.raft_term));
        }
    }
    bail!("no member says that it leads")
}

impl Site {
    async fn play(self: Arc<Self>, kind: Kind, schedule: Schedule) -> Vec<Sample> {
        let mut operations = JoinSet::new();
        let submit = |due| {
            let site = self.clone();
            operations.spawn(async move {
                let succeeded = site.finish(kind, due + DEADLINE).await;
                schedule.sample(site.number, kind, due, succeeded)
            });
        };
        schedule.play(kind, submit).await;
        operations.join_all().await.into_iter().flatten().collect()
    }

    /// Tries until the operation succeeds or the deadline passes.
    async fn finish(&self, kind: Kind, deadline: Instant) -> bool {
        while Instant::now() < deadline {
            let member = self.member.load(Relaxed);
            let attempt = self.attempt(kind, &self.channels[member % self.channels.len()]);
            match timeout_at(deadline.min(Instant::now() + self.retry), attempt).await {
                Ok(Ok(())) => return true,
                Ok(Err(_)) => {
                    self.member.fetch_max(member + 1, Relaxed);
                    sleep(RETRY_PAUSE).await;
                }
                Err(_elapsed) => {}
            }
        }
        false
    }

    async fn attempt(&self, kind: Kind, channel: &Channel) -> Result<()> {
        match kind {
            Kind::Update => rpc::put(channel, self.number, random_value()).await?,
            Kind::Scan => {
                let slots = rpc::range(channel, self.sites).await?;
                let whole = slots.iter().filter(|slot| slot.value.len() == VALUE_BYTES).count();
                ensure!(whole == self.sites, "the scan returned {whole} values");
            }
        }
        Ok(())
    }
}
