//! What the server asks of the voters before it takes a change of the roster.

use std::time::Duration;

use stillframe_api::Command;
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_core::message::{Health, OWN_VERSIONS};
use stillframe_core::roster::{Edit, Member};
use stillframe_core::{NodeId, Roster};

use crate::fixture::{Served, healthy};
use crate::snapshots::{roster, second_roster};

impl Served {
    /// Submits `edit` to a fleet of four that looks healthy, and in which all but `deaf` answer and dial back.
    /// Returns the refusal, unless the change passes the checks of the voters.
    async fn refusal_of(&mut self, edit: Edit, deaf: &[NodeId], wait: Duration) -> Option<String> {
        self.refusal_of_last(&second_roster(4, edit), deaf, wait).await
    }

    async fn refusal_of_last(
        &mut self,
        next: &Roster,
        deaf: &[NodeId],
        wait: Duration,
    ) -> Option<String> {
        let (change, (first, keys)) =
            (encode(next.changes().last().unwrap()), Roster::stand_in(4, 1));
        let (client, inbox) = (self.client.clone().with_timeout(wait), &mut self.inbox);
        let drive = async {
            loop {
                match inbox.recv().await {
                    Some(Command::Status { request }) => inbox.status(request, healthy()),
                    Some(Command::Scan { .. }) => return,
                    _ => {}
                }
                if inbox.take_diallers().iter().any(|id| !deaf.contains(id)) {
                    inbox.note_dialled();
                }
                let (asked, challenge) = inbox.take_members_to_survey();
                for id in asked.into_iter().filter(|id| !deaf.contains(id)) {
                    let health = Health { versions: OWN_VERSIONS, ..Health::default() };
                    inbox.note_health(id, Duration::ZERO, 0, health);
                    if let Some(it) = challenge {
                        let signature = first.sign_versions(it, OWN_VERSIONS, &keys[id as usize]);
                        inbox.note_signature(id, it, signature);
                    }
                }
            }
        };
        tokio::select! {
            outcome = client.submit_roster(change) => Some(outcome.unwrap_err().to_string()),
            () = drive => None,
        }
    }
}

const SHORT: Duration = Duration::from_secs(3);
const LONG: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_voter_that_answers_no_question_does_not_count_for_a_change() {
    let moved = Member { address: "127.0.0.1:1".into(), ..roster(4).listing().members[2].clone() };
    let (mut node, edit) = (Served::start(4).await, Edit::Replace(2, moved));
    let refusal = node.refusal_of(edit.clone(), &[3], SHORT).await.unwrap();
    assert!(refusal.contains("too few members answered"), "{refusal}");
    assert_eq!(node.refusal_of(edit, &[2], LONG).await, None);
}

#[tokio::test]
async fn a_version_leaves_behind_neither_over_f_voters_nor_a_relay_that_is_needed() {
    let (mut node, edit) = (Served::start(4).await, Edit::Version(OWN_VERSIONS.oldest));
    let refusal = node.refusal_of(edit.clone(), &[2, 3], SHORT).await.unwrap();
    assert!(refusal.contains("have not signed"), "{refusal}");
    node.inbox.set_hidden([0, 1, 2].into_iter().collect());
    let refusal = node.refusal_of(edit.clone(), &[3], SHORT).await.unwrap();
    assert!(refusal.contains("public site 3"), "{refusal}");
    assert_eq!(node.refusal_of(edit, &[2], LONG).await, None);
}

#[tokio::test]
async fn a_moved_site_passes_for_hidden_only_if_it_has_left_its_old_address() {
    let moved = |slot: NodeId| {
        let old = roster(4).listing().members[slot as usize].clone();
        Edit::Replace(slot, Member { address: format!("new:{slot}"), ..old })
    };
    let second = second_roster(4, moved(3));
    let change = second.propose(vec![moved(1)]).sign(&SecretKeys::from_seed(&[0; 32]));
    let (third, mut node) = (second.follow(&[change]).unwrap(), Served::start(4).await);
    node.inbox.set_roster(second);
    node.inbox.set_hidden([2, 3].into_iter().collect());
    node.inbox.set_probe(|site, _| Box::pin(async move { !site.address.starts_with("new") }));
    let refusal = node.refusal_of_last(&third, &[], LONG).await.unwrap();
    assert!(refusal.contains("slot 3 takes no call"), "{refusal}");
    node.inbox.set_probe(|_, _| Box::pin(async { false }));
    assert_eq!(node.refusal_of_last(&third, &[], LONG).await, None);
}
