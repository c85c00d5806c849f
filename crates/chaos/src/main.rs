//! `stillframe-chaos`. It starts copies of itself as the nodes and the load, so that one build
//! makes all that a run needs.

use anyhow::Result;
use clap::{Parser, Subcommand};
use stillframe_chaos::{Options, member, run_all};

/// Run real nodes under load, faults and liars, and check the history
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, disable_help_subcommand = true)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    part: Option<Part>,
}

#[derive(Subcommand)]
enum Part {
    #[command(hide = true)]
    Member(member::Args),
    #[command(hide = true)]
    Bench(Box<stillframe_bench::BenchArgs>),
    #[command(hide = true)]
    Check(stillframe_bench::CheckArgs),
}

fn main() -> Result<()> {
    let Arguments { options, part } = Arguments::parse();
    match part {
        None => run_all(&options),
        Some(Part::Member(args)) => member::run(args),
        Some(Part::Bench(args)) => stillframe_bench::bench(*args),
        Some(Part::Check(args)) => stillframe_bench::check(args),
    }
}
