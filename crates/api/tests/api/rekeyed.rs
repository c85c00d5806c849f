//! A total goes by the roster of its view, and counts only what each site's present key wrote.

use std::sync::Arc;

use serde_json::{Value, json};
use stillframe_api::service::PastTotals;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::{Edit, GuestEdit, Limits, Member};
use stillframe_core::{Roster, Snapshot};

use crate::fixture::{Served, ask};
use crate::snapshots::{after, in_second_roster};

fn changed(roster: &Roster, edits: Vec<Edit>) -> Arc<Roster> {
    let change = roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    roster.follow(&[change]).unwrap().into()
}

/// Seven voters and a light site, and a view in which slot i has 2 to the power of i.
async fn fleet() -> (Served, Arc<Roster>, Arc<Snapshot>) {
    let keys = vec![(&SecretKeys::stand_in(7, 0).public()).into()];
    let guests = vec![GuestEdit::Admit(keys, Some(Limits::default()))];
    let roster = Arc::new(Roster::stand_in_with(7, 1, guests).0);
    let node = Served::of(0, roster.clone(), ([127, 0, 0, 1], 0).into(), Default::default()).await;
    let view = after(&node.genesis, (0..8).map(|slot| (slot, (1 << slot).to_string().into())));
    (node, roster, view)
}

/// Voter 1 and the light site get new keys, and voter 2 only moves.
fn new_keys(roster: &Roster) -> Vec<Edit> {
    let member = |slot: usize| roster.listing().members[slot].clone();
    vec![
        Edit::Replace(1, Member { keys: SecretKeys::stand_in(1, 1).public(), ..member(1) }),
        Edit::Replace(2, Member { address: "elsewhere:1".into(), ..member(2) }),
        Edit::Guests(GuestEdit::Rekey(7, (&SecretKeys::stand_in(7, 1).public()).into())),
    ]
}

async fn total(node: &mut Served, view: &Arc<Snapshot>, query: &str) -> Value {
    let head = format!("GET /v1/total?field={query}");
    node.serving(view, ask(node.address, &head, b"")).await.1
}

#[tokio::test]
async fn what_a_replaced_key_wrote_is_not_added() {
    let (mut node, first, view) = fleet().await;
    assert_eq!(total(&mut node, &view, "").await["total"], 255);
    let second = changed(&first, new_keys(&first));
    node.inbox.set_roster(second.clone());
    let kept = in_second_roster(&view);
    let sum = total(&mut node, &kept, "").await;
    assert_eq!([&sum["total"], &sum["counted"], &sum["unwritten"]], [125, 6, 2]);
    assert_eq!(total(&mut node, &after(&kept, [(7, "128".into())]), "").await["total"], 253);

    // In the earlier view those keys were the present ones.
    let mut past = PastTotals::new("field=", &second).unwrap();
    let mut add_up = |view, roster| past.add_up(view, roster, &[]).unwrap().all.total;
    assert_eq!([add_up(view, &first), add_up(kept, &second)], [255.into(), 125.into()]);
}

#[tokio::test]
async fn a_total_that_several_changes_overtake_goes_by_the_roster_of_its_view() {
    let (mut node, first, view) = fleet().await;
    let label = |name: &str| Edit::Label(3, [("feeder".into(), name.into())].into());
    let second = changed(&first, vec![label("a")]);
    let third = changed(&second, [new_keys(&second), vec![label("b")]].concat());
    node.inbox.set_roster(changed(&third, vec![label("c")]));
    let sum = total(&mut node, &in_second_roster(&view), "&by=feeder").await;
    assert_eq!([&sum["total"], &sum["groups"]["a"]["total"]], [&json!(255), &json!(8)]);
}
