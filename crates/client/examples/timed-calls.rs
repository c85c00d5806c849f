//! The Rust client's part in `scripts/bench/features`.
//!
//! It reads one call a line, as JSON, makes it, and prints how many seconds it took.

use std::time::{Duration, Instant};

use serde::Deserialize;
use stillframe_client::history::{Moment, RowFormat, Span};
use stillframe_client::{
    Archive, Bid, Choice, Claim, Client, Download, Error, Keep, Leg, TotalQuery,
};

/// The fields of `Order` in `python/bench/features.py`.
#[derive(Deserialize)]
struct Order {
    call: String,
    id: String,
    value: String,
    slots: Choice,
    legs: Vec<Leg>,
    round: u64,
}

async fn drain(mut rows: Download) -> Result<(), Error> {
    while rows.next().await?.is_some() {}
    Ok(())
}

async fn make(node: &Client, archive: &Archive, order: Order) -> Result<(), Error> {
    let Leg { pool, from, amounts } = order.legs[0].clone();
    let (count, total) = (amounts.len() as u64, TotalQuery::new("/kw"));
    match order.call.as_str() {
        "update" => drop(node.update(order.value).await?),
        "scan" => drop(node.scan().await?),
        "chosen slots" => drop(node.clone().with_slots(order.slots).scan().await?),
        "proof" => drop(node.clone().with_proofs(true).scan().await?),
        "watch" => drop(node.watch(Duration::ZERO).await?.next().await?),
        "total" => drop(node.total(&total).await?),
        "reserve" => assert!(node.reserve(&Claim::new(&pool, from, 1)).await?.granted),
        "bid" => assert!(node.bid(&Bid::new(order.id, order.legs)).await?.granted),
        "bids" => drop(node.bids().await?),
        "give-back" => drop(node.give_back_bid(&order.id, &Keep::at_most(0)).await?),
        "pool" => drop(node.pool(&pool, from, count).await?),
        "past proof" => drop(archive.scan(Moment::Round(order.round)).await?),
        "past values" => drain(archive.values(1, Span::default(), RowFormat::Jsonl).await?).await?,
        "past totals" => {
            drain(archive.totals(&total, Span::default(), RowFormat::Jsonl).await?).await?
        }
        "ledger" => drop(archive.ledger(&pool, from, count).await?),
        "ledger rows" => {
            drain(archive.ledger_rows(&pool, from, count, RowFormat::Jsonl).await?).await?
        }
        other => panic!("there is no call {other}"),
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, node, archive] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: timed-calls NODE ARCHIVE".into());
    };
    let (node, archive) =
        (Client::new(node)?, Archive::new(Client::new(archive)?.with_proofs(true)));
    for line in std::io::stdin().lines() {
        let (order, start) = (serde_json::from_str(&line?)?, Instant::now());
        make(&node, &archive, order).await?;
        println!("{}", start.elapsed().as_secs_f64());
    }
    Ok(())
}
