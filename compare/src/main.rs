//! Runs Stillframe's load against its alternatives. The method is in `compare/README.md`.
//!
//! Each driver process prints one [`record::Record`], and `report` sums up any number of them.

mod etcd;
mod load;
mod record;
mod simplex;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Play the sites against a running etcd cluster, and print a record.
    Etcd(etcd::Args),
    /// Watch one etcd member on this machine during a run, and print a record.
    EtcdWatch(etcd::watch::Args),
    /// Run one simplex validator with its own site's load, and print a record.
    Simplex(simplex::Args),
    /// Sum up the records of one run in one line.
    Report {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

fn main() -> Result<()> {
    let record = match Command::parse() {
        Command::Etcd(args) => tokio::runtime::Runtime::new()?.block_on(etcd::run(args))?,
        Command::EtcdWatch(args) => {
            tokio::runtime::Runtime::new()?.block_on(etcd::watch::run(args))?
        }
        Command::Simplex(args) => simplex::run(args)?,
        Command::Report { records } => return report(&records),
    };
    record.print()
}

fn report(paths: &[PathBuf]) -> Result<()> {
    let read = |path| -> Result<_> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    let records = paths
        .iter()
        .map(|path| read(path).with_context(|| format!("no record in {}", path.display())))
        .collect::<Result<Vec<_>>>()?;
    println!("{}", record::summary(&records));
    Ok(())
}
