//! Followers: four voters, followers in slots 4 to 9, a light site and an observer.

use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::wire::Kind;
use stillframe_core::VALUE_BYTES_MAX;

use crate::common::{Cluster, Process, program, stillframe, succeed, until};
use crate::rosters::assert_says;

const LIGHT: usize = 10;
const OBSERVER: usize = 11;

async fn running() -> Cluster {
    let mut cluster = Cluster::empty(12);
    let kinds = ["--nodes=4", "--followers=6", "--light=1", "--observers=1"];
    let mut init = stillframe("init", cluster.dir.path());
    succeed(init.args(kinds).args(["--pool=line=100", "--rating=100"]).args(cluster.ports.args()));
    cluster.start_all().await;
    cluster
}

fn start_with(cluster: &mut Cluster, node: usize, setting: &str) {
    let process = Process::spawn(cluster.command(node).arg(format!("--set={setting}")));
    cluster.nodes[node] = Some(process);
}

async fn upstream(cluster: &Cluster, node: usize) -> usize {
    cluster.client(node).status().await.unwrap().lead as usize
}

#[tokio::test]
async fn an_idle_follower_gives_its_status_as_soon_as_its_poll_is_answered() {
    let cluster = running().await;
    // By then each has to poll again.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut ages = Vec::new();
    for node in 4..LIGHT {
        ages.push(cluster.client(node).status().await.unwrap().quorum_heard_ago_ms.unwrap());
    }
    ages.sort_unstable();
    assert!(ages[ages.len() - 2] < 500, "the polls began {ages:?} ms before their statuses");
}

#[tokio::test]
async fn a_follower_takes_every_call_that_a_voter_does() {
    let cluster = running().await;
    let status = cluster.client(4).status().await.unwrap();
    assert_eq!((status.kind, status.followers, status.light), (Kind::Follower, 6, 1));
    let mut watch = cluster.client(6).watch(Duration::ZERO).await.unwrap();

    let largest = "x".repeat(VALUE_BYTES_MAX);
    cluster.update(4, &largest).await;
    assert!(cluster.client(4).update(largest.clone() + "x").await.is_err());
    cluster.update(1, "voter").await;
    assert_eq!(cluster.client(LIGHT).update("light").await.unwrap().slot, 10);
    for node in [0, 5, LIGHT, OBSERVER] {
        let view = cluster.scan(node).await;
        assert_eq!([&view[1], &view[4], &view[LIGHT]], ["voter", &largest, "light"]);
    }
    while watch.next().await.unwrap().slots[LIGHT].value.is_none() {}

    let scan = format!("scan --node={} --json --proof", cluster.url(5));
    std::fs::write(cluster.dir.path().join("view.json"), cluster.operate(&scan).unwrap()).unwrap();
    cluster.operate("verify --roster=roster.toml view.json").unwrap();

    let reserve = |node| {
        let claim = "--pool=line --period=17 --amount=60 --timeout-ms=60000";
        cluster.operate(&format!("reserve {claim} --json --node={}", cluster.url(node)))
    };
    assert_says(reserve(7).unwrap().replace(' ', ""), "\"granted\":true");
    for node in [8, 0] {
        assert!(!reserve(node).is_ok_and(|it| it.replace(' ', "").contains("\"granted\":true")));
    }
}

#[tokio::test]
async fn the_roster_caps_what_a_follower_may_write() {
    let cluster = running().await;
    assert_says(cluster.operate("roster limit 4 --gap-ms=100").unwrap_err(), "once in each round");
    assert_says(cluster.operate("roster limit 10 --value-bytes=4096").unwrap_err(), "2048 bytes");
    cluster.update(4, &"x".repeat(9000)).await;
    cluster.operate("roster limit 4-5 --value-bytes=4096").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    assert_eq!(cluster.scan(4).await[4].len(), 9000, "a value outlasts its limit");
    let refusal = cluster.client(4).update("x".repeat(4097)).await.unwrap_err();
    assert_says(refusal.to_string(), "allows this follower 4096");
    cluster.update(4, &"x".repeat(4096)).await;
    cluster.update(6, &"x".repeat(VALUE_BYTES_MAX)).await;
}

#[tokio::test]
async fn followers_outlast_their_upstreams_a_change_a_blackout_and_their_own_restarts() {
    let mut cluster = running().await;
    let hung = upstream(&cluster, 4).await;
    cluster.process(hung).signal(Signal::STOP);
    cluster.update(5, "without it").await;
    assert_eq!(cluster.scan(4).await[5], "without it");
    cluster.process(hung).signal(Signal::CONT);

    cluster.operate("roster retire 9").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let before = cluster.client(4).update("before").await.unwrap();
    assert!(cluster.client(9).update("retired").await.is_err());
    let back = format!("roster version 8 --node={}", cluster.url(0));
    assert_says(cluster.operate(&back).unwrap_err(), "followers need wire version 9");

    cluster.kill_together(0..=4);
    let hasty = cluster.client(5).with_timeout(Duration::from_secs(1));
    assert!(hasty.scan().await.is_err(), "an old view was given out with no quorum");
    (0..=4).for_each(|node| cluster.start(node));
    assert_eq!(cluster.scan(5).await[4], "before");
    cluster.ready(4).await;
    assert!(cluster.client(4).update("after").await.unwrap().seq > before.seq);
    assert_eq!(cluster.scan(6).await[4], "after");
}

#[tokio::test]
async fn followers_feed_each_other_once_a_voter_has_spent_its_budget() {
    let mut cluster = Cluster::empty(6);
    let mut init = stillframe("init", cluster.dir.path());
    succeed(init.args(["--nodes=1", "--followers=5"]).args(cluster.ports.args()));
    (0..6).for_each(|node| start_with(&mut cluster, node, "tuning.feed_bytes_per_second=0"));
    cluster.start_all().await;
    let mut below = None;
    until("a follower feeds another", async || {
        cluster.update(0, "bytes to feed").await;
        for node in 1..6 {
            let above = upstream(&cluster, node).await;
            below = below.or((above > 0).then_some((node, above)));
        }
        below.is_some()
    })
    .await;
    let (node, above) = below.unwrap();
    cluster.update(0, "through a follower").await;
    assert_eq!(cluster.scan(node).await[0], "through a follower");
    cluster.kill(above);
    cluster.update(node, "after its death").await;
}

#[tokio::test]
async fn the_fleets_status_and_the_metrics_show_how_each_follower_is_fed() {
    let mut cluster = running().await;
    let followers = async |cluster: &Cluster| cluster.client(0).fleet().await.unwrap().followers;
    until("every follower is shown with its upstream", async || {
        let mut expected = Vec::new();
        for node in 4..LIGHT {
            let named = cluster.metric(node, "stillframe_feed_upstream").await;
            expected.push((
                node as _,
                Some(upstream(&cluster, node).await as _),
                Some(0),
                2,
                named,
            ));
        }
        let shown = followers(&cluster).await.into_iter().map(|it| {
            (it.slot, it.upstream, it.lag, it.gateways.len(), it.upstream.unwrap_or(99) as _)
        });
        shown.eq(expected)
    })
    .await;

    cluster.kill(5);
    until("a dead follower is missed", async || followers(&cluster).await[1].gateways.is_empty())
        .await;
    let table = cluster.operate(&format!("status --fleet --node={}", cluster.url(1))).unwrap();
    let state_of = |slot: &str| table.lines().find(|line| line.starts_with(slot)).unwrap();
    assert!(state_of("4 ").contains("following") && state_of("5 ").contains("unheard"), "{table}");
}

/// The voters would keep its connections for 150 s, which is longer than a test waits.
#[tokio::test]
async fn a_frozen_follower_is_unheard_in_the_status_and_the_metrics_until_it_wakes() {
    let cluster = running().await;
    let shows = async |unheard: &[u32]| {
        let followers = cluster.client(0).fleet().await.unwrap().followers.into_iter();
        let listed =
            Vec::from_iter(followers.filter(|it| it.gateways.is_empty()).map(|it| it.slot));
        let status = cluster.client(1).status().await.unwrap();
        let is_named = status.warnings.concat().contains("no voter hears: node 5.");
        let counted = cluster.metric(2, "stillframe_followers_unheard").await as usize;
        (&listed[..], &status.unheard_followers[..], is_named, counted)
            == (unheard, unheard, !unheard.is_empty(), unheard.len())
    };
    until("every follower is heard", async || shows(&[]).await).await;
    cluster.process(5).signal(Signal::STOP);
    until("the frozen follower is missed", async || shows(&[5]).await).await;
    cluster.process(5).signal(Signal::CONT);
    until("it is heard again", async || shows(&[]).await).await;
}

#[tokio::test]
async fn an_observer_is_pushed_what_no_client_has_asked_for() {
    let cluster = running().await;
    cluster.ready(OBSERVER).await;
    let value = String::from_iter((0..60_000).map(|_| fastrand::alphanumeric()));
    cluster.update(0, &value).await;
    let received = async || cluster.metric(OBSERVER, "stillframe_peer_bytes_received_total").await;
    until("the value has come", async || received().await > 40_000.0).await;
    assert_eq!(cluster.scan(OBSERVER).await[0], value);
}

#[tokio::test]
async fn bench_gives_followers_the_voters_load_and_checks_their_history() {
    let cluster = running().await;
    let run = |line: String| succeed(program(cluster.dir.path()).args(line.split(' ')));
    let load = "--warmup=0 --duration=3 --update-rate=5 --scan-rate=2 --timeout-ms=60000";
    run(format!("bench --node={} {load} --out=run", cluster.url(4)));
    run("check run --json=report".into());
    let report = std::fs::read(cluster.dir.path().join("report")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let kinds = [&report, &report["groups"]["followers"], &report["groups"]["light"]];
    assert_eq!(kinds.map(|kind| kind["sites"].as_u64()), [4, 6, 1].map(Some));
    assert!(kinds[1]["acknowledgment"]["count"].as_u64() > Some(6 * 5));
}
