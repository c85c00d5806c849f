//! The nodes' processes. They end when the cluster is dropped, or this process dies.

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use stillframe_client::Client;
use stillframe_config::Folder;
use stillframe_config::hosts::{Host, places};
use stillframe_core::{NodeId, Roster};
use stillframe_node::provision::create_cluster;
use tokio::runtime::Runtime;

/// Below the ports that the kernel gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 16_000..20_000;
/// How long anything may take before the run calls it stuck.
pub(crate) const WAIT_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Process {
    child: Option<Child>,
    pub arguments: Vec<String>,
    pub environment: Vec<(&'static str, OsString)>,
}

pub(crate) struct Cluster {
    pub dir: PathBuf,
    pub roster: Arc<Roster>,
    pub nodes: Vec<Process>,
    first_port: u16,
    _claim: TcpListener,
    runtime: Runtime,
}

/// This program, to run one of its hidden parts, with its output added to `log`.
pub(crate) fn part(name: &str, log: &Path) -> Result<Command> {
    let log = File::options().create(true).append(true).open(log)?;
    // Unlike the program's path, this still works if it is rebuilt during a run.
    let mut command = Command::new(format!("/proc/{}/exe", std::process::id()));
    command.arg(name).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// The first of `count` free ports. Listening on the one before them claims them.
fn claim_ports(count: u16) -> Result<(u16, TcpListener)> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let blocks = PORTS.step_by(usize::from(count + 1).next_multiple_of(250));
    let mut free = blocks.filter_map(|port| {
        let claim = bind(port)?;
        (1..=count).all(|offset| bind(port + offset).is_some()).then_some((port + 1, claim))
    });
    free.next().with_context(|| format!("there are no {count} free ports in a row in {PORTS:?}"))
}

impl Cluster {
    /// Starts no node.
    pub fn create(dir: &Path, size: u16) -> Result<Self> {
        let (first_port, claim) = claim_ports(2 * size)?;
        let places = places(&[Host::loopback(size.into())], first_port + size)?;
        Ok(Self {
            dir: dir.into(),
            roster: Arc::new(create_cluster(dir, &places, first_port)?),
            nodes: (0..size).map(|_| Process::default()).collect(),
            first_port,
            _claim: claim,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    pub fn node(&mut self, id: NodeId) -> &mut Process {
        &mut self.nodes[usize::from(id)]
    }

    pub fn folder(&self, id: NodeId) -> Folder {
        Folder::of(&self.dir, id.into())
    }

    pub fn log(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("node-{id}.log"))
    }

    pub fn url(&self, id: NodeId) -> String {
        format!("http://127.0.0.1:{}", self.first_port + id)
    }

    pub fn peer_address(&self, id: NodeId) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port + self.ids().end + id).into()
    }

    pub fn start(&mut self, id: NodeId) -> Result<()> {
        let mut command = part("member", &self.log(id))?;
        command.arg("--dir").arg(self.folder(id).0).arg(format!("--parent={}", std::process::id()));
        let node = self.node(id);
        node.child = Some(command.args(&node.arguments).envs(node.environment.clone()).spawn()?);
        Ok(())
    }

    /// Kills them all at once, and fails if one had ended by itself.
    pub fn kill(&mut self, ids: &[NodeId]) -> Result<()> {
        self.check_running()?;
        self.signal(ids, Signal::KILL)?;
        for id in ids {
            self.node(*id).child.take().map(|mut child| child.wait()).transpose()?;
        }
        Ok(())
    }

    pub fn signal(&self, ids: &[NodeId], signal: Signal) -> Result<()> {
        let mut children = ids.iter().flat_map(|id| &self.nodes[usize::from(*id)].child);
        Ok(children.try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    pub fn check_running(&mut self) -> Result<()> {
        for id in self.ids() {
            let child = self.node(id).child.as_mut();
            if let Some(status) = child.map(Child::try_wait).transpose()?.flatten() {
                let log = fs::read_to_string(self.log(id))?;
                let last: Vec<_> = log.lines().rev().take(4).collect();
                bail!(
                    "node {id} ended by itself ({status}). Its last lines, newest first: {last:#?}"
                );
            }
        }
        Ok(())
    }

    /// Puts a request to one node.
    pub fn ask<T>(&self, id: NodeId, request: impl AsyncFnOnce(Client) -> T) -> Result<T> {
        let client = || Client::new(&self.url(id)).map(|client| client.with_timeout(WAIT_MAX));
        self.runtime.block_on(async { Ok(request(client()?).await) })
    }

    /// Puts a request to each of `ids`, all at once.
    pub fn ask_all<F>(&self, ids: &[NodeId], request: impl Fn(NodeId, Client) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.runtime.block_on(async {
            let mut requests = tokio::task::JoinSet::new();
            for &id in ids {
                let asked = request(id, Client::new(&self.url(id))?.with_timeout(WAIT_MAX));
                requests.spawn(async move {
                    asked.await.with_context(|| format!("node {id} does not serve"))
                });
            }
            requests.join_all().await.into_iter().collect()
        })
    }

    /// Has each of `ids` save an update and scan.
    pub fn serve(&self, ids: &[NodeId]) -> Result<()> {
        self.ask_all(ids, async |_, client: Client| {
            Ok(client.update("last").await.and(client.scan().await).map(drop)?)
        })
    }

    pub fn await_ready(&mut self, ids: &[NodeId]) -> Result<()> {
        let began = Instant::now();
        for &id in ids {
            while !self.ask(id, async |client| client.is_ready().await)? {
                self.check_running()?;
                ensure!(began.elapsed() < WAIT_MAX, "node {id} is not ready after {WAIT_MAX:?}");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let mut children: Vec<_> = self.nodes.iter_mut().flat_map(|node| &mut node.child).collect();
        children.iter_mut().for_each(|child| _ = child.kill());
        children.iter_mut().for_each(|child| _ = child.wait());
    }
}
