//! Totals over HTTP, in the Rust client, and as metrics.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use stillframe_api::{Command, Settings};
use stillframe_client::TotalQuery;
use stillframe_core::NodeId;
use stillframe_core::Snapshot;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Body;
use stillframe_core::roster::{Edit, lost_edits};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::{Served, ask, equivocation, healthy, send};
use crate::marks::voided;
use crate::snapshots::{after, in_second_roster, roster, second_roster};

fn written(base: &Snapshot, kilowatts: &[(usize, i64)]) -> Arc<Snapshot> {
    after(base, kilowatts.iter().map(|(slot, kw)| (*slot, json!({"kw": kw}).to_string().into())))
}

async fn total(node: &mut Served, snapshot: &Arc<Snapshot>, query: &str) -> (u16, Value) {
    let head = format!("GET /v1/total?{query}");
    node.serving(snapshot, ask(node.address, &head, b"")).await
}

fn feeder(slot: NodeId, name: &str) -> Edit {
    Edit::Label(slot, [("feeder".into(), name.into())].into())
}

#[tokio::test]
async fn a_total_is_of_its_own_scan_whichever_came_before() {
    let mut node = Served::start(4).await;
    let first = written(&node.genesis, &[(0, 5), (1, -2), (3, 10)]);
    let second = after(&written(&first, &[(0, 6)]), [(1, Bytes::from("off"))]);
    node.inbox.advanced(first.clone());
    let expected = json!({"round": 3, "total": 16, "counted": 2, "invalid": 1, "unwritten": 1,
        "least": 6, "least_slot": 0, "greatest": 10, "greatest_slot": 3});
    for _ in 0..2 {
        assert_eq!(total(&mut node, &second, "field=/kw").await, (200, expected.clone()));
        assert_eq!(total(&mut node, &first, "field=/kw").await.1["total"], 13);
        assert_eq!(total(&mut node, &first, "field=/kw&slots=1-3").await.1["total"], 8);
    }
    let client = node.client.clone().with_slots("0-1".parse().unwrap());
    let totals = node.showing(&first, client.total(&TotalQuery::new("/kw").min(0))).await.unwrap();
    assert_eq!((totals.all.total, totals.all.too_low), (5.into(), 1));
}

#[tokio::test]
async fn with_no_quorum_or_below_a_floor_there_is_no_total() {
    let mut node = Served::start(4).await;
    let view = written(&node.genesis, &[(0, 5)]);
    node.inbox.advanced(view.clone());
    assert_eq!(total(&mut node, &view, "field=/kw").await.0, 200);
    for route in ["total", "total/watch"] {
        let head = format!("GET /v1/{route}?field=/kw&timeout_ms=300");
        assert_eq!(node.stalled(&healthy(), ask(node.address, &head, b"")).await.0, 504);
        let head =
            format!("GET /v1/{route}?field=/kw&timeout_ms=2000\nStillframe-Floor: {:032}.9", 0);
        let (status, body) = node.serving(&view, ask(node.address, &head, b"")).await;
        assert_eq!((status, &body["error"]), (503, &json!("behind")));
    }
}

#[tokio::test]
async fn marked_void_and_retired_slots_are_counted_apart_though_their_numbers_are_known() {
    let mut node = Served::start(5).await;
    let view = written(&after(&node.genesis, []), &[(0, 1), (1, 2), (2, 4), (3, 8), (4, 16)]);
    assert_eq!(total(&mut node, &view, "field=/kw").await.1["total"], 31);
    node.inbox.set_evidence(vec![equivocation(1)]);
    let (_, body) = total(&mut node, &view, "field=/kw").await;
    assert_eq!([&body["total"], &body["equivocated"]], [29, 1]);
    node.inbox.set_roster(second_roster(5, Edit::Retire(4)));
    let (_, body) = total(&mut node, &in_second_roster(&voided(&view, 2)), "field=/kw").await;
    assert_eq!(
        ["total", "counted", "equivocated", "void", "retired"].map(|it| &body[it]),
        [9, 2, 1, 1, 1]
    );
}

#[tokio::test]
async fn a_slot_that_a_restart_lost_is_counted_apart_until_it_is_written() {
    let mut node = Served::start(4).await;
    let view = in_second_roster(&written(&node.genesis, &[(0, 1), (1, 2)]));
    let restart = Edit::Restart { view: view.view.hash(), weight: 2 };
    let edits = [vec![restart], lost_edits(&[1].into_iter().collect())].concat();
    let change = roster(4).propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    node.inbox.set_roster(roster(4).follow(&[change]).unwrap().into());
    let (_, body) = total(&mut node, &view, "field=/kw").await;
    assert_eq!([&body["total"], &body["lost"]], [1, 1]);
    assert_eq!(total(&mut node, &written(&view, &[(1, 2)]), "field=/kw").await.1["total"], 3);
}

#[tokio::test]
async fn groups_follow_the_roster_of_the_view() {
    let mut node = Served::start(4).await;
    let view = written(&node.genesis, &[(0, 1), (1, 2)]);
    let (_, body) = total(&mut node, &view, "field=/kw&by=Region").await;
    assert_eq!(body["groups"]["region-0"]["total"], 3);
    let mut roster = roster(4);
    for (round, name) in [(1 << 36, "a"), (2 << 36, "b")] {
        let change = roster.propose(vec![feeder(1, name)]).sign(&SecretKeys::from_seed(&[0; 32]));
        roster = roster.follow(&[change]).unwrap().into();
        node.inbox.set_roster(roster.clone());
        let mut later = Snapshot::clone(&view);
        later.certificate.ballot.round = round;
        let (_, body) = total(&mut node, &later.into(), "field=/kw&by=feeder").await;
        assert_eq!([&body["groups"][name]["total"], &body["ungrouped"]["total"]], [2, 1]);
    }
    let (_, body) = total(&mut node, &in_second_roster(&view), "field=/kw&by=feeder").await;
    assert_eq!(body["groups"]["a"]["total"], 2);
}

#[tokio::test]
async fn a_wrong_query_is_refused_with_its_cause() {
    let mut node = Served::start(4).await;
    let view = written(&node.genesis, &[]);
    for (query, status, cause) in [
        ("", 400, "missing field `field`"),
        ("field=kw", 400, "as in /kw"),
        ("field=/kw&max=1,5", 400, "max is wrong"),
        ("field=/kw&min=2&max=1", 400, "min is above max"),
        ("field=/kw&max_age_ms=0", 400, "max_age_ms must be"),
        ("field=/kw&interval_ms=5", 400, "/v1/total/watch"),
        ("field=/kw&group=region", 400, "unknown field"),
        ("field=/kw&slots=4", 422, "no slot 4"),
        ("field=/kw&by=feeder", 422, "no site has the label \"feeder\""),
    ] {
        let (found, body) = total(&mut node, &view, query).await;
        assert!(
            found == status && body["message"].as_str().unwrap().contains(cause),
            "{query}: {body}"
        );
    }
}

#[tokio::test]
async fn a_value_counts_as_recent_only_if_a_scan_lacked_it_and_a_claim_renews_none() {
    const QUERY: &str = "field=/kw&max_age_ms=3600000";
    let mut node = Served::start(4).await;
    let old = written(&node.genesis, &[(0, 1), (1, 2), (2, 4)]);
    let (_, body) = total(&mut node, &old, QUERY).await;
    assert_eq!([&body["total"], &body["undated"], &body["unwritten"]], [0, 3, 1]);
    let claimed = Body { value: old.value(2), claims: b"claim", is_of_earlier_key: false };
    let new = after(&written(&old, &[(1, 2), (3, 8)]), [(2, claimed.encode())]);
    let (_, body) = total(&mut node, &new, QUERY).await;
    assert_eq!([&body["total"], &body["undated"]], [10, 2]);
    tokio::time::sleep(Duration::from_millis(2)).await;
    assert_eq!(total(&mut node, &new, "field=/kw&max_age_ms=1").await.1["stale"], 4);
}

#[tokio::test]
async fn the_scans_of_other_clients_date_values_for_the_first_total() {
    let mut node = Served::start(4).await;
    let old = written(&node.genesis, &[(0, 1)]);
    node.inbox.advanced(old.clone());
    node.showing(&old, node.client.clone().scan()).await.unwrap();
    let new = written(&old, &[(1, 2)]);
    node.inbox.advanced(new.clone());
    let (_, body) = total(&mut node, &new, "field=/kw&max_age_ms=3600000").await;
    assert_eq!([&body["total"], &body["undated"]], [2, 1]);
}

#[tokio::test]
async fn the_node_scans_between_totals_that_have_an_age() {
    let mut node = Served::start(4).await;
    let view = written(&node.genesis, &[(0, 1)]);
    total(&mut node, &view, "field=/kw&max_age_ms=1000").await;
    for _ in 0..2 {
        let request = node.next_scan().await;
        node.inbox.scanned(request, view.clone());
    }
}

#[tokio::test]
async fn a_watch_scans_after_each_change_and_is_aborted_when_that_fails() {
    let mut node = Served::start(4).await;
    let first = written(&node.genesis, &[(0, 1)]);
    node.inbox.advanced(first.clone());
    let head = "GET /v1/total/watch?field=/kw&interval_ms=0&timeout_ms=4000";
    let mut lines = BufReader::new(send(node.address, head, b"").await).lines();
    // The total on the next line, if one comes.
    let mut next = async || loop {
        let line = lines.next_line().await.ok()??;
        assert_ne!(line, "0", "the stream must not end as if all were well");
        if line.starts_with('{') {
            return serde_json::from_str::<Value>(&line).unwrap()["total"].as_i64();
        }
    };
    assert_eq!(node.showing(&first, next()).await, Some(1));
    let second = written(&first, &[(1, 2)]);
    node.inbox.advanced(second.clone());
    assert_eq!(node.showing(&written(&second, &[(2, 4)]), next()).await, Some(7));
    assert_eq!(node.stalled(&healthy(), next()).await, None);
}

#[tokio::test]
async fn a_clients_watch_waits_for_a_later_round() {
    let mut node = Served::start(4).await;
    let first = written(&node.genesis, &[(0, 1)]);
    node.inbox.advanced(first.clone());
    let mut watch = node.client.watch_total(&TotalQuery::new("/kw"), Duration::ZERO);
    assert_eq!(node.showing(&first, watch.next()).await.unwrap().all.total, 1.into());
    let second = written(&first, &[(1, 2)]);
    let change = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(!matches!(node.inbox.try_recv(), Some(Command::Scan { .. })));
        node.inbox.advanced(second.clone());
        node.showing(&second, async {}).await;
    };
    assert_eq!(tokio::join!(watch.next(), change).0.unwrap().all.total, 3.into());
}

fn exporting(totals: &[(&str, &str)]) -> Settings {
    let totals = totals.iter().map(|(name, query)| (name.to_string(), query.to_string()));
    Settings { totals: totals.collect(), ..Settings::default() }
}

#[tokio::test]
async fn metrics_have_the_chosen_totals_only_while_they_are_fresh() {
    let totals = [("all", "field=/kw&max=5"), ("feeders", "field=/kw&by=feeder")];
    let mut node = Served::with(4, exporting(&totals)).await;
    node.inbox.set_roster(second_roster(4, feeder(1, "a\"\\")));
    let view = in_second_roster(&written(&node.genesis, &[(0, 1), (1, 9)]));
    let client = node.client.clone();
    let series = |text: String| {
        let lines = text.lines().filter(|it| !it.starts_with('#'));
        Vec::from_iter(lines.map(|it| it.replace("stillframe_totals_", "")))
    };
    let found = series(node.serving(&view, client.metrics()).await.unwrap());
    for line in [
        r#"up{name="all"} 1"#,
        r#"value{name="all"} 1"#,
        r#"slots{name="all",state="too_high"} 1"#,
        r#"value{name="feeders",group="a\"\\"} 9"#,
        r#"greatest{name="feeders",group=""} 1"#,
        r#"slots{name="feeders",group="",state="unwritten"} 2"#,
        "up 1",
    ] {
        assert!(found.iter().any(|it| it == line), "{line} is not in {found:#?}");
    }
    assert!(!found.iter().any(|it| it.starts_with(r#"value{name="feeders"}"#)));
    let found = series(node.stalled(&healthy(), client.metrics()).await.unwrap());
    assert_eq!(found, [r#"up{name="all"} 0"#, r#"up{name="feeders"} 0"#, "up 1"]);
}

#[test]
fn a_wrong_export_stops_the_start() {
    let check = |totals: &[_]| exporting(totals).check(([127, 0, 0, 1], 0).into());
    check(&[("a", "/v1/total?field=/kw&by=feeder line&slots=0-3")]).unwrap();
    for query in ["", "/kw", "field=kw", "field=/kw&slots=x", "field=/kw&after=1", "field=/kw&mx=1"]
    {
        let error = check(&[("a", query)]).unwrap_err().to_string();
        assert!(error.contains("totals.a"), "{error}");
    }
    let names = Vec::from_iter((0..17).map(|it| it.to_string()));
    assert!(check(&Vec::from_iter(names.iter().map(|it| (it.as_str(), "field=")))).is_err());
}
