//! The Rust client's scans that overlap share answers.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use stillframe_api::Command;
use stillframe_client::{Client, Error, FloorKeeping, Format, View};
use stillframe_core::lattice::Part;
use stillframe_core::{RequestId, Snapshot};
use tokio::task::JoinHandle;

use crate::fixture::{Served, assert_shows};
use crate::snapshots::refilled;

type Scan = JoinHandle<Result<View, Error>>;

/// Returns once the call waits, or is at the node.
async fn begin(client: &Client) -> Scan {
    let own = client.clone();
    let scan = tokio::spawn(async move { own.scan().await });
    client.metrics().await.unwrap();
    scan
}

/// Two scans that are at the node.
async fn fill(node: &mut Served, client: &Client) -> [(Scan, RequestId); 2] {
    [(begin(client).await, node.next_scan().await), (begin(client).await, node.next_scan().await)]
}

#[tokio::test]
async fn scans_share_only_a_view_that_was_asked_for_after_them() {
    for format in [Format::Cbor, Format::Json] {
        let mut node = Served::start(4).await;
        let (client, mut view) =
            (node.client.clone().with_format(format), refilled(&node.genesis, 20_000));
        node.inbox.advanced(view.clone());
        let [(first, request), (second, stuck)] = fill(&mut node, &client).await;
        let (mut scans, mut request) = (vec![first], request);
        for _ in 0..3 {
            let mut later = Vec::new();
            for _ in 0..20 {
                later.push(begin(&client).await);
            }
            assert!(node.inbox.try_recv().is_none());
            node.inbox.scanned(request, view.clone());
            for scan in std::mem::replace(&mut scans, later) {
                assert_shows(&scan.await.unwrap().unwrap(), &view);
            }
            (request, view) = (node.next_scan().await, refilled(&view, 20_000));
        }
        // It began before those that wait, so its view is not theirs.
        node.inbox.scanned(stuck, node.genesis.clone().into());
        assert_eq!(second.await.unwrap().unwrap().round, 0);
        node.inbox.scanned(request, view.clone());
        for scan in scans {
            assert_shows(&scan.await.unwrap().unwrap(), &view);
        }
        assert!(node.inbox.try_recv().is_none());
    }
}

#[tokio::test]
async fn a_scan_that_waits_has_its_own_timeout_and_outlives_a_later_one_that_is_dropped() {
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.clone(), refilled(&node.genesis, 1));
    let [(_, request), _stuck] = fill(&mut node, &client).await;
    let (patient, dropped) = (begin(&client).await, begin(&client).await);
    let hasty = client.clone().with_timeout(Duration::from_millis(50));
    assert!(matches!(hasty.scan().await, Err(Error::TimedOut(_))));
    node.inbox.scanned(request, node.genesis.clone().into());
    node.next_scan().await;
    dropped.abort();
    loop {
        if let Some(Command::Scan { request }) = node.inbox.recv().await {
            break node.inbox.scanned(request, view.clone());
        }
    }
    assert_shows(&patient.await.unwrap().unwrap(), &view);
}

#[tokio::test]
async fn scans_that_nobody_polls_hold_up_no_other() {
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.clone(), refilled(&node.genesis, 1));
    let (mut first, mut second) = (pin!(client.scan()), pin!(client.scan()));
    assert!(first.as_mut().now_or_never().or(second.as_mut().now_or_never()).is_none());
    assert_shows(&node.serving(&view, client.scan()).await.unwrap(), &view);
}

#[tokio::test]
async fn scans_that_differ_in_what_they_may_show_share_nothing() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let _stuck = fill(&mut node, &client).await;
    for other in [
        client.clone().with_proofs(true),
        client.clone().with_earlier_values(true),
        client.clone().with_slots("1".parse().unwrap()),
        client.clone().with_floors(FloorKeeping::InMemory),
        client.clone().with_token("another").unwrap(),
    ] {
        node.showing(&refilled(&node.genesis, 1), other.scan()).await.unwrap();
    }
}

#[tokio::test]
async fn no_scan_shares_a_view_below_its_floor() {
    let mut node = Served::start(4).await;
    let client = node.client.clone().with_floors(FloorKeeping::InMemory);
    let old = refilled(&node.genesis, 1);
    node.showing(&refilled(&old, 1), client.scan()).await.unwrap();
    let client = client.with_timeout(Duration::from_secs(1));
    let scans = futures_util::future::join_all((0..10).map(|_| client.scan()));
    assert!(node.serving(&old, scans).await.iter().all(Result::is_err));
}

#[tokio::test]
async fn a_scan_that_was_never_sent_says_why_another_failed_meanwhile() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let [(first, request), _stuck] = fill(&mut node, &client).await;
    let unsent = begin(&client.clone().with_timeout(Duration::from_secs(10))).await;
    let _newest = begin(&client).await;
    let part = Part { slots: Default::default(), path: Default::default() };
    node.inbox
        .scanned(request, Snapshot { part: Some(part.into()), ..node.genesis.clone() }.into());
    for scan in [first, unsent] {
        assert!(matches!(scan.await.unwrap(), Err(Error::Refused { status: 503, .. })));
    }
}
