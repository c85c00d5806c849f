//! The sites as etcd clients: an update is a put, and a scan is a linearizable range read.

mod rpc;
pub mod watch;

use std::{
    fs,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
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
    /// Start this driver's sites on the first so many members, such as those in its own region.
    /// By default they are spread over all.
    #[arg(long)]
    near: Option<NonZeroUsize>,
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
    let schedule = Schedule::new(&args.schedule)?;
    let endpoints = args.members.iter().map(|member| endpoint(member, &args.ca));
    let endpoints = endpoints.collect::<Result<Vec<_>>>()?;
    let connect = || endpoints.iter().map(Endpoint::connect_lazy).collect::<Vec<_>>();
    let near = args.near.map_or(endpoints.len(), usize::from);

    let (mut fills, mut players) = (JoinSet::new(), JoinSet::new());
    for number in (args.index..args.sites).step_by(args.drivers) {
        let site = Arc::new(Site {
            number,
            sites: args.sites,
            channels: connect(),
            member: ((args.index + number / args.drivers) % near).into(),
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

    let samples = players.join_all().await.into_iter().flatten().collect();
    Ok(Record { samples, ..Record::default() })
}

fn endpoint(member: &str, ca: &Path) -> Result<Endpoint> {
    let ca = fs::read(ca).with_context(|| format!("cannot read {}", ca.display()))?;
    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca)).domain_name("etcd");
    Ok(Endpoint::from_shared(format!("https://{member}"))?
        .tls_config(tls)?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES))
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
