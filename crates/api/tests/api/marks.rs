//! Void and lost slots, and the mark on a proven equivocator's slot.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::json;
use stillframe_client::{Format, View};
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, SecretKeys, Statement};
use stillframe_core::lattice::{Entry, Equivocation, SignedEntry};
use stillframe_core::roster::{Edit, lost_edits};
use stillframe_core::{Roster, Snapshot};

use crate::fixture::{Served, ask, assert_shows, equivocation, healthy};
use crate::snapshots::{after, in_second_roster, random, refilled, roster, second_roster};

/// `base` with a rival of the slot's value joined in. Its seq must be even.
pub fn voided(base: &Snapshot, slot: NodeId) -> Arc<Snapshot> {
    let mut next = base.clone();
    assert!(next.view.join(&Entry { slot, seq: base.view.seq(slot), digest: Digest::of(b"no") }));
    next.values.set(slot, Some(Bytes::new()));
    after(&next, [])
}

fn marked(view: &View) -> Vec<NodeId> {
    view.slots.iter().filter(|slot| slot.equivocated).map(|slot| slot.slot).collect()
}

#[tokio::test]
async fn a_void_slot_has_a_seq_and_no_value_in_every_kind_of_answer() {
    let mut node = Served::start(64).await;
    let whole = refilled(&after(&node.genesis, []), 5000);
    let void = voided(&whole, 1);
    let expected = json!({"slot": 1, "seq": 3, "value": null, "void": true});
    let (_, body) = node.showing(&void, ask(node.address, "GET /v1/scan", b"")).await;
    assert_eq!(body["slots"][1], expected);

    node.inbox.advanced(void.clone());
    let mut watch = node.watch(node.client.clone()).await;
    assert_shows(&watch.next().await.unwrap(), &void);
    for format in [Format::Json, Format::Cbor] {
        let client = node.client.clone().with_format(format);
        assert_shows(&node.showing(&void, client.scan()).await.unwrap(), &void);
        let scanner = client.scanner();
        for snapshot in [&whole, &void, &void, &refilled(&void, 9)] {
            assert_shows(&node.showing(snapshot, scanner.scan()).await.unwrap(), snapshot);
        }
    }
    let overview = ask(node.address, "GET /v1/overview?slot=1", b"");
    let (_, body) = node.stalled(&healthy(), overview).await;
    assert_eq!((&body["chosen"], &body["slots"][1]["void"]), (&expected, &json!(true)));
}

#[tokio::test]
async fn a_lost_slot_has_no_value_in_any_kind_of_answer_unless_a_scan_asks() {
    let (first, restart) = (roster(64), Edit::Restart { view: Digest::default(), weight: 0 });
    let edits = [vec![restart], lost_edits(&[1].into_iter().collect())].concat();
    let change = first.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    let restarted = Arc::new(first.follow(&[change]).unwrap());
    for (format, ahead) in [(Format::Json, false), (Format::Cbor, false), (Format::Cbor, true)] {
        let mut node = Served::start(64).await;
        let before = refilled(&node.genesis, 5000);
        let client = node.client.clone().with_format(format).with_values_ahead(ahead);
        let (scanner, asking) = (client.scanner(), client.clone().with_earlier_values(true));
        node.inbox.advanced(before.clone());
        let mut watch = node.watch(client.clone()).await;
        assert_shows(&watch.next().await.unwrap(), &before);
        assert_shows(&node.showing(&before, scanner.scan()).await.unwrap(), &before);

        // The view has the same id as the one that these clients hold.
        let lost = in_second_roster(&before);
        node.inbox.set_roster(restarted.clone());
        node.inbox.advanced(lost.clone());
        let mut expected = node.showing(&lost, asking.scan()).await.unwrap();
        assert_shows(&expected, &lost);
        assert_eq!(expected.lost, [1]);
        expected.slots[1].value = None;
        assert!(watch.next().await.unwrap() == expected);
        for _ in 0..2 {
            assert!(node.showing(&lost, scanner.scan()).await.unwrap() == expected);
            assert!(node.showing(&lost, client.scan()).await.unwrap() == expected);
            assert_shows(&node.showing(&lost, asking.scan()).await.unwrap(), &lost);
        }
        let overview = ask(node.address, "GET /v1/overview?slot=1", b"");
        let (_, body) = node.stalled(&healthy(), overview).await;
        let shown = (&body["chosen"]["value"], &body["slots"][1]["lost"]);
        assert_eq!(shown, (&json!(null), &json!(true)));

        let written = after(&lost, [(1, random(5000))]);
        assert_shows(&node.serving(&written, scanner.scan()).await.unwrap(), &written);
    }
}

#[tokio::test]
async fn a_scanner_drops_a_mark_of_which_the_node_knows_nothing() {
    for has_values_ahead in [false, true] {
        let mut node = Served::start(4).await;
        let other = node.client.clone().with_values_ahead(has_values_ahead);
        let scanner = other.scanner();
        let held = refilled(&node.genesis, 8);
        node.inbox.set_evidence(vec![equivocation(2)]);
        assert_eq!(marked(&node.showing(&held, scanner.scan()).await.unwrap()), [2]);

        // The node forgets that answer, as it does when it restarts.
        node.inbox.set_evidence(Vec::new());
        let mut later = held.clone();
        for _ in 0..64 {
            later = refilled(&later, 8);
            node.showing(&later, other.scan()).await.unwrap();
        }
        assert_shows(&node.showing(&held, scanner.scan()).await.unwrap(), &held);
    }
}

#[tokio::test]
async fn a_mark_comes_and_goes_though_the_view_stays_the_same() {
    for format in [Format::Json, Format::Cbor] {
        let mut node = Served::start(64).await;
        let snapshot = voided(&refilled(&after(&node.genesis, []), 5000), 2);
        node.inbox.advanced(snapshot.clone());
        let client = node.client.clone().with_format(format);
        let (first, second) = (client.scanner(), client.scanner());
        let mut watch = node.watch(client.clone()).await;
        for liars in [&[][..], &[2], &[2, 63], &[63], &[]] {
            node.inbox.set_evidence(liars.iter().map(|slot| equivocation(*slot)).collect());
            let view = node.showing(&snapshot, client.scan()).await.unwrap();
            assert_eq!(marked(&view), liars);
            for scanner in [&first, &second] {
                assert!(node.showing(&snapshot, scanner.scan()).await.unwrap() == view);
            }
            assert!(watch.next().await.unwrap() == view);
        }
    }
}

#[tokio::test]
async fn a_view_of_an_ended_roster_has_only_the_evidence_that_holds_under_it() {
    let mut node = Served::start(5).await;
    let second = second_roster(5, Edit::Retire(4));
    let lie = |slot, roster: &Roster| {
        let signed = |value: &[u8]| {
            let entry = Entry { slot, seq: 4, digest: Digest::of(value) };
            let topic = Statement::Entry(&entry).topic(roster);
            SignedEntry { entry, signature: SecretKeys::stand_in(slot, 0).sign(topic) }
        };
        Equivocation(signed(b"a"), signed(b"b"))
    };
    node.inbox.set_evidence(vec![lie(1, &roster(5)), lie(2, &second)]);
    node.inbox.set_roster(second);
    let (client, old) = (node.client.clone().with_proofs(true), refilled(&node.genesis, 8));
    let view = node.showing(&old, client.scan()).await.unwrap();
    assert_eq!((marked(&view), view.proof.unwrap().equivocations.len()), (vec![1], 1));
}
