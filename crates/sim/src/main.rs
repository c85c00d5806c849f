//! Runs seeds, replays one, measures a cluster without faults, or times the known stalls.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use stillframe_liars::Choice;
use stillframe_sim::chaos::{Ending, Plan};
use stillframe_sim::trace::Trace;
use stillframe_sim::{measure, stalls};

/// The system's allocator took a fifth of a large run's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A deterministic simulator of Stillframe clusters
#[derive(Parser)]
struct Arguments {
    /// Threads to use [default: one a core]
    #[arg(short, long, global = true, default_value_t = 0, hide_default_value = true)]
    jobs: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a range of seeds, and print those that fail
    Run {
        first: u64,
        count: u64,
        #[command(flatten)]
        overrides: Overrides,
        /// Skip seeds that pick more members than this
        #[arg(long)]
        n_max: Option<usize>,
        /// Also list this many passing seeds: those with the longest waits after the healing
        #[arg(long, default_value_t = 0)]
        slowest: usize,
    },
    /// Run one seed, and print what happens
    Replay {
        seed: u64,
        #[command(flatten)]
        overrides: Overrides,
        #[command(flatten)]
        trace: Trace,
    },
    /// Report latency, traffic and disk writes under a steady load
    Measure {
        #[command(flatten)]
        options: Box<measure::Options>,
        /// Print what happens, as replay does
        #[arg(long = "trace")]
        traced: bool,
        #[command(flatten)]
        trace: Trace,
    },
    /// Report the longest wait over many seeds, for each known stall
    Stalls {
        /// Run only the stalls whose names contain one of these
        names: Vec<String>,
        #[arg(long, default_value_t = 16)]
        seeds: u64,
    },
}

/// What to use, whatever the seed picks.
#[derive(clap::Args)]
struct Overrides {
    /// Use this many members
    #[arg(short)]
    n: Option<usize>,
    /// Have liars tell these lies: `mixed`, or names joined by `+`
    #[arg(long)]
    lie: Option<Choice>,
    /// Have no liars
    #[arg(long, conflicts_with = "lie")]
    honest: bool,
    /// Keep long delays and wild clocks to the end
    #[arg(long)]
    asynchronous: bool,
    /// Add, retire and re-key members during the run, and then bring old disks back
    #[arg(long, conflicts_with = "n")]
    changes: bool,
    /// With --changes: grow from four members until f old disks are a quorum of the first roster
    #[arg(long, requires = "changes")]
    growth: bool,
    /// With --changes: switch between the wire versions too
    #[arg(long, requires = "changes", conflicts_with_all = ["growth", "wire_version"])]
    switches: bool,
    /// Begin with this wire version [default: 9]
    #[arg(long)]
    wire_version: Option<u16>,
    /// Submit rival changes at once during the run
    #[arg(long, conflicts_with_all = ["n", "changes"])]
    rivals: bool,
    /// Have liars change the fields of any message and sign it, among changes of the roster and reservations
    #[arg(long, conflicts_with_all = ["n", "changes", "rivals", "guests"])]
    mutants: bool,
    /// Add light sites and observers, with faults and lies of their own
    #[arg(long, conflicts_with_all = ["n", "changes", "rivals"])]
    guests: bool,
    /// Add followers too, some of which lie to those that they feed
    #[arg(long, conflicts_with_all = ["n", "changes", "rivals", "guests", "mutants", "mixed"])]
    followers: bool,
    /// With --followers: every lie of the feed, hostile followers and blackouts, with more changes of the roster
    #[arg(long, requires = "followers")]
    feed_lies: bool,
    /// With --feed-lies: so many light sites that followers take only the main slots, until a client asks for more
    #[arg(long, requires = "feed_lies")]
    homes: bool,
    /// Mix thin and far links, long outages, hidden voters and guests, mostly in an old fleet
    #[arg(long, conflicts_with_all = ["n", "changes", "rivals", "guests"])]
    mixed: bool,
}

impl Overrides {
    fn plan(&self, seed: u64) -> Plan {
        let mut plan = match self {
            Self { growth: true, .. } => Plan::with_growth(seed),
            Self { switches: true, .. } => Plan::with_switches(seed),
            Self { changes: true, .. } => Plan::with_changes(seed),
            Self { rivals: true, .. } => Plan::with_rivals(seed),
            Self { mutants: true, .. } => Plan::with_mutants(seed),
            Self { guests: true, .. } => Plan::with_guests(seed),
            Self { homes: true, .. } => Plan::with_homes(seed),
            Self { feed_lies: true, .. } => Plan::with_lying_feeds(seed),
            Self { followers: true, .. } => Plan::with_followers(seed),
            Self { mixed: true, .. } => Plan::mixed(seed),
            _ => Plan::new(seed, self.n),
        };
        plan.lies = self.lie.clone().or(plan.lies).filter(|_| !self.honest);
        plan.setup.wire_version = self.wire_version.unwrap_or(plan.setup.wire_version);
        plan.asynchronous |= self.asynchronous;
        plan
    }
}

thread_local! {
    /// The seed that this thread is running, for the report of a panic.
    static SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let Arguments { jobs, command } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(jobs).build_global().expect("built only once");
    let outcome = match command {
        Command::Run { first, count, overrides, n_max, slowest } => {
            let plans = (first..first + count).map(|seed| overrides.plan(seed));
            return run(
                plans.filter(|plan| n_max.is_none_or(|most| plan.setup.members <= most)),
                slowest,
            );
        }
        Command::Replay { seed, overrides, trace } => {
            let plan = overrides.plan(seed);
            println!("{plan:?}");
            plan.run(Some(trace)).map(|Ending { world, longest_wait, .. }| {
                format!("passed at {:.3?}, with a longest wait of {longest_wait:.3?}", world.now())
            })
        }
        Command::Measure { options, traced, trace } => {
            measure::run(&options, traced.then_some(trace))
        }
        Command::Stalls { names, seeds } => Ok(stalls::report(&names, seeds)),
    };
    match &outcome {
        Ok(report) => println!("{report}"),
        Err(violation) => println!("FAILED: {violation}"),
    }
    ExitCode::from(u8::from(outcome.is_err()))
}

fn run(plans: impl Iterator<Item = Plan> + Send, slowest: usize) -> ExitCode {
    std::panic::set_hook(Box::new(|panic| println!("seed {} FAILED: {panic}", SEED.get())));
    let began = Instant::now();
    let mut runs: Vec<_> = plans.par_bridge().map(|plan| (run_one(&plan), plan)).collect();
    let mut tally = BTreeMap::<_, u64>::new();
    runs.iter().for_each(|(run, _)| *tally.entry(run.err().unwrap_or("passed")).or_default() += 1);
    let summary = format!("{} seeds in {:.1?}: {tally:?}", runs.len(), began.elapsed());
    runs.retain(|(run, _)| run.is_ok());
    runs.sort_by_key(|(run, _)| std::cmp::Reverse(*run));
    for (wait, plan) in runs.iter().take(slowest) {
        println!("{}: waited {:.1?} after the healing", describe(plan), wait.unwrap_or_default());
    }
    println!("{summary}");
    ExitCode::from(u8::from(tally.keys().any(|kind| *kind != "passed")))
}

/// The longest wait after the healing, or the kind of failure.
fn run_one(plan: &Plan) -> Result<Duration, &'static str> {
    SEED.set(plan.setup.seed);
    let run = std::panic::catch_unwind(|| plan.run(None).map(|ending| ending.longest_wait));
    run.map_err(|_| "panic")?.map_err(|violation| {
        let report = violation.to_string();
        println!("{} FAILED: {}", describe(plan), report.lines().next().unwrap_or_default());
        violation.kind
    })
}

fn describe(plan: &Plan) -> String {
    let Plan { setup, asynchronous, hostile_cutters, lies, .. } = plan;
    let traits = [
        Some(format!("n={}", setup.members)),
        setup.tuning.leaderless.then(|| "leaderless".into()),
        asynchronous.then(|| "asynchronous".into()),
        hostile_cutters.then(|| "hostile cutters".into()),
        setup.tuning.least_caps.then(|| "least caps".into()),
        lies.as_ref().map(Choice::to_string),
    ];
    format!("seed {} ({})", setup.seed, Vec::from_iter(traits.into_iter().flatten()).join(", "))
}
