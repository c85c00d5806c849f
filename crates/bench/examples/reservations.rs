//! Times reservations beside acknowledgments, and checks every answer. `scripts/bench/reserve` runs it.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use stillframe_client::{Claim, Client, FloorKeeping, Reservation};

const POOL: &str = "line";
/// Bids come at any moment of a round.
const PAUSE_MS: std::ops::Range<u64> = 200..400;

#[derive(Parser)]
struct Args {
    /// Every node's URL. Pool `line` must have a limit of 1,000 for each, and a rating of 5,000
    #[arg(required = true)]
    nodes: Vec<String>,
    /// Updates of 2 KB that each site sends a second meanwhile
    #[arg(long, default_value_t = 20.0)]
    updates: f64,
    /// How many periods each case takes
    #[arg(long, default_value_t = 25)]
    periods: u64,
    /// How many earlier periods each site has sold in
    #[arg(long, default_value_t = 100)]
    history: u64,
}

/// In milliseconds.
type Waits = RefCell<Vec<f64>>;

async fn timed<T: Send + 'static>(
    waits: &Waits,
    call: impl Future<Output = Result<T, stillframe_client::Error>> + Send + 'static,
) -> Result<T> {
    let start = Instant::now();
    let (answer, took) = tokio::spawn(async move { (call.await, start.elapsed()) }).await?;
    waits.borrow_mut().push(took.as_secs_f64() * 1e3);
    Ok(answer?)
}

fn figures(waits: &Waits) -> String {
    let mut waits = waits.take();
    waits.sort_by(f64::total_cmp);
    let at = |share: f64| waits.get((waits.len().saturating_sub(1) as f64 * share) as usize);
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|share| at(share).copied().unwrap_or(f64::NAN));
    format!("{p50:.0} / {p99:.0} / {most:.0}")
}

async fn publish(site: &Client, rate: f64, acks: &Waits) -> Result<()> {
    let gap = Duration::from_secs_f64(1.0 / rate);
    let mut ticks =
        tokio::time::interval_at((Instant::now() + gap.mul_f64(fastrand::f64())).into(), gap);
    let update = |_| {
        let (site, mut value) = (site.clone(), vec![0; 2048]);
        fastrand::fill(&mut value);
        timed(acks, async move { site.update(value).await.map(drop) })
    };
    stream::poll_fn(|cx| ticks.poll_tick(cx).map(Some))
        .map(Ok)
        .try_for_each_concurrent(None, update)
        .await
}

async fn reserve(site: &Client, period: u64, amount: u64, waits: &Waits) -> Result<Reservation> {
    let (site, claim) = (site.clone(), Claim::new(POOL, period, amount).with_id("bid"));
    timed(waits, async move { site.reserve(&claim).await }).await
}

async fn measure(args: &Args, sites: &[Client], acks: &Waits) -> Result<()> {
    let waits = Waits::default();
    for some in Vec::from_iter(0..args.history).chunks(5) {
        let calls =
            some.iter().flat_map(|period| sites.iter().map(|it| reserve(it, *period, 1, &waits)));
        try_join_all(calls).await?;
    }
    let mut periods = args.history..;
    println!("Waits in ms, p50 / p99 / longest");
    for (case, bidders, most) in [
        ("one site", 1, 1000),
        ("all, uncontested", sites.len(), 1000),
        ("all, contested", sites.len(), 5000),
    ] {
        let (mut would_fit, mut receipt_bytes, _) = (0, 0, (waits.take(), acks.take()));
        for period in periods.by_ref().take(args.periods as usize) {
            tokio::time::sleep(Duration::from_millis(fastrand::u64(PAUSE_MS))).await;
            let bids = sites[..bidders]
                .iter()
                .map(|it| reserve(it, period, fastrand::u64(1..=most), &waits));
            let answers = try_join_all(bids).await?;
            let room = sites[0].free(POOL, period).await?;
            let granted: u64 = answers.iter().filter(|it| it.granted).map(|it| it.amount).sum();
            ensure!(
                granted + room.free == room.limit,
                "period {period}: {granted} granted, {room:?}"
            );
            would_fit += answers.iter().filter(|it| !it.granted && it.amount <= room.free).count();
            receipt_bytes =
                answers.iter().flat_map(|it| &it.receipt).map(String::len).fold(0, usize::max);
        }
        println!(
            "{case}: reserve {}, acknowledgment {}, receipt {} KB, {would_fit} refused that would fit",
            figures(&waits),
            figures(acks),
            receipt_bytes / 1000
        );
    }
    for period in periods.take(args.periods as usize) {
        ensure!(reserve(&sites[0], period, 1, &waits).await?.granted);
    }
    let reserving = figures(&waits);
    for site in std::iter::repeat_n(sites[0].clone(), args.periods as usize) {
        timed(&waits, async move { site.update(vec![0; 2048]).await }).await?;
    }
    println!("one after another: reserve {reserving}, update {}", figures(&waits));
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (args, acks) = (Args::parse(), Waits::default());
    let client = |url: &String| Ok(Client::new(url)?.with_floors(FloorKeeping::InMemory));
    let sites = args.nodes.iter().map(client).collect::<Result<Vec<_>>>()?;
    tokio::select! {
        measured = measure(&args, &sites, &acks) => measured,
        failed = try_join_all(sites.iter().map(|it| publish(it, args.updates, &acks))), if args.updates > 0.0 => {
            failed.map(drop)
        }
    }
}
