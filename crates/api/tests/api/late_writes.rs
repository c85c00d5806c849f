//! The writes that follow a claim's first: a grant's mark, and a withdrawal.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde_json::Value;
use stillframe_api::Command;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Body;
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{Edit, GuestEdit, Limits};
use stillframe_core::{NodeId, RequestId, Roster, Snapshot};
use stillframe_reserve::{Desk, Name, Request, Seen, Stage};
use tokio::task::JoinHandle;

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
        Self::start_under(slot, Some(9)).await
    }

    /// With no `version`, it keeps the first roster's, which is 8.
    async fn start_under(slot: NodeId, version: Option<u16>) -> Self {
        let keys = vec![(&SecretKeys::stand_in(LIGHT, 0).public()).into()];
        let limits = Limits { gap_ms: 20_000, ..Limits::default() };
        let first = Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(keys, Some(limits))]).0;
        let edits = [pool("line")].into_iter().chain(version.map(Edit::Version));
        let roster = changed(&first, edits.collect());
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
        self.roster = changed(&self.roster, vec![pool(&format!("pool-{}", self.roster.number()))]);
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

    /// The list of site 1, if that asks for as much on a view with no claims.
    fn rivals_claim(&self) -> Bytes {
        let empty = Seen::of(self.roster.clone(), &after(&self.node.genesis, []), None).unwrap();
        let mut rival = Desk::open(1, &empty);
        rival.handle_call(0, Request::reserve(1, (0, 1), "b", 6, true));
        loop {
            rival.advance(&empty);
            let (edition, write) = rival.poll_write().unwrap();
            if Body::of(&write).claims[..4] == self.roster.number().to_le_bytes() {
                return saved(&write);
            }
            rival.handle_saved(edition);
        }
    }

    /// Has the claim saved, and returns the write with its mark.
    async fn mark(&mut self) -> (RequestId, Bytes) {
        loop {
            let write = self.next_write().await;
            if self.stage().is_some() {
                return write;
            }
            self.acknowledge(write);
        }
    }

    /// Saves every write until `call` ends.
    async fn serve<T>(&mut self, call: impl Future<Output = T>) -> T {
        tokio::pin!(call);
        loop {
            tokio::select! {
                answer = &mut call => return answer,
                write = self.next_write() => self.acknowledge(write),
            }
        }
    }

    fn claim(&self) -> JoinHandle<(u16, Value)> {
        tokio::spawn(ask(self.node.address, "POST /v1/reserve?timeout_ms=60000", CLAIM))
    }
}

fn pool(name: &str) -> Edit {
    Terms::new(name, 10, 6).into()
}

fn changed(roster: &Roster, edits: Vec<Edit>) -> Arc<Roster> {
    let change = roster.propose(edits);
    roster.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap().into()
}

#[tokio::test]
async fn a_mark_that_a_new_roster_overtakes_is_saved_two_writes_later() {
    for version in [None, Some(9)] {
        let mut site = Site::start_under(0, version).await;
        let _call = site.claim();
        let mark = site.mark().await;
        site.change_roster();
        let next = tokio::time::timeout(Duration::from_secs(20), site.next_write()).await;
        site.acknowledge(mark);
        site.acknowledge(next.expect("it waits for a write that cannot be signed"));
        // The first has the claim judged by the new roster.
        for _ in 0..2 {
            let again = site.next_write().await;
            site.acknowledge(again);
        }
        assert_eq!(site.stage(), Some(Stage::Granted), "{version:?}");
    }
}

#[tokio::test]
async fn no_grant_is_answered_while_changes_of_the_roster_keep_its_mark_back() {
    let mut site = Site::start(0).await;
    let call = site.claim();
    let mut write = site.mark().await;
    for _ in 0..20 {
        site.change_roster();
        site.acknowledge(write);
        write = site.next_write().await;
    }
    assert!(!call.is_finished(), "a crash would leave it undecided");
    site.acknowledge(write);
    let (_, answer) = site.serve(call).await.unwrap();
    assert_eq!((&answer["granted"], site.stage()), (&true.into(), Some(Stage::Granted)));
}

#[tokio::test]
async fn a_grant_has_its_receipt_although_a_rival_asks_while_its_mark_is_saved() {
    let mut site = Site::start(0).await;
    let call = site.claim();
    let mark = site.mark().await;
    let rival = site.rivals_claim();
    site.view = after(&site.view, [(1, rival)]);
    site.acknowledge(mark);
    let (_, answer) = call.await.unwrap();
    assert!(answer["granted"] == true && answer["receipt"].is_string(), "{answer}");
}

#[tokio::test]
async fn a_sites_first_update_frees_what_its_last_process_left_undecided() {
    let mut crashed = Site::start(0).await;
    let _call = crashed.claim();
    crashed.mark().await;
    let mut site = Site { view: crashed.view.clone(), ..Site::start(0).await };
    let _update = tokio::spawn(ask(site.node.address, "PUT /v1/slot", b"value"));
    let (request, _) = site.next_write().await;
    site.node.inbox.updated(request, site.view.round(), false, site.view.clone());
    while site.stage().is_some() {
        let write = tokio::time::timeout(Duration::from_secs(60), site.next_write()).await;
        site.acknowledge(write.expect("the claim stays"));
    }
}

#[tokio::test]
async fn a_claim_is_not_called_refused_while_a_light_sites_gap_keeps_it_counting() {
    let mut site = Site::start(LIGHT).await;
    let rival = site.rivals_claim();
    let call = ask(site.node.address, "POST /v1/reserve?timeout_ms=3000", CLAIM);
    let driver = async {
        let first = site.next_write().await;
        site.acknowledge(first);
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
async fn an_update_that_a_gap_leaves_no_time_for_its_round_is_refused() {
    let mut site = Site::start(LIGHT).await;
    let call = ask(site.node.address, "PUT /v1/slot?timeout_ms=60000", b"value");
    // A round takes longer than the 10 ms that are left, however late the request comes.
    let driver = async {
        loop {
            site.node.inbox.set_pause(Duration::from_millis(59_990));
            tokio::time::timeout(Duration::from_millis(1), site.next_write()).await.ok();
        }
    };
    let (status, _) = tokio::select! { biased; never = driver => never, it = call => it };
    assert_eq!(status, 429, "it was let in with no time for its round");
}
