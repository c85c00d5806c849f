//! Large receipts.

use std::sync::Arc;

use base64_simd::STANDARD as BASE64;
use bytes::Bytes;
use futures_util::future::join_all;
use stillframe_api::Command;
use stillframe_client::pools::Claim;
use stillframe_core::Snapshot;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_reserve::{Grant, Receipt};

use crate::fixture::{Served, healthy};
use crate::patience::saved;
use crate::snapshots::{after, in_second_roster, random, second_roster};

const SITES: usize = 200;

/// Saves each of site 0's writes at once.
pub async fn drive(node: &mut Served, view: &mut Arc<Snapshot>) -> ! {
    loop {
        match node.inbox.recv().await.unwrap() {
            Command::Scan { request } | Command::Choose { request, .. } => {
                node.inbox.scanned(request, view.clone())
            }
            Command::Update { request, value } => {
                *view = after(view, [(0, saved(&value))]);
                node.inbox.updated(request, view.round(), false, view.clone());
            }
            Command::Status { request } => node.inbox.status(request, healthy()),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_hundred_grants_on_one_view_each_get_a_receipt_of_a_megabyte() {
    let mut node = Served::start(SITES).await;
    let roster = second_roster(SITES, Terms::new("line", 1 << 20, 6).into());
    node.inbox.set_roster(roster.clone());
    // A list that nobody can read counts at its site's rating, and stands whole in a receipt.
    let list = |slot| (slot, Body { claims: &random(5001), ..Body::of(b"") }.encode());
    let mut view = after(&in_second_roster(&node.genesis), (1..SITES).map(list));
    let client = node.client.clone().with_timeout(std::time::Duration::from_secs(300));
    let claims = Vec::from_iter((0..100).map(|period| Claim::new("line", period, 1)));
    let calls = join_all(claims.iter().map(|claim| client.reserve(claim)));
    let answers = tokio::select! { it = calls => it, never = drive(&mut node, &mut view) => never };
    for (claim, answer) in claims.iter().zip(answers) {
        let bytes = BASE64.decode_to_vec(answer.unwrap().receipt.unwrap()).unwrap();
        let receipt: Receipt<Grant> = borsh::from_slice(&bytes).unwrap();
        assert!(bytes.len() > 1_000_000 && receipt.act.period == claim.period);
    }
}

#[tokio::test]
async fn a_receipt_that_is_kept_holds_no_value_in_memory() {
    let mut node = Served::start(4).await;
    node.inbox.set_roster(second_roster(4, Terms::new("line", 1 << 20, 6).into()));
    let (mut view, client) = (in_second_roster(&node.genesis), node.client.clone());
    let mut bodies = Vec::<Bytes>::new();
    for period in 0..20 {
        bodies.push(Body { claims: b"list", ..Body::of(&random(60_001)) }.encode());
        view = after(&view, [(1, bodies[period].clone())]);
        let claim = Claim::new("line", period as u64, 1);
        let answer = tokio::select! {
            it = client.reserve(&claim) => it,
            never = drive(&mut node, &mut view) => never,
        };
        assert!(answer.unwrap().receipt.is_some());
    }
    assert!(bodies[1..10].iter().all(Bytes::is_unique));
}
