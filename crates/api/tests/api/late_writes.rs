//! Writes that are saved after their call's answer: a grant's mark, and a refused claim's withdrawal.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stillframe_api::Command;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{GuestEdit, Limits};
use stillframe_core::{NodeId, RequestId, Roster, Snapshot};
use stillframe_reserve::{Desk, Name, Request, Seen, Stage};

use crate::fixture::{Served, ask, healthy};
use crate::patience::saved;
use crate::snapshots::after;

const LIGHT: NodeId = 4;
const CLAIM: &[u8] = br#"{"pool": "line", "period": 1, "amount": 6, "id": "a"}"#;

/// A node of a pool with room for one claim, in which a light site may write every 20 s.
struct Site {
    node: Served,
    slot: NodeId,
    roster: Arc<Roster>,
    view: Arc<Snapshot>,
}

impl Site {
    async fn start(slot: NodeId) -> Self {
        let keys = vec![(&SecretKeys::stand_in(LIGHT, 0).public()).into()];
        let limits = Limits { gap_ms: 20_000, ..Limits::default() };
        let first = Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(keys, Some(limits))]).0;
        let roster = with_pool(&first, "line");
        let node = Served::of(slot, roster.clone(), ([127, 0, 0, 1], 0).into(), Default::default());
        let node = node.await;
        Self { view: after(&node.genesis, []), node, slot, roster }
    }

    /// Answers all else until the next write.
    async fn next_write(&mut self) -> (RequestId, Bytes) {
        loop {
            match self.node.inbox.recv().await.unwrap() {
                Command::Scan { request } | Command::Choose { request, .. } => {
                    self.node.inbox.scanned(request, self.view.clone())
                }
                Command::Status { request } => self.node.inbox.status(request, healthy()),
                Command::Update { request, value } => return (request, value),
                _ => {}
            }
        }
    }

    /// C1: claims that were made under another roster are not signed.
    fn acknowledge(&mut self, (request, write): (RequestId, Bytes)) {
        let is_signed = Body::of(&write).claims[..4] == self.roster.number().to_le_bytes();
        self.view = after(&self.view, is_signed.then(|| (self.slot as usize, saved(&write))));
        self.node.inbox.updated(request, self.view.round(), false, self.view.clone());
    }

    fn change_roster(&mut self) {
        self.roster = with_pool(&self.roster, &format!("pool-{}", self.roster.number()));
        Arc::make_mut(&mut self.view).certificate.ballot.round = self.roster.first_round();
        self.view = after(&self.view, []);
        self.node.inbox.set_roster(self.roster.clone());
        self.node.inbox.advanced(self.view.clone());
    }

    fn seen(&self) -> Seen {
        Seen::of(self.roster.clone(), &self.view, None).unwrap()
    }

    fn stage(&self) -> Option<Stage> {
        self.seen().bid(self.slot, Name::of_reservation(self.slot, 0, 1, "a")).map(|it| it.stage)
    }

    /// Has the claim granted, and returns the write with its mark.
    async fn grant(&mut self) -> (RequestId, Bytes) {
        let call = ask(self.node.address, "POST /v1/reserve?timeout_ms=60000", CLAIM);
        let driver = async {
            let claim = self.next_write().await;
            self.acknowledge(claim);
            self.next_write().await
        };
        let ((_, answer), mark) = tokio::join!(call, driver);
        assert_eq!(answer["granted"], true);
        mark
    }
}

fn with_pool(roster: &Roster, name: &str) -> Arc<Roster> {
    let change = roster.propose(vec![Terms::new(name, 10, 6).into()]);
    roster.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap().into()
}

#[tokio::test]
async fn a_mark_that_a_new_roster_overtakes_is_saved_one_write_later_with_no_further_call() {
    let mut site = Site::start(0).await;
    let mark = site.grant().await;
    site.change_roster();
    let next = tokio::time::timeout(Duration::from_secs(20), site.next_write()).await;
    site.acknowledge(mark);
    site.acknowledge(next.expect("it waits for a write that cannot be signed"));
    let again = site.next_write().await;
    site.acknowledge(again);
    assert_eq!(site.stage(), Some(Stage::Granted));
}

#[tokio::test]
#[should_panic(expected = "a crash would leave it undecided")]
async fn known_issue_a_mark_waits_for_as_long_as_the_roster_keeps_changing() {
    let mut site = Site::start(0).await;
    let mut write = site.grant().await;
    for _ in 0..20 {
        site.change_roster();
        site.acknowledge(write);
        write = site.next_write().await;
    }
    assert_eq!(site.stage(), Some(Stage::Granted), "a crash would leave it undecided");
}

#[tokio::test]
async fn a_claim_is_not_called_refused_while_a_light_sites_gap_keeps_it_counting() {
    let mut site = Site::start(LIGHT).await;
    let later = Seen::of(site.roster.clone(), &after(&site.view, []), None).unwrap();
    let mut rival = Desk::open(1, &later);
    rival.handle_call(0, Request::reserve(1, (0, 1), "b", 6, true));
    rival.advance(&later);
    let rival = saved(&rival.poll_write().unwrap().1);

    let call = ask(site.node.address, "POST /v1/reserve?timeout_ms=3000", CLAIM);
    let driver = async {
        let claim = site.next_write().await;
        site.view = after(&site.view, [(1, rival)]);
        site.acknowledge(claim);
        // The gap holds back all later writes.
        loop {
            site.next_write().await;
        }
    };
    let (status, answer) = tokio::select! { it = call => it, never = driver => never };
    assert!(site.stage().is_some_and(Stage::counts));
    assert_eq!(status, 504, "{answer}");
}

#[tokio::test]
#[should_panic(expected = "it was let in with no time for its round")]
async fn known_issue_an_update_at_the_very_end_of_a_gap_times_out() {
    let mut site = Site::start(LIGHT).await;
    site.node.inbox.set_pause(Duration::from_millis(990));
    let call = ask(site.node.address, "PUT /v1/slot?timeout_ms=1000", b"value");
    // A round takes longer than the 10 ms that are left.
    let driver = async {
        loop {
            site.next_write().await;
        }
    };
    let (status, _) = tokio::select! { it = call => it, never = driver => never };
    assert_eq!(status, 429, "it was let in with no time for its round");
}
