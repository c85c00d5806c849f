use std::sync::Arc;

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
