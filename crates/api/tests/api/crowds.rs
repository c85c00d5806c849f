//! Many large answers at once, to clients that read them all.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use stillframe_api::Command;
use stillframe_client::bids::{Bid, Leg};
use stillframe_client::{Client, FloorKeeping, Format};
use stillframe_core::Snapshot;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::Edit;
use stillframe_core::roster::pools::Terms;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::fixture::{Served, assert_shows, send};
use crate::receipts::drive;
use crate::snapshots::{after, in_second_roster, random, refilled, roster};

const PATIENCE: Duration = Duration::from_secs(600);

/// Answers each of the next `count` scans with the view that `next` gives.
async fn show(node: &mut Served, count: usize, mut next: impl FnMut() -> Arc<Snapshot>) {
    let mut requests = Vec::new();
    while requests.len() < count {
        if let Some(Command::Scan { request } | Command::Choose { request, .. }) =
            node.inbox.recv().await
        {
            requests.push(request);
        }
    }
    requests.into_iter().for_each(|request| node.inbox.scanned(request, next()));
}

/// Whether the answer is a success, and comes whole.
async fn is_whole(mut stream: TcpStream) -> bool {
    let (mut head, mut rest) = ([0; 12], tokio::io::sink());
    stream.read_exact(&mut head).await.is_ok()
        && &head == b"HTTP/1.1 200"
        && tokio::io::copy(&mut stream, &mut rest).await.is_ok()
}

fn unshared(node: &Served) -> Client {
    let client = node.client.clone().with_timeout(PATIENCE);
    client.with_format(Format::Json).with_floors(FloorKeeping::Off)
}

#[tokio::test]
async fn four_hundred_connections_that_read_each_get_a_whole_view() {
    let mut node = Served::start(24).await;
    let view = refilled(&node.genesis, 65_536);
    let mut streams = Vec::new();
    for _ in 0..400 {
        streams.push(send(node.address, "GET /v1/scan?timeout_ms=600000", b"").await);
    }
    show(&mut node, streams.len(), || view.clone()).await;
    let answers = join_all(streams.into_iter().map(is_whole)).await;
    assert_eq!(answers.iter().filter(|it| !**it).count(), 0, "answers were cut short");
}

#[tokio::test]
async fn views_that_wait_are_charged_once_for_the_values_that_they_share() {
    let mut node = Served::start(32).await;
    let mut views = vec![refilled(&node.genesis, 65_536)];
    while views.len() < 60 {
        views.push(after(views.last().unwrap(), [(0, random(100))]));
    }
    let (clients, mut next) = (Vec::from_iter(views.iter().map(|_| unshared(&node))), views.iter());
    let scans = join_all(clients.iter().map(Client::scan));
    let (answers, ()) = tokio::join!(scans, show(&mut node, 60, || next.next().unwrap().clone()));
    for answer in answers.into_iter().map(Result::unwrap) {
        assert_shows(&answer, views.iter().find(|it| it.round() == answer.round).unwrap());
    }
}

#[tokio::test]
async fn scans_whose_views_do_not_fit_are_refused_and_keep_their_connection() {
    let mut node = Served::start(32).await;
    let (clients, mut view) =
        (Vec::from_iter((0..60).map(|_| unshared(&node))), refilled(&node.genesis, 0));
    let scans = join_all(clients.iter().map(Client::scan));
    let next = || {
        view = refilled(&view, 65_536);
        view.clone()
    };
    let (answers, ()) = tokio::join!(scans, show(&mut node, 60, next));
    assert!(answers.iter().any(Result::is_ok));
    for error in answers.into_iter().filter_map(Result::err) {
        assert!(error.to_string().contains("more than can be sent"), "{error}");
    }
}

async fn with_pool() -> (Served, Arc<Snapshot>) {
    let (node, first) = (Served::start(4).await, roster(4));
    let edits = vec![Terms::new("line", 1 << 40, 6).into(), Edit::Version(9)];
    let change = first.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    let pooled = Arc::new(first.follow(&[change]).unwrap());
    node.inbox.set_roster(pooled);
    let view = in_second_roster(&node.genesis);
    (node, view)
}

#[tokio::test]
async fn a_thousand_long_outlooks_at_once_all_reach_one_client() {
    let (mut node, view) = with_pool().await;
    let client = unshared(&node);
    let calls = join_all(
        (0..1000).map(|_| async { client.pool("line", 0, 4096).await.map(|it| it.free.len()) }),
    );
    let (answers, ()) = tokio::join!(calls, show(&mut node, 1000, || view.clone()));
    assert!(answers.into_iter().all(|it| it.unwrap() == 4096));
}

#[tokio::test]
async fn so_do_three_hundred_bids_that_are_short_in_every_period() {
    let (mut node, mut view) = with_pool().await;
    let client = unshared(&node);
    let bid = Bid::new("large", [Leg::new("line", 0, [7; 4096])]);
    let calls =
        join_all((0..300).map(|_| async { client.bid(&bid).await.map(|it| it.short.len()) }));
    let answers = tokio::select! { it = calls => it, never = drive(&mut node, &mut view) => never };
    assert!(answers.into_iter().all(|it| it.unwrap() == 4096));
}

#[tokio::test]
async fn a_client_whose_calls_have_long_waited_for_streams_refuses_only_hasty_new_ones() {
    let mut node = Served::start(4).await;
    let client = unshared(&node);
    let scan = |client: Client| tokio::spawn(async move { client.scan().await });
    let mut scans = Vec::from_iter((0..1100).map(|_| scan(unshared(&node))));
    let first = node.next_scan().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let hasty = client.clone().with_timeout(Duration::from_secs(2)).update("late").await;
    assert!(hasty.unwrap_err().to_string().contains("more calls under way"));
    scans.push(scan(client));
    let view = refilled(&node.genesis, 8);
    node.inbox.scanned(first, view.clone());
    assert!(node.serving(&view, join_all(scans)).await.into_iter().all(|it| it.unwrap().is_ok()));
}
