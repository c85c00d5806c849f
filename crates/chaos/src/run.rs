//! One run of each scenario: a new cluster, load and faults, then every check.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Tuning};
use stillframe_liars::{Choice, Plot};
use stillframe_rig::Process;

use crate::cluster::{Cluster, part};
use crate::fault::Nemesis;
use crate::feeds::FeedPlot;
use crate::largest;
use crate::member::{TOLD, list};
use crate::scenario::Scenario;
use crate::table::{Figures, Row, render};

const WARM_UP: Duration = Duration::from_secs(2);
/// Time for the load generator to start.
const LEAD_IN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// Each is one run: lies and faults joined by `+`, `none`, `each-lie`, `each-feed-lie` or `each-fault`.
    /// A lie of the feed is written as `feed:drip`, and a fifth of the followers tell it too
    #[arg(default_values = ["none", "mixed", "kill-f+empty-disk+old-disk+blackout"])]
    scenarios: Vec<String>,
    #[arg(short, long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(4..=1000))]
    nodes: u16,
    /// Followers, besides those. A quarter of them share the faults that strike f nodes
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    followers: u16,
    /// How many nodes lie [default: f, or half of f in a run with faults]
    #[arg(long)]
    liars: Option<usize>,
    /// Seconds of measured load: for each fault, or for a run with none
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(2..))]
    seconds: u32,
    /// Updates a second at each node
    #[arg(long, default_value_t = 20.0)]
    update_rate: f64,
    /// Scans a second at each node
    #[arg(long, default_value_t = 5.0)]
    scan_rate: f64,
    /// Bytes in a value
    #[arg(long, default_value_t = 2048)]
    size: u32,
    /// Picks the liars and the nodes that fail
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where clusters are made. One whose run fails is left there, with its logs and recording
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Run only every Nth scenario, starting with the Ith, beside `none`
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = share)]
    share: (usize, usize),
    /// Print each run's whole report, second by second
    #[arg(short, long)]
    verbose: bool,
}

fn share(text: &str) -> Result<(usize, usize)> {
    let (first, every) = text.split_once('/').context("write it as 0/6")?;
    let (first, every) = (first.parse()?, every.parse()?);
    ensure!(first < every, "I must be less than N");
    Ok((first, every))
}

/// Fails if any run does.
pub fn run_all(options: &Options) -> Result<()> {
    let scenarios = options.scenarios.iter().map(|text| Scenario::parse(text));
    let mut rows = Vec::new();
    let (first, every) = options.share;
    for (at, scenario) in scenarios.collect::<Result<Vec<_>>>()?.concat().into_iter().enumerate() {
        if at % every != first && scenario.name != "none" {
            continue;
        }
        println!("{}", scenario.name);
        // Only a pass removes it, so that not even a panic loses a history.
        let dir = tempfile::tempdir_in(&options.dir)
            .with_context(|| format!("cannot make a folder in {}", options.dir.display()))?
            .keep();
        let mut figures = None;
        let outcome = run(options, &scenario, &dir, &mut figures);
        if let Err(error) = &outcome {
            println!("  FAILED: {error:#}\n  see {}", dir.display());
            fs::write(dir.join("failure.txt"), format!("{}: {error:#}\n", scenario.name))?;
        } else {
            fs::remove_dir_all(dir)?;
        }
        rows.push(Row { name: scenario.name, figures, passed: outcome.is_ok() });
    }
    println!("\n{}", render(&rows));
    ensure!(rows.iter().all(|row| row.passed), "a run failed");
    Ok(())
}

fn run(
    options: &Options,
    scenario: &Scenario,
    dir: &Path,
    figures: &mut Option<Figures>,
) -> Result<()> {
    let mut cluster = Cluster::create(dir, options.nodes, options.followers)?;
    let (plot, liars) = cast(options, scenario, &mut cluster)?;
    let needed = f64::from(options.nodes) * f64::from(options.size) * options.scan_rate;
    let mut nemesis = Nemesis::prepare(&mut cluster, &scenario.faults, plot.dupes(), needed)?;
    cluster.ids().try_for_each(|id| cluster.start(id))?;
    cluster.await_ready(&Vec::from_iter(cluster.ids()))?;

    let share = Duration::from_secs(options.seconds.into());
    let duration = share * scenario.faults.len().max(1) as u32;
    let zero = Instant::now() + LEAD_IN + WARM_UP;
    let mut load = start_load(options, &cluster, dir, duration)?;
    let inflicted = (0..).zip(&scenario.faults).try_for_each(|(at, fault)| {
        let due = zero + share * at + share / 10;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = zero.elapsed();
        let story = nemesis.inflict(&mut cluster, *fault, share / 2).context(*fault)?;
        println!("  {fault} at {began:.1?}: {story}");
        anyhow::Ok(())
    });
    // Its own verdict is ignored, since it was not told of the faults.
    load.child.wait()?;
    let mut survived = inflicted.and_then(|()| examine(&mut cluster, scenario, &plot, &liars));
    if scenario.ends_with_largest && survived.is_ok() {
        let story = largest::survive(&mut cluster, &plot.dupes());
        survived = story.map(|story| println!("  largest values: {story}"));
    }
    let told = liars.iter().map(|id| lies_told(&cluster, id)).sum::<Result<u64>>()?;
    drop(cluster);

    let mut flags = vec![format!("--faulty={}", list(liars.iter()))];
    flags.push(format!("--down={}", list(nemesis.down)));
    for (from, to) in nemesis.outages {
        flags.push(format!(
            "--outage={}-{}",
            (from - zero).as_secs_f64(),
            (to - zero).as_secs_f64()
        ));
    }
    let whole = check(dir, "whole", &flags)?;
    flags.push(format!("--window={}-{}", duration.as_secs_f64() / 2.0, duration.as_secs()));
    *figures = Some(Figures::new(&whole, &check(dir, "late", &flags)?, told));
    if options.verbose {
        println!("{}", fs::read_to_string(dir.join("whole.txt"))?);
    }
    let verdict = whole["check"]["verdict"].as_str().unwrap_or_default().replace('\n', "\n  ");
    println!("  {verdict}");
    ensure!(
        whole["check"]["passed"] == true,
        "the history breaks a promise{}",
        survived.err().map(|error| format!(", and {error:#}")).unwrap_or_default()
    );
    survived?;
    ensure!(told > 0 || liars.is_empty(), "no lie was told, so the run shows nothing");
    Ok(())
}

/// The measured part begins after the lead-in and the warm-up.
fn start_load(
    options: &Options,
    cluster: &Cluster,
    dir: &Path,
    duration: Duration,
) -> Result<Process> {
    let start = SystemTime::UNIX_EPOCH.elapsed()? + LEAD_IN;
    let mut load = part("bench");
    load.arg(format!("--node={}", cluster.rig.url(0)))
        .arg(format!("--start-at={}", start.as_secs_f64()))
        .arg(format!("--warmup={}", WARM_UP.as_secs()))
        .arg(format!("--duration={}", duration.as_secs()))
        .arg(format!("--update-rate={}", options.update_rate))
        .arg(format!("--scan-rate={}", options.scan_rate))
        .arg(format!("--size={}", options.size))
        .arg("--out")
        .arg(dir.join("recording"));
    Ok(Process::spawn_into(&mut load, &dir.join("load.log"))?)
}

/// Every node works out the same plot from its arguments. Returns the voters' plot, and all that lie.
fn cast(options: &Options, scenario: &Scenario, cluster: &mut Cluster) -> Result<(Plot, Members)> {
    let (seed, most) = (options.seed, cluster.roster.faults());
    let (feed_choice, followers) =
        (scenario.feed_lies.clone().unwrap_or_default(), options.followers.div_ceil(5));
    let mut flags = Vec::from_iter(scenario.lies.iter().map(|it| format!("--lie={it}")));
    if let Some(choice) = &scenario.feed_lies {
        ensure!(followers > 0, "lies of the feed need --followers");
        flags.extend([format!("--feed-lie={choice}"), format!("--lying-followers={followers}")]);
    }
    let has_faults = !scenario.faults.is_empty() || scenario.ends_with_largest;
    let count = options.liars.unwrap_or(if has_faults { most.div_ceil(2) } else { most });
    let count = count * usize::from(scenario.lies.is_some() || !feed_choice.by_feeders.is_empty());
    ensure!(count <= most, "{} nodes tolerate only {most} liars", options.nodes);
    if !flags.is_empty() {
        let honest_for = format!("--honest-for={}", WARM_UP.as_millis());
        flags.extend([format!("--liars={count}"), format!("--seed={seed}"), honest_for]);
        cluster.nodes.iter_mut().for_each(|node| node.arguments.extend(flags.clone()));
    }
    let choice = scenario.lies.clone().unwrap_or_else(Choice::mixed);
    let plot = Plot::new(cluster.roster.clone(), Tuning::default(), &choice, count, seed);
    let liars = FeedPlot::new(&plot, &feed_choice, followers.into()).liars;
    Ok((plot, liars))
}

/// After the load, every correct node must serve, and must accuse only liars.
fn examine(cluster: &mut Cluster, scenario: &Scenario, plot: &Plot, liars: &Members) -> Result<()> {
    cluster.rig.check_running()?;
    let mut is_named = false;
    for id in plot.dupes() {
        let status = cluster.ask(id, async |client| client.status().await)?;
        let mut accused = status.equivocators.iter().chain(&status.shunned);
        if let Some(wronged) = accused.find(|accused| !liars.contains(**accused)) {
            anyhow::bail!("node {id} accuses node {wronged}, which is correct: {status:?}");
        }
        let proven = status.equivocators.iter().filter(|id| plot.cast.contains_key(id)).count();
        let spare = (status.members - status.quorum) as i64 - proven as i64;
        ensure!(status.margin <= spare, "node {id} counts on a proven liar: {status:?}");
        is_named |= !status.equivocators.is_empty();
    }
    let equivocates =
        scenario.lies.is_some() && plot.cast.values().any(|kind| kind.name == "equivocate");
    ensure!(is_named || !equivocates, "no node names an equivocator");
    cluster.serve(&Vec::from_iter(cluster.ids().filter(|id| !liars.contains(*id))))
}

fn lies_told(cluster: &Cluster, id: NodeId) -> Result<u64> {
    let log = fs::read_to_string(cluster.log(id))?;
    Ok(log.lines().flat_map(|line| line.strip_prefix(TOLD)?.parse().ok()).max().unwrap_or(0))
}

/// Leaves the report in `NAME.txt`, and returns it as JSON.
fn check(dir: &Path, name: &str, flags: &[String]) -> Result<Value> {
    let (text, json) = (dir.join(format!("{name}.txt")), dir.join(format!("{name}.json")));
    let mut command = part("check");
    command.arg(dir.join("recording")).arg("--timeline").arg("--json").arg(&json).args(flags);
    Process::spawn_into(&mut command, &text)?.child.wait()?;
    Ok(serde_json::from_slice(&fs::read(json).context("the load left no recording")?)?)
}
