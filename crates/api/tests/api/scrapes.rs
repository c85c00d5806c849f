use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};

use futures_util::future::join_all;
use stillframe_api::{Settings, channel, serve};
use stillframe_client::Client;
use tokio::net::TcpListener;

use crate::snapshots::roster;

/// Client and server share a thread here, so a busy machine does not spread the requests out.
#[tokio::test]
async fn requests_for_metrics_that_come_together_share_a_fresh_text() {
    let made = AtomicU32::new(0);
    let count = move || made.fetch_add(1, Ordering::Relaxed).to_string();
    let (handle, _inbox) = channel(0, roster(4), count);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(serve(listener, handle, Settings::default()));

    let scrape = async || client.metrics().await.unwrap().parse::<u32>().unwrap();
    let before = scrape().await;
    let texts = BTreeSet::from_iter(join_all((0..100).map(|_| scrape())).await);
    let after = scrape().await;
    assert!(texts.len() <= 20, "{} texts were made", texts.len());
    assert!(texts.iter().all(|text| before < *text && *text < after), "one is stale");
}
