//! Light sites and observers: four voters, light sites in slots 4 and 5, and an observer.

use std::fmt::Debug;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use stillframe_client::{Client, Error, View};
use stillframe_config::keys::create_public;
use stillframe_config::{read_roster, replace_roster};
use stillframe_core::NodeId;
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_core::handover::Fate;

use crate::common::{Cluster, Process, stillframe, succeed, until};
use crate::rosters::assert_says;

const LIGHT: usize = 4;
const OBSERVER: usize = 6;

async fn running() -> Cluster {
    let mut cluster = Cluster::empty(7);
    let mut init = stillframe("init", cluster.dir.path());
    succeed(init.args(["--nodes=4", "--light=2", "--observers=1"]).args(cluster.ports.args()));
    cluster.start_all().await;
    cluster
}

fn choosing(cluster: &Cluster, node: usize, slots: &str) -> Client {
    cluster.client(node).with_slots(slots.parse().unwrap())
}

fn values(view: &View) -> Vec<(NodeId, &[u8])> {
    view.slots.iter().map(|it| (it.slot, it.value.as_deref().unwrap_or_default())).collect()
}

fn refusal(outcome: Result<impl Debug, Error>) -> (u16, String) {
    match outcome {
        Err(Error::Refused { status, code, .. }) => (status, code),
        other => panic!("it was not refused: {other:?}"),
    }
}

#[tokio::test]
async fn every_kind_of_node_sees_what_any_other_has_saved() {
    let cluster = running().await;
    cluster.update(1, "voter").await;
    cluster.update(LIGHT, "light").await;
    for node in [0, LIGHT, 5, OBSERVER] {
        assert_eq!(cluster.scan(node).await, ["", "voter", "", "", "light", ""]);
    }
    let (ack, view) = choosing(&cluster, 5, "1,5").update_then_scan("both").await.unwrap();
    assert_eq!(values(&view), [(1, &b"voter"[..]), (5, b"both")]);
    assert_eq!(view.slots[1].seq, ack.seq);
    assert_eq!(cluster.client(5).update_then_scan("all").await.unwrap().1.slots.len(), 6);

    for (node, slots) in [(LIGHT, " --slots=1"), (OBSERVER, " --slots=1,4"), (OBSERVER, "")] {
        let scan = format!("scan --node={} --json --proof{slots}", cluster.url(node));
        std::fs::write(cluster.dir.path().join("view.json"), cluster.operate(&scan).unwrap())
            .unwrap();
        cluster.operate("verify --roster=roster.toml view.json").unwrap();
    }
}

#[tokio::test]
async fn watches_of_different_slots_each_get_all_of_theirs() {
    let cluster = running().await;
    cluster.update(2, "before").await;
    let mut narrow = choosing(&cluster, LIGHT, "2").watch(Duration::ZERO).await.unwrap();
    assert_eq!(values(&narrow.next().await.unwrap()), [(2, &b"before"[..])]);
    cluster.update(5, "other").await;
    let mut wide = cluster.client(LIGHT).watch(Duration::ZERO).await.unwrap();
    assert_eq!(values(&wide.next().await.unwrap())[5], (5, &b"other"[..]));
    drop(wide);
    cluster.update(2, "after").await;
    while values(&narrow.next().await.unwrap()) != [(2, &b"after"[..])] {}
}

#[tokio::test]
async fn a_guest_receives_only_what_it_asks_for_and_only_once() {
    let cluster = running().await;
    cluster.update(0, &"x".repeat(60_000)).await;
    let received = async || cluster.metric(LIGHT, "stillframe_peer_bytes_received_total").await;
    cluster.update(LIGHT, "small").await;
    choosing(&cluster, LIGHT, "1-5").scan().await.unwrap();
    assert!(received().await < 30_000.0);
    for _ in 0..10 {
        assert_eq!(cluster.scan(LIGHT).await[0].len(), 60_000);
    }
    // A late gateway is raced by two more.
    assert!((60_000.0..240_000.0).contains(&received().await));
}

#[tokio::test]
async fn guests_outlast_their_gateways_a_blackout_and_their_own_restarts() {
    let mut cluster = running().await;
    for node in [LIGHT, OBSERVER] {
        let gateway = cluster.client(node).status().await.unwrap().lead as usize;
        cluster.process(gateway).signal(Signal::STOP);
        cluster.update(LIGHT, &format!("without {gateway}")).await;
        assert_eq!(cluster.scan(OBSERVER).await[LIGHT], format!("without {gateway}"));
        cluster.process(gateway).signal(Signal::CONT);
    }
    let before = cluster.client(LIGHT).update("before").await.unwrap();
    cluster.kill_together(0..=LIGHT);
    let hasty = cluster.client(OBSERVER).with_timeout(Duration::from_secs(1));
    assert!(hasty.scan().await.is_err(), "an old view was given out with no quorum");
    until("the observer says so", async || !hasty.is_ready().await).await;
    cluster.start_all().await;
    assert_eq!(cluster.scan(OBSERVER).await[LIGHT], "before");
    assert!(cluster.client(LIGHT).update("after").await.unwrap().seq > before.seq);
    assert_eq!(cluster.scan(0).await[LIGHT], "after");
}

#[tokio::test]
async fn updates_past_the_rosters_limits_are_refused() {
    let cluster = running().await;
    let (light, long) = (cluster.client(LIGHT), "x".repeat(257));
    assert_eq!(refusal(cluster.client(OBSERVER).update("").await), (403, "no_slot".into()));
    assert_eq!(refusal(light.update(long.clone()).await), (413, "value_too_large".into()));
    cluster.update(LIGHT, &long[1..]).await;

    assert_says(cluster.operate("roster move 4 --address=host:1").unwrap_err(), "only dials out");
    cluster.operate("roster limit 4 --value-bytes=2048 --gap-ms=3600000").unwrap();
    assert_says(cluster.submit(LIGHT, "roster.toml").unwrap_err(), "ask a voter");
    cluster.submit_once_all_are_heard(0).await;
    // The site has had no reason to poll since the change.
    for _ in 0..3 {
        cluster.update(LIGHT, &long).await;
    }
    light.update("the last that it has saved up for").await.ok();
    assert_eq!(refusal(light.update("too soon").await), (429, "rate_limited".into()));
}

#[tokio::test]
async fn guests_are_admitted_rekeyed_and_retired_while_the_cluster_runs() {
    let mut cluster = running().await;
    cluster.update(5, "old key").await;
    let [added, heir, watcher] = [(); 3].map(|()| cluster.new_site().0);
    let admit = |kind, node| format!("roster admit --{kind} node-{node}/public.key");
    assert_says(cluster.operate(&admit("light", added)).unwrap(), "slot 6 is admitted");
    assert_says(cluster.operate(&admit("observer", added)).unwrap_err(), "in the roster before");
    assert_says(cluster.operate(&admit("observer", watcher)).unwrap(), "observer 16385");
    cluster.operate(&format!("roster rekey 5 --key=node-{heir}/public.key")).unwrap();
    cluster.operate("roster retire 16384").unwrap();

    cluster.copy("roster.toml", &format!("node-{added}/roster.toml"));
    cluster.start(added);
    let says = async |cluster: &Cluster, node, words| {
        let client = cluster.client(node);
        until(words, async || client.status().await.is_ok_and(|it| it.summary.contains(words)))
            .await;
    };
    says(&cluster, added, "is not in roster 0").await;
    cluster.submit_once_all_are_heard(0).await;
    cluster.start_with_roster(heir).await;
    cluster.start_with_roster(watcher).await;
    assert!(cluster.client(5).update("retired key").await.is_err());
    says(&cluster, OBSERVER, "its key is retired").await;
    assert_eq!(cluster.scan(watcher).await[5], "old key");
    assert_eq!(cluster.client(added).update("added").await.unwrap().slot, 6);
    assert_eq!(cluster.client(heir).update("new key").await.unwrap().slot, 5);
    assert_eq!(values(&choosing(&cluster, LIGHT, "6").scan().await.unwrap()), [(6, &b"added"[..])]);
    assert!(cluster.has_the_operators_file(LIGHT));
}

#[tokio::test]
async fn thousands_are_admitted_at_once_and_voters_come_and_go_after_them() {
    let mut cluster = running().await;
    let folder = cluster.dir.path().join("keys");
    std::fs::create_dir(&folder).unwrap();
    for site in 0..2000 {
        let keys = SecretKeys::from_seed(&stillframe_config::keys::random()).public();
        create_public(&folder.join(format!("site-{site}.key")), &keys).unwrap();
    }
    assert_says(
        cluster.operate("roster admit --light keys").unwrap(),
        "slot 16 is admitted: keys/site-10.key",
    );
    cluster.submit_once_all_are_heard(0).await;
    let voter = cluster.grow().await;
    assert_eq!(cluster.client(voter).update("voter").await.unwrap().slot, 2006);

    cluster.update(3, "as a voter").await;
    cluster.operate("roster demote 3").unwrap();
    until("it is in force", async || cluster.submit(0, "roster.toml").is_ok()).await;
    cluster.kill(3);
    cluster.start_with_roster(3).await;
    assert_eq!(cluster.scan(3).await[3], "as a voter");
    cluster.update(3, "as a light site").await;
    let view = cluster.scan(OBSERVER).await;
    assert_eq!([&view[3], &view[2006]], ["as a light site", "voter"]);
}

#[tokio::test]
async fn a_site_that_was_demoted_serves_with_a_new_key() {
    let mut cluster = running().await;
    cluster.grow().await;
    cluster.operate("roster demote 3").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.process(3).logs("has made this site a light site").await;
    cluster.kill(3);
    let heir = cluster.new_site().0;
    cluster.operate(&format!("roster rekey 3 --key=node-{heir}/public.key")).unwrap();
    cluster.submit_once_all_are_heard(0).await;
    cluster.start_with_roster(heir).await;
    assert_eq!(cluster.client(heir).update("new key").await.unwrap().slot, 3);
    assert_eq!(cluster.scan(heir).await[3], "new key");
}

#[tokio::test]
async fn a_second_process_on_a_light_sites_folder_is_refused() {
    let cluster = running().await;
    let listen = format!("--set=api.listen=127.0.0.1:{}", cluster.ports.api(7));
    let mut second = Process::spawn(cluster.command(LIGHT).arg(listen));
    assert!(!second.exit().await.success());
    assert_says(second.log(), "another process is using");
    cluster.update(LIGHT, "unharmed").await;
}

#[tokio::test]
async fn an_opening_needs_only_one_entry_of_a_light_sites_rate() {
    let cluster = running().await;
    cluster.operate("roster limit 4 --gap-ms=3600000").unwrap();
    cluster.submit_once_all_are_heard(0).await;
    let (light, mut seq) = (cluster.client(LIGHT), 0);
    // It has saved up for four.
    for _ in 0..3 {
        seq = light.update("first").await.unwrap().seq;
    }
    light.stamped(seq, 0).update("second").await.unwrap();
    assert_eq!(refusal(light.update("too soon").await), (429, "rate_limited".into()));
}

#[tokio::test]
async fn of_two_copies_of_a_light_site_that_write_one_stops() {
    let mut cluster = running().await;
    succeed(Command::new("cp").arg("-r").args([cluster.folder(LIGHT), cluster.folder(7)]));
    let listen = format!("--set=api.listen=127.0.0.1:{}", cluster.ports.api(7));
    let _copy = Process::spawn(cluster.command(7).arg(listen));
    cluster.ready(7).await;
    cluster.client(7).update("copy").await.unwrap();
    cluster.client(LIGHT).scan().await.ok();
    let mut original = cluster.nodes[LIGHT].take().unwrap();
    assert_eq!(original.exit().await.code(), Some(4));
    assert_says(original.log(), "another process is signing for slot 4");
}

#[tokio::test]
async fn bench_drives_each_kind_of_node_and_checks_their_history_together() {
    let cluster = running().await;
    cluster.update(LIGHT, "from before the run").await;
    let run = |line: String| {
        succeed(crate::common::program(cluster.dir.path()).args(line.split(' ')));
    };
    let load = "--warmup=0 --duration=3 --light-rate=2 --light-slots=1 --timeout-ms=60000";
    run(format!("bench --node=http://127.0.0.1:{} {load} --out=run", cluster.ports.api(0)));
    run("check run --json=report".into());
    let report = std::fs::read(cluster.dir.path().join("report")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let kinds = [&report, &report["groups"]["light"], &report["groups"]["observers"]];
    assert_eq!(kinds.map(|kind| kind["sites"].as_u64()), [4, 2, 1].map(Some));
    assert_eq!(kinds.map(|kind| kind["scan"]["max_ms"].is_number()), [true; 3]);
    assert_eq!(kinds.map(|kind| kind["acknowledgment"].is_object()), [true, true, false]);
}

#[tokio::test]
async fn bench_runs_homes_of_its_own_and_checks_their_history() {
    let cluster = running().await;
    let program = |line: &str| {
        let mut program = crate::common::program(cluster.dir.path());
        program.args(line.split(' '));
        program
    };
    succeed(&mut program("bench keys 30 --dir=homes"));
    let homes = "bench --homes=homes --roster=roster.toml --numbers=0-29 --timeout-ms=60000";
    let refusal = program(homes).output().unwrap().stderr;
    assert_says(String::from_utf8(refusal).unwrap(), "no light site for home 0");
    cluster.operate("roster admit --light homes/public").unwrap();
    cluster.operate(&format!("roster submit --node={}", cluster.url(0))).unwrap();
    // The second run begins from the values of the first.
    for _ in 0..2 {
        let load = "--warmup=0 --duration=2 --write-every=1 --scan-every=0.5 --then-scan=0.3";
        succeed(&mut program(&format!("{homes} {load} --json=report")));
        let report = std::fs::read(cluster.dir.path().join("report")).unwrap();
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
        let count = |figure: &str| report["groups"]["light"][figure]["count"].as_u64().unwrap_or(0);
        assert!(count("scan") >= 90 && count("acknowledgment") + count("update_then_scan") >= 30);
    }
    let view = choosing(&cluster, 0, "6-35").scan().await.unwrap();
    assert!(values(&view).iter().all(|(_, value)| value.len() == 256));
}

#[tokio::test]
async fn guests_follow_a_restart_that_loses_a_value_they_hold() {
    let mut cluster = running().await;
    cluster.update(LIGHT, "kept").await;
    cluster.scan(0).await;
    cluster.salvage(0, "old.json").unwrap();
    cluster.update(5, "lost").await;
    assert_eq!(cluster.scan(OBSERVER).await[5], "lost");
    (0..4).for_each(|node| cluster.lose_data(node));
    cluster.operate("roster restart old.json").unwrap();
    (0..4).for_each(|node| drop(cluster.begin(node, " old.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(cluster.scan(OBSERVER).await[LIGHT..], ["kept", ""]);
    cluster.update(5, "again").await;
}

fn saved_roster(cluster: &Cluster, node: usize) -> u32 {
    let path = cluster.dir.path().join(format!("node-{node}/roster.toml"));
    stillframe_config::read_roster(&path).map_or(0, |roster| roster.number())
}

#[tokio::test]
async fn a_roster_that_the_folder_refused_is_saved_later() {
    let cluster = running().await;
    let file = |node| cluster.dir.path().join(format!("node-{node}/roster.toml"));
    for node in [1, LIGHT] {
        std::fs::remove_file(file(node)).unwrap();
        std::fs::create_dir(file(node)).unwrap();
    }
    cluster.operate("roster set cutter_rounds=7").unwrap();
    cluster.operate(&format!("roster submit --node={}", cluster.url(0))).unwrap();
    for node in [1, LIGHT] {
        cluster.update(node, "under the next roster").await;
    }
    for node in [1, LIGHT] {
        std::fs::remove_dir(file(node)).unwrap();
        until("the roster is saved", async || saved_roster(&cluster, node) == 1).await;
    }
}

#[tokio::test]
async fn a_guest_finds_the_voters_at_addresses_that_its_file_does_not_prove() {
    let mut cluster = running().await;
    cluster.kill(OBSERVER);
    for node in 0..3 {
        let port = cluster.ports.peer(4 + node);
        cluster.operate(&format!("roster move {node} --address=127.0.0.1:{port}")).unwrap();
        // `submit` would wait for idle guests to follow.
        let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
        let (client, change) = (cluster.client(3), encode(&roster.changes()[node]));
        until("it is in force", async || client.submit_roster(change.clone()).await.is_ok()).await;
        cluster.kill(node);
        cluster.copy("node-3/roster.toml", "roster.toml");
        cluster.start_with_roster(node).await;
    }
    cluster.update(0, "moved").await;
    cluster.kill(3);
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    replace_roster(&cluster.folder(OBSERVER).join("roster.toml"), &roster, &Fate::default())
        .unwrap();
    cluster.start(OBSERVER);
    cluster.ready(OBSERVER).await;
    assert_eq!(cluster.scan(OBSERVER).await[0], "moved");
}
