//! The Rust client's scans that overlap share answers. The client's own tests have the timing.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use stillframe_api::Command;
use stillframe_client::{Client, FloorKeeping, Format};
use stillframe_core::Snapshot;

use crate::fixture::{Served, assert_shows};
use crate::snapshots::refilled;

const VALUE_BYTES: usize = 20_000;

/// A node whose client knows that its views are large.
async fn with_a_large_view(client: impl Fn(Client) -> Client) -> (Served, Client, Arc<Snapshot>) {
    let mut node = Served::start(4).await;
    let (client, view) = (client(node.client.clone()), refilled(&node.genesis, VALUE_BYTES));
    node.inbox.advanced(view.clone());
    node.showing(&view, client.scan()).await.unwrap();
    (node, client, view)
}

#[tokio::test]
async fn scans_share_only_a_view_that_was_asked_for_after_them() {
    const SCANS: usize = 100;
    for format in [Format::Cbor, Format::Json] {
        let (mut node, client, old) = with_a_large_view(|it| it.with_format(format)).await;
        let (scanner, new) = (client.scanner(), refilled(&old, VALUE_BYTES));
        let begin = || {
            let scanner = scanner.clone();
            tokio::spawn(async move { scanner.scan().await.unwrap() })
        };
        let early = [(begin(), node.next_scan().await), (begin(), node.next_scan().await)];
        let (later, mut sent) = (join_all((0..SCANS).map(|_| begin())), 0);
        client.metrics().await.unwrap();
        for (scan, request) in early {
            node.inbox.scanned(request, old.clone());
            assert_shows(&scan.await.unwrap(), &old);
        }
        let driver = async {
            loop {
                if let Some(Command::Scan { request }) = node.inbox.recv().await {
                    sent += 1;
                    node.inbox.scanned(request, new.clone());
                }
            }
        };
        let views = tokio::select! { it = later => it, never = driver => never };
        views.into_iter().for_each(|view| assert_shows(&view.unwrap(), &new));
        assert!(sent < SCANS / 2, "{sent}");
    }
}

#[tokio::test]
async fn scans_that_nobody_polls_hold_up_no_other() {
    let (mut node, client, view) = with_a_large_view(|it| it).await;
    let (mut first, mut second) = (pin!(client.scan()), pin!(client.scan()));
    assert!(first.as_mut().now_or_never().or(second.as_mut().now_or_never()).is_none());
    assert_shows(&node.serving(&view, client.scan()).await.unwrap(), &view);
}

#[tokio::test]
async fn a_scan_shares_no_view_of_another_kind() {
    let (mut node, client, view) = with_a_large_view(|it| it).await;
    let kinds = [
        client.clone().with_proofs(true),
        client.clone().with_slots("1-3".parse().unwrap()),
        client,
    ];
    for _ in 0..2 {
        let scans = join_all(kinds.iter().cycle().take(30).map(Client::scan));
        for (number, view) in node.serving(&view, scans).await.into_iter().enumerate() {
            let (view, kind) = (view.unwrap(), number % 3);
            assert_eq!((view.proof.is_some(), view.chosen.is_some()), (kind == 0, kind == 1));
        }
    }
}

#[tokio::test]
async fn no_scan_shares_a_view_below_its_floor() {
    let (mut node, forgetful, old) = with_a_large_view(|it| it).await;
    let client = forgetful.clone().with_floors(FloorKeeping::InMemory);
    node.showing(&refilled(&old, VALUE_BYTES), client.scan()).await.unwrap();
    let client = client.with_timeout(Duration::from_secs(1));
    let scans = join_all([&client; 10].into_iter().chain([&forgetful]).map(Client::scan));
    let mut outcomes = node.serving(&old, scans).await;
    assert!(outcomes.pop().unwrap().is_ok() && outcomes.iter().all(Result::is_err));
}
