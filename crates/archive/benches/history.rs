//! An archive's size and its times to answer, with the load generator's telemetry in 600 slots.
//!
//!     cargo bench -p stillframe-archive -- FOLDER VIEWS [UPDATES [MS]]
//!
//! A new folder is filled with so many views, 1,000 ms or MS apart. Each slot has 20 or UPDATES updates
//! between two of them. Four voters sign, so a certificate is 75 bytes shorter than among 600.
//! Each question is then asked over HTTP, with no segment in the page cache, and every proof is checked.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use stillframe_api::{Capacity, Server, Settings};
use stillframe_client::history::{Moment, RowFormat, Span, Time};
use stillframe_client::{Archive, Client, Download, Format, TotalQuery};
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, SecretKeys, Statement};
use stillframe_core::lattice::{Ballot, Certificate, Version, View, seq_of};
use stillframe_core::roster::{GuestEdit, Limits, Listing, Member};
use stillframe_core::{Roster, Snapshot};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLOTS: NodeId = 600;
const VOTERS: NodeId = 4;
const FIRST_TIME: u64 = 1_700_000_000_000;
const ROUNDS_A_VIEW: u64 = 6;
const QUESTIONS: usize = 100;

fn keys(slot: NodeId) -> SecretKeys {
    SecretKeys::from_seed(&Digest::plain(&slot.to_le_bytes()).0)
}

fn roster() -> Result<Roster> {
    let member = |slot| Member {
        keys: keys(slot).public(),
        address: format!("site-{slot}.example.net:11400"),
        region: String::new(),
    };
    let light = (VOTERS..SLOTS).map(|slot| (&keys(slot).public()).into()).collect();
    let guests = vec![GuestEdit::Admit(light, Some(Limits::default()))];
    let members = (0..VOTERS).map(member).collect();
    Ok(Roster::new(Listing { cluster: [7; 16], number: 0, faults: 1, members, guests }, None)?)
}

fn fill(dir: &Path, roster: &Arc<Roster>, count: u64, updates: usize, gap_ms: u64) -> Result<()> {
    let (run, voters) = (fastrand::u64(..), Vec::from_iter((0..VOTERS).map(keys)));
    let mut sites = Vec::from_iter((0..SLOTS).map(|it| stillframe_bench::telemetry(run, it, 2048)));
    let make = move |number: u64| {
        let round = (number + 1) * ROUNDS_A_VIEW;
        let newest = sites.par_iter_mut().map(|site| site.nth(updates - 1).unwrap_or_default());
        let values: Vec<Bytes> = newest.map(Bytes::from).collect();
        let version = |value: &Bytes| Version { seq: seq_of(round - 2), digest: Digest::of(value) };
        let view = View::of(values.par_iter().map(version).collect());
        let values = stillframe_core::lattice::Values::of(&view, values);
        let ballot = Ballot::new(round, view.hash(), view.weight(), None);
        let topic = Statement::Vote(&ballot).topic(roster);
        let shares = Vec::from_iter((0..).zip(&voters).map(|(slot, keys)| keys.share(slot, topic)));
        let certificate = Certificate { ballot, votes: roster.add_up(shares.iter()) };
        (FIRST_TIME + gap_ms * number, Snapshot { certificate, view, values, part: None })
    };
    let (sender, views) = std::sync::mpsc::sync_channel(8);
    let began = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(move || (0..count).map(make).try_for_each(|view| sender.send(view).ok()));
        stillframe_archive::fill(dir, roster.clone(), views.into_iter())
    })?;
    println!("filled at {:.1} ms a view", began.elapsed().as_secs_f64() * 1e3 / count as f64);
    Ok(())
}

fn uncache(dir: &Path) -> Result<()> {
    for file in fs::read_dir(dir.join("segments"))? {
        rustix::fs::fadvise(File::open(file?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

async fn time_export(
    what: &str,
    dir: &Path,
    rows: impl Future<Output = Result<Download>>,
) -> Result<()> {
    uncache(dir)?;
    let (began, mut count) = (Instant::now(), 0);
    let mut rows = rows.await?;
    while let Some(part) = rows.next().await? {
        count += part.iter().filter(|byte| **byte == b'\n').count();
    }
    println!("{what}: {count} rows in {:.2?}", began.elapsed());
    Ok(())
}

async fn ask(dir: &Path, roster: &Roster, client: Client, gap_ms: u64) -> Result<()> {
    let archive = Archive::new(client.clone());
    let status = archive.status().await?;
    let index = fs::metadata(dir.join("index.redb"))?.len();
    let each = (status.bytes + index) as f64 / status.views as f64;
    println!("{} views: {each:.0} bytes each, {:.2} GB in 86,400", status.views, each * 86_400e-9);

    let client = client.with_proofs(true);
    for (what, client) in [
        ("all slots as JSON", client.clone().with_format(Format::Json)),
        ("all slots as CBOR", client.clone()),
        ("20 slots", client.with_slots((100..120).collect())),
    ] {
        let (archive, mut waits) = (Archive::new(client), Vec::new());
        for question in 0..QUESTIONS {
            let number = fastrand::u64(..status.views);
            let round = (number + 1) * ROUNDS_A_VIEW;
            let time = Time(FIRST_TIME + gap_ms * (number + 1) - 1);
            uncache(dir)?;
            let began = Instant::now();
            let past = archive.scan([Moment::Round(round), Moment::At(time)][question % 2]).await?;
            waits.push(began.elapsed());
            ensure!(stillframe_cli::certificate_of(&past.view, roster)?.ballot.round == round);
        }
        waits.sort();
        let [median, worst] = [waits[QUESTIONS / 2], waits[QUESTIONS - 1]];
        println!("{what}: median {median:.1?}, worst {worst:.1?}");
    }
    let opening = Span { until: Some(Time(FIRST_TIME + 3600 * gap_ms - 1)), ..Span::default() };
    let values = async { Ok(archive.values(17, opening, RowFormat::Csv).await?) };
    time_export("one slot in 3,600 views", dir, values).await?;
    let (field, sparse) = (
        TotalQuery::new("/cell_012_mv"),
        Span { step_ms: status.views * gap_ms / 200, ..Span::default() },
    );
    for (what, span) in [("totals of 3,600 views", opening), ("totals across it all", sparse)] {
        time_export(what, dir, async { Ok(archive.totals(&field, span, RowFormat::Csv).await?) })
            .await?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let [dir, count, rest @ ..] = &arguments[..] else { bail!("give FOLDER VIEWS [UPDATES [MS]]") };
    let (dir, roster) = (Path::new(dir), Arc::new(roster()?));
    let gap_ms = rest.get(1).map_or(Ok(1000), |it| it.parse())?;
    if !dir.exists() {
        fill(dir, &roster, count.parse()?, rest.first().map_or(Ok(20), |it| it.parse())?, gap_ms)?;
    }
    let no_node = || bail!("there is no node");
    let routes =
        stillframe_archive::start(dir, no_node, Duration::from_secs(1), Default::default())?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(&format!("http://{}", listener.local_addr()?))?;
        let server = Server::for_routes(listener, routes, Settings::default(), Capacity::MAX)?;
        tokio::select! {
            never = server.run() => match never {},
            asked = ask(dir, &roster, client, gap_ms) => asked,
        }
    })
}
