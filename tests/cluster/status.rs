//! What a node tells its operator is true: the margin, and the ages of values.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use stillframe_core::NodeId;

use crate::common::{Cluster, PROGRAM, program, until};
use crate::disks::with_faulty_disk;

impl Cluster {
    fn get(&self, node: usize, path: &str) -> Value {
        let mut stream = TcpStream::connect(("127.0.0.1", self.ports.api(node))).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    /// What `stillframe COMMAND` prints, whether or not it succeeds.
    fn printed(&self, node: usize, command: &str) -> String {
        let node = format!("--node=http://127.0.0.1:{}", self.ports.api(node));
        let output = program(self.dir.path()).args([command, &node]).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    async fn reports(&self, node: usize, margin: i64, not_voting: &[NodeId]) {
        until(&format!("node {node} has margin {margin}, without {not_voting:?}"), async || {
            let status = self.get(node, "/v1/status");
            status["margin"] == margin && status["not_voting"] == Value::from(not_voting)
        })
        .await;
    }

    /// The bounds that `node` gives for the age of `slot`, once it holds that seq.
    async fn age(&self, node: usize, slot: usize, seq: u64) -> (Duration, Option<Duration>) {
        let outline = || self.get(node, "/v1/overview")["slots"][slot].take();
        until("the node has the value", async || outline()["seq"].as_u64() >= Some(seq)).await;
        let outline = outline();
        let bound = |name| outline[name].as_u64().map(Duration::from_millis);
        (bound("age_min_ms").unwrap_or_default(), bound("age_ms"))
    }
}

#[tokio::test]
async fn a_member_whose_disk_hangs_is_not_counted_and_not_ready() {
    for faulty in [0, 3] {
        let (cluster, faults) = with_faulty_disk(faulty).await;
        // Until the next poll, the word that a member was still starting would pass for the hang.
        for node in 0..4 {
            cluster.reports(node, 1, &[]).await;
        }
        fs::write(faults.join("hang"), "").unwrap();
        cluster.update(1, "the others go on").await;
        for node in 0..4 {
            cluster.reports(node, 0, &[faulty as NodeId]).await;
        }
        assert_eq!(cluster.get(faulty, "/readyz")["error"], "disk_hangs");
        let text = cluster.printed(1, "status");
        assert!(text.contains("one more failure would stall"), "{text}");
        assert!(text.contains(&format!("Running, but unable to vote: node {faulty}.")), "{text}");

        fs::remove_file(faults.join("hang")).unwrap();
        cluster.ready(faulty).await;
        for node in 0..4 {
            cluster.reports(node, 1, &[]).await;
        }
    }
}

#[tokio::test]
async fn members_with_empty_disks_are_not_counted() {
    let mut cluster = Cluster::running(7).await;
    cluster.update(0, "saved").await;
    for node in 4..7 {
        cluster.kill(node);
        fs::remove_dir_all(cluster.folder(node).join("data")).unwrap();
    }
    (4..7).for_each(|node| cluster.start(node));
    for node in 0..7 {
        cluster.ready_to_listen(node).await;
        cluster.reports(node, -1, &[4, 5, 6]).await;
    }
    let text = cluster.printed(0, "status");
    assert!(text.contains("4 of 7 count, quorum 5"), "{text}");
    assert!(text.contains("unable to vote: 3 nodes (4-6)."), "{text}");
}

#[tokio::test]
async fn a_value_that_came_while_the_node_was_away_is_not_said_to_be_new() {
    for is_restart in [false, true] {
        let mut cluster = Cluster::running(7).await;
        cluster.update(3, "first").await;
        cluster.update(1, "node 1 has a view on its disk").await;
        match is_restart {
            true => cluster.kill(1),
            false => cluster.process(1).signal(Signal::STOP),
        }
        let sent = Instant::now();
        let seq = cluster.client(3).update("its last value").await.unwrap().seq;
        let saved = Instant::now();
        cluster.kill(3);
        tokio::time::sleep(Duration::from_secs(3)).await;
        match is_restart {
            true => cluster.start(1),
            false => cluster.process(1).signal(Signal::CONT),
        }
        cluster.ready(1).await;

        let age = saved.elapsed();
        let (least, most) = cluster.age(1, 3, seq).await;
        assert!(most.is_none_or(|most| most >= age), "{age:?} old, not at most {most:?}");
        assert!(least <= sent.elapsed(), "it is not yet {least:?} old");
    }
}

#[tokio::test]
async fn the_overview_alone_keeps_ages_close() {
    let cluster = Cluster::running(4).await;
    let began = Instant::now();
    until("node 1, which has no other client, bounds a new value's age", async || {
        let seq = cluster.client(0).update("new").await.unwrap().seq;
        let (_, most) = cluster.age(1, 0, seq).await;
        most.is_some_and(|most| most < began.elapsed() / 2)
    })
    .await;
}

#[tokio::test]
async fn a_scan_marks_a_retired_site() {
    let cluster = Cluster::running(5).await;
    cluster.update(3, "live").await;
    cluster.update(4, "left").await;
    for node in 0..5 {
        cluster.reports(node, 1, &[]).await;
    }
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
    for words in [&["retire", "4"][..], &["submit", &node, "--timeout-ms=30000"]] {
        crate::common::succeed(program(cluster.dir.path()).arg("roster").args(words));
    }
    let text = cluster.printed(0, "scan");
    let lines: Vec<_> = text.lines().collect();
    assert!(lines[0].ends_with("2 of 5 slots written, 1 retired"), "{text}");
    assert!(lines[5].starts_with("    3 ") && lines[5].ends_with("  live"), "{text}");
    assert!(lines[6].starts_with("    4  retired ") && lines[6].ends_with("  left"), "{text}");
}

#[tokio::test]
async fn the_program_its_status_and_its_metrics_state_one_version() {
    let (release, wire) = (env!("CARGO_PKG_VERSION"), stillframe_core::message::WIRE_VERSION);
    let spoken = format!("{release} (wire version {})\n", stillframe_core::message::OWN_VERSIONS);
    let both = format!("{release} (wire version {wire})\n");
    let printed = std::process::Command::new(PROGRAM).arg("--version").output().unwrap().stdout;
    assert_eq!(String::from_utf8(printed).unwrap(), format!("stillframe {spoken}"));
    let cluster = Cluster::running(1).await;
    assert!(cluster.printed(0, "status").contains(&both));
    let metric = format!(r#"stillframe_build_info{{version="{release}",wire_version="{wire}"}}"#);
    assert_eq!(cluster.metric(0, &metric).await, 1.0);
    assert!(include_str!("../../CHANGELOG.md").contains(&format!("\n## {release}\n")));
}
