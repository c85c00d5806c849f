//! Views that a scan returns ahead of their certificates (R18).

use std::sync::Arc;
use std::time::Duration;

use stillframe_core::Snapshot;
use stillframe_core::crypto::MultiSignature;
use tokio::time::timeout;

use crate::fixture::{Served, assert_shows};
use crate::snapshots::refilled;

const A_WHILE: Duration = Duration::from_millis(200);

/// A node in round 1, and the view of round 2, without its votes and with them.
async fn between_rounds() -> (Served, Arc<Snapshot>, Arc<Snapshot>) {
    let node = Served::start(4).await;
    let first = refilled(&node.genesis, 1);
    node.inbox.advanced(first.clone());
    node.inbox.rejoined(first.round());
    let certified = refilled(&first, 1);
    let mut confirmed = Snapshot::clone(&certified);
    confirmed.certificate.votes = MultiSignature::none();
    (node, confirmed.into(), certified)
}

#[tokio::test]
async fn a_later_watch_does_not_go_back() {
    let (mut node, confirmed, certified) = between_rounds().await;
    let client = node.client.clone();
    assert_shows(&node.showing(&confirmed, client.scan()).await.unwrap(), &confirmed);
    let mut watch = node.watch(client.clone()).await;
    assert!(timeout(A_WHILE, watch.next()).await.is_err());
    node.inbox.advanced(certified.clone());
    assert_shows(&watch.next().await.unwrap(), &certified);
}

#[tokio::test]
async fn a_proof_waits_for_a_certificate_that_is_as_high() {
    let (mut node, confirmed, certified) = between_rounds().await;
    let client = node.client.clone().with_proofs(true);
    let mut scan = tokio::spawn(async move { client.scan().await });
    node.showing(&confirmed, async {}).await;
    assert!(timeout(A_WHILE, &mut scan).await.is_err());
    let next = refilled(&certified, 1);
    node.inbox.advanced(next.clone());
    assert_shows(&scan.await.unwrap().unwrap(), &next);
}

/// Otherwise it could be saved in that very round, and the client's next fence would be refused.
#[tokio::test]
async fn a_fenced_update_waits_until_its_fences_round_has_ended() {
    let (mut node, confirmed, certified) = between_rounds().await;
    let client = node.client.fenced(confirmed.round());
    let update = tokio::spawn(async move { client.update("new").await });
    node.showing(&confirmed, async {}).await;
    assert!(timeout(A_WHILE, node.inbox.recv()).await.is_err());
    node.inbox.advanced(certified.clone());
    let (request, _) = node.next_update().await;
    node.inbox.updated(request, 3, false, refilled(&certified, 1));
    assert_eq!(update.await.unwrap().unwrap().seq, 3);
}
