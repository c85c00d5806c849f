//! Sites are added, retired, re-keyed and moved while the cluster runs.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::Error;
use stillframe_config::{read_roster, read_roster_and_fate};
use stillframe_core::NodeId;
use stillframe_core::crypto::encode;
use tokio::time::timeout;

use crate::common::{Cluster, Process, program, stillframe, succeed, until};

/// `stillframe ARGS` in `dir`: what it printed, as an error if it failed.
fn run(dir: &Path, args: &str) -> Result<String, String> {
    let output = program(dir).args(args.split(' ')).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

#[track_caller]
pub fn assert_says(text: String, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in: {text}");
}

impl Cluster {
    pub fn operate(&self, args: &str) -> Result<String, String> {
        run(self.dir.path(), args)
    }

    pub fn submit(&self, node: usize, file: &str) -> Result<String, String> {
        let node = format!("--node=http://127.0.0.1:{}", self.ports.api(node));
        self.operate(&format!("roster submit {node} --timeout-ms=30000 --roster={file}"))
    }

    pub fn copy(&self, from: &str, to: &str) {
        fs::remove_file(self.dir.path().join(to)).ok();
        fs::copy(self.dir.path().join(from), self.dir.path().join(to)).unwrap();
    }

    /// As a second operator might, whose key does not know what the first has signed.
    pub fn sign_with_a_copy_of_the_key(&self, change: &str) {
        self.copy("operator.key", "copy.key");
        self.operate(&format!("roster {change} --operator-key=copy.key")).unwrap();
    }

    /// The status and code with which a node refuses `body` as a roster.
    async fn refusal(&self, node: usize, body: Vec<u8>) -> (u16, String) {
        let client = self.client(node).with_timeout(Duration::from_secs(2));
        match client.submit_roster(body).await {
            Err(Error::Refused { status, code, .. }) => (status, code),
            other => panic!("it was not refused: {other:?}"),
        }
    }

    pub fn last_change(&self, file: &str) -> Vec<u8> {
        encode(read_roster(&self.dir.path().join(file)).unwrap().changes().last().unwrap())
    }

    /// Two certificates of one roster may differ in their round and signers.
    pub fn has_the_operators_file(&self, node: usize) -> bool {
        let read = |folder: &Path| {
            let (roster, fate) = read_roster_and_fate(&folder.join("roster.toml")).unwrap();
            (roster.digest(), fate.unsubmitted, fate.in_force())
        };
        read(self.dir.path()) == read(&self.folder(node))
    }

    /// Makes a folder with a new key, and returns its number and the flags that describe it.
    pub fn new_site(&mut self) -> (usize, String) {
        let node = self.nodes.len();
        self.nodes.push(None);
        let mut keygen = stillframe("keygen", &self.folder(node));
        succeed(keygen.arg(format!("--api-port={}", self.ports.api(node))));
        (
            node,
            format!("--key=node-{node}/public.key --address=127.0.0.1:{}", self.ports.peer(node)),
        )
    }

    pub async fn start_with_roster(&mut self, node: usize) {
        self.copy("roster.toml", &format!("node-{node}/roster.toml"));
        self.start(node);
        self.ready(node).await;
    }

    /// Adds a site and starts it.
    pub async fn grow(&mut self) -> usize {
        let (node, site) = self.new_site();
        self.operate(&format!("roster add {site}")).unwrap();
        self.submit_once_all_are_heard(0).await;
        self.start_with_roster(node).await;
        node
    }

    pub async fn submit_once_all_are_heard(&self, node: usize) {
        let (client, stopped) =
            (self.client(node), |id: &NodeId| self.nodes[*id as usize].is_none());
        let is_heard = async || client.status().await.unwrap().unheard.iter().all(stopped);
        until("every running node is heard", is_heard).await;
        assert_says(self.submit(node, "roster.toml").unwrap(), "is in force");
    }
}

#[tokio::test]
async fn sites_come_and_go_and_no_value_is_lost() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(1, "one").await;
    cluster.update(3, "three").await;
    let first = format!("--node=http://127.0.0.1:{}", cluster.ports.api(0));
    let saved = cluster.operate(&format!("scan --proof {first}")).unwrap();
    fs::write(cluster.dir.path().join("old.json"), saved).unwrap();

    assert_eq!(cluster.grow().await, 4);
    cluster.update(4, "four").await;
    assert_says(cluster.operate("roster retire 3").unwrap(), "Members: 5 -> 4");
    cluster.submit_once_all_are_heard(4).await;
    assert_eq!(cluster.scan(4).await, ["", "one", "", "three", "four"]);
    let refusal = cluster.client(3).with_timeout(Duration::from_millis(300));
    assert!(refusal.update("too late").await.is_err());
    assert_eq!(cluster.client(0).scan().await.unwrap().retired, [3]);
    cluster.kill(3);
    cluster.start(3);
    cluster.process(3).logs("this node's key is not in its roster").await;
    cluster.kill(3);

    assert_eq!(cluster.grow().await, 5, "a retired slot is not given out again");
    cluster.update(5, "five").await;
    [0, 1, 2, 4, 5].into_iter().for_each(|node| cluster.kill(node));
    [0, 1, 2, 4, 5].into_iter().for_each(|node| cluster.start(node));
    cluster.ready(2).await;
    assert_eq!(cluster.scan(2).await, ["", "one", "", "three", "four", "five"]);

    let saved = cluster.operate(&format!("scan --proof {first} --timeout-ms=30000")).unwrap();
    fs::write(cluster.dir.path().join("new.json"), &saved).unwrap();
    fs::write(cluster.dir.path().join("cut.json"), saved.replace("retired", "other")).unwrap();
    assert_says(cluster.operate("verify cut.json --roster=roster.toml").unwrap_err(), "retired");
    assert_says(cluster.operate("verify old.json --roster=roster.toml").unwrap(), "number 0");
    assert_says(cluster.operate("verify new.json --roster=roster.toml").unwrap(), "number 3");
}

#[tokio::test]
async fn a_watch_shows_a_retirement_and_ends_at_the_retired_node() {
    let cluster = Cluster::running(5).await;
    cluster.update(0, "quiet").await;
    let watch = async |node| cluster.client(node).watch(Duration::ZERO).await;
    let (mut staying, mut leaving) = (watch(0).await.unwrap(), watch(4).await.unwrap());
    assert!(staying.next().await.unwrap().retired.is_empty());
    cluster.operate("roster retire 4").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let shown = async { while staying.next().await.unwrap().retired != [4] {} };
    let ended = async { while leaving.next().await.is_ok() {} };
    let limit = Duration::from_secs(30);
    let ends = tokio::join!(timeout(limit, shown), timeout(limit, ended));
    assert!(matches!(ends, (Ok(()), Ok(()))), "{ends:?}");
    assert!(matches!(watch(4).await, Err(Error::Refused { status: 503, .. })));
}

#[tokio::test]
async fn a_replaced_key_is_shut_out() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(3, "old key").await;
    let (new, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey 3 {site}")).unwrap();
    // The old key never hears of the change, and comes back as a thief would.
    cluster.kill(3);
    cluster.submit_once_all_are_heard(1).await;
    cluster.start(3);
    cluster.process(3).logs("this node's key is not in its roster").await;
    let thief = cluster.client(3).with_timeout(Duration::from_secs(1));
    assert!(thief.update("stolen").await.is_err());
    assert_eq!(cluster.scan(0).await[3], "old key");

    cluster.start_with_roster(new).await;
    assert_eq!(cluster.client(new).update("new key").await.unwrap().slot, 3);
    assert_eq!(cluster.scan(0).await[3], "new key");

    // With two members gone, the old key's vote would make a quorum.
    cluster.kill(new);
    cluster.kill(2);
    let client = cluster.client(0).with_timeout(Duration::from_secs(1));
    assert!(client.update("no quorum").await.is_err());

    cluster.kill(3);
    cluster.copy("roster.toml", "node-3/roster.toml");
    Process::spawn(&mut cluster.command(3)).fails_with("has retired this node's key").await;
}

#[tokio::test]
async fn a_node_that_was_off_or_lost_its_data_catches_up_unaided() {
    let mut cluster = Cluster::running(7).await;
    cluster.update(0, "before").await;
    cluster.kill(5);
    cluster.kill(6);
    fs::remove_dir_all(cluster.folder(6).join("data")).unwrap();
    cluster.operate("roster move 1 --region=north").unwrap();
    cluster.operate("roster move 2 --region=south").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.update(1, "between").await;

    cluster.start_all().await;
    for node in [5, 6] {
        assert_eq!(cluster.client(node).status().await.unwrap().roster, 2);
        assert_eq!(cluster.scan(node).await[..2], ["before", "between"]);
        cluster.update(node, "after").await;
    }
    until("its folder has the new roster", async || cluster.has_the_operators_file(6)).await;
}

#[tokio::test]
async fn a_site_moves_to_another_address() {
    let mut cluster = Cluster::running(4).await;
    let address = format!("127.0.0.1:{}", cluster.ports.peer(9));
    assert_says(cluster.operate(&format!("roster move 2 --address={address}")).unwrap(), &address);
    cluster.kill(2);
    cluster.submit_once_all_are_heard(0).await;
    cluster.start_with_roster(2).await;
    cluster.process(2).logs(&address).await;
    cluster.kill(3);
    cluster.update(2, "moved").await;
}

#[tokio::test]
async fn a_node_refuses_forged_old_and_hopeless_rosters() {
    let mut cluster = Cluster::running(4).await;
    let other = Cluster::init(4);
    other.operate("roster move 0 --region=elsewhere").unwrap();
    let foreign = other.dir.path().join("roster.toml");
    assert_says(cluster.submit(0, foreign.to_str().unwrap()).unwrap_err(), "not signed by");

    cluster.copy("roster.toml", "rival.toml");
    cluster.sign_with_a_copy_of_the_key("move 0 --region=rival --roster=rival.toml");
    cluster.operate("roster move 0 --region=first").unwrap();
    cluster.copy("roster.toml", "old.toml");
    cluster.operate("roster move 0 --region=second").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    for file in ["old.toml", "rival.toml"] {
        assert_says(cluster.submit(0, file).unwrap_err(), "this node is at roster 2");
    }
    cluster.copy("roster.toml", "ahead.toml");
    for region in ["third", "fourth"] {
        cluster
            .sign_with_a_copy_of_the_key(&format!("move 1 --region={region} --roster=ahead.toml"));
    }
    let changes = ["old.toml", "rival.toml", "ahead.toml"].map(|file| cluster.last_change(file));
    for body in changes.into_iter().chain([b"no change at all".into()]) {
        assert_eq!(cluster.refusal(0, body).await, (409, "wrong_roster".into()));
    }
    let forged = other.last_change("roster.toml");
    assert_eq!(cluster.refusal(0, forged).await, (403, "not_signed".into()));
    let edited = fs::read_to_string(cluster.dir.path().join("roster.toml")).unwrap();
    fs::write(cluster.dir.path().join("edited.toml"), edited.replace("second", "third")).unwrap();
    assert_says(cluster.submit(0, "edited.toml").unwrap_err(), "roster 2 is not signed by");
    assert_says(
        cluster.operate("roster show --roster=edited.toml").unwrap_err(),
        "has been edited",
    );

    cluster.kill(3);
    let client = cluster.client(0);
    until("node 3 is missed", async || client.status().await.unwrap().unheard == [3]).await;
    let (_, site) = cluster.new_site();
    cluster.operate(&format!("roster add {site} --region=first")).unwrap();
    assert_says(cluster.submit(0, "roster.toml").unwrap_err(), "could not form a quorum");
    cluster.update(0, "still serving").await;
}

#[tokio::test]
async fn a_rival_is_signed_only_once_the_first_change_is_withdrawn() {
    let (cluster, other) = (Cluster::running(4).await, Cluster::running(4).await);
    let withdraw = |at: &Cluster, file: &str| {
        let node = format!("--node=http://127.0.0.1:{}", at.ports.api(0));
        cluster.operate(&format!("roster withdraw {node} --timeout-ms=30000 --roster={file}"))
    };
    cluster.copy("roster.toml", "backup.toml");
    cluster.operate("roster retire 1").unwrap();
    cluster.operate("roster move 0 --region=north").unwrap();
    let refusal = cluster.operate("roster retire 2 --roster=backup.toml").unwrap_err();
    assert_says(refusal.clone(), "already signed another roster 1");
    assert_says(refusal, "slot 1 is retired");

    assert_says(withdraw(&other, "roster.toml").unwrap_err(), "is not from roster 0 of");
    cluster.copy("roster.toml", "withdrawn.toml");
    assert_says(withdraw(&cluster, "roster.toml").unwrap(), "ends at roster 1");
    assert_says(cluster.submit(0, "withdrawn.toml").unwrap_err(), "was not made from");
    // As after a run that timed out.
    cluster.copy("withdrawn.toml", "resumed.toml");
    assert_says(withdraw(&cluster, "resumed.toml").unwrap(), "ends at roster 1");
    assert_eq!(cluster.last_change("resumed.toml"), cluster.last_change("roster.toml"));
    cluster.operate("roster retire 2").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert_eq!(cluster.client(1).scan().await.unwrap().retired, [2]);

    assert_says(withdraw(&cluster, "roster.toml").unwrap_err(), "nothing has been signed after");
    assert_says(withdraw(&cluster, "backup.toml").unwrap_err(), "backup.toml is old");
    assert!(cluster.operate("roster retire 3 --roster=backup.toml").is_err());
}

#[tokio::test]
async fn of_rivals_that_are_submitted_at_once_one_comes_into_force() {
    let cluster = Cluster::running(4).await;
    cluster.update(1, "before").await;
    for node in 0..4 {
        let client = cluster.client(node);
        until("all are heard", async || client.status().await.unwrap().unheard.is_empty()).await;
    }
    let files = [0, 1, 2, 3].map(|node| format!("rival-{node}.toml"));
    for (node, file) in files.iter().enumerate() {
        cluster.copy("roster.toml", file);
        cluster.sign_with_a_copy_of_the_key(&format!("move {node} --region=far --roster={file}"));
        fs::remove_dir_all(cluster.dir.path().join("copy.signed")).unwrap();
    }
    let changes = files.map(|file| cluster.last_change(&file));
    let submit = async |node: usize| {
        let client = cluster.client(node).with_timeout(Duration::from_secs(30));
        client.submit_roster(changes[node].clone()).await
    };
    let answers: [_; 4] = tokio::join!(submit(0), submit(1), submit(2), submit(3)).into();
    let has_lost =
        |answer: &&Result<_, _>| matches!(answer, Err(Error::Refused { status: 409, .. }));
    assert_eq!(answers.iter().filter(has_lost).count(), 3, "{answers:?}");
    assert!(answers.iter().any(Result::is_ok), "{answers:?}");
    cluster.update(2, "after").await;
    assert_eq!(cluster.scan(3).await, ["", "before", "after", ""]);
}

/// A node may hold the change from a `submit` that timed out, and bid for it at any time.
#[tokio::test]
async fn a_withdrawn_change_never_comes_into_force() {
    let cluster = Cluster::running(4).await;
    cluster.operate("roster retire 3").unwrap();
    let change = cluster.last_change("roster.toml");
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(1));
    let client = cluster.client(1);
    until("all are heard", async || client.status().await.unwrap().unheard.is_empty()).await;
    cluster.operate(&format!("roster withdraw {node} --timeout-ms=30000")).unwrap();
    assert_eq!(cluster.refusal(1, change).await, (409, "wrong_roster".into()));
    assert!(cluster.client(3).scan().await.unwrap().retired.is_empty());
}

#[tokio::test]
async fn a_scan_of_one_roster_proves_nothing_of_its_rival() {
    let cluster = Cluster::running(4).await;
    cluster.copy("roster.toml", "rival.toml");
    cluster.sign_with_a_copy_of_the_key("move 2 --region=east --roster=rival.toml");
    cluster.operate("roster move 1 --region=west").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let node = format!("--node=http://127.0.0.1:{} --timeout-ms=30000", cluster.ports.api(0));
    let saved = cluster.operate(&format!("scan --proof {node}")).unwrap();
    fs::write(cluster.dir.path().join("scan.json"), saved).unwrap();
    cluster.operate("verify scan.json --roster=roster.toml").unwrap();
    let refusal = cluster.operate("verify scan.json --roster=rival.toml").unwrap_err();
    assert_says(refusal, "another roster number 1");
    let withdrawal = cluster.operate(&format!("roster withdraw {node} --roster=rival.toml"));
    assert_says(withdrawal.unwrap_err(), "is not from roster 1 of rival.toml");
}

/// The change would otherwise come into force after the healing, when the operator has given it up.
#[tokio::test]
async fn a_node_that_has_only_just_lost_its_quorum_takes_no_roster() {
    let cluster = Cluster::running(4).await;
    cluster.copy("roster.toml", "rival.toml");
    cluster.operate("roster move 0 --region=first").unwrap();
    cluster.sign_with_a_copy_of_the_key("move 0 --region=rival --roster=rival.toml");
    let signal = |nodes: [usize; 2], signal| nodes.map(|node| cluster.process(node).signal(signal));
    let client = cluster.client(0);
    until("all are heard", async || client.status().await.unwrap().unheard.is_empty()).await;

    signal([2, 3], Signal::STOP);
    assert_eq!(cluster.refusal(0, cluster.last_change("roster.toml")).await.0, 503);
    signal([2, 3], Signal::CONT);
    cluster.update(2, "healed").await;
    let client = cluster.client(2);
    until("all are heard", async || client.status().await.unwrap().unheard.is_empty()).await;
    assert_says(cluster.submit(2, "rival.toml").unwrap(), "Roster 1 is in force");
    cluster.update(0, "still serving").await;
}

#[test]
fn a_listed_site_joins_a_region_whatever_its_letter_case() {
    let mut cluster = Cluster::init(4);
    cluster.operate("roster move 0 --region=Zürich").unwrap();
    let (node, _) = cluster.new_site();
    cluster.copy(&format!("node-{node}/public.key"), "quay.key");
    let add = |list: &[u8]| {
        fs::write(cluster.dir.path().join("hosts.csv"), list).unwrap();
        cluster.operate("roster add --hosts=hosts.csv --keys=. --dry-run")
    };
    assert_says(add("host,region\nquay,ZÜRICH".as_bytes()).unwrap(), "quay:11400 in \"Zürich\"");
    assert_says(add(b"host,region\nquay,Z\xfcrich").unwrap_err(), "is not UTF-8");
}

#[test]
fn a_restart_lists_the_signed_changes_that_it_carries_out() {
    let cluster = Cluster::init(5);
    cluster.operate("roster retire 1").unwrap();
    let summary = cluster.operate("roster restart --empty --stopped=0,1,2,3,4 --dry-run").unwrap();
    assert_says(summary, "slot 1 is retired");
}

#[tokio::test]
async fn withdraw_only_reads_the_key_and_does_that_once() {
    let cluster = Cluster::running(1).await;
    cluster.operate("roster move 0 --region=north").unwrap();
    let (key, pipe) =
        (cluster.dir.path().join("operator.key"), cluster.dir.path().join("pipe.key"));
    succeed(Command::new("mkfifo").arg("-m600").arg(&pipe));
    // No note can be removed from this, as from a medium that is read-only.
    let notes = pipe.with_extension("signed");
    let signed = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    fs::create_dir_all(notes.join(hex::encode(signed.digest().0))).unwrap();
    std::thread::spawn(move || fs::write(pipe, fs::read(key).unwrap()));
    let node = format!("--node=http://127.0.0.1:{} --timeout-ms=30000", cluster.ports.api(0));
    let said = cluster.operate(&format!("roster withdraw {node} --operator-key=pipe.key"));
    assert_says(said.unwrap(), "ends at roster 1");
}

#[test]
fn a_change_that_cannot_work_is_not_signed() {
    let (mut cluster, other) = (Cluster::init(4), Cluster::init(4));
    let before = fs::read(cluster.dir.path().join("roster.toml")).unwrap();
    let (taken, foreign) = (cluster.ports.peer(0), other.dir.path().join("operator.key"));
    let (_, site) = cluster.new_site();
    for (args, cause) in [
        ("retire 0 1 2 3".into(), "smaller steps"),
        ("retire 4".into(), "slot 4 has no member"),
        ("retire 1 1".into(), "slot 1 has no member"),
        ("rekey 1 --key=node-1/public.key".into(), "has been in the roster before"),
        ("add --key=node-1/public.key --address=host:1".into(), "has been in the roster before"),
        (format!("move 1 --address=127.0.0.1:{taken}"), "share the address"),
        (format!("retire 1 --operator-key={}", foreign.display()), "is not the operator key"),
    ] {
        assert_says(cluster.operate(&format!("roster {args}")).unwrap_err(), cause);
    }
    assert_says(cluster.operate("roster retire 1 --dry-run").unwrap(), "(f): 1 -> 0");
    assert_says(
        cluster.operate(&format!("roster add {site} --dry-run")).unwrap(),
        "slot 4 is added",
    );
    assert_eq!(fs::read(cluster.dir.path().join("roster.toml")).unwrap(), before);
}

#[tokio::test]
async fn a_change_does_not_count_on_a_site_that_has_only_just_died() {
    let mut cluster = Cluster::running(4).await;
    let (_, site) = cluster.new_site();
    cluster.operate(&format!("roster add {site}")).unwrap();
    let client = cluster.client(1);
    until("all can vote", async || client.status().await.unwrap().counted() == 4).await;
    cluster.kill(3);
    assert_says(cluster.submit(1, "roster.toml").unwrap_err(), "could not form a quorum");
    cluster.update(1, "it still serves").await;
}

/// After a blackout, nodes vote some seconds before they are ready.
#[tokio::test]
async fn a_change_is_taken_as_soon_as_the_nodes_vote_again() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(0, "before").await;
    cluster.operate("roster move 3 --region=north").unwrap();
    cluster.kill_together(0..4);
    (0..4).for_each(|node| cluster.start(node));
    let client = cluster.client(0);
    let all_vote =
        async || client.status().await.is_ok_and(|it| (0..4).all(|id| it.has_vote_of(id)));
    until("all vote", all_vote).await;
    assert_says(cluster.submit(0, "roster.toml").unwrap(), "is in force");
}
