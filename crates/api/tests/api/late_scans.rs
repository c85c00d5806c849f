//! A late scan costs no more than a prompt one, whichever client sends it.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Empty;
use hyper::Request;
use hyper::client::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};
use stillframe_core::Snapshot;
use tokio::net::TcpStream;

use crate::ahead::{END_BYTES, Metered, VALUE_BYTES, VIEW_BYTES, batch_of, with_a_view};
use crate::fixture::{Served, assert_shows};
use crate::snapshots::{after, random, refilled};

/// Has the node go through so many rounds in which every value changes, and returns the last view.
async fn rounds(node: &Served, metered: &Metered, from: &Snapshot, count: usize) -> Arc<Snapshot> {
    let mut view = Arc::new(from.clone());
    for _ in 0..count {
        view = refilled(&view, VALUE_BYTES);
        node.inbox.expect(batch_of(&view));
        metered.settle().await;
        node.inbox.advanced(view.clone());
    }
    metered.settle().await;
    view
}

#[tokio::test]
async fn a_scan_that_rounds_pass_by_is_sent_none_of_their_values_but_the_first() {
    let (mut node, metered, first) = with_a_view().await;
    let (scan, request) = (metered.begin_scan(), node.next_scan().await);
    metered.receive(1).await;
    let last = rounds(&node, &metered, &first, 5).await;
    node.inbox.scanned(request, last.clone());
    assert_shows(&scan.await.unwrap(), &last);
    assert!(metered.take() < 2 * VIEW_BYTES + 5 * END_BYTES);
}

#[tokio::test]
async fn scans_that_pile_up_are_sent_no_guesses() {
    const SCANS: usize = 6;
    let (mut node, metered, first) = with_a_view().await;
    node.showing(&first, metered.client.scan()).await.unwrap();
    metered.take();
    let mut open = Vec::new();
    for _ in 0..SCANS {
        open.push((metered.begin_scan(), node.next_scan().await));
    }
    node.inbox.expect(batch_of(&refilled(&first, VALUE_BYTES)));
    metered.settle().await;
    for (scan, request) in open {
        node.inbox.scanned(request, first.clone());
        assert_shows(&scan.await.unwrap(), &first);
    }
    assert!(metered.take() < SCANS * END_BYTES);
}

#[tokio::test]
async fn a_scan_that_many_later_ones_overtake_is_sent_only_what_has_changed() {
    let (mut node, metered, mut view) = with_a_view().await;
    node.showing(&view, metered.client.scan()).await.unwrap();
    let mut late = Vec::new();
    for _ in 0..10 {
        late.push((metered.begin_scan(), node.next_scan().await));
    }
    // These make more tokens than the node keeps.
    let mut prompt = Vec::new();
    for _ in 0..300 {
        prompt.push((metered.begin_scan(), node.next_scan().await));
    }
    for (scan, request) in prompt {
        node.inbox.scanned(request, view.clone());
        scan.await.unwrap();
    }
    for _ in 0..2 {
        view = after(&view, [(0, random(VALUE_BYTES))]);
        node.showing(&view, metered.client.scan()).await.unwrap();
    }
    metered.take();
    for (scan, request) in late {
        node.inbox.scanned(request, view.clone());
        assert_shows(&scan.await.unwrap(), &view);
    }
    assert!(metered.take() < 10 * (VALUE_BYTES + END_BYTES));
}

#[tokio::test]
async fn a_scan_that_its_connection_has_no_room_for_is_refused() {
    let (mut node, _, view) = with_a_view().await;
    let stream = TokioIo::new(TcpStream::connect(node.address).await.unwrap());
    let mut builder = Builder::new(TokioExecutor::new());
    builder.initial_stream_window_size(1024);
    let (sender, connection) = builder.handshake(stream).await.unwrap();
    tokio::spawn(connection);
    let address = node.address;
    let get = |query: &str| {
        let request = Request::get(format!("http://{address}/v1/scan?{query}"));
        sender.clone().send_request(request.body(Empty::<Bytes>::new()).unwrap())
    };
    let unread = futures_util::future::join_all((0..32).map(|_| get("timeout_ms=600000")));
    let unread = node.serving(&view, unread).await;
    assert!(unread.iter().all(|it| it.as_ref().unwrap().status() == 200));
    assert_eq!(node.showing(&view, get("timeout_ms=6000")).await.unwrap().status(), 503);
    // A small view needs no room, and a caller that has gone frees its own.
    assert_eq!(node.showing(&view, get("slots=0")).await.unwrap().status(), 200);
    drop(unread);
    assert_eq!(node.showing(&view, get("timeout_ms=60000")).await.unwrap().status(), 200);
}
