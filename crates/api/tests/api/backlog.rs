//! Calls that lie unread while the node gets no processor time. The server shares the test's thread, so a sleep stops it.

use std::iter::from_fn;
use std::thread::sleep;
use std::time::Duration;

use stillframe_api::Command;
use tokio::io::AsyncReadExt;

use crate::fixture::{Served, send};

#[tokio::test]
async fn a_call_that_lay_unread_for_all_its_time_is_refused_with_no_effect() {
    let mut node = Served::start(1).await;
    for route in ["PUT /v1/slot", "GET /v1/scan", "POST /v1/update-then-scan", "POST /v1/reserve"] {
        let mut stream = send(node.address, &format!("{route}?timeout_ms=400"), b"").await;
        sleep(Duration::from_millis(600));
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("overloaded"), "{answer}");
        assert!(node.inbox.try_recv().is_none());
    }
}

#[tokio::test]
async fn a_call_that_has_time_left_after_a_pause_is_served() {
    let mut node = Served::start(1).await;
    let mut stream = send(node.address, "GET /v1/scan?timeout_ms=60000", b"").await;
    sleep(Duration::from_millis(600));
    let (view, mut answer) = (node.genesis.clone().into(), String::new());
    node.showing(&view, stream.read_to_string(&mut answer)).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn a_call_whose_timeout_is_long_past_is_answered_without_asking_why() {
    let mut node = Served::start(1).await;
    let mut stream = send(node.address, "GET /v1/scan?timeout_ms=8000", b"").await;
    node.next_scan().await;
    sleep(Duration::from_millis(8600));
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 504") && answer.contains("too busy"), "{answer}");
    assert!(!from_fn(|| node.inbox.try_recv()).any(|it| matches!(it, Command::Status { .. })));
}
