//! A client is served from no round below one that it has seen.

use std::time::Duration;

use stillframe_client::{Client, Error, FloorKeeping};
use stillframe_core::roster::Edit;

use crate::fences::{drive, nth};
use crate::fixture::{Served, ask};
use crate::snapshots::{after, in_second_roster, second_roster};

const SHORT: Duration = Duration::from_secs(2);

/// The node's client, with the floors that `folder` has.
fn command(node: &Served, folder: &tempfile::TempDir) -> Client {
    node.client.clone().with_floors(FloorKeeping::EachRound(folder.path().into()))
}

#[track_caller]
fn assert_behind<T>(outcome: Result<T, Error>) {
    let error = outcome.err();
    let is_right =
        matches!(&error, Some(Error::Refused { status: 503, code, .. }) if code == "behind");
    assert!(is_right, "{error:?}");
}

#[tokio::test]
async fn every_kind_of_answer_raises_the_floor_and_a_node_below_it_stores_nothing() {
    let case = async |kind| {
        let mut node = Served::start(4).await;
        let folder = tempfile::tempdir().unwrap();
        let client = command(&node, &folder);
        let see = async {
            match kind {
                "scan" => client.scan().await.map(drop),
                "update" => client.update("saved").await.map(drop),
                "both" => client.update_then_scan("saved").await.map(drop),
                _ => client.watch(Duration::ZERO).await?.next().await.map(drop),
            }
        };
        drive(&mut node, &mut 9, see).await.0.unwrap();
        drop(client);

        let mut node = node.restarted().await;
        let client = command(&node, &folder).with_timeout(SHORT);
        let calls = async {
            tokio::join!(
                async { assert_behind(client.scan().await) },
                async { assert_behind(client.scan_encoded().await) },
                async { assert_behind(client.update("lost").await) },
                async { assert_behind(client.update_then_scan("lost").await) },
                async { assert_behind(client.watch(Duration::ZERO).await) },
            )
        };
        assert!(drive(&mut node, &mut 8, calls).await.1.is_empty());
    };
    futures_util::future::join_all(["scan", "update", "both", "watch"].map(case)).await;
}

#[tokio::test]
async fn an_update_waits_for_its_floor_and_holds_up_no_other_on_its_connection() {
    let mut node = Served::start(4).await;
    let folder = tempfile::tempdir().unwrap();
    let earlier = command(&node, &folder);
    drive(&mut node, &mut 9, earlier.scan()).await.0.unwrap();
    let mut node = node.restarted().await;
    let (plain, ahead) = (node.client.clone(), command(&node, &folder));

    let waiting = tokio::spawn(async move { ahead.update("begun first").await });
    let scan = node.next_scan().await;
    node.inbox.scanned(scan, nth(&node, 2));
    assert_eq!(drive(&mut node, &mut 2, plain.update("other")).await.1, ["other"]);
    let (ack, queued) = drive(&mut node, &mut 9, waiting).await;
    assert_eq!((ack.unwrap().unwrap().superseded, queued), (true, vec!["other".into()]));
}

#[tokio::test]
async fn a_watch_ends_if_its_node_catches_up_to_less_than_the_floor() {
    let node = Served::start(4).await;
    let head = format!("GET /v1/watch\nStillframe-Floor: {:032}.9", 0);
    let mut stream = crate::fixture::send(node.address, &head, b"").await;
    stream.readable().await.unwrap();
    node.inbox.advanced(nth(&node, 8));
    let mut answer = String::new();
    tokio::io::AsyncReadExt::read_to_string(&mut stream, &mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200") && !answer.contains("slots"), "{answer}");
}

#[tokio::test]
async fn a_floor_binds_only_its_own_request_and_cluster() {
    let mut node = Served::start(4).await;
    let (own, other) = (format!("{:032}.{}", 0, u64::MAX), format!("{:032}.{}", 1, u64::MAX));
    let cases = [
        (format!("{other}, {own}"), 503),
        (other.clone(), 200),
        ("9".into(), 400),
        (format!("{own}0"), 400),
        ([&*other; 9].join(","), 400),
    ];
    for (floors, expected) in cases {
        let head = format!("GET /v1/scan?timeout_ms=2000\nStillframe-Floor: {floors}");
        let call = ask(node.address, &head, b"");
        assert_eq!(drive(&mut node, &mut 3, call).await.0.0, expected, "{floors}");
    }
}

#[tokio::test]
async fn a_later_program_knows_the_roster_and_one_nodes_round_binds_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let program = |node: &Served| {
        node.client.clone().with_floors(FloorKeeping::EachRoster(folder.path().into()))
    };
    let (mut node, mut other) = (Served::start(5).await, Served::start(5).await);
    node.inbox.set_roster(second_roster(5, Edit::Retire(4)));
    let (first, far) = (program(&node), in_second_roster(&node.genesis));
    node.showing(&far, first.scan()).await.unwrap();
    drop(first);

    let mut node = node.restarted().await;
    let (later, elsewhere) = (program(&node).with_timeout(SHORT), program(&other));
    assert_behind(drive(&mut node, &mut 3, later.scan()).await.0);
    assert_eq!(drive(&mut other, &mut 3, elsewhere.scan()).await.0.unwrap().round, 3);
}

#[tokio::test]
async fn a_slot_that_has_gone_back_is_refused_in_a_later_round_too() {
    let mut node = Served::start(4).await;
    let client = node.client.clone().with_floors(FloorKeeping::InMemory);
    drive(&mut node, &mut 3, client.update("lost")).await.0.unwrap();
    let mut watch = node.watch(client.clone()).await;
    let others = |view: std::sync::Arc<_>, _| after(&view, [(1, "other".into())]);
    let restored = (0..9).fold(nth(&node, 1), others);

    let plain = client.clone().with_values_ahead(false);
    let mut refusals = vec![
        node.showing(&restored, client.scan()).await,
        node.showing(&restored, plain.scan()).await,
        node.showing(&restored, plain.scanner().scan()).await,
    ];
    node.inbox.advanced(others(restored, 0));
    refusals.push(loop {
        match watch.next().await {
            Ok(view) if view.round < 10 => {}
            other => break other,
        }
    });
    for refusal in refusals {
        assert!(refusal.unwrap_err().to_string().contains("has shown seq 4"));
    }
}

#[tokio::test]
async fn an_update_that_scans_other_slots_guards_its_own() {
    let mut node = Served::start(4).await;
    let client = node.client.clone().with_floors(FloorKeeping::InMemory);
    let choosy = client.clone().with_slots("1".parse().unwrap());
    drive(&mut node, &mut 3, choosy.update_then_scan("lost")).await.0.unwrap();
    let restored = (0..9).fold(nth(&node, 1), |view, _| after(&view, [(1, "other".into())]));
    let refusal = node.showing(&restored, client.scan()).await.unwrap_err();
    assert!(refusal.to_string().contains("has shown seq 4"));
}
