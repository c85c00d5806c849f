//! Tickets, as any HTTP client uses them, and as the Rust client does.

use futures_util::FutureExt;
use serde_json::Value;
use stillframe_api::Command;

use crate::fences::{drive, with_writer_eight};
use crate::fixture::{Served, ask, healthy};
use crate::snapshots::after;

pub async fn ticket(node: &Served) -> String {
    ask(node.address, "POST /v1/ticket", b"").await.1["ticket"].as_str().unwrap().into()
}

async fn put(node: &Served, query: &str, value: &str) -> (u16, Value) {
    ask(node.address, &format!("PUT /v1/slot?{query}"), value.as_bytes()).await
}

/// Sends `value`, and expects the driver to be given `queued`.
async fn save(node: &mut Served, query: &str, value: &str, queued: &str) {
    let (address, head) = (node.address, format!("PUT /v1/slot?{query}"));
    let driver = async {
        let (request, value) = node.next_update().await;
        assert_eq!(value, queued);
        node.inbox.updated(request, 1, false, after(&node.genesis, [(0, value)]));
    };
    let ((status, ack), ()) = tokio::join!(ask(address, &head, value.as_bytes()), driver);
    assert_eq!((status, ack["superseded"].as_bool()), (200, Some(value != queued)));
}

#[tokio::test]
async fn a_lower_ticket_is_superseded_and_a_higher_one_never_is() {
    let mut node = Served::start(4).await;
    let (first, second, third) = (ticket(&node).await, ticket(&node).await, ticket(&node).await);
    save(&mut node, &format!("ticket={second}.5"), "second", "second").await;
    save(&mut node, &format!("ticket={first}.9"), "first", "second").await;
    save(&mut node, &format!("ticket={second}.4"), "earlier step", "second").await;
    save(&mut node, &format!("ticket={third}"), "third", "third").await;
    assert_eq!(put(&node, &format!("ticket={third}"), "another value").await.0, 409);
}

#[tokio::test]
async fn an_update_without_a_ticket_counts_as_begun_when_it_arrives() {
    let mut node = with_writer_eight().await;
    let before = ticket(&node).await;
    save(&mut node, "", "bare", "bare").await;
    save(&mut node, &format!("ticket={before}"), "late", "bare").await;
    save(&mut node, &format!("ticket={before}.1&stamp=8.1"), "late and stamped", "bare").await;
    let later = ticket(&node).await;
    save(&mut node, &format!("ticket={later}"), "later", "later").await;
}

#[tokio::test]
async fn an_overtaken_step_makes_no_update_give_way_to_an_older_value() {
    let mut node = with_writer_eight().await;
    save(&mut node, "stamp=8.3", "step 3", "step 3").await;
    let plain = ticket(&node).await;
    save(&mut node, "stamp=8.1", "step 1", "step 3").await;
    save(&mut node, &format!("ticket={plain}"), "plain", "plain").await;

    // This step's ticket says that it was begun later, and it has been acknowledged.
    let (plain, step) = (ticket(&node).await, ticket(&node).await);
    save(&mut node, &format!("stamp=8.2&ticket={step}"), "step 2", "plain").await;
    let (status, problem) = put(&node, &format!("ticket={plain}"), "in between").await;
    assert_eq!((status, problem["error"].as_str()), (409, Some("stale_ticket")));
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_ticket_that_this_run_did_not_issue_has_no_effect() {
    let (before_restart, mut node) = (Served::start(4).await, Served::start(4).await);
    let (old, own) = (ticket(&before_restart).await, ticket(&node).await);
    for ticket in [old, format!("{own}0")] {
        let (status, problem) = put(&node, &format!("ticket={ticket}"), "stale").await;
        assert_eq!((status, problem["error"].as_str()), (409, Some("stale_ticket")));
    }
    for ticket in ["", "7.1", &format!("{own}.1.1"), &format!("{own}.")] {
        assert_eq!(put(&node, &format!("ticket={ticket}"), "malformed").await.0, 400);
    }
    save(&mut node, &format!("ticket={own}"), "own", "own").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn updates_leave_in_the_order_in_which_they_were_first_polled() {
    let mut node = Served::start(4).await;
    let client = node.client.clone();
    let mut calls = Vec::from_iter((0..500).map(|it| client.update(it.to_string()).boxed()));
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    for number in 0..500 {
        assert_eq!(node.next_update().await.1, number.to_string());
    }
}

async fn assert_cannot_follow(node: &mut Served, ticket: &str, step: u64) {
    let (_, problem) =
        put(node, &format!("timeout_ms=100&follows=true&ticket={ticket}.{step}"), "").await;
    assert_eq!(problem["error"], "cannot_follow", "step {step}");
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn an_update_follows_only_the_step_before_it_on_the_newest_ticket() {
    let mut node = with_writer_eight().await;
    assert_eq!(put(&node, "follows=true", "").await.1["error"], "cannot_follow");
    let own = ticket(&node).await;
    assert_cannot_follow(&mut node, &own, 1).await;
    save(&mut node, &format!("ticket={own}.1"), "1", "1").await;
    save(&mut node, &format!("ticket={own}.2&follows=true"), "2", "2").await;
    // Step 4 overtakes step 3. Its client sends it again, so step 5 must not be taken first.
    assert_cannot_follow(&mut node, &own, 4).await;
    save(&mut node, &format!("ticket={own}.3&follows=true"), "3", "3").await;
    assert_cannot_follow(&mut node, &own, 5).await;

    // Step 4 may have begun after this update had ended, so it must not be superseded by it.
    save(&mut node, "", "another's", "another's").await;
    assert_cannot_follow(&mut node, &own, 4).await;

    let own = ticket(&node).await;
    save(&mut node, &format!("ticket={own}.1"), "before", "before").await;
    node.inbox.displaced(20);
    assert_cannot_follow(&mut node, &own, 2).await;
    assert_cannot_follow(&mut node.restarted().await, &own, 2).await;
}

#[tokio::test]
async fn nothing_from_before_a_standbys_update_is_queued_after_it() {
    let mut node = with_writer_eight().await;
    let overtaken = ticket(&node).await;
    save(&mut node, "stamp=8.1", "old", "old").await;
    let (late, address) = (ticket(&node).await, node.address);
    let wakes = async {
        node.next_update().await;
        node.inbox.displaced(20);
    };
    let ((status, problem), ()) =
        tokio::join!(ask(address, "PUT /v1/slot?fence=9", b"waits"), wakes);
    assert_eq!((status, problem["error"].as_str()), (504, Some("stopped")));
    assert!(matches!(node.inbox.recv().await, Some(Command::Cancel { .. })));

    for (query, code) in [
        (format!("ticket={overtaken}"), "stale_ticket"),
        (format!("ticket={late}"), "stale_ticket"),
        ("fence=9".into(), "fenced"),
        ("stamp=8.2".into(), "writer_forgotten"),
    ] {
        let head = format!("PUT /v1/slot?{query}");
        let ((_, problem), queued) = drive(&mut node, &mut 20, ask(address, &head, b"late")).await;
        assert_eq!((problem["error"].as_str(), queued.len()), (Some(code), 0), "{query}");
    }
    let opening = ask(address, "PUT /v1/slot?stamp=20.0&keep=true", b"new");
    assert_eq!(drive(&mut node, &mut 20, opening).await.1, ["new", "new"]);
}

/// A node on an old disk takes its own last process for a standby, so this is no rare case.
#[tokio::test]
async fn a_ticket_from_before_a_standbys_update_is_superseded_by_a_later_value() {
    let mut node = with_writer_eight().await;
    let early = ticket(&node).await;
    node.inbox.displaced(20);
    let later = ticket(&node).await;
    save(&mut node, &format!("ticket={later}"), "new", "new").await;
    save(&mut node, &format!("ticket={early}"), "late", "new").await;

    let (head, address) =
        (format!("PUT /v1/slot?ticket={early}&stamp=20.0&keep=true"), node.address);
    let ((_, problem), queued) = drive(&mut node, &mut 20, ask(address, &head, b"late")).await;
    assert_eq!((problem["error"].as_str(), queued.len()), (Some("stale_ticket"), 0));
}

#[tokio::test]
async fn what_was_given_up_before_the_node_caught_up_is_not_queued_after_that() {
    let mut node = Served::start(4).await;
    let (early, address) = (ticket(&node).await, node.address);
    let abandoned = ask(address, "PUT /v1/slot?timeout_ms=3000", b"old");
    assert_eq!(node.stalled(&healthy(), abandoned).await.0, 504);
    while node.inbox.try_recv().is_some() {}
    node.inbox.rejoined(20);

    let head = format!("PUT /v1/slot?ticket={early}");
    assert_eq!(drive(&mut node, &mut 20, ask(address, &head, b"late")).await.0.0, 409);
    let opening = ask(address, "PUT /v1/slot?stamp=20.0&keep=true", b"new");
    assert_eq!(drive(&mut node, &mut 20, opening).await.1, ["new", "new"]);
    // Now there is a value that it can give way to.
    save(&mut node, &format!("ticket={early}"), "late", "new").await;
}

#[tokio::test]
async fn an_opening_keeps_an_earlier_processes_entry_that_landed_after_its_scan() {
    let mut node = Served::start(4).await;
    let (client, address) = (node.client.clone(), node.address);
    node.inbox.rejoined(2);
    drive(&mut node, &mut 2, client.scan()).await.0.unwrap();
    let opening = ask(address, "PUT /v1/slot?stamp=2.0&keep=true", b"as scanned");
    let ((status, _), queued) = drive(&mut node, &mut 3, opening).await;
    assert_eq!((status, queued.len()), (409, 0));
}

#[tokio::test]
async fn a_light_site_writes_nothing_for_an_opening_that_it_refuses() {
    let mut node = crate::reservations::beside_a_light_site(4).await;
    let mut view = crate::snapshots::after(&node.genesis, []);
    node.inbox.rejoined(view.round());
    let opening = async {
        ask(node.address, "GET /v1/scan?slots=4&timeout_ms=60000", b"").await;
        ask(node.address, "PUT /v1/slot?stamp=0.0&keep=true&timeout_ms=60000", b"").await
    };
    let driver = async {
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Choose { request, .. } => {
                    node.inbox.scanned(request, view.clone());
                    view = crate::snapshots::after(&view, [(4, "a copy's".into())]);
                }
                other => panic!("{other:?}"),
            }
        }
    };
    let (_, problem) = tokio::select! { it = opening => it, never = driver => never };
    assert_eq!(problem["error"], "writer_forgotten");
}
