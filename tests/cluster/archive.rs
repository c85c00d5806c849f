//! `stillframe archive` and `stillframe history`, beside real nodes.

mod absences;
mod audits;
mod disks;
mod fixture;
mod ledger;
mod load;
mod market;
mod rosters;
mod service;
mod views;
mod wide;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use stillframe_client::history::{Gap, Moment, Past, Status};
use stillframe_client::{Archive, Client, Error};

use crate::common::{Cluster, PATIENCE, Process, program, stillframe, succeed, until};

const OBSERVER: usize = 4;
/// The archive takes the client port of a node that no test has.
const ARCHIVE: usize = 11;

/// Four voters that share the pool `line`, an observer, and perhaps its archive.
struct Fleet {
    cluster: Cluster,
    process: Option<Process>,
}

impl Fleet {
    async fn start() -> Self {
        let mut cluster = Cluster::empty(5);
        let mut init = stillframe("init", cluster.dir.path());
        init.args(["--nodes=4", "--observers=1", "--pool=line=1000", "--rating=600"]);
        succeed(init.args(cluster.ports.args()));
        cluster.start_all().await;
        cluster.update(0, "first").await;
        Self { cluster, process: None }
    }

    async fn recording() -> Self {
        let mut fleet = Self::start().await;
        fleet.record(&[]).await;
        fleet
    }

    fn path(&self, name: &str) -> PathBuf {
        self.cluster.dir.path().join(name)
    }

    /// The command for an archive of `node`, which keeps a view every 50 ms.
    fn command(&self, node: usize) -> Command {
        let mut command = stillframe("archive", &self.path("archive"));
        command.arg(format!("--node={}", self.cluster.url(node))).arg("--every=50ms");
        command.arg(format!("--listen=127.0.0.1:{}", self.cluster.ports.api(ARCHIVE)));
        command
    }

    /// Kills the archive if it runs, and starts it again.
    async fn record(&mut self, flags: &[&str]) {
        self.record_with(self.command(OBSERVER).args(flags)).await;
    }

    async fn record_with(&mut self, command: &mut Command) {
        self.process = None;
        self.process = Some(Process::spawn(command));
        self.await_status("it records", |it| it.recording).await;
    }

    fn client(&self) -> Client {
        Client::new(&self.cluster.url(ARCHIVE)).unwrap().with_timeout(PATIENCE).with_proofs(true)
    }

    fn archive(&self) -> Archive {
        Archive::new(self.client())
    }

    async fn await_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let mut last = None;
        until(what, async || {
            last = self.archive().status().await.ok().filter(&holds);
            last.is_some()
        })
        .await;
        last.unwrap()
    }

    /// The newest gap with that cause. A busy machine may add others.
    async fn gap(&self, cause: &str) -> Gap {
        let gaps = self.archive().status().await.unwrap().gaps;
        gaps.iter().rfind(|it| it.cause == cause).unwrap_or_else(|| panic!("{gaps:?}")).clone()
    }

    /// Waits until the archive has all that the fleet has now, and returns that view.
    async fn catch_up(&self) -> Past {
        let newest = self.cluster.client(1).scan().await.unwrap();
        let has_it = |it: &Status| {
            let last = it.last.as_ref();
            last.is_some_and(|it| it.id == newest.id || it.round > newest.round)
        };
        let last = self.await_status("it has caught up", has_it).await.last.unwrap();
        self.archive().scan(Moment::At(last.seen_at)).await.unwrap()
    }

    /// Writes a value at node 0, and returns the kept view that has it.
    async fn keep(&self, value: &str) -> Past {
        self.cluster.update(0, value).await;
        let past = self.catch_up().await;
        assert_eq!(past.view.slots[0].value.as_deref(), Some(value.as_bytes()));
        past
    }

    /// Checks that the archive still gives that view for its time.
    async fn assert_has(&self, shown: &Past) {
        let again = self.archive().scan(Moment::At(shown.seen_at)).await.unwrap();
        assert_eq!((again.seen_at, &again.view), (shown.seen_at, &shown.view));
    }

    /// What the command printed, or else its error.
    fn history(&self, words: &str) -> Result<String, String> {
        let mut command = program(self.cluster.dir.path());
        command.arg("history").args(words.split(' '));
        let output = command.env("STILLFRAME_ARCHIVE", self.cluster.url(ARCHIVE)).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    /// What `verify --json` says of a file or a folder.
    fn verify(&self, name: &str) -> Result<Value, String> {
        let said = self.cluster.operate(&format!("verify {name} --roster=roster.toml --json"))?;
        Ok(serde_json::from_str(&said).unwrap())
    }

    fn assert_verifies(&self, past: &Past) {
        fs::write(self.path("past.json"), serde_json::to_vec(&past.view).unwrap()).unwrap();
        assert_eq!(self.verify("past.json").unwrap()["round"], past.view.round);
    }

    fn segments(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path("archive/segments")).unwrap();
        let mut paths = Vec::from_iter(files.map(|it| it.unwrap().path()));
        paths.sort();
        paths
    }

    /// The rows of a `history` command, as JSON.
    fn rows(&self, words: &str) -> Vec<Value> {
        let text = self.history(&format!("{words} --json")).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

#[track_caller]
fn refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) -> (u16, String) {
    match outcome {
        Err(Error::Refused { status, code, .. }) => (status, code),
        other => panic!("it was not refused: {other:?}"),
    }
}
