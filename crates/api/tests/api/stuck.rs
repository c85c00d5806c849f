use std::sync::Arc;

use futures_util::future::join_all;
use stillframe_client::{Client, Format};

use crate::fixture::{Served, assert_shows, send};
use crate::snapshots::refilled;

#[tokio::test]
async fn clients_that_never_read_hold_few_views_and_hinder_nobody() {
    let mut node = Served::start(64).await;
    let client = node.client.clone();
    let (mut connections, mut views) = (Vec::new(), Vec::new());
    let mut snapshot = refilled(&node.genesis, 0);
    for _ in 0..200 {
        snapshot = refilled(&snapshot, 32 << 10);
        views.push(Arc::downgrade(&snapshot));
        connections.push(node.showing(&snapshot, send(node.address, "GET /v1/scan", b"")).await);
        assert_shows(&node.showing(&snapshot, client.scan()).await.unwrap(), &snapshot);
    }
    let held = views.iter().filter(|view| view.strong_count() > 0).count();
    assert!((2..=33).contains(&held), "{held} views of 2 MiB are held");
}

/// Answers a scan from each of `clients` at one instant, and checks that none is taken for stuck.
async fn burst(node: &mut Served, clients: &[Client], value_bytes: usize) {
    let snapshot = refilled(&node.genesis, value_bytes);
    let scans =
        clients.iter().map(async |client| assert_shows(&client.scan().await.unwrap(), &snapshot));
    tokio::join!(join_all(scans), async {
        let mut requests = Vec::new();
        for _ in clients {
            requests.push(node.next_scan().await);
        }
        requests.into_iter().for_each(|request| node.inbox.scanned(request, snapshot.clone()));
    });
}

#[tokio::test]
async fn a_thousand_large_answers_at_once_all_reach_one_client() {
    let mut node = Served::start(3).await;
    let clients = vec![node.client.clone().with_format(Format::Json); 1000];
    burst(&mut node, &clients, 65_536).await;
}
