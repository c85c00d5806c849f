//! The nodes of one cluster, which end when it is dropped.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use stillframe_client::Client;

use crate::{PATIENCE, Ports, Process, until};

pub struct Cluster {
    /// `None` while a node is down.
    pub nodes: Vec<Option<Process>>,
    pub ports: Ports,
    root: PathBuf,
}

impl Cluster {
    /// A place in `root` for `size` nodes, which may grow to `room`. It makes no file, and starts nothing.
    pub fn new(root: &Path, size: usize, room: u16) -> Self {
        let nodes = (0..size).map(|_| None).collect();
        Self { nodes, ports: Ports::claim(room), root: root.into() }
    }

    pub fn folder(&self, node: usize) -> PathBuf {
        self.root.join(format!("node-{node}"))
    }

    pub fn url(&self, node: usize) -> String {
        format!("http://127.0.0.1:{}", self.ports.api(node))
    }

    pub fn client(&self, node: usize) -> Client {
        // A floor would hide a node's stale answer from the test that looks for one.
        let client = Client::new(&self.url(node)).expect("it is a URL");
        client.with_floors(stillframe_client::FloorKeeping::Off).with_timeout(PATIENCE)
    }

    pub fn process(&self, node: usize) -> &Process {
        self.nodes[node].as_ref().expect("the node is running")
    }

    /// SIGKILL.
    pub fn kill(&mut self, node: usize) {
        self.kill_together([node]);
    }

    /// All are signalled before any is waited for, as in a blackout.
    pub fn kill_together(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let mut doomed = Vec::from_iter(nodes.into_iter().flat_map(|node| self.nodes[node].take()));
        doomed.iter_mut().for_each(|process| _ = process.child.kill());
    }

    /// Fails if a node has ended by itself.
    pub fn check_running(&mut self) -> Result<()> {
        for (node, process) in self.nodes.iter_mut().enumerate() {
            if let Some(process) = process
                && let Some(status) = process.child.try_wait()?
            {
                let log = process.log();
                let last: Vec<_> = log.lines().rev().take(4).collect();
                bail!(
                    "node {node} ended by itself ({status}). Its last lines, newest first: {last:#?}"
                );
            }
        }
        Ok(())
    }

    /// They share one [`PATIENCE`].
    pub async fn await_ready(&self, nodes: impl IntoIterator<Item = usize>) -> Result<()> {
        let mut left = nodes.into_iter().map(|node| (node, self.client(node))).peekable();
        let outcome = until("it is ready", async || {
            while let Some((_, client)) = left.peek()
                && client.is_ready().await
            {
                left.next();
            }
            left.peek().is_none()
        });
        outcome.await.with_context(|| format!("node {}", left.peek().map_or(0, |(node, _)| *node)))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_together(0..self.nodes.len());
    }
}
