//! A cluster of real processes, on ports of its own, that ends with the test.
#![allow(dead_code, reason = "each test program uses a part")]

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use stillframe_client::Client;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_stillframe");

/// How long anything may take before the test calls it stuck.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Consecutive ports that no other test will take while this lives.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub const COUNT: u16 = 24;

    /// Blocks lie below the ports that the kernel gives to outgoing connections. Listening on a
    /// block's last port claims it.
    pub fn claim() -> Self {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let try_block = |block: u16| {
            let first = 20_000 + block * (Self::COUNT + 1);
            let claim = bind(first + Self::COUNT)?;
            let is_free = (first..first + Self::COUNT).all(|port| bind(port).is_some());
            is_free.then_some(Self { first, _claim: claim })
        };
        (0..1000).find_map(|_| try_block(fastrand::u16(..80))).expect("no ports are free")
    }

    pub fn api(&self, node: usize) -> u16 {
        self.first + node as u16
    }

    pub fn peer(&self, node: usize) -> u16 {
        self.api(node) + Self::COUNT / 2
    }

    pub fn args(&self) -> [String; 2] {
        [format!("--api-port={}", self.api(0)), format!("--peer-port={}", self.peer(0))]
    }
}

/// A process that is killed when this is dropped. Its output goes to a file.
pub struct Process {
    pub child: Child,
    log: tempfile::NamedTempFile,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self::start(command, None)
    }

    pub fn spawn_with_log(command: &mut Command, stderr: Stdio) -> Self {
        Self::start(command, Some(stderr))
    }

    fn start(command: &mut Command, stderr: Option<Stdio>) -> Self {
        let log = tempfile::NamedTempFile::new().unwrap();
        let output = || File::options().append(true).open(&log).unwrap();
        command.stdin(Stdio::null()).stdout(output()).stderr(stderr.unwrap_or(output().into()));
        Self { child: command.spawn().unwrap(), log }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(&self.child);
        rustix::process::kill_process(pid, signal).unwrap();
    }

    pub async fn logs(&self, text: &str) {
        until(&format!("the log says {text:?}"), async || self.log().contains(text)).await;
    }

    pub async fn exit(&mut self) -> ExitStatus {
        until("the process ends", async || self.child.try_wait().unwrap().is_some()).await;
        self.child.wait().unwrap()
    }

    /// Waits for the process to fail, and checks that it says why.
    pub async fn fails_with(mut self, cause: &str) {
        assert_eq!(self.exit().await.code(), Some(1));
        assert!(self.log().contains(cause), "expected {cause:?}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            eprintln!("--- output of process {}:\n{}", self.child.id(), self.log());
        }
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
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
    pub nodes: Vec<Option<Process>>,
    pub ports: Ports,
    pub dir: TempDir,
}

impl Cluster {
    /// A place for `size` nodes, with no files yet.
    pub fn empty(size: usize) -> Self {
        let nodes = (0..size).map(|_| None).collect();
        Self { nodes, ports: Ports::claim(), dir: tempfile::tempdir().unwrap() }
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

    pub fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(format!("node-{node}"))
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

    /// SIGKILL.
    pub fn kill(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    pub fn process(&self, node: usize) -> &Process {
        self.nodes[node].as_ref().expect("the node is running")
    }

    pub fn client(&self, node: usize) -> Client {
        let url = format!("http://127.0.0.1:{}", self.ports.api(node));
        Client::new(&url).unwrap().with_timeout(PATIENCE)
    }

    pub async fn ready_to_listen(&self, node: usize) {
        let client = self.client(node);
        until(&format!("node {node} answers"), async || client.status().await.is_ok()).await;
    }

    pub async fn ready(&self, node: usize) {
        let client = self.client(node);
        until(&format!("node {node} is ready"), async || client.is_ready().await).await;
    }

    pub async fn update(&self, node: usize, value: &str) {
        let ack = self.client(node).update(value.to_owned()).await.unwrap();
        assert_eq!((usize::from(ack.slot), ack.superseded), (node, false));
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
