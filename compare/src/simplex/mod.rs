//! One validator of Commonware's simplex, which also plays its own site.
//!
//! Simplex orders digests only. [`chain`] is the application around it: it takes operations to the
//! leader, builds and spreads the blocks that carry them, and applies those that are finalized.

mod chain;
mod disk;
mod mailbox;
mod tree;

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use commonware_consensus::{
    simplex::{self, elector::RoundRobin, scheme::ed25519::Scheme},
    types::{Epoch, TermLength, ViewDelta},
};
use commonware_cryptography::{
    ChaCha20Poly1305, Sha256, Signer,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_p2p::{
    Address, AddressableManager, CheckedSender, LimitedSender, Recipients, authenticated::lookup,
};
use commonware_runtime::{Quota, Runner, Supervisor, buffer::paged::CacheRef, tokio as runtime};
use commonware_stream::{
    SakeCups,
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZDuration, NZU16, NZU32, NZUsize, ordered::Map};

use crate::{
    load::{Schedule, ScheduleArgs},
    record::Record,
};

const NAMESPACE: &[u8] = b"stillframe-compare";
const MESSAGE_BYTES_MAX: u32 = 16 << 20;

/// A leader keeps the lead until it fails, so each update travels to just one validator.
const TERM_VIEWS: NonZeroU32 = NZU32!(1_000_000);

#[derive(clap::Args)]
pub struct Args {
    /// Every validator's address, as IP:PORT. Keys derive from places in this list.
    #[arg(long, required = true, value_delimiter = ',')]
    peers: Vec<SocketAddr>,
    /// This validator's place in the list, from 0.
    #[arg(long)]
    index: usize,
    /// An empty folder for the vote journal and the blocks.
    #[arg(long)]
    dir: PathBuf,
    /// The least time between two blocks. More saves CPU and adds to the wait.
    #[arg(long, default_value_t = 0)]
    block_ms: u64,
    /// How long validators wait for a proposal before they replace the leader.
    #[arg(long, default_value_t = 1000)]
    leader_timeout_ms: u64,
    /// Views that a validator may vote on ahead of the last certified one.
    #[arg(long, default_value_t = 0)]
    optimistic_views: u64,
    /// Send each block to one validator in each of this many groups, which passes it on to the
    /// rest. A validator's group is its index modulo this. By default the leader sends to all.
    #[arg(long)]
    groups: Option<NonZeroUsize>,
    /// Worker threads.
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Keep blocks in memory only, to show what their writes cost. Votes are still synced.
    #[arg(long)]
    volatile_blocks: bool,
    #[command(flatten)]
    schedule: ScheduleArgs,
}

fn key(index: usize) -> PrivateKey {
    PrivateKey::from_seed(index as u64)
}

pub fn run(args: Args) -> Result<Record> {
    let config = runtime::Config::new()
        .with_storage_directory(&args.dir)
        .with_worker_threads(args.threads)
        .with_tcp_nodelay(Some(true));
    runtime::Runner::new(config).start(async |context| validate(context, args).await)
}

async fn validate(context: runtime::Context, args: Args) -> Result<Record> {
    let schedule = Schedule::new(&args.schedule)?;
    let me = args.peers.get(args.index).context("--index is past the end of --peers")?;
    let listen = (Ipv4Addr::UNSPECIFIED, me.port()).into();
    let addresses = args.peers.iter().enumerate();
    let peers: Map<PublicKey, Address> =
        Map::from_iter_dedup(addresses.map(|(index, &at)| (key(index).public_key(), at.into())));
    let validators = peers.keys().clone();

    let config = network_config(key(args.index), listen, peers.len());
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
    oracle.track(0, peers);
    // The rate never binds. The burst sizes each channel's mailbox, for each peer.
    let quota = Quota::per_second(NZU32!(1_000_000)).allow_burst(NZU32!(256));
    let [votes, certificates, repairs, payloads] =
        [0, 1, 2, 3].map(|id| network.register(id, quota));
    network.start();

    let (mailbox, events) = mailbox::new();
    let disk = disk::start(&args.dir, args.volatile_blocks, mailbox.clone())?;
    let timeout = Duration::from_millis(args.leader_timeout_ms);
    let engine = simplex::Engine::new(
        context.child("engine"),
        simplex::Config {
            scheme: Scheme::signer(NAMESPACE, validators.clone(), key(args.index))
                .context("this key is no validator")?,
            elector: RoundRobin::<Sha256>::default().with_term(
                TermLength::new(TERM_VIEWS),
                timeout * 10,
                ViewDelta::new(args.optimistic_views),
            ),
            blocker: oracle,
            automaton: mailbox.clone(),
            relay: mailbox.clone(),
            reporter: mailbox.clone(),
            partition: "votes".into(),
            mailbox_size: NZUsize!(4096),
            epoch: Epoch::zero(),
            floor: simplex::Floor::Genesis(chain::genesis()),
            replay_buffer: NZUsize!(1 << 20),
            write_buffer: NZUsize!(1 << 16),
            leader_timeout: timeout,
            certification_timeout: timeout * 3 / 2,
            timeout_retry: timeout * 2,
            fetch_timeout: NZDuration!(timeout),
            fetch_retry_delay: timeout / 10,
            view_retention: ViewDelta::new(10),
            skip: simplex::SkipPolicy::Enabled { timeout: timeout * 3, budget: Default::default() },
            page_cache: CacheRef::new(NZU16!(4096), NZUsize!(256)),
            strategy: commonware_parallel::Sequential,
            forward: simplex::ForwardPolicy::Disabled,
            track_historical_votes: false,
        },
    );

    // The mesh forms first, and voting starts a little ahead of the load.
    tokio::time::sleep_until(schedule.start - Duration::from_secs(1)).await;
    let (mut sender, receiver) = payloads;
    let linked = sender.check(Recipients::All).map_or(0, |all| all.recipients().len());
    ensure!(linked + 1 == validators.len(), "only {linked} peers linked up before --start-at");
    engine.start(votes, certificates, repairs);
    let chain =
        chain::Chain::new(&args, schedule, key(args.index).public_key(), validators, sender, disk);
    tokio::spawn(chain.run(mailbox, events, receiver)).await?
}

fn network_config(
    signer: PrivateKey,
    listen: SocketAddr,
    peers: usize,
) -> lookup::Config<SakeCups<PrivateKey, ChaCha20Poly1305>> {
    let handshake = Sake {
        signer,
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::new(handshake, cups::Version::V1),
        NAMESPACE,
        listen,
        NZUsize!(peers),
        MESSAGE_BYTES_MAX,
        NZUsize!(512),
    );
    // A machine with several addresses may dial from any of them.
    config.bypass_ip_check = true;
    // Many validators share an address, and all of them start at once.
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(10_000));
    config.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(10_000));
    // Two validators that dial each other at once both refuse, and try again a random share of
    // the cooldown apart. It must be well over a round trip, or they collide for ever.
    config.peer_connection_cooldown = Duration::from_millis(250);
    config.dial_frequency = Duration::from_millis(fastrand::u64(20..40));
    config.tracked_peer_sets = NZUsize!(1);
    config.send_batch_size = NZUsize!(32);
    config
}
