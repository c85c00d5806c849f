//! Gives an archive a fleet's telemetry and sales to keep. `scripts/bench/archive` runs it.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::{join, join_all};
use stillframe_client::{Bid, Client, FloorKeeping, Keep, Leg};
use tokio::time::{Instant, interval_at, sleep_until};

/// A site takes so many readings a second and writes the last, early in each second of the clock. An archive
/// keeps each second's last view, so its views differ in every slot by as much as if all were written.
const READINGS_A_SECOND: usize = 20;
const SECOND: Duration = Duration::from_secs(1);
const VALUE_BYTES: usize = 2048;
const DAY: u64 = 96;

#[derive(Parser)]
struct Args {
    seconds: u64,
    /// The mean time between two sales, in seconds
    sale_every: f64,
    /// So many sites, from the first, sell on the pool `line`
    sellers: usize,
    /// Where to save each grant
    grants: PathBuf,
    /// Every site's URL
    #[arg(required = true)]
    sites: Vec<String>,
}

#[derive(Default)]
struct Writes {
    saved: Cell<u64>,
    failed: Cell<u64>,
}

async fn publish(site: &Client, values: impl Iterator<Item = Vec<u8>>, end: Instant, all: &Writes) {
    let past = UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
    let second = Instant::now() + SECOND - Duration::from_nanos(past.into());
    let mut turns = interval_at(second + SECOND.mul_f64(fastrand::f64() / 4.0), SECOND);
    for value in values.step_by(READINGS_A_SECOND) {
        if turns.tick().await.max(Instant::now()) >= end {
            return;
        }
        let count = if site.update(value).await.is_ok() { &all.saved } else { &all.failed };
        count.set(count.get() + 1);
    }
}

/// Each sale is a day's bid, which replaces its site's last.
async fn sell(sellers: &[Client], args: &Args, end: Instant) -> Result<u64> {
    let (mut count, mut due, mut last) = (0, Instant::now(), vec![None; sellers.len()]);
    loop {
        due += Duration::from_secs_f64(2.0 * args.sale_every * fastrand::f64());
        if due >= end {
            return Ok(count);
        }
        sleep_until(due).await;
        let (at, id) = (fastrand::usize(..sellers.len()), format!("sale-{count}"));
        let leg = Leg::new("line", DAY, (0..DAY).map(|_| fastrand::u64(128..400)));
        let answer = sellers[at].bid(&Bid::new(&id, [leg])).await?;
        ensure!(answer.granted, "{id} was refused: {:?}", answer.reason);
        std::fs::write(args.grants.join(format!("{id}.json")), serde_json::to_vec(&answer)?)?;
        if let Some(earlier) = last[at].replace(id) {
            sellers[at].give_back_bid(&earlier, &Keep::NOTHING).await?;
        }
        count += 1;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let client = |url: &String| {
        Ok(Client::new(url)?
            .with_floors(FloorKeeping::InMemory)
            .with_timeout(Duration::from_secs(60)))
    };
    let sites = args.sites.iter().map(client).collect::<Result<Vec<_>>>()?;
    let (run, writes) = (fastrand::u64(..), Writes::default());
    let end = Instant::now() + Duration::from_secs(args.seconds);
    let values = |slot| stillframe_bench::telemetry(run, slot, VALUE_BYTES);
    let writers = (0..).zip(&sites).map(|(slot, site)| publish(site, values(slot), end, &writes));
    let (_, sales) = join(join_all(writers), sell(&sites[..args.sellers], &args, end)).await;
    let (saved, failed) = (writes.saved.get(), writes.failed.get());
    println!("{saved} updates were saved, and {failed} failed. {} sales were made", sales?);
    Ok(())
}
