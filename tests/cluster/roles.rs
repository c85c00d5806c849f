//! Sites become followers and voters while the fleet serves, and no one restarts them.

use std::fs;
use std::process::Command;

use stillframe_client::wire::Kind;
use stillframe_config::read_roster;

use crate::common::{Cluster, succeed, until};
use crate::rosters::assert_says;

impl Cluster {
    /// Writes `hosts.csv`, with a row for each of `roles`.
    pub fn list_roles(&self, roles: &[&str]) {
        let row =
            |(node, role)| format!("Site {node},127.0.0.1,{},{role}\n", self.ports.peer(node));
        let rows = String::from_iter(roles.iter().enumerate().map(row));
        fs::write(self.dir.path().join("hosts.csv"), format!("Name,Host,Port,Role\n{rows}"))
            .unwrap();
    }

    pub async fn becomes(&self, node: usize, kind: Kind) {
        let is_it = async || self.client(node).status().await.is_ok_and(|it| it.kind == kind);
        until("the site has its new role", is_it).await;
        self.ready(node).await;
    }

    fn reserve_for_roles(&self, node: usize, amount: u32) -> bool {
        let claim = format!("--pool=line --period=17 --amount={amount} --timeout-ms=60000");
        let answer = self.operate(&format!("reserve {claim} --json --node={}", self.url(node)));
        answer.unwrap_or_else(|it| it).replace(' ', "").contains("\"granted\":true")
    }
}

pub async fn running(roles: &[&str]) -> Cluster {
    let mut cluster = Cluster::empty(roles.len());
    cluster.list_roles(roles);
    let flags = format!("--pool=line=100 --rating=100 --api-port={}", cluster.ports.api(0));
    cluster.operate(&format!("init --hosts=hosts.csv --dir=. {flags}")).unwrap();
    cluster.start_all().await;
    cluster
}

#[tokio::test]
async fn a_site_keeps_its_slot_and_its_claims_through_every_change_of_role() {
    let mut cluster = running(&["voter", "", "Voter", "voter", "Follower"]).await;
    cluster.update(4, "as a follower").await;
    assert!(cluster.reserve_for_roles(4, 60));

    assert_says(cluster.operate("roster promote 4").unwrap_err(), "--key");
    let wrong = cluster.operate("roster promote 4 --key=node-3/public.key").unwrap_err();
    assert_says(wrong, "a promotion keeps it");
    let summary = cluster.operate("roster promote 4 --key=node-4/public.key").unwrap();
    assert_says(summary, "votes from now on");
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(4, Kind::Voter).await;
    assert_eq!(cluster.scan(4).await[4], "as a follower");
    cluster.kill(3);
    cluster.update(4, "as a voter that a quorum needs").await;
    cluster.start(3);
    cluster.ready(3).await;

    assert_says(cluster.operate("roster demote 4 --follower").unwrap(), "Followers: 0 -> 1");
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(4, Kind::Follower).await;
    assert_eq!(cluster.scan(4).await[4], "as a voter that a quorum needs");
    cluster.update(4, "as a follower again").await;

    // Its disk now holds the log of its last time as a voter.
    cluster.operate("roster promote 4").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(4, Kind::Voter).await;
    cluster.kill_together(0..5);
    [0, 1, 2, 4].into_iter().for_each(|node| cluster.start(node));
    cluster.await_ready([1, 4]).await.unwrap();
    assert_eq!(cluster.scan(4).await[4], "as a follower again");
    assert!(!cluster.reserve_for_roles(1, 41) && cluster.reserve_for_roles(1, 40));
    cluster.check_running().unwrap();
}

#[tokio::test]
async fn a_follower_joins_a_fleet_that_serves_and_is_promoted_without_its_first_log() {
    let mut cluster = running(&["voter"; 4]).await;
    cluster.nodes.push(None);
    let api = cluster.ports.api(4);
    cluster.operate(&format!("join roster.toml --dir=node-4 --api-port={api}")).unwrap();
    cluster.start(4);
    let site = format!("--key=node-4/public.key --address=127.0.0.1:{}", cluster.ports.peer(4));
    assert_says(
        cluster.operate(&format!("roster add --follower {site}")).unwrap(),
        "a follower at",
    );
    cluster.submit_once_all_are_heard(0).await;
    cluster.becomes(4, Kind::Follower).await;
    cluster.update(4, "joined").await;

    // It was off for its promotion, and has a file that only announces it.
    cluster.kill(4);
    cluster.operate("roster promote 4 --key=node-4/public.key").unwrap();
    cluster.copy("roster.toml", "node-4/roster.toml");
    cluster.start(4);
    cluster.becomes(4, Kind::Follower).await;
    cluster.kill(4);
    cluster.submit_once_all_are_heard(0).await;
    // That note would give it a new log.
    fs::remove_file(cluster.folder(4).join("data/unvoted")).ok();
    cluster.start(4);
    cluster.becomes(4, Kind::Voter).await;
    assert_eq!(cluster.scan(4).await[4], "joined");
    assert_says(cluster.process(4).log(), "its data is empty or old");
    assert_eq!(cluster.metric(4, "stillframe_disk_damaged").await, 0.0);
}

/// Most such starts save the proof of the last roster before that roster.
#[tokio::test]
async fn a_voter_that_was_off_for_its_demotion_and_later_changes_becomes_a_follower() {
    let mut cluster = running(&["voter"; 5]).await;
    cluster.kill(4);
    let shell = |cluster: &Cluster, line: &str| {
        succeed(Command::new("sh").args(["-c", line]).current_dir(cluster.dir.path()));
    };
    shell(&cluster, "cp -a node-4 before");
    for change in ["demote 4 --follower", "move 1 --region=a", "move 1 --region=b"] {
        cluster.operate(&format!("roster {change}")).unwrap();
        cluster.submit_once_all_are_heard(0).await;
    }
    for _ in 0..6 {
        shell(&cluster, "rm -r node-4 && cp -a before node-4");
        cluster.start(4);
        cluster.update(0, "a round").await;
        cluster.becomes(4, Kind::Follower).await;
        cluster.kill(4);
    }
}

#[tokio::test]
async fn a_host_list_gives_each_site_its_role() {
    let cluster =
        running(&["voter", "voter", "voter", "voter", "voter", "follower", "follower"]).await;
    let apply = |flags: &str| {
        cluster.operate(&format!(
            "roster apply hosts.csv --keys=keys --node={}{flags}",
            cluster.url(0)
        ))
    };
    fs::create_dir(cluster.dir.path().join("keys")).unwrap();
    assert_says(apply("").unwrap(), "nothing to sign");
    cluster.list_roles(&[""; 5]);
    assert_says(apply(" --retire").unwrap(), "nothing to sign");
    cluster.list_roles(&["voter", "voter", "voter", "folower"]);
    assert_says(apply("").unwrap_err(), "line 5: the role \"folower\"");

    cluster.list_roles(&["voter", "voter", "voter", "follower", "follower", "voter"]);
    let key = format!("127.0.0.1-{}.key", cluster.ports.peer(5));
    assert_says(apply("").unwrap_err(), &key);
    cluster.copy("node-5/public.key", &format!("keys/{key}"));
    apply(" --retire").unwrap();
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    assert_eq!(Vec::from_iter(roster.voters().iter()), [0, 1, 2, 5]);
    assert!(roster.is_follower(3) && roster.is_follower(4) && !roster.owners().contains(6));
    assert!(roster.labels(3).keys().eq(["name"]));
    for (node, kind) in [(3, Kind::Follower), (4, Kind::Follower), (5, Kind::Voter)] {
        cluster.becomes(node, kind).await;
        cluster.update(node, "in its new role").await;
    }
    assert_says(apply(" --retire").unwrap(), "nothing to sign");
}
