//! Data that an earlier build wrote stays readable, and data in an unknown format stays untouched.
//!
//! Each folder in `tests/fixtures` is a cluster that was killed, with keys for this test only. Every
//! one must go on opening. When what a node stores changes, add a name to [`FIXTURES`] and run
//! `cargo test --test cluster -- --ignored write_the_fixture`.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use stillframe_store::format::{VERSION, recover};

use crate::common::{Cluster, Process};

const NODES: usize = 4;
const NODE_FILES: [&str; 3] = ["secret.key", "data/log", "data/receipt"];

/// The oldest first.
const FIXTURES: [&str; 4] = ["disk-2", "disk-2-receipt", "disk-3", "disk-4"];
const NEWEST: &str = FIXTURES[FIXTURES.len() - 1];

/// The first byte of a shard, a checkpoint and a state, in format 2 and since format 3.
const KINDS_2: [u8; 3] = [2, 3, 4];
const KINDS_3: [u8; 3] = [5, 6, 7];

pub fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn value(node: usize, turn: usize) -> String {
    format!("value {turn} of node {node}. ").repeat(8)
}

/// Makes the fixture's roster fit any cluster's ports.
fn addresses(cluster: &Cluster) -> impl Iterator<Item = (String, String)> {
    let address = |node| format!("\"127.0.0.1:{}\"", cluster.ports.peer(node));
    let kept = |node| format!("\"node-{node}.invalid:11400\"");
    (0..cluster.nodes.len()).map(move |node| (address(node), kept(node)))
}

/// The fixture, on free ports and not yet started.
pub fn restore(name: &str) -> Cluster {
    let roster = fs::read_to_string(fixture(name).join("roster.toml")).unwrap();
    let cluster = Cluster::init(roster.matches("[[member]]").count());
    let roster = addresses(&cluster).fold(roster, |text, (real, kept)| text.replace(&kept, &real));
    for node in 0..cluster.nodes.len() {
        let (from, to) = (fixture(name).join(format!("node-{node}")), cluster.folder(node));
        fs::write(to.join("roster.toml"), &roster).unwrap();
        fs::remove_file(to.join("data/receipt")).unwrap();
        for file in NODE_FILES.into_iter().filter(|file| from.join(file).exists()) {
            fs::copy(from.join(file), to.join(file)).unwrap();
            fs::set_permissions(to.join(file), Permissions::from_mode(0o600)).unwrap();
        }
    }
    cluster
}

#[tokio::test]
async fn any_quorum_of_the_fixture_has_every_value() {
    let without = async |name: &str, absent: usize| {
        let mut cluster = restore(name);
        let present = || (0..NODES).filter(move |node| *node != absent);
        let mut kinds = BTreeSet::new();
        for node in present() {
            let log = recover(&fs::read(cluster.log_file(node)).unwrap()).unwrap();
            kinds.extend(log.records.iter().map(|record| record[0]));
            cluster.start(node);
        }
        let expected = if name.starts_with("disk-2") { KINDS_2 } else { KINDS_3 };
        assert!(kinds.is_superset(&expected.into()), "{kinds:?}");
        for node in present() {
            cluster.ready(node).await;
            assert_eq!(cluster.scan(node).await, Vec::from_iter((0..NODES).map(|at| value(at, 2))));
        }
        cluster.update((absent + 1) % NODES, "it carries on").await;
    };
    for name in FIXTURES {
        tokio::join!(without(name, 0), without(name, 1), without(name, 2), without(name, 3));
    }
}

#[tokio::test]
async fn the_fixtures_receipt_shows_that_its_log_has_lost_its_end() {
    for name in &FIXTURES[1..] {
        let mut cluster = restore(name);
        let log = fs::read(cluster.log_file(0)).unwrap();
        fs::write(cluster.log_file(0), &log[..log.len() - 20]).unwrap();
        cluster.start(0);
        cluster.process(0).logs("is damaged").await;
    }
}

#[tokio::test]
async fn an_unknown_disk_format_is_refused_and_left_alone() {
    let cluster = restore(NEWEST);
    let mut log = fs::read(cluster.log_file(0)).unwrap();
    let header = recover(&log).unwrap().header.encode_as(VERSION + 1);
    log[..header.len()].copy_from_slice(&header);
    fs::write(cluster.log_file(0), &log).unwrap();

    let cause = format!("in format {}, and this program reads only format {VERSION}", VERSION + 1);
    Process::spawn(&mut cluster.command(0)).fails_with(&cause).await;
    assert!(fs::read(cluster.log_file(0)).unwrap() == log);
}

#[test]
fn the_manual_states_both_versions() {
    let (manual, wire) =
        (include_str!("../../docs/operations.md"), stillframe_core::message::WIRE_VERSION);
    assert!(manual.contains(&format!("| Disk | {VERSION} |")));
    assert!(manual.contains(&format!("| Wire | {wire} |")));
}

#[tokio::test]
#[ignore = "it writes the newest fixture"]
async fn write_the_fixture() {
    assert!(!fixture(NEWEST).exists(), "a fixture is never written again");
    let mut cluster = Cluster::init(NODES);
    for node in 0..NODES {
        let mut command = cluster.command(node);
        command.arg("--set=tuning.code_from_bytes=1");
        cluster.nodes[node] = Some(Process::spawn(&mut command));
    }
    cluster.start_all().await;
    for turn in [1, 2] {
        for node in 0..NODES {
            cluster.update(node, &value(node, turn)).await;
        }
    }
    (0..NODES).for_each(|node| cluster.kill(node));

    for node in 0..NODES {
        let mut log = fs::read(cluster.log_file(node)).unwrap();
        log.truncate(recover(&log).unwrap().end);
        fs::write(cluster.log_file(node), log).unwrap();
        let to = fixture(NEWEST).join(format!("node-{node}"));
        fs::create_dir_all(to.join("data")).unwrap();
        for file in NODE_FILES {
            fs::copy(cluster.folder(node).join(file), to.join(file)).unwrap();
        }
    }
    let roster = fs::read_to_string(cluster.folder(0).join("roster.toml")).unwrap();
    let roster = addresses(&cluster).fold(roster, |text, (real, kept)| text.replace(&real, &kept));
    fs::write(fixture(NEWEST).join("roster.toml"), roster).unwrap();
}
