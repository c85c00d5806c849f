//! Bytes that the system saves again are no news.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::Value;
use stillframe_api::Command;
use stillframe_core::Snapshot;
use stillframe_core::lattice::{Body, Draft};

use crate::fixture::{Served, ask};
use crate::snapshots::after;
use crate::tickets::ticket;

/// A node that saves each update as it is given, and whose slot has had "7" since before it started.
struct Site {
    node: Served,
    view: Arc<Snapshot>,
}

impl Site {
    async fn start() -> Self {
        let node = Served::start(4).await;
        let view = after(&node.genesis, [(0, "7".into())]);
        node.inbox.advanced(view.clone());
        node.inbox.rejoined(view.round());
        Self { node, view }
    }

    async fn ask(&mut self, head: &str, value: &str) -> Value {
        let Self { node: Served { inbox, address, .. }, view } = self;
        let driver = async {
            loop {
                match inbox.recv().await.unwrap() {
                    Command::Scan { request } => inbox.scanned(request, view.clone()),
                    Command::Update { request, value } => {
                        *view = after(view, [(0, value)]);
                        inbox.updated(request, view.round(), false, view.clone());
                    }
                    _ => {}
                }
            }
        };
        let call = ask(*address, head, value.as_bytes());
        let (status, answer) = tokio::select! { it = call => it, never = driver => never };
        assert_eq!(status, 200, "{answer}");
        answer
    }

    /// The total of the values that were written in the last hour.
    async fn recent(&mut self) -> Value {
        self.ask("GET /v1/total?field=&max_age_ms=3600000", "").await["total"].take()
    }

    async fn open(&mut self, keys: &str, value: &str) {
        let seq = self.ask("GET /v1/scan", "").await["slots"][0]["seq"].take();
        self.ask(&format!("PUT /v1/slot?stamp={seq}.0{keys}"), value).await;
    }
}

#[tokio::test]
async fn an_opening_that_keeps_the_value_does_not_renew_it() {
    let mut site = Site::start().await;
    // The first total, too, goes by what other clients' scans have shown.
    for _ in 0..3 {
        site.open("&keep=true", "7").await;
        assert_eq!(site.recent().await, 0);
    }
    site.ask("PUT /v1/slot", "7").await;
    assert_eq!(site.recent().await, 7);
}

#[tokio::test]
async fn an_opening_that_writes_is_news_though_it_is_saved_twice() {
    for (keys, value) in [("", "7"), ("&keep=true", "8")] {
        let mut site = Site::start().await;
        assert_eq!(site.recent().await, 0);
        site.open(keys, value).await;
        assert_eq!(site.recent().await.to_string(), value);
    }
}

#[tokio::test]
async fn a_late_update_does_not_renew_the_value_that_supersedes_it() {
    let mut site = Site::start().await;
    let late = ticket(&site.node).await;
    site.ask("PUT /v1/slot", "7").await;
    assert!(!Body::is_repeat(site.view.body(0)));
    let answer = site.ask(&format!("PUT /v1/slot?ticket={late}"), "6").await;
    assert_eq!((&answer["superseded"], site.view.value(0)), (&true.into(), Some(&b"7"[..])));

    let mut other = Site::start().await;
    assert_eq!(other.recent().await, 0);
    other.view = after(&other.view, [(0, site.view.body(0).clone())]);
    assert_eq!(other.recent().await, 0);
}

#[tokio::test]
async fn a_reader_that_sees_only_repeats_learns_of_the_writes_between_them() {
    let (mut site, mut other) = (Site::start().await, Site::start().await);
    assert_eq!(other.recent().await, 0);
    let mut late = Vec::new();
    for (writes, recent) in [(true, 0), (false, 0), (true, 7)] {
        if writes {
            late = [ticket(&site.node).await, ticket(&site.node).await].into();
            site.ask("PUT /v1/slot", "7").await;
        }
        site.ask(&format!("PUT /v1/slot?ticket={}", late.pop().unwrap()), "6").await;
        assert!(Body::is_repeat(site.view.body(0)));
        other.view = after(&other.view, [(0, site.view.body(0).clone())]);
        assert_eq!(other.recent().await, recent);
    }
    // Another process keeps the value, and knows of no write.
    let mut third = Site::start().await;
    for body in
        [site.view.body(0).clone(), Body::repeating_value(b"7", 0), site.view.body(0).clone()]
    {
        assert_eq!(third.recent().await, 0);
        third.view = after(&third.view, [(0, body)]);
    }
    assert_eq!(third.recent().await, 0);
}

#[test]
fn a_repeat_stays_one_beside_a_sites_claims() {
    for (update, is_repeat) in [(Body::repeating_value(b"7", 0), true), (Bytes::from("7"), false)] {
        let mut draft = Draft::default();
        draft.take(update);
        let claims = Body { claims: b"claims", ..Body::default() };
        for body in [draft.with(Body::default()), draft.with(claims), draft.with_pointer()] {
            assert_eq!(
                (Body::is_repeat(&body), Body::of(&body).value),
                (is_repeat, Some(&b"7"[..]))
            );
        }
    }
}
