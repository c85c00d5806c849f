//! Runs seeds, replays one, or measures a cluster without faults.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use stillframe_sim::chaos::Plan;
use stillframe_sim::trace::Trace;
use stillframe_sim::{Violation, measure};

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
        /// Use this many members, whatever the seed picks
        #[arg(short)]
        n: Option<usize>,
        /// Skip seeds that pick more members than this
        #[arg(long)]
        n_max: Option<usize>,
    },
    /// Run one seed, and print what happens
    Replay {
        seed: u64,
        /// Use this many members, whatever the seed picks
        #[arg(short)]
        n: Option<usize>,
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
}

thread_local! {
    /// The seed that this thread is running, for the report of a panic.
    static SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let Arguments { jobs, command } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(jobs).build_global().expect("built only once");
    let outcome = match command {
        Command::Run { first, count, n, n_max } => {
            let plans = (first..first + count).map(|seed| Plan::new(seed, n));
            return run(plans.filter(|plan| n_max.is_none_or(|most| plan.setup.members <= most)));
        }
        Command::Replay { seed, n, trace } => {
            let plan = Plan::new(seed, n);
            println!("{plan:?}");
            plan.run(Some(trace)).map(|world| format!("passed at {:.3?}", world.now()))
        }
        Command::Measure { options, traced, trace } => {
            measure::run(&options, traced.then_some(trace))
        }
    };
    match &outcome {
        Ok(report) => println!("{report}"),
        Err(violation) => println!("FAILED: {violation}"),
    }
    ExitCode::from(u8::from(outcome.is_err()))
}

fn run(plans: impl Iterator<Item = Plan> + Send) -> ExitCode {
    std::panic::set_hook(Box::new(|panic| println!("seed {} FAILED: {panic}", SEED.get())));
    let began = Instant::now();
    let kinds: Vec<_> = plans.par_bridge().map(|plan| run_one(&plan)).collect();
    let mut tally = BTreeMap::<_, u64>::new();
    kinds.iter().for_each(|kind| *tally.entry(kind.unwrap_or("passed")).or_default() += 1);
    println!("{} seeds in {:.1?}: {tally:?}", kinds.len(), began.elapsed());
    ExitCode::from(u8::from(kinds.iter().any(Option::is_some)))
}

/// The kind of failure, if there was one.
fn run_one(plan: &Plan) -> Option<&'static str> {
    let Plan { setup, faults, asynchronous, .. } = plan;
    SEED.set(setup.seed);
    let Ok(outcome) = std::panic::catch_unwind(|| plan.run(None).map(drop)) else {
        return Some("panic");
    };
    let violation: Violation = outcome.err()?;
    println!(
        "seed {} FAILED (n={}, {} kinds of fault{}{}): {}",
        setup.seed,
        setup.members,
        faults.len(),
        if setup.tuning.leaderless { ", leaderless" } else { "" },
        if *asynchronous { ", asynchronous" } else { "" },
        violation.to_string().lines().next().unwrap_or_default(),
    );
    Some(violation.kind)
}
