//! A cluster of the real program, in a folder that ends with the test.
#![allow(dead_code, reason = "each test program uses a part")]

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;

#[allow(unused_imports, reason = "each test program uses a part")]
pub use stillframe_rig::{PATIENCE, Ports, Process};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_stillframe");
/// The most nodes that a test runs.
const ROOM: u16 = 12;

pub async fn until(what: &str, holds: impl AsyncFnMut() -> bool) {
    stillframe_rig::until(what, holds).await.unwrap();
}

/// Runs each case on a thread of its own. On a shared one, the commands of one case would block the
/// others, and use up their patience.
pub fn side_by_side<T: Send>(cases: impl IntoIterator<Item = T>, run: impl AsyncFn(T) + Sync) {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(|| runtime().block_on(run(case)));
        }
    });
}

/// `stillframe`, run in `dir`, where it also keeps its floors.
///
/// Floors in the user's home would outlive the test. A fixture is the same cluster each time that it
/// is restored, so a later test on the same port would rightly be refused as a cluster that went back.
pub fn program(dir: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).env("XDG_STATE_HOME", dir);
    command
}

/// `stillframe SUBCOMMAND --dir DIR`.
pub fn stillframe(subcommand: &str, dir: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg(subcommand).arg("--dir").arg(dir);
    command
}

pub fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

pub struct Cluster {
    rig: stillframe_rig::Cluster,
    pub dir: TempDir,
}

impl Deref for Cluster {
    type Target = stillframe_rig::Cluster;

    fn deref(&self) -> &Self::Target {
        &self.rig
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.rig
    }
}

impl Cluster {
    /// A place for `size` nodes, with no files yet.
    pub fn empty(size: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { rig: stillframe_rig::Cluster::new(dir.path(), size, ROOM), dir }
    }

    /// Runs `init`, and starts nothing.
    pub fn init(size: usize) -> Self {
        let cluster = Self::empty(size);
        let mut init = stillframe("init", cluster.dir.path());
        succeed(init.arg(format!("--nodes={size}")).args(cluster.ports.args()));
        cluster
    }

    pub async fn running(size: usize) -> Self {
        let mut cluster = Self::init(size);
        cluster.start_all().await;
        cluster
    }

    pub fn log_file(&self, node: usize) -> PathBuf {
        self.folder(node).join("data/log")
    }

    pub fn command(&self, node: usize) -> Command {
        stillframe("node", &self.folder(node))
    }

    pub fn start(&mut self, node: usize) {
        self.nodes[node] = Some(Process::spawn(&mut self.command(node)));
    }

    /// Starts the nodes that are not running, and waits until all are ready.
    pub async fn start_all(&mut self) {
        for node in 0..self.nodes.len() {
            if self.nodes[node].is_none() {
                self.start(node);
            }
        }
        for node in 0..self.nodes.len() {
            self.ready(node).await;
        }
    }

    pub async fn ready_to_listen(&self, node: usize) {
        let client = self.client(node);
        until(&format!("node {node} answers"), async || client.status().await.is_ok()).await;
    }

    pub async fn ready(&self, node: usize) {
        self.await_ready([node]).await.unwrap();
    }

    pub async fn update(&self, node: usize, value: &str) {
        let ack = self.client(node).update(value.to_owned()).await.unwrap();
        assert_eq!((ack.slot as usize, ack.superseded), (node, false));
    }

    /// Every slot's value, with "" for none.
    pub async fn scan(&self, node: usize) -> Vec<String> {
        let slots = self.client(node).scan().await.unwrap().slots.into_iter();
        slots
            .map(|slot| String::from_utf8(slot.value.unwrap_or_default().into()).unwrap())
            .collect()
    }

    pub async fn metric(&self, node: usize, name: &str) -> f64 {
        let text = self.client(node).metrics().await.unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no metric is named {name}")).parse().unwrap()
    }
}
