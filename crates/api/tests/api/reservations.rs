//! The views on which a reservation's answer rests.

use std::sync::Arc;

use stillframe_api::Command;
use stillframe_client::FloorKeeping;
use stillframe_client::pools::Claim;
use stillframe_core::Snapshot;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;

use crate::fixture::{Served, healthy};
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
