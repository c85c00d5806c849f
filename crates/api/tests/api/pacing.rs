//! What must not come too often.

use std::time::{Duration, Instant};

use stillframe_api::{Command, Purpose};
use stillframe_client::TotalQuery;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::{Served, ask, healthy, send};
use crate::reservations::beside_a_light_site;
use crate::snapshots::{after, in_second_roster};

const INTERVAL: Duration = Duration::from_millis(300);
const LONG_INTERVAL: Duration = Duration::from_secs(4);

/// Takes three totals, of which the second is slow. Returns the time from its view to the third.
async fn gap_after_a_slow_total(node: &mut Served, mut next: impl AsyncFnMut()) -> Duration {
    let first = after(&node.genesis, []);
    let (second, third) = (after(&first, []), after(&after(&first, []), []));
    node.inbox.advanced(third.clone());
    node.showing(&first, next()).await;
    let slowly = async {
        let request = node.next_scan().await;
        tokio::time::sleep(2 * INTERVAL).await;
        node.inbox.scanned(request, second);
        Instant::now()
    };
    let ((), shown_at) = tokio::join!(next(), slowly);
    node.showing(&third, next()).await;
    shown_at.elapsed()
}

#[tokio::test]
async fn a_watch_of_a_total_keeps_its_interval_after_a_slow_one() {
    let mut node = Served::start(4).await;
    let head =
        format!("GET /v1/total/watch?field=&timeout_ms=60000&interval_ms={}", INTERVAL.as_millis());
    let mut lines = BufReader::new(send(node.address, &head, b"").await).lines();
    let next = async || while !lines.next_line().await.unwrap().unwrap().starts_with('{') {};
    assert!(gap_after_a_slow_total(&mut node, next).await >= INTERVAL);
}

#[tokio::test]
async fn so_does_a_clients() {
    let mut node = Served::start(4).await;
    let mut watch = node.client.watch_total(&TotalQuery::new(""), INTERVAL);
    let next = async || drop(watch.next().await.unwrap());
    assert!(gap_after_a_slow_total(&mut node, next).await >= INTERVAL);
}

/// Takes two totals of one view, and lets just over 5 s pass. Returns how much more the second needed.
async fn wait_past_five_seconds(node: &mut Served, mut next: impl AsyncFnMut()) -> Duration {
    let view = after(&node.genesis, []);
    node.inbox.advanced(view.clone());
    node.showing(&view, next()).await;
    // A paused clock moves by itself only once no blocking task runs.
    let (_hold, held) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || held.recv_timeout(Duration::from_secs(60)));
    tokio::time::pause();
    tokio::time::advance(LONG_INTERVAL + Duration::from_millis(10)).await;
    let clock = async {
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::Instant::now()
    };
    tokio::join!(biased; node.serving(&view, next()), clock).1.elapsed()
}

#[tokio::test]
async fn an_idle_watch_of_a_total_counts_its_interval_as_silence() {
    let mut node = Served::start(4).await;
    let interval = LONG_INTERVAL.as_millis();
    let head = format!("GET /v1/total/watch?field=&timeout_ms=60000&interval_ms={interval}");
    let mut lines = BufReader::new(send(node.address, &head, b"").await).lines();
    let next = async || while !lines.next_line().await.unwrap().unwrap().starts_with('{') {};
    assert_eq!(wait_past_five_seconds(&mut node, next).await, Duration::ZERO);
}

#[tokio::test]
async fn so_does_an_idle_clients() {
    let mut node = Served::start(4).await;
    let mut watch = node.client.watch_total(&TotalQuery::new(""), LONG_INTERVAL);
    let next = async || drop(watch.next().await.unwrap());
    assert_eq!(wait_past_five_seconds(&mut node, next).await, Duration::ZERO);
}

#[tokio::test]
async fn a_clients_watch_of_a_total_that_is_cancelled_often_still_ends_a_silence() {
    let mut node = Served::start(4).await;
    let view = after(&node.genesis, []);
    node.inbox.advanced(view.clone());
    let mut watch = node.client.watch_total(&TotalQuery::new(""), Duration::ZERO);
    node.serving(&view, watch.next()).await.unwrap();
    let is_given = async {
        for _ in 0..60 {
            if tokio::time::timeout(Duration::from_secs(1), watch.next()).await.is_ok() {
                return true;
            }
        }
        false
    };
    assert!(node.serving(&view, is_given).await);
}

#[tokio::test]
async fn a_light_site_polls_for_few_of_the_updates_that_it_refuses_and_tells_its_limits() {
    const UPDATES: usize = 100;
    let mut site = beside_a_light_site(4).await;
    let (view, address, mut polls) = (in_second_roster(&site.genesis), site.address, 0);
    site.inbox.set_pause(Duration::from_secs(3600));
    let calls = async {
        for _ in 0..UPDATES {
            assert_eq!(ask(address, "PUT /v1/slot", b"early").await.0, 429);
        }
    };
    let driver = async {
        loop {
            if let Some(Command::Choose { request, purpose: Purpose::Scan, .. }) =
                site.inbox.recv().await
            {
                polls += 1;
                site.inbox.scanned(request, view.clone());
            }
        }
    };
    tokio::select! { () = calls => {}, never = driver => never };
    assert!((1..UPDATES / 3).contains(&polls), "{polls}");

    let client = site.client.clone();
    let status = site.stalled(&healthy(), client.status()).await.unwrap();
    assert_eq!(status.value_bytes_max, Some(256));
    assert!((3_000_000..=3_600_000).contains(&status.writes_again_in_ms.unwrap()));
}
