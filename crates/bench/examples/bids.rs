//! Times bids beside reservations, and checks every answer. `scripts/bench/bids` runs it.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::future::{try_join, try_join_all};
use stillframe_client::{Bid, Claim, Client, FloorKeeping, Keep, Leg};

const LINES: [&str; 4] = ["A", "B", "C", "D"];
const DAY: u64 = 96;
const TODAY: u64 = 2_000_000;
/// Every site's share fits the limit, beside one revision.
const AMOUNTS: Range<u64> = 128..400;
const TIMINGS: u64 = 40;
const RACES: u64 = 20;

#[derive(Clone, ValueEnum)]
enum Job {
    /// Every site bids for today and tomorrow on four lines
    Hold,
    /// After that: time bids, race rivals, and trade for three more days
    Trade,
}

#[derive(Parser)]
struct Args {
    job: Job,
    /// Every node's URL. Each line must have a limit of 1,000 for each, and a rating of 600 for each
    #[arg(required = true)]
    nodes: Vec<String>,
}

fn day(number: u64) -> Range<u64> {
    TODAY + number * DAY..TODAY + (number + 1) * DAY
}

/// With another amount in each period.
fn bid(id: impl ToString, lines: usize, periods: Range<u64>, amounts: Range<u64>) -> Bid {
    let draw = || periods.clone().map(|_| fastrand::u64(amounts.clone()));
    Bid::new(id, LINES[..lines].iter().map(|line| Leg::new(line, periods.start, draw())))
}

async fn all_bid(sites: &[Client], id: &str, periods: Range<u64>) -> Result<Vec<Bid>> {
    let bid = |_| Bid { receipt: false, ..bid(id, LINES.len(), periods.clone(), AMOUNTS) };
    let bids = Vec::from_iter(sites.iter().map(bid));
    let answers = try_join_all(sites.iter().zip(&bids).map(|(site, it)| site.bid(it))).await?;
    ensure!(answers.iter().all(|it| it.granted), "the bid {id} was refused");
    Ok(bids)
}

fn figures(mut waits: Vec<Duration>) -> String {
    waits.sort();
    let [p50, most] =
        [waits[waits.len() / 2], waits[waits.len() - 1]].map(|it| it.as_secs_f64() * 1e3);
    format!("{p50:.1} / {most:.1}")
}

/// One site makes each in turn, with receipts, in periods that all sites hold.
async fn time(site: &Client) -> Result<()> {
    let (mut one, mut whole, mut receipt_bytes) = (Vec::new(), Vec::new(), 0);
    let pause = || tokio::time::sleep(Duration::from_millis(fastrand::u64(100..200)));
    for number in 0..TIMINGS {
        let (id, claim) = (format!("timed-{number}"), Claim::new(LINES[0], TODAY + number, 1));
        pause().await;
        let start = Instant::now();
        ensure!(site.reserve(&claim).await?.granted);
        one.push(start.elapsed());
        pause().await;
        let start = Instant::now();
        let answer = site.bid(&bid(&id, 2, day(1), AMOUNTS)).await?;
        whole.push(start.elapsed());
        ensure!(answer.granted && site.give_back_bid(&id, &Keep::NOTHING).await?.kept == 0);
        receipt_bytes = answer.receipt.map_or(0, |it| it.len());
    }
    let (one, whole, receipt) = (figures(one), figures(whole), receipt_bytes / 1000);
    println!(
        "p50 / longest in ms: one reservation {one}, a day on two lines {whole}. Receipt {receipt} KB"
    );
    Ok(())
}

/// Two sites at once ask for more than half of what is free.
async fn race(sites: &[Client]) -> Result<()> {
    let (mut won, mut waits, most) = (0, Vec::new(), 450 * sites.len() as u64);
    for number in 0..RACES {
        let (id, first) = (format!("race-{number}"), fastrand::usize(..sites.len()));
        let [one, other] = [first, (first + 1) % sites.len()].map(|at| &sites[at]);
        let (bid, start) = (bid(&id, 2, day(1), most - 9..most), Instant::now());
        let answers = try_join(one.bid(&bid), other.bid(&bid)).await?;
        waits.push(start.elapsed());
        ensure!(!(answers.0.granted && answers.1.granted), "both rivals won");
        won += u64::from(answers.0.granted || answers.1.granted);
        try_join_all([one, other].map(|it| it.give_back_bid(&id, &Keep::NOTHING))).await?;
    }
    println!("Rivals: one won {won} of {RACES} races, which took {} ms", figures(waits));
    Ok(())
}

/// Each day every site bids for the next, revises that three times, and keeps a part.
async fn trade(sites: &[Client]) -> Result<()> {
    let (start, keep, all) = (Instant::now(), AMOUNTS.start.midpoint(AMOUNTS.end), Keep::NOTHING);
    for number in 2..5 {
        let id = |revision| format!("day-{number}-{revision}");
        let mut bids = all_bid(sites, &id(0), day(number)).await?;
        for revision in 1..4 {
            bids = all_bid(sites, &id(revision), day(number)).await?;
            let last = id(revision - 1);
            try_join_all(sites.iter().map(|it| it.give_back_bid(&last, &all))).await?;
        }
        let (last, part) = (id(3), Keep::at_most(keep));
        try_join_all(sites.iter().map(|it| it.give_back_bid(&last, &part))).await?;
        for (at, line) in LINES.into_iter().enumerate() {
            let sold =
                |period: usize| bids.iter().map(|it| it.legs[at].amounts[period].min(keep)).sum();
            let outlook = sites[0].pool(line, day(number - 1).start, 2 * DAY).await?;
            ensure!(outlook.state.iter().all(|it| it == "exact"), "a period of {line} is blocked");
            let taken = outlook.taken[DAY as usize..].iter().copied();
            ensure!(
                taken.eq((0..DAY as usize).map(|it| Some(sold(it)))),
                "power on {line} is stranded"
            );
        }
    }
    println!(
        "Three days of trading took {:.1?}, blocked no period and stranded no power",
        start.elapsed()
    );
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let client = |url: &String| {
        Ok(Client::new(url)?
            .with_floors(FloorKeeping::InMemory)
            .with_timeout(Duration::from_secs(30)))
    };
    let sites = args.nodes.iter().map(client).collect::<Result<Vec<_>>>()?;
    match args.job {
        Job::Hold => all_bid(&sites, "held", TODAY..day(1).end).await.map(drop),
        Job::Trade => {
            time(&sites[0]).await?;
            race(&sites).await?;
            trade(&sites).await
        }
    }
}
