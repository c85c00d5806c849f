//! The nodes of a run. They are copies of this program, and end if it dies.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::Signal;
use stillframe_client::Client;
use stillframe_config::Folder;
use stillframe_config::hosts::{Host, add_followers, places};
use stillframe_core::{NodeId, Roster};
use stillframe_node::provision::{Guests, create_cluster};
use stillframe_rig::Process;
use tokio::runtime::Runtime;

/// What a node is started with.
#[derive(Clone, Default)]
pub(crate) struct Launch {
    pub arguments: Vec<String>,
    pub environment: Vec<(&'static str, OsString)>,
}

pub(crate) struct Cluster {
    pub dir: PathBuf,
    pub roster: Arc<Roster>,
    pub nodes: Vec<Launch>,
    pub rig: stillframe_rig::Cluster,
    runtime: Runtime,
}

/// This program, to run one of its hidden parts.
pub(crate) fn part(name: &str) -> Command {
    // Unlike the program's path, this still works if it is rebuilt during a run.
    let mut command = Command::new(format!("/proc/{}/exe", std::process::id()));
    command.arg(name);
    command
}

impl Cluster {
    /// Starts no node.
    pub fn create(dir: &Path, voters: u16, followers: u16) -> Result<Self> {
        let size = voters + followers;
        let rig = stillframe_rig::Cluster::new(dir, size.into(), size);
        let [voters, followers] = [voters, followers].map(|it| [Host::loopback(it.into())]);
        let mut places = places(&voters, rig.ports.peer(0))?;
        let followers = add_followers(&mut places, &followers, rig.ports.peer(0))?;
        Ok(Self {
            dir: dir.into(),
            roster: Arc::new(create_cluster(
                dir,
                &places,
                Guests { followers, ..Guests::default() },
                rig.ports.api(0),
                vec![],
            )?),
            nodes: vec![Launch::default(); size.into()],
            rig,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// The voters, and then the followers.
    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    pub fn followers(&self) -> std::ops::Range<NodeId> {
        self.roster.voters().len() as NodeId..self.ids().end
    }

    pub fn node(&mut self, id: NodeId) -> &mut Launch {
        &mut self.nodes[id as usize]
    }

    pub fn folder(&self, id: NodeId) -> Folder {
        Folder(self.rig.folder(id as usize))
    }

    pub fn log(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("node-{id}.log"))
    }

    pub fn start(&mut self, id: NodeId) -> Result<()> {
        let (mut command, Launch { arguments, environment }) =
            (part("member"), self.node(id).clone());
        command.arg("--dir").arg(self.folder(id).0).arg(format!("--parent={}", std::process::id()));
        let process =
            Process::spawn_into(command.args(arguments).envs(environment), &self.log(id))?;
        self.rig.nodes[id as usize] = Some(process);
        Ok(())
    }

    /// Kills them all at once, and fails if one had ended by itself.
    pub fn kill(&mut self, ids: &[NodeId]) -> Result<()> {
        self.rig.check_running()?;
        self.rig.kill_together(ids.iter().copied().map(|id| id as usize));
        Ok(())
    }

    pub fn signal(&self, ids: &[NodeId], signal: Signal) {
        ids.iter().for_each(|id| self.rig.process(*id as usize).signal(signal));
    }

    /// Puts a request to one node.
    pub fn ask<T>(&self, id: NodeId, request: impl AsyncFnOnce(Client) -> T) -> T {
        self.runtime.block_on(async { request(self.rig.client(id as usize)).await })
    }

    /// Puts a request to each of `ids`, all at once.
    pub fn ask_all<F>(&self, ids: &[NodeId], request: impl Fn(NodeId, Client) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.runtime.block_on(async {
            let mut requests = tokio::task::JoinSet::new();
            for &id in ids {
                let asked = request(id, self.rig.client(id as usize));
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
        let ready =
            self.runtime.block_on(self.rig.await_ready(ids.iter().copied().map(|id| id as usize)));
        self.rig.check_running().and(ready)
    }
}
