//! The faults, each as a short script that ends with every node running again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rustix::process::Signal;
use stillframe_core::NodeId;
use stillframe_node::provision::trust_copy;

use crate::cluster::Cluster;
use crate::throttle::Throttle;

/// Once a quorum's processes have started, operations may go on failing for this long.
const RECOVERY_MAX: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(crate) enum Fault {
    KillLead,
    PauseLead,
    KillF,
    PauseF,
    EmptyDisk,
    OldDisk,
    Blackout,
    NoQuorum,
    ClockStep,
    SlowLink,
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is skipped").get_name())
    }
}

pub(crate) struct Nemesis {
    /// The correct nodes, in the order in which they are picked on. The last is only ever asked.
    correct: Vec<NodeId>,
    /// How many of them may fail at once, beside the liars.
    budget: usize,
    throttle: Option<Throttle>,
    /// A tenth of what a node needs to see new values in each of its scans.
    slow_bytes_per_second: f64,
    /// Nodes whose clients' operations may have failed, and spells in which anyone's may have.
    pub down: BTreeSet<NodeId>,
    pub outages: Vec<(Instant, Instant)>,
}

impl Nemesis {
    /// Call this before the nodes start.
    pub fn prepare(
        cluster: &mut Cluster,
        faults: &[Fault],
        correct: Vec<NodeId>,
        needed_bytes_per_second: f64,
    ) -> Result<Self> {
        let budget =
            cluster.roster.faults().saturating_sub(cluster.roster.voters().len() - correct.len());
        let is_free = |fault: &&Fault| [Fault::Blackout, Fault::ClockStep].contains(fault);
        if let Some(fault) = faults.iter().find(|fault| !is_free(fault)) {
            ensure!(
                budget > 0,
                "{fault} would exceed f faulty nodes: use more nodes or fewer liars"
            );
        }
        if faults.contains(&Fault::ClockStep) {
            fake_clocks(cluster)?;
        }
        let throttle = faults.contains(&Fault::SlowLink).then(|| reroute(cluster, correct[0]));
        Ok(Self {
            correct,
            budget,
            throttle: throttle.transpose()?,
            slow_bytes_per_second: needed_bytes_per_second / 10.0,
            down: BTreeSet::new(),
            outages: Vec::new(),
        })
    }

    /// Returns what happened, in a sentence.
    pub fn inflict(
        &mut self,
        cluster: &mut Cluster,
        fault: Fault,
        span: Duration,
    ) -> Result<String> {
        let hold = || std::thread::sleep(span);
        let victims = self.victims(cluster, fault)?;
        let began = Instant::now();
        let mut note = String::new();
        match fault {
            Fault::ClockStep => return step_clocks(cluster, span),
            Fault::SlowLink => return self.slow_down(cluster, span),
            Fault::PauseLead | Fault::PauseF => {
                cluster.signal(&victims, Signal::STOP);
                hold();
            }
            Fault::KillLead | Fault::KillF => {
                cluster.kill(&victims)?;
                hold();
            }
            Fault::Blackout => cluster.kill(&victims)?,
            Fault::NoQuorum => {
                cluster.kill(&victims)?;
                note = self.probe_without_quorum(cluster)?;
            }
            Fault::EmptyDisk => {
                cluster.kill(&victims)?;
                fs::remove_dir_all(cluster.folder(victims[0]).data())?;
            }
            Fault::OldDisk => {
                let (data, old) = (cluster.folder(victims[0]).data(), cluster.dir.join("old-data"));
                cluster.signal(&victims, Signal::STOP);
                copy_folder(&data, &old)?;
                cluster.signal(&victims, Signal::CONT);
                hold();
                cluster.kill(&victims)?;
                fs::remove_dir_all(&data)?;
                fs::rename(old, data)?;
                // The node may then vote from it, as it would from an image of its disk.
                trust_copy(&cluster.folder(victims[0]).load(&[])?)?;
            }
        }
        if matches!(fault, Fault::PauseLead | Fault::PauseF) {
            cluster.signal(&victims, Signal::CONT);
        } else {
            victims.iter().try_for_each(|id| cluster.start(*id))?;
        }
        let back_at = Instant::now();
        if matches!(fault, Fault::Blackout | Fault::NoQuorum) {
            self.outages.push((began, back_at + RECOVERY_MAX));
        } else {
            self.down.extend(&victims);
        }
        let correct = victims
            .iter()
            .copied()
            .filter(|id| self.correct.contains(id) || cluster.followers().contains(id));
        cluster.await_ready(&correct.collect::<Vec<_>>())?;
        let (count, took) = (victims.len(), back_at.elapsed());
        Ok(format!("{count} of the nodes, all ready {took:.2?} after their return{note}"))
    }

    fn victims(&self, cluster: &Cluster, fault: Fault) -> Result<Vec<NodeId>> {
        let count = match fault {
            Fault::Blackout => return Ok(cluster.ids().collect()),
            Fault::EmptyDisk | Fault::SlowLink | Fault::ClockStep => {
                return Ok(vec![self.correct[0]]);
            }
            Fault::OldDisk => return Ok(vec![self.correct[1]]),
            Fault::KillLead | Fault::PauseLead => 1,
            Fault::KillF | Fault::PauseF => self.budget,
            Fault::NoQuorum => cluster.roster.voters().len() + 1 - cluster.roster.quorum(),
        };
        let mut victims = self.correct.clone();
        if fault != Fault::NoQuorum {
            let lead = cluster.ask(self.witness(), async |client| client.status().await)?.lead;
            victims.retain(|id| *id != lead);
            victims.insert(0, lead);
        }
        victims.truncate(count);
        if matches!(fault, Fault::KillF | Fault::PauseF) {
            victims.extend(cluster.followers().step_by(4));
        }
        Ok(victims)
    }

    fn witness(&self) -> NodeId {
        self.correct[self.correct.len() - 1]
    }

    /// A scan must fail by its deadline, and say why.
    fn probe_without_quorum(&self, cluster: &Cluster) -> Result<String> {
        // Long enough for the node to be sure that the quorum is gone.
        std::thread::sleep(Duration::from_secs(3));
        let began = Instant::now();
        let scan = async |client: stillframe_client::Client| {
            client.with_timeout(PROBE_TIMEOUT).scan().await
        };
        let Err(error) = cluster.ask(self.witness(), scan) else {
            bail!("a scan succeeded with no quorum");
        };
        ensure!(error.to_string().contains("quorum"), "a scan failed without saying why: {error}");
        Ok(format!(". Meanwhile a scan failed after {:.2?}: {error}", began.elapsed()))
    }

    fn slow_down(&mut self, cluster: &Cluster, span: Duration) -> Result<String> {
        let throttle = self.throttle.as_ref().expect("it was prepared");
        let (began, slow, mut waits) = (Instant::now(), self.correct[0], Vec::new());
        self.down.insert(slow);
        throttle.set_rate(Some(self.slow_bytes_per_second));
        while began.elapsed() < span {
            std::thread::sleep(Duration::from_millis(200));
            let asked = Instant::now();
            cluster.ask(slow, async |client| client.scan().await).context("at the slow node")?;
            waits.push(asked.elapsed());
        }
        throttle.set_rate(None);
        let rate = self.slow_bytes_per_second * 8e-6;
        Ok(format!("node {slow}, at {rate:.2} Mbit/s, finished scans in {waits:.1?}"))
    }
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for file in fs::read_dir(from)? {
        let name = file?.file_name();
        fs::copy(from.join(&name), to.join(name))?;
    }
    Ok(())
}

/// Sends all of `slow`'s peer traffic through a throttle, which is open for now.
fn reroute(cluster: &mut Cluster, slow: NodeId) -> Result<Throttle> {
    let address = |cluster: &Cluster, id: NodeId| {
        ([127, 0, 0, 1], cluster.rig.ports.peer(id as usize)).into()
    };
    let throttle = Throttle::new()?;
    let inward = throttle.proxy(address(cluster, slow), true)?;
    for peer in (0..cluster.followers().start).filter(|peer| *peer != slow) {
        let outward = throttle.proxy(address(cluster, peer), false)?;
        cluster.node(peer).arguments.push(format!("--route={slow}={inward}"));
        cluster.node(slow).arguments.push(format!("--route={peer}={outward}"));
    }
    Ok(throttle)
}

/// Even nodes share one clock, and odd nodes another.
fn clock_file(cluster: &Cluster, id: NodeId) -> PathBuf {
    cluster.dir.join(format!("clock-{}", id % 2))
}

fn fake_clocks(cluster: &mut Cluster) -> Result<()> {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketime.so.1", std::env::consts::ARCH);
    ensure!(Path::new(&library).exists(), "clock-step needs {library}: install libfaketime");
    for id in cluster.ids() {
        let file = clock_file(cluster, id);
        fs::write(&file, "+0")?;
        cluster.node(id).environment = vec![
            ("LD_PRELOAD", library.clone().into()),
            ("FAKETIME_TIMESTAMP_FILE", file.into()),
            ("FAKETIME_CACHE_DURATION", "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ];
    }
    Ok(())
}

fn step_clocks(cluster: &Cluster, span: Duration) -> Result<String> {
    for offsets in [["+1h", "-1h"], ["-1h", "+1h"]] {
        for (id, offset) in (0..).zip(offsets) {
            let next = cluster.dir.join("clock.next");
            fs::write(&next, offset)?;
            fs::rename(next, clock_file(cluster, id))?;
        }
        std::thread::sleep(span / 2);
    }
    Ok("half of the wall clocks stepped an hour ahead and the rest an hour back, then they swapped"
        .into())
}
