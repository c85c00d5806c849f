//! Scans and watches of chosen slots.

use std::sync::Arc;
use std::time::Duration;

use stillframe_client::{Client, Format, View};
use stillframe_core::Snapshot;
use stillframe_core::lattice::Part;

use crate::fixture::{Served, ask, equivocation};
use crate::snapshots::{after, random, refilled};

fn choosing(node: &Served, slots: &str) -> Client {
    node.client.clone().with_slots(slots.parse().unwrap())
}

#[track_caller]
fn assert_part(view: &View, slots: &str, snapshot: &Snapshot) {
    let chosen = view.chosen.as_ref().unwrap();
    assert_eq!((view.round, chosen.to_string()), (snapshot.round(), slots.into()));
    let wanted = chosen.iter().map(|slot| (slot, snapshot.view.seq(slot), snapshot.value(slot)));
    assert!(view.slots.iter().map(|it| (it.slot, it.seq, it.value.as_deref())).eq(wanted));
}

#[tokio::test]
async fn every_way_to_scan_lists_just_the_chosen_slots() {
    let (mut node, slots) = (Served::start(100).await, "3-40,99");
    let client = choosing(&node, slots);
    let plain = client.clone().with_values_ahead(false);
    let scanners = [client.clone().with_format(Format::Json), plain, client].map(|it| it.scanner());
    let mut snapshot = refilled(&node.genesis, 10);
    for bytes in [10, 6000] {
        snapshot = refilled(&snapshot, bytes);
        for changed in [0, 4, 99] {
            node.inbox.advanced(snapshot.clone());
            snapshot = after(&snapshot, [(changed, random(bytes))]);
            for scanner in &scanners {
                let view = node.showing(&snapshot, scanner.scan()).await.unwrap();
                assert_part(&view, slots, &snapshot);
            }
        }
    }
}

#[tokio::test]
async fn a_part_that_was_encoded_during_a_scan_of_all_slots_is_still_a_part() {
    for format in [Format::Cbor, Format::Json] {
        let mut node = Served::start(4).await;
        let whole = refilled(&node.genesis, 40_000);
        let part = Part { slots: [0, 1].into_iter().collect(), path: Default::default() };
        let part = Arc::new(Snapshot { part: Some(part.into()), ..Snapshot::clone(&whole) });
        node.inbox.advanced(part.clone());
        let plain = |client: Client| client.with_values_ahead(false).with_format(format);
        let (all, some) = (plain(node.client.clone()), plain(choosing(&node, "0-1")));
        assert_eq!(node.showing(&whole, all.scan()).await.unwrap().slots.len(), 4);
        assert_part(&node.showing(&part, some.scan()).await.unwrap(), "0-1", &whole);
    }
}

#[tokio::test]
async fn an_answer_builds_only_on_a_view_that_was_sent_with_the_same_slots() {
    let mut node = Served::start(4).await;
    let (snapshot, address) = (refilled(&node.genesis, 10), node.address);
    let id = hex::encode(snapshot.certificate.ballot.view.0);
    for (slots, listed) in [("&slots=1", 1), ("&slots=1", 0), ("&slots=1-2", 2), ("", 4)] {
        let head = format!("GET /v1/scan?since={id}{slots}");
        let (_, answer) = node.showing(&snapshot, ask(address, &head, b"")).await;
        assert_eq!(answer["slots"].as_array().unwrap().len(), listed, "{slots}");
    }
}

#[tokio::test]
async fn a_watch_and_an_update_then_scan_list_the_chosen_slots_and_only_their_evidence() {
    let mut node = Served::start(9).await;
    let (client, mut snapshot) = (choosing(&node, "2,7-8"), refilled(&node.genesis, 10));
    node.inbox.set_evidence(vec![equivocation(1), equivocation(7)]);
    let mut views = node.watch(client.clone()).await;
    for changed in [7, 0, 8] {
        snapshot = after(&snapshot, [(changed, random(10))]);
        node.inbox.advanced(snapshot.clone());
        assert_part(&views.next().await.unwrap(), "2,7-8", &snapshot);
    }

    let call = tokio::spawn(async { client.with_proofs(true).update_then_scan("a").await });
    let (request, _) = node.next_update().await;
    node.inbox.updated(request, 3, false, snapshot.clone());
    let (_, view) = call.await.unwrap().unwrap();
    assert_part(&view, "2,7-8", &snapshot);
    assert!(view.slot(7).unwrap().equivocated && view.slot(1).is_none());
    assert_eq!(view.proof.unwrap().equivocations.len(), 1);
}

#[tokio::test]
async fn a_wrong_choice_is_refused_before_anything_is_done() {
    let mut node = Served::start(4).await;
    for route in ["GET /v1/scan", "GET /v1/watch", "POST /v1/update-then-scan"] {
        for slots in ["0,4", "0-65535", "", "2-1"] {
            let head = format!("{route}?slots={slots}");
            let call = ask(node.address, &head, b"");
            let ((status, answer), queued) = crate::fences::drive(&mut node, &mut 1, call).await;
            assert!(queued.is_empty());
            assert_eq!(
                (status, answer["error"].as_str()),
                (422, Some("no_such_slot")),
                "{route} {slots}"
            );
        }
    }
    assert!(node.inbox.try_recv().is_none());
}

#[tokio::test]
async fn a_node_that_cannot_scan_does_not_say_that_a_slot_is_lacking() {
    let node = Served::start(4).await;
    for route in ["GET /v1/scan", "GET /v1/watch", "POST /v1/update-then-scan"] {
        for (slots, expected) in [("4", 503), ("2-1", 422)] {
            let head = format!("{route}?slots={slots}&timeout_ms=20");
            assert_eq!(ask(node.address, &head, b"").await.0, expected, "{head}");
        }
    }
}

#[tokio::test]
async fn a_wait_for_the_roster_counts_against_the_timeout() {
    let mut node = Served::start(4).await;
    let call = ask(node.address, "GET /v1/scan?slots=4&timeout_ms=8000", b"");
    let driver = async {
        let request = node.next_scan().await;
        tokio::time::sleep(Duration::from_millis(10)).await;
        node.inbox.set_roster(crate::snapshots::roster(5));
        node.inbox.scanned(request, after(&node.genesis, []));
        std::future::pending().await
    };
    let (status, problem) = tokio::select! { it = call => it, never = driver => never };
    // The message names the time that was left for the scan.
    let message = problem["message"].as_str().unwrap();
    assert!(
        status == 504 && message.contains("finish in") && !message.contains("in 8s"),
        "{message}"
    );
}
