//! Calls get past heads that fail.

use std::collections::BTreeSet;
use std::sync::Arc;

use stillframe_core::message::Route;
use stillframe_core::{Message, NodeId};
use stillframe_sim::process::Parcel;
use stillframe_sim::{ms, wire};

use crate::fleet::{Fleet, calls};

#[test]
fn an_idle_lead_keeps_its_heads() {
    let log = Fleet::idle().watch(5000);
    assert_eq!(calls(&log).map(|call| &call.heads).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn a_member_that_gets_no_calls_learns_of_rounds_from_its_neighbours() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    fleet.drop_if(move |_, to, message| to == x && wire::call(message).is_some());
    let round = |fleet: &Fleet, id: NodeId| fleet.world.status(id.into()).unwrap().round;
    for _ in 0..20 {
        fleet.watch(50);
        assert!(round(&fleet, x) + 2 >= round(&fleet, fleet.lead()));
    }
    fleet.finish();
}

#[test]
fn a_replayed_call_is_not_answered() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let is_relayed = |parcel: &Arc<Parcel>| {
        fleet.grid.row_of(parcel.from) == fleet.grid.row_of(x)
            && matches!(parcel.message, Message::Call(_, Route::FromHead { .. }))
            && wire::proposal(&parcel.message).is_some()
    };
    fleet.world.transport.log = Some(Vec::new());
    fleet.world.run_for(ms(200)).unwrap();
    let old = fleet.world.transport.log.take().unwrap().into_iter().find(is_relayed).unwrap();
    let topic = wire::call(&old.message).unwrap().body.topic(&fleet.world.roster).unwrap();
    fleet.watch(400);
    fleet.world.deliver(x.into(), &old);
    let log = fleet.watch(50);
    assert!(!log.iter().filter_map(|it| wire::signatures(&it.message)).any(|(it, _)| it == topic));
}

#[test]
fn a_mute_head_is_soon_replaced_and_no_other_is() {
    let mut fleet = Fleet::busy();
    let (old, lead) = (fleet.heads(), fleet.lead());
    let mute = *old.iter().rfind(|head| **head != lead).unwrap();
    // It still passes on its own share, so the lead hears from it.
    fleet.drop_if(move |from, _, message| {
        from == mute && matches!(message, Message::Call(_, Route::FromHead { .. }))
    });
    fleet.watch(50);
    let new = fleet.heads();
    assert_eq!(Vec::from_iter(old.into_iter().filter(|head| !new.contains(head))), [mute]);
    fleet.finish();
}

#[test]
fn heads_are_kept_while_no_voter_answers() {
    let mut fleet = Fleet::busy();
    let heads = fleet.heads();
    fleet.drop_if(|_, _, message| wire::signatures(message).is_some());
    let log = fleet.watch(1000);
    assert!(calls(&log).count() > 10 && calls(&log).all(|call| call.heads == heads));
}

#[test]
fn heads_find_bad_shares_at_once_and_then_stop_checking() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bad-share").liars();
    let is_strict =
        |it: &Arc<Parcel>| matches!(it.message, Message::Call(_, Route::ToHead { strict: true }));
    assert!(fleet.watch(100).iter().any(is_strict));
    let heads = fleet.heads();
    for (row, head) in heads.iter().enumerate().filter(|(_, head)| !liars.contains(**head)) {
        let shunned = fleet.world.status((*head).into()).unwrap().shunned;
        let mut row_liars = fleet.grid.row_members(row).iter().filter(|id| liars.contains(**id));
        assert!(row_liars.all(|id| shunned.contains(id)));
        assert!(shunned.iter().all(|id| liars.contains(*id)));
    }
    fleet.watch(6000);
    assert!(!fleet.watch(1000).iter().any(is_strict));
    fleet.finish();
}
