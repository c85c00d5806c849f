//! Asks Porcupine whether a small recorded run is linearizable. It takes the arguments of
//! `stillframe check`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: stillframe_bench::CheckArgs,
}

fn main() -> Result<()> {
    let (history, assumptions) = stillframe_bench::history(&Command::parse().args)?;
    let linearizable =
        stillframe_history::porcupine(&history, &assumptions, Duration::from_secs(60))
            .context("Porcupine ran out of time: too many operations overlap")?;
    ensure!(linearizable, "Porcupine finds no linearization");
    let operations = history.updates().count() + history.scans().count();
    println!("Porcupine finds a linearization of {operations} operations");
    Ok(())
}
