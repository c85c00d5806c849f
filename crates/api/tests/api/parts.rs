//! A part of a view never passes for the whole (F2).

use std::sync::Arc;

use serde_json::Value;
use stillframe_api::{Command, Purpose};
use stillframe_core::crypto::MultiSignature;
use stillframe_core::lattice::{Part, Version};
use stillframe_core::{NodeId, RequestId, Snapshot};

use crate::fixture::{Served, ask};
use crate::reservations::beside_a_light_site;
use crate::snapshots::{in_second_roster, refilled};

const LIGHT: NodeId = 4;

/// `whole` as a follower holds it that is fed only the main slots.
fn main_part(whole: &Snapshot) -> Arc<Snapshot> {
    let mut part = whole.clone();
    part.view.set(LIGHT, Version::default());
    part.values.set(LIGHT, None);
    part.part = Some(Part { slots: (0..LIGHT).collect(), path: Default::default() }.into());
    part.into()
}

/// The next request of a guest for that purpose.
async fn next_choice(node: &mut Served, wanted: Purpose) -> RequestId {
    loop {
        match node.inbox.recv().await.unwrap() {
            Command::Choose { request, purpose, .. } if purpose == wanted => return request,
            Command::Scan { request } if wanted == Purpose::Scan => return request,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_proof_waits_for_a_certified_view_that_has_its_slots() {
    for query in ["proof=true", "proof=true&slots=4"] {
        let mut node = beside_a_light_site(LIGHT).await;
        let whole = refilled(&in_second_roster(&node.genesis), 1);
        let mut confirmed = Snapshot::clone(&whole);
        confirmed.certificate.votes = MultiSignature::none();
        node.inbox.advanced(main_part(&whole));
        let head = format!("GET /v1/scan?{query}");
        let call = ask(node.address, &head, b"");
        let driver = async {
            let request = next_choice(&mut node, Purpose::Scan).await;
            node.inbox.scanned(request, confirmed.into());
            // It must go on asking for the slots, or the follower might never be fed them.
            next_choice(&mut node, Purpose::Watch).await;
            node.inbox.advanced(whole.clone());
            std::future::pending().await
        };
        let (status, view) = tokio::select! { it = call => it, never = driver => never };
        let last = view["slots"].as_array().and_then(|it| it.last()).unwrap_or(&Value::Null);
        assert_eq!((status, &last["slot"]), (200, &LIGHT.into()), "{view}");
        assert_eq!(last["seq"], whole.view.seq(LIGHT), "{view}");
    }
}

#[tokio::test]
async fn no_answer_is_made_of_a_part_that_lacks_a_chosen_slot() {
    let mut node = Served::start(5).await;
    let part = main_part(&refilled(&node.genesis, 20_000));
    node.inbox.advanced(part.clone());
    for slots in ["", "&slots=0-4"] {
        for route in ["scan?", "scan?proof=true&", "total?field=&", "total/watch?field=&"] {
            let head = format!("GET /v1/{route}timeout_ms=60000{slots}");
            assert_eq!(node.showing(&part, ask(node.address, &head, b"")).await.0, 503, "{head}");
        }
        // The update has been saved, so the status must not say that it has had no effect.
        let head = format!("POST /v1/update-then-scan?timeout_ms=60000{slots}");
        let call = ask(node.address, &head, b"a");
        let driver = async {
            let (request, _) = node.next_update().await;
            node.inbox.updated(request, 1, false, part.clone());
        };
        assert_eq!(tokio::join!(call, driver).0.0, 504, "{head}");
    }
    // These have their values handed over ahead.
    for client in [node.client.clone(), node.client.clone().with_slots("0-4".parse().unwrap())] {
        assert!(node.showing(&part, client.scan()).await.is_err());
    }
    let (status, view) = node.showing(&part, ask(node.address, "GET /v1/scan?slots=3", b"")).await;
    assert_eq!((status, &view["slots"][0]["seq"]), (200, &1.into()));
}
