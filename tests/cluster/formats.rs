//! Data that an earlier build wrote stays readable, and data in an unknown format stays untouched.
//!
//! Each folder in `tests/fixtures` is a cluster that was killed, with keys for this test only. Every
//! one must go on opening. When what a node stores changes, add a name to [`FIXTURES`] and run
//! `cargo test --test cluster -- --ignored write_the_fixture`.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use stillframe_store::format::{VERSION, WIRE_8_VERSION, recover};

use crate::common::{Cluster, Process, side_by_side, stillframe, succeed};
use crate::rosters::assert_says;

const NODES: usize = 4;
/// Since format 5, two light sites and an observer follow the voters. The second light site has claims
/// and no value.
const LIGHT: usize = 4;
const OBSERVER: usize = 6;
/// What sites were granted of a limit of 1,000. The claims of sites 3 and 5 are in their annexes.
const GRANTS: [(usize, u64); 4] = [(0, 100), (3, 200), (4, 250), (5, 400)];
/// Each saved proof, with the node and the flags of its scan.
const PROOFS: [(&str, usize, &str); 2] =
    [("proof-all.json", 0, ""), ("proof-chosen.json", OBSERVER, " --slots=1,3-5")];
const RECEIPT: &str = "grant.json";
/// A receipt binds its roster's addresses, so that roster is also kept as it ran.
const ROSTER_AS_RUN: &str = "roster-as-run.toml";
const NODE_FILES: [&str; 3] = ["secret.key", "data/log", "data/receipt"];

/// The oldest first.
const FIXTURES: [&str; 6] = ["disk-2", "disk-2-receipt", "disk-3", "disk-4", "disk-5", "disk-6"];
/// Those with guests, claims, proofs and a receipt.
const WITH_CLAIMS: [&str; 2] = ["disk-5", "disk-6"];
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

fn last_values(cluster: &Cluster) -> Vec<String> {
    let mut values = Vec::from_iter((0..NODES).map(|node| value(node, 2)));
    if cluster.nodes.len() > NODES {
        values.extend([value(LIGHT, 2), String::new()]);
    }
    values
}

/// Makes the fixture's roster fit any cluster's ports.
fn addresses(cluster: &Cluster) -> impl Iterator<Item = (String, String)> {
    let address = |node| format!("\"127.0.0.1:{}\"", cluster.ports.peer(node));
    let kept = |node| format!("\"node-{node}.invalid:11400\"");
    (0..cluster.nodes.len()).map(move |node| (address(node), kept(node)))
}

fn init_with_guests() -> Cluster {
    let cluster = Cluster::empty(OBSERVER + 1);
    let flags = ["--nodes=4", "--light=2", "--observers=1", "--pool=line=1000", "--rating=600"];
    succeed(stillframe("init", cluster.dir.path()).args(flags).args(cluster.ports.args()));
    cluster
}

/// Starts the nodes as an operator who has moved them would. Since format 5 a log knows that it is a copy.
fn start_moved(cluster: &mut Cluster, nodes: impl Iterator<Item = usize>) {
    for node in nodes {
        if fs::read(cluster.log_file(node)).is_ok_and(|log| recover(&log).unwrap().version >= 5) {
            succeed(&mut stillframe("trust-copy", &cluster.folder(node)));
        }
        cluster.start(node);
    }
}

/// The answer, if the claim is granted. Its id is its amount.
fn reserve(cluster: &Cluster, node: usize, amount: u64) -> Result<String, String> {
    let claim = format!("--pool=line --period=17 --amount={amount} --id={amount}");
    cluster.operate(&format!("reserve {claim} --json --node={}", cluster.url(node)))
}

/// The fixture, on free ports and not yet started.
pub fn restore(name: &str) -> Cluster {
    let roster = fs::read_to_string(fixture(name).join("roster.toml")).unwrap();
    let cluster = if roster.contains("[[guests]]") {
        init_with_guests()
    } else {
        Cluster::init(roster.matches("[[member]]").count())
    };
    let roster = addresses(&cluster).fold(roster, |text, (real, kept)| text.replace(&kept, &real));
    for node in 0..cluster.nodes.len() {
        let (from, to) = (fixture(name).join(format!("node-{node}")), cluster.folder(node));
        fs::write(to.join("roster.toml"), &roster).unwrap();
        if to.join("data").exists() {
            fs::remove_file(to.join("data/receipt")).unwrap();
        }
        for file in NODE_FILES.into_iter().filter(|file| from.join(file).exists()) {
            fs::copy(from.join(file), to.join(file)).unwrap();
            fs::set_permissions(to.join(file), Permissions::from_mode(0o600)).unwrap();
        }
    }
    cluster
}

#[test]
fn any_quorum_of_the_fixture_has_every_value() {
    let without = async |name: &str, absent: usize| {
        let mut cluster = restore(name);
        let present = || (0..NODES).filter(move |node| *node != absent);
        let mut kinds = BTreeSet::new();
        for node in present() {
            let log = recover(&fs::read(cluster.log_file(node)).unwrap()).unwrap();
            kinds.extend(log.records.iter().map(|record| record[0]));
        }
        start_moved(&mut cluster, present());
        let expected = if name.starts_with("disk-2") { KINDS_2 } else { KINDS_3 };
        assert!(kinds.is_superset(&expected.into()), "{kinds:?}");
        for node in present() {
            cluster.ready(node).await;
            assert_eq!(cluster.scan(node).await, last_values(&cluster));
        }
        cluster.update((absent + 1) % NODES, "it carries on").await;
    };
    for name in FIXTURES {
        side_by_side(0..NODES, async |absent| without(name, absent).await);
    }
}

/// Release 0.3.0 wrote the fixture. The first value is in its checkpoints, and the rest only in shards.
#[tokio::test]
async fn old_values_that_end_like_claims_keep_their_bytes_and_their_proof() {
    let mark = b"\x76\x6b\xcd\xb2\x50\x81\xd2\x7e\xb4\x7d\x8f\x7f\xef\x94\x62\x29";
    let marked = |start: &[u8]| [start, mark].concat();
    let values = [
        marked(b"in a checkpoint\0\0\x01"),
        marked(b"in shards\x09\0\0"),
        b"plain".to_vec(),
        marked(b"in a lock\x02\0\x01"),
    ];
    let mut cluster = restore("disk-4-marked");
    let saved = cluster.dir.path().join("proof.json");
    fs::copy(fixture("disk-4-marked").join("proof.json"), &saved).unwrap();
    let verify = "verify proof.json --roster=node-0/roster.toml";
    cluster.operate(verify).unwrap();
    // The second time, node 3 has lost its disk and fetches the values.
    for _ in 0..2 {
        cluster.start_all().await;
        for node in 0..NODES {
            let slots = cluster.client(node).scan().await.unwrap().slots;
            assert_eq!(Vec::from_iter(slots.into_iter().flat_map(|it| it.value)), values);
            assert_eq!(cluster.metric(node, "stillframe_disk_damaged").await, 0.0);
        }
        let proof = cluster.operate(&format!("scan --proof --node={}", cluster.url(3)));
        fs::write(&saved, proof.unwrap()).unwrap();
        cluster.operate(verify).unwrap();
        cluster.blackout();
        fs::remove_dir_all(cluster.folder(3).join("data")).unwrap();
    }
}

#[tokio::test]
async fn any_quorum_since_format_5_has_every_claim_and_serves_its_guests() {
    let without = async |name: &str, absent: usize| {
        let mut cluster = restore(name);
        let present = || (0..=OBSERVER).filter(move |node| *node != absent);
        start_moved(&mut cluster, present());
        for node in present() {
            cluster.ready(node).await;
            assert_eq!(cluster.scan(node).await, last_values(&cluster));
        }
        let assert_free = |amount: u64| {
            let free =
                format!("free --pool=line --period=17 --json --node={}", cluster.url(OBSERVER));
            assert_says(cluster.operate(&free).unwrap(), &format!(r#""free":{amount},"#));
        };
        assert_free(50);
        // None of these would fit as a new claim.
        for (node, amount) in GRANTS.into_iter().filter(|(node, _)| *node != absent) {
            reserve(&cluster, node, amount).unwrap();
        }
        cluster.update(LIGHT, "it carries on").await;
        let mut seller = LIGHT;
        if name == "disk-5" {
            // C8: that fleet is under wire version 8.
            assert_says(reserve(&cluster, LIGHT, 20).unwrap_err(), "need wire version 9");
            seller = (absent + 1) % NODES;
        }
        reserve(&cluster, seller, 20).unwrap();
        assert_free(30);
    };
    // The commands block this thread, so the quorums take turns.
    for name in WITH_CLAIMS {
        for absent in 0..NODES {
            without(name, absent).await;
        }
    }
}

#[test]
fn the_proofs_and_the_receipts_since_format_5_verify() {
    WITH_CLAIMS.into_iter().for_each(verify_all);
}

fn verify_all(name: &str) {
    let (cluster, folder) = (Cluster::empty(0), fixture(name));
    fs::copy(folder.join(ROSTER_AS_RUN), cluster.dir.path().join("roster.toml")).unwrap();
    let verify = |file: &str| {
        fs::copy(folder.join(file), cluster.dir.path().join(file)).unwrap();
        cluster.operate(&format!("verify {file} --roster=roster.toml")).unwrap()
    };
    for (file, ..) in PROOFS {
        assert_says(verify(file), "members signed");
    }
    assert_says(verify(RECEIPT), "950 of the limit of 1000");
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

    let cause =
        format!("in format {}, and this program reads only formats 2 to {VERSION}", VERSION + 1);
    Process::spawn(&mut cluster.command(0)).fails_with(&cause).await;
    assert!(fs::read(cluster.log_file(0)).unwrap() == log);
}

#[tokio::test]
async fn a_log_has_the_format_of_release_0_4_1_only_under_that_releases_wire_version() {
    let cluster = Cluster::running(1).await;
    for (wire, disk) in [(8, WIRE_8_VERSION), (9, VERSION)] {
        cluster.operate(&format!("roster version {wire} --node={}", cluster.url(0))).unwrap();
        cluster.update(0, "saved").await;
        assert_eq!(recover(&fs::read(cluster.log_file(0)).unwrap()).unwrap().version, disk);
    }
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
    let start_coding = |cluster: &mut Cluster, node| {
        let mut command = cluster.command(node);
        command.arg("--set=tuning.code_from_bytes=1");
        cluster.nodes[node] = Some(Process::spawn(&mut command));
    };
    let mut cluster = init_with_guests();
    (0..NODES).for_each(|node| start_coding(&mut cluster, node));
    cluster.start_all().await;
    for turn in [1, 2] {
        for node in 0..=LIGHT {
            cluster.update(node, &value(node, turn)).await;
        }
    }
    // A process that has had no update writes its claims to the annex.
    cluster.kill(3);
    start_coding(&mut cluster, 3);
    cluster.ready(3).await;
    let [.., receipt] = GRANTS.map(|(node, amount)| reserve(&cluster, node, amount).unwrap());
    fs::create_dir(fixture(NEWEST)).unwrap();
    fs::write(fixture(NEWEST).join(RECEIPT), receipt).unwrap();
    for (file, node, flags) in PROOFS {
        let scan = format!("scan --proof --node={}{flags}", cluster.url(node));
        fs::write(fixture(NEWEST).join(file), cluster.operate(&scan).unwrap()).unwrap();
    }
    cluster.kill_together(0..=OBSERVER);

    for node in 0..NODES {
        let mut log = fs::read(cluster.log_file(node)).unwrap();
        log.truncate(recover(&log).unwrap().end);
        fs::write(cluster.log_file(node), log).unwrap();
    }
    for node in 0..=OBSERVER {
        let to = fixture(NEWEST).join(format!("node-{node}"));
        for file in NODE_FILES.into_iter().filter(|file| cluster.folder(node).join(file).exists()) {
            fs::create_dir_all(to.join(file).parent().unwrap()).unwrap();
            fs::copy(cluster.folder(node).join(file), to.join(file)).unwrap();
        }
    }
    let roster = fs::read_to_string(cluster.folder(0).join("roster.toml")).unwrap();
    fs::write(fixture(NEWEST).join(ROSTER_AS_RUN), &roster).unwrap();
    let roster = addresses(&cluster).fold(roster, |text, (real, kept)| text.replace(&real, &kept));
    fs::write(fixture(NEWEST).join("roster.toml"), roster).unwrap();
}
