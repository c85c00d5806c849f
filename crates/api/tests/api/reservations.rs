//! The views on which a reservation's answer rests.

use std::sync::Arc;

use stillframe_api::{Command, Purpose};
use stillframe_client::FloorKeeping;
use stillframe_client::pools::Claim;
use stillframe_core::NodeId;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{Edit, GuestEdit, Limits};
use stillframe_core::{Roster, Snapshot};

use crate::fixture::{Served, healthy};
use crate::patience::saved;
use crate::snapshots::{after, in_second_roster, second_roster};

/// Site 0's claims are garbled in the view, so that it answers a call with no write.
async fn with_a_pool() -> (Served, Arc<Snapshot>) {
    let node = Served::start(4).await;
    node.inbox.set_roster(second_roster(4, Terms::new("line", 10, 6).into()));
    let garbled = Body { claims: b"\xff", ..Body::of(b"value") }.encode();
    let view = after(&in_second_roster(&node.genesis), [(0, garbled)]);
    (node, view)
}

#[tokio::test]
async fn a_refusal_names_no_round_below_its_floor() {
    let (mut node, mut view) = with_a_pool().await;
    let client = node.client.clone().with_floors(FloorKeeping::InMemory);
    for _ in 0..2 {
        let calls = async {
            client.scan().await?;
            client.reserve(&Claim::new("line", 1, 1)).await
        };
        let driver = async {
            while let Some(Command::Scan { request }) = node.inbox.recv().await {
                node.inbox.scanned(request, view.clone());
            }
        };
        tokio::select! {
            answer = calls => assert_eq!(answer.unwrap().reason.unwrap(), "lying"),
            () = driver => panic!("the node was asked for more than scans"),
        }
        view = after(&view, [(1, "later".into())]);
    }
}

#[tokio::test]
async fn no_answer_rests_on_a_view_that_has_no_certificate() {
    let (mut node, mut view) = with_a_pool().await;
    Arc::make_mut(&mut view).certificate.votes.signers = Default::default();
    let body = br#"{"pool": "line", "period": 1, "amount": 1}"#;
    let call = crate::fixture::ask(node.address, "POST /v1/reserve?timeout_ms=300", body);
    let driver = async {
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Scan { request } => node.inbox.scanned(request, view.clone()),
                Command::Status { request } => node.inbox.status(request, healthy()),
                _ => {}
            }
        }
    };
    tokio::select! {
        (status, answer) = call => assert_ne!(status, 200, "{answer}"),
        never = driver => never,
    }
}

/// A site of a pool in which slot 4 is light.
pub async fn beside_a_light_site(slot: NodeId) -> Served {
    in_a_pool(slot, None).await
}

async fn in_a_pool(slot: NodeId, version: Option<u16>) -> Served {
    let keys = vec![(&SecretKeys::stand_in(4, 0).public()).into()];
    let first =
        Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(keys, Some(Limits::default()))]).0;
    let change = first.propose(
        [Terms::new("line", 10, 6).into()].into_iter().chain(version.map(Edit::Version)).collect(),
    );
    let roster = first.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap();
    let address = ([127, 0, 0, 1], 0).into();
    Served::of(slot, roster.into(), address, Default::default()).await
}

/// C1: whether it is the write by which a new process comes to hold its slot, and which changes nothing.
fn is_first(write: &[u8]) -> bool {
    Body::of(write).claims[..4] == [u8::MAX; 4]
}

/// Whether the site in that slot tells of a grant, if only so many of its entries are saved.
async fn is_granted_on(
    slot: NodeId,
    version: Option<u16>,
    mut entries: usize,
    timeout_ms: u32,
) -> bool {
    let mut node = in_a_pool(slot, version).await;
    let mut view = after(&node.genesis, []);

    let head = format!("POST /v1/reserve?timeout_ms={timeout_ms}");
    let body = br#"{"pool": "line", "period": 1, "amount": 1}"#;
    let call = crate::fixture::ask(node.address, &head, body);
    let driver = async {
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Scan { request } | Command::Choose { request, .. } => {
                    node.inbox.scanned(request, view.clone())
                }
                Command::Update { request, value } if is_first(&value) => {
                    node.inbox.updated(request, view.round(), false, view.clone())
                }
                Command::Update { request, value } if entries > 0 => {
                    // The claims follow the roster's number.
                    let body = Body { claims: &Body::of(&value).claims[4..], ..Body::of(b"") };
                    (view, entries) = (after(&view, [(slot as usize, body.encode())]), entries - 1);
                    node.inbox.updated(request, view.round(), false, view.clone());
                }
                Command::Status { request } => node.inbox.status(request, healthy()),
                _ => {}
            }
        }
    };
    tokio::select! {
        (_, answer) = call => answer["granted"] == true,
        never = driver => never,
    }
}

#[tokio::test]
async fn a_grant_takes_two_saved_entries() {
    for (slot, version) in [(0, None), (0, Some(9)), (4, Some(9))] {
        assert!(!is_granted_on(slot, version, 1, 500).await);
        assert!(is_granted_on(slot, version, 2, 30_000).await);
    }
}

#[tokio::test]
async fn a_repeat_gets_its_receipt_although_the_pool_has_filled_since_its_caller_left() {
    let mut node = in_a_pool(4, Some(9)).await;
    let (mut view, mut first) = (after(&node.genesis, []), None);
    let claim = Claim { id: Some("bid".into()), ..Claim::new("line", 1, 6) };
    let (client, is_granted) = (node.client.clone(), tokio::sync::Notify::new());
    let has_left = tokio::sync::Notify::new();
    let calls = async {
        let body = br#"{"pool": "line", "period": 1, "amount": 6, "id": "bid"}"#;
        let call =
            crate::fixture::send(node.address, "POST /v1/reserve?timeout_ms=60000", body).await;
        is_granted.notified().await;
        drop(call);
        has_left.notified().await;
        client.reserve(&claim).await.unwrap()
    };
    let driver = async {
        let (mut entries, mut second, mut credit) = (0, None, None);
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Choose { request, purpose: Purpose::Credit, .. } => credit = Some(request),
                Command::Choose { request, .. } => node.inbox.scanned(request, view.clone()),
                // The site gives its credit up once nobody waits for the second entry.
                Command::Cancel { request } if Some(request) == credit && second.is_some() => {
                    let (request, marked) = second.take().unwrap();
                    view = after(&view, [(0, first.clone().unwrap()), (4, marked)]);
                    node.inbox.updated(request, view.round(), false, view.clone());
                    has_left.notify_one();
                }
                Command::Update { request, value } if is_first(&value) => {
                    node.inbox.updated(request, view.round(), false, view.clone())
                }
                Command::Update { request, value } if entries == 1 => {
                    (entries, second) = (2, Some((request, saved(&value))));
                    is_granted.notify_one();
                }
                Command::Update { request, value } => {
                    let body = saved(&value);
                    first.get_or_insert(body.clone());
                    (view, entries) = (after(&view, [(4, body)]), entries + 1);
                    node.inbox.updated(request, view.round(), false, view.clone());
                }
                _ => {}
            }
        }
    };
    let answer = tokio::select! { it = calls => it, never = driver => never };
    assert!(answer.granted && answer.receipt.is_some(), "{answer:?}");
}

#[tokio::test]
async fn a_body_that_is_no_object_is_refused() {
    let (node, _) = with_a_pool().await;
    for (path, body) in [
        ("bids/day/give-back", "[]"),
        ("bids/day/give-back", " [1]"),
        ("reserve", r#"["line", 1, 1]"#),
        ("give-back", r#"["line", 1, "a"]"#),
    ] {
        let head = format!("POST /v1/{path}?timeout_ms=300");
        let (status, answer) = crate::fixture::ask(node.address, &head, body.as_bytes()).await;
        assert_eq!(status, 400, "{path} {body}: {answer}");
    }
}
