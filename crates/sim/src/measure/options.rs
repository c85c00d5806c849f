//! The options of `measure`, and the presets that stand for real fleets.

use std::num::NonZeroUsize;
use std::str::FromStr;
use std::time::Duration;

use humantime::parse_duration;
use stillframe_core::NodeId;
use stillframe_liars::Choice;
use stillframe_liars::guests::FeedChoice;

/// The machines and network of the fleet in `docs/performance.md`, as defaults for other options.
const FLEET: &[(&str, &str)] = &[
    ("n", "600"),
    ("work", "1.6"),
    ("work_spread", "1.5"),
    ("nodes_a_machine", "4"),
    ("tunnel_mtu", "60000"),
    ("pauses", "1"),
    ("busy_pauses", "20"),
    ("round_trip_near", "1ms"),
    ("jitter", "1ms"),
    ("link_queue", "1"),
    ("sync", "1ms"),
    ("settle", "4s"),
    ("warm_up", "5s"),
    ("span", "3s"),
    ("drain", "5s"),
];

/// Where the mixed fleet differs from that.
const MIXED_FLEET: &[(&str, &str)] = &[
    ("telemetry", "true"),
    ("tunnel_mtu", "1500"),
    ("link_mbit", "100"),
    ("cellular", "20%"),
    ("thin", "5%"),
    ("slow_uplinks", "true"),
    ("drain", "2s"),
];

fn with_presets(option: clap::Arg) -> clap::Arg {
    let id = option.get_id().clone();
    let presets = [("mixed_fleet", MIXED_FLEET), ("mixed_fleet", FLEET), ("fleet", FLEET)];
    option.default_value_ifs(presets.into_iter().filter_map(|(flag, preset)| {
        preset.iter().find(|(name, _)| id == *name).map(|(_, value)| (flag, "true", *value))
    }))
}

/// A number of members, or a percentage of them.
#[derive(Clone, Copy, Debug)]
pub(super) enum Portion {
    Count(usize),
    Percent(usize),
}

impl Portion {
    pub fn of(self, members: usize) -> usize {
        match self {
            Self::Count(count) => count,
            Self::Percent(percent) => members * percent / 100,
        }
    }
}

impl FromStr for Portion {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_suffix('%') {
            Some(percent) => percent.parse().map(Self::Percent),
            None => text.parse().map(Self::Count),
        }
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(mut_args = with_presets)]
pub struct Options {
    /// The real fleet: 600 members, four to a machine of two cores. Other options override it
    #[arg(long)]
    fleet: bool,
    /// The fleet with telemetry and 1,500-byte packets, on 100 Mbit/s, cellular and thin links
    #[arg(long)]
    mixed_fleet: bool,
    /// Members
    #[arg(short, default_value_t = 100)]
    pub(super) n: usize,
    #[arg(long, default_value_t = 4)]
    pub(super) regions: usize,
    /// Between regions
    #[arg(long, default_value = "20ms", value_parser = parse_duration)]
    pub(super) round_trip: Duration,
    /// Inside a region
    #[arg(long, default_value = "500us", value_parser = parse_duration)]
    pub(super) round_trip_near: Duration,
    /// The most that is added at random to each message's delay
    #[arg(long, default_value = "0ms", value_parser = parse_duration)]
    pub(super) jitter: Duration,
    /// The percentage of packets that are lost. TCP sends its own again, and datagrams stay lost
    #[arg(long, default_value_t = 0.0)]
    pub(super) loss: f64,
    /// Each member's link, each way. A machine's members pool theirs [default: no limit]
    #[arg(long)]
    pub(super) link_mbit: Option<f64>,
    /// A small message waits behind up to this many round trips of bulk, in a busy link's queue
    #[arg(long, default_value_t = 0.0, value_name = "ROUND_TRIPS")]
    pub(super) link_queue: f64,
    /// Member 1's link, each way, from the start of the warm-up
    #[arg(long)]
    pub(super) slow_link_mbit: Option<f64>,
    /// Members, picked at random, whose own link adds 80 ms to a round trip, loses 0.5% of packets
    /// and carries 20 Mbit/s: a number, or a share such as 20%. Their waits are given apart
    #[arg(long, default_value = "0")]
    pub(super) cellular: Portion,
    /// The same, for links that add 150 ms, lose 1% and carry 3 Mbit/s
    #[arg(long, default_value = "0")]
    pub(super) thin: Portion,
    /// Those links delay and lose only what they send, as the real fleet's do: by 60 ms if cellular, and 150 if thin
    #[arg(long)]
    pub(super) slow_uplinks: bool,
    /// Regions whose members add 60 ms and 1% loss to all that they send. Their waits are given apart
    #[arg(long, value_delimiter = ',', conflicts_with = "cellular")]
    pub(super) slow_region: Vec<usize>,
    /// Before the measured span, the second region cannot be heard for this long.
    /// Its waits are given apart
    #[arg(long, value_parser = parse_duration, conflicts_with_all = ["cellular", "slow_region"])]
    pub(super) unheard_for: Option<Duration>,
    /// The mean time that a sync takes
    #[arg(long, default_value = "3ms", value_parser = parse_duration)]
    pub(super) sync: Duration,
    /// Charge for work. The middling machine takes this many times as long as an idle server
    #[arg(long, default_value_t = 0.0, value_name = "FACTOR")]
    pub(super) work: f64,
    /// Use real signatures, and report the processor time that each node's core takes here for a round
    #[arg(long, conflicts_with_all = ["work", "fleet", "mixed_fleet"])]
    pub(super) real_work: bool,
    /// Light sites, each of which publishes 256 bytes and scans 20 slots every 5 s. Their gateways' work is free
    #[arg(long, default_value_t = 0, conflicts_with = "real_work")]
    pub(super) light: NodeId,
    /// Followers, which have the members' load. Their own work, and their feeders', is free. --cellular and --thin
    /// then pick among them, with shares counted of all sites
    #[arg(long, default_value_t = 0, conflicts_with_all = ["real_work", "light"])]
    pub(super) followers: NodeId,
    /// What a site sends its followers before it refers some to others, in bytes a second [default: the node's]
    #[arg(long)]
    pub(super) feed_budget: Option<u64>,
    /// With --work: machines are this much faster until every member votes. The model charges each
    /// message of a start in full, where real ones go in batches
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub(super) start_speedup: f64,
    /// The slowest machine takes this many times as long as the fastest
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub(super) work_spread: f64,
    /// With --work: members whose machines are short of processor time from the start of the warm-up. Their waits
    /// are given apart
    #[arg(long, value_delimiter = ',')]
    pub(super) starved: Vec<usize>,
    /// Their work takes this many times as long
    #[arg(long, default_value_t = 4.0, value_name = "FACTOR")]
    pub(super) starved_by: f64,
    /// With --work: the nodes that share a machine's cores and link
    #[arg(long, default_value = "1", value_name = "NODES")]
    pub(super) nodes_a_machine: NonZeroUsize,
    /// With --work: each machine's cores
    #[arg(long, default_value = "2")]
    pub(super) cores: NonZeroUsize,
    /// With --work: traffic passes a tunnel, in packets of this size, which uses the machine's cores
    #[arg(long, value_name = "BYTES")]
    pub(super) tunnel_mtu: Option<NonZeroUsize>,
    /// With --work: how many times a second each machine stands still
    #[arg(long, default_value_t = 0.0)]
    pub(super) pauses: f64,
    /// With --work: how many times more, for each second in which it uses all its cores
    #[arg(long, default_value_t = 0.0)]
    pub(super) busy_pauses: f64,
    /// Pauses last from 1 ms to this, with every order of magnitude as likely as any other
    #[arg(long, default_value = "15ms", value_parser = parse_duration)]
    pub(super) pause_max: Duration,
    /// Some machines pause far more often: the worst in k about k to this power times. Busy servers' are like 0.6
    #[arg(long, default_value_t = 0.0, value_name = "POWER")]
    pub(super) pause_skew: f64,
    /// With --work: the driver thread yields to threads with a lower number. The others have 0
    #[arg(long, default_value_t = 5, allow_negative_numbers = true)]
    pub(super) driver_nice: i8,
    /// A second, at each member
    #[arg(long, default_value_t = 20.0)]
    pub(super) updates: f64,
    /// A second, at each member
    #[arg(long, default_value_t = 5.0)]
    pub(super) scans: f64,
    /// The size of each random value
    #[arg(long, default_value_t = 2048)]
    pub(super) value_bytes: usize,
    /// Members, evenly spaced, that get the full rate of updates: a number, or a share such as 10%.
    /// The rest get a twentieth of it
    #[arg(long, default_value = "100%")]
    pub(super) busy: Portion,
    /// Write slowly changing JSON instead of random bytes
    #[arg(long)]
    pub(super) telemetry: bool,
    /// The budget that paces waves of values, in bytes a second [default: the node's]
    #[arg(long)]
    pub(super) wave_budget: Option<u64>,
    /// How long hubs gather scans [default: the node's]
    #[arg(long, value_parser = parse_duration)]
    pub(super) poll_gap: Option<Duration>,
    /// The most voters that a hub asks [default: the node's]
    #[arg(long)]
    pub(super) poll_block: Option<usize>,
    /// Rounds for which one order of cutters stands [default: the node's]
    #[arg(long)]
    pub(super) cutter_rounds: Option<u64>,
    /// Members, picked at random, that never start
    #[arg(long, default_value_t = 0)]
    pub(super) dead: usize,
    /// Members, picked at random, that run only a tenth of the time from the start of the warm-up.
    /// Their waits are left out
    #[arg(long, default_value_t = 0, conflicts_with_all = ["dead", "lie"])]
    pub(super) part_time: usize,
    /// They run once in this time
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    pub(super) part_time_period: Duration,
    /// The dead or part-time members are the last ones, and those on slow links the last of each
    /// region. Otherwise they are picked at random
    #[arg(long)]
    pub(super) side_by_side: bool,
    /// Have members lie from the start of the warm-up: `mixed`, or lies' names joined by `+`
    #[arg(long, conflicts_with = "dead")]
    pub(super) lie: Option<Choice>,
    /// Those members, or else f, and --lying-followers tell these lies of the feed: `mixed`, `upstreams`, or names joined by `+`
    #[arg(long)]
    pub(super) feed_lie: Option<FeedChoice>,
    #[arg(long, default_value_t = 0, requires = "feed_lie")]
    pub(super) lying_followers: usize,
    /// How many members lie [default: f]
    #[arg(long)]
    pub(super) liars: Option<usize>,
    /// The lies, or the part time, begin with the measured span instead
    #[arg(long)]
    pub(super) lie_late: bool,
    /// Kill members this long into the measured span
    #[arg(long, value_parser = parse_duration)]
    pub(super) kill_at: Option<Duration>,
    /// Which members to kill [default: the round's first cutter]
    #[arg(long, value_delimiter = ',', requires = "kill_at")]
    pub(super) kill: Vec<usize>,
    /// Or every member of this region
    #[arg(long, requires = "kill_at", conflicts_with = "kill")]
    pub(super) kill_region: Option<usize>,
    /// They hang with their connections open instead of dying
    #[arg(long, requires = "kill_at")]
    pub(super) hang: bool,
    /// Tell no node about its links
    #[arg(long)]
    pub(super) no_hints: bool,
    /// Idle time before the load, in which the detours that members took to start up expire
    #[arg(long, default_value = "7s", value_parser = parse_duration)]
    pub(super) settle: Duration,
    /// Have each member write once before that, so that the load's first updates need no take
    #[arg(long)]
    pub(super) taken: bool,
    /// Time under load before the measured span
    #[arg(long, default_value = "1500ms", value_parser = parse_duration)]
    pub(super) warm_up: Duration,
    /// The warm-up has this many times the load
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub(super) surge: f64,
    /// Clients give up after this long [default: never]
    #[arg(long, value_parser = parse_duration)]
    pub(super) timeout: Option<Duration>,
    /// All members lose power after the warm-up, and start again as the measured span begins
    #[arg(long, conflicts_with = "lie")]
    pub(super) blackout: bool,
    /// The measured span
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    pub(super) span: Duration,
    /// The load goes on for up to this long after the span, until the span's operations finish
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub(super) drain: Duration,
    /// Also report the span in steps of this length
    #[arg(long, value_parser = parse_duration, value_name = "STEP")]
    pub(super) timeline: Option<Duration>,
    #[arg(long, default_value_t = 0)]
    pub(super) seed: u64,
    /// The roster's wire version
    #[arg(long, default_value_t = stillframe_core::message::WIRE_VERSION)]
    pub wire_version: u16,
}
