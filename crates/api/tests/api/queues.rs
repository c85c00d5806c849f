//! What waits for what inside the Rust client.

use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::join_all;
use stillframe_client::{Client, Error};

use crate::fences::drive;
use crate::fixture::Served;

#[tokio::test]
async fn calls_that_nobody_polls_hold_up_no_other() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let (mut dialling, mut queued) = (pin!(client.scan()), pin!(client.scan()));
    assert!((&mut dialling).now_or_never().is_none() && (&mut queued).now_or_never().is_none());
    let calls = async {
        [client.update("a").await.map(drop), queued.await.map(drop), dialling.await.map(drop)]
    };
    drive(&mut node, &mut 1, calls).await.0.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn a_backlog_yields_to_the_newest_value_that_can_be_saved() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let values = (0..=50).map(|at| vec![at; if at == 50 { 70_000 } else { 60_000 }]);
    let calls = join_all(values.map(|it| client.update(it)));
    let (mut acks, saved) = drive(&mut node, &mut 1, calls).await;
    assert!(matches!(acks.pop(), Some(Err(Error::Refused { status: 413, .. }))));
    let acks = Vec::from_iter(acks.into_iter().map(Result::unwrap));
    assert!(saved.len() < 50 && saved.last().unwrap()[0] == 49, "{}", saved.len());
    assert!(acks.is_sorted_by_key(|ack| ack.seq));
    for (at, ack) in (0..).zip(acks) {
        assert_eq!(ack.superseded, saved[ack.seq as usize - 2][0] != at);
    }
}

#[tokio::test]
async fn a_value_that_is_too_large_for_a_proxy_is_refused() {
    let service = hyper::service::service_fn(async |request: hyper::Request<_>| {
        let (status, body) = match request.uri().path() {
            "/site/v1/ticket" => (200, r#"{"ticket": "ab.1"}"#),
            "/site/v1/slot" => (413, "<html>"),
            _ => (404, ""),
        };
        hyper::Response::builder().status(status).body(String::from(body))
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}/site/", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(async move {
        let stream = hyper_util::rt::TokioIo::new(listener.accept().await.unwrap().0);
        let server = hyper::server::conn::http2::Builder::new(hyper_util::rt::TokioExecutor::new());
        server.serve_connection(stream, service).await
    });
    let outcome = client.with_timeout(std::time::Duration::from_secs(60)).update("long").await;
    assert!(matches!(outcome, Err(Error::Refused { status: 413, .. })), "{outcome:?}");
}

#[tokio::test]
async fn of_a_crowd_of_small_updates_only_the_first_and_the_newest_are_sent() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let calls = join_all((0..1000_u16).map(|it| client.update(it.to_be_bytes().to_vec())));
    let (acks, saved) = drive(&mut node, &mut 1, calls).await;
    let acks = Vec::from_iter(acks.into_iter().map(Result::unwrap));
    assert!(saved.len() < 600, "{} were sent", saved.len());
    assert!(acks.is_sorted_by_key(|ack| ack.seq) && !acks[999].superseded);
    for (at, ack) in (0_u16..).zip(acks) {
        let shown = u16::from_be_bytes(saved[ack.seq as usize - 2][..].try_into().unwrap());
        assert!(shown >= at && ack.superseded == (shown > at));
    }
}
