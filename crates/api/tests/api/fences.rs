//! Fences and stamps.

use std::sync::Arc;
use std::time::Duration;

use stillframe_client::{Ack, Client, Error};
use stillframe_core::Snapshot;

use crate::fixture::{Served, ask, healthy};
use crate::snapshots::{after, refilled};

/// A view in which the round and every seq are 9.
fn ninth(node: &Served) -> Arc<Snapshot> {
    (0..9).fold(Arc::new(node.genesis.clone()), |view, _| refilled(&view, 1))
}

async fn in_round_nine() -> Served {
    let node = Served::start(4).await;
    node.inbox.advanced(ninth(&node));
    node
}

/// Sends `value`, and expects the driver to be given `queued`.
async fn save(node: &mut Served, client: Client, value: &'static str, queued: &str) -> Ack {
    let saved = async {
        let (request, value) = node.next_update().await;
        assert_eq!(value, queued);
        node.inbox.updated(request, 9, false, ninth(node));
    };
    tokio::join!(client.update(value), saved).0.unwrap()
}

#[track_caller]
fn assert_fenced<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::Refused { status: 409, .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_fence_must_rise_and_binds_only_updates_that_carry_one() {
    let mut node = in_round_nine().await;
    let client = node.client.clone();
    for taken in [client.fenced(8), client.clone(), client.stamped(9, 0), client.fenced(9)] {
        save(&mut node, taken, "new", "new").await;
        assert_fenced(client.fenced(7).update("old").await);
        assert_fenced(client.fenced(8).update_then_scan("old").await);
    }
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_number_that_no_scan_has_shown_shuts_nothing_out() {
    let mut node = in_round_nine().await;
    let (client, view) = (node.client.clone(), ninth(&node));
    for number in [10, i64::MAX as u64] {
        assert_fenced(node.showing(&view, client.fenced(number).update("ahead")).await);
        assert_fenced(node.showing(&view, client.stamped(number, 0).update("ahead")).await);
    }
    save(&mut node, client.fenced(9), "fenced", "fenced").await;
    save(&mut node, client.stamped(8, u64::MAX), "last step", "last step").await;
    save(&mut node, client.stamped(9, 0), "next writer", "next writer").await;
}

#[tokio::test]
async fn a_node_that_has_just_started_scans_before_it_judges_a_stamp() {
    let mut node = Served::start(4).await;
    let (client, view) = (node.client.stamped(9, 500), ninth(&node));
    let hasty = client.clone().with_timeout(Duration::from_millis(500));
    let outcome = node.stalled(&healthy(), hasty.update("no quorum yet")).await;
    assert!(matches!(outcome, Err(Error::OutcomeUnknown(_))), "{outcome:?}");

    let mut node = Served::start(4).await;
    let client = node.client.stamped(9, 500);
    let driver = async {
        let request = node.next_scan().await;
        node.inbox.scanned(request, view.clone());
        let (request, _) = node.next_update().await;
        node.inbox.updated(request, 9, false, view.clone());
    };
    assert!(!tokio::join!(client.update("telemetry"), driver).0.unwrap().superseded);
}

#[tokio::test]
async fn an_overtaken_step_is_superseded_and_only_an_earlier_writer_is_refused() {
    let mut node = in_round_nine().await;
    let client = node.client.clone();
    assert!(!save(&mut node, client.stamped(8, 10), "new", "new").await.superseded);
    for step in [9, 10, 0] {
        assert!(save(&mut node, client.stamped(8, step), "old", "new").await.superseded);
    }
    save(&mut node, client.clone(), "unstamped", "unstamped").await;
    assert!(save(&mut node, client.stamped(8, 1), "old", "unstamped").await.superseded);

    assert!(!save(&mut node, client.stamped(9, 0), "next", "next").await.superseded);
    assert_fenced(client.stamped(8, 11).update("old").await);
    assert_fenced(client.stamped(8, 12).scanner().update_then_scan("old").await);
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_malformed_stamp_is_refused_by_name() {
    let node = Served::start(4).await;
    for stamp in ["", "7", "7.", "-7.1", "7.1.1", "7.99999999999999999999"] {
        let (status, body) = ask(node.address, &format!("PUT /v1/slot?stamp={stamp}"), b"").await;
        assert_eq!(status, 400);
        assert!(body["message"].as_str().unwrap().contains("WRITER.STEP"), "{body}");
    }
}

#[tokio::test]
async fn an_update_is_not_superseded_by_its_own_value_saved_for_an_overtaken_step() {
    for shown in ["new", "newer still"] {
        let mut node = in_round_nine().await;
        let (later, earlier) = (node.client.stamped(9, 2), node.client.stamped(9, 1));
        let new = tokio::spawn(async move { later.update("new").await });
        let (first, _) = node.next_update().await;
        let old = tokio::spawn(async move { earlier.update("old").await });
        let (second, _) = node.next_update().await;
        let view = after(&ninth(&node), [(0, shown.into())]);
        node.inbox.updated(first, 10, true, view.clone());
        node.inbox.updated(second, 10, shown != "new", view);
        assert_eq!(new.await.unwrap().unwrap().superseded, shown != "new");
        assert!(old.await.unwrap().unwrap().superseded);
    }
}
