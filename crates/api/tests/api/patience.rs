//! How long a reservation waits for its rivals.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use stillframe_api::Command;
use stillframe_client::Client;
use stillframe_client::pools::Claim;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_reserve::{Desk, Request, Seen};

use crate::fixture::{Served, healthy};
use crate::snapshots::{after, in_second_roster, second_roster};

/// What a slot holds once a desk's write is saved. The write begins with the number of a roster.
pub fn saved(write: &[u8]) -> Bytes {
    Body { claims: &Body::of(write).claims[4..], ..Body::default() }.encode()
}

/// Runs `calls` beside a rival's undecided claim, which stays until they set the flag.
async fn beside_a_rival(calls: impl AsyncFnOnce(Client, Claim, &Cell<bool>)) {
    let mut node = Served::start(4).await;
    let roster = second_roster(4, Terms::new("line", 10, 6).into());
    node.inbox.set_roster(roster.clone());
    let mut view = after(&in_second_roster(&node.genesis), []);
    let seen = Seen::of(roster, &view, None).unwrap();
    let mut rival = Desk::open(1, &seen);
    rival.handle_call(0, Request::reserve(1, (0, 1), "a", 6, true));
    rival.advance(&seen);
    view = after(&view, [(1, saved(&rival.poll_write().unwrap().1))]);

    let claim = Claim { id: Some("bid".into()), ..Claim::new("line", 1, 6) };
    let (client, rival_leaves) = (node.client.clone(), Cell::new(false));
    let driver = async {
        loop {
            match node.inbox.recv().await.unwrap() {
                Command::Scan { request } => node.inbox.scanned(request, view.clone()),
                Command::Status { request } => node.inbox.status(request, healthy()),
                Command::Update { request, value } => {
                    let withdrawal = rival_leaves.get().then(|| (1, Bytes::new()));
                    view = after(&view, [(0, saved(&value))].into_iter().chain(withdrawal));
                    node.inbox.updated(request, view.round(), false, view.clone());
                }
                _ => {}
            }
        }
    };
    tokio::select! {
        () = calls(client, claim, &rival_leaves) => {}
        never = driver => never,
    }
}

#[tokio::test]
async fn a_hasty_repeat_does_not_end_a_patient_call() {
    beside_a_rival(async |client, claim, rival_leaves| {
        let hasty = async {
            client.clone().with_timeout(Duration::from_secs(1)).reserve(&claim).await.ok();
            rival_leaves.set(true);
        };
        assert_eq!(tokio::join!(client.reserve(&claim), hasty).0.unwrap().reason, None);
    })
    .await;
}

#[tokio::test]
async fn repeats_that_always_overlap_come_to_an_end() {
    beside_a_rival(async |client, claim, _| {
        let client = client.with_timeout(Duration::from_secs(2));
        let insist = async |delay| {
            tokio::time::sleep(Duration::from_secs(delay)).await;
            for _ in 0..20 {
                if let Ok(answer) = client.reserve(&claim).await {
                    return answer.reason;
                }
            }
            None
        };
        let reason = tokio::select! { it = insist(0) => it, it = insist(1) => it };
        assert_eq!(reason.as_deref(), Some("contested"));
    })
    .await;
}
