//! What liars and greedy members are denied, and what they keep.

use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::Height;
use stillframe_core::message::Want;
use stillframe_sim::{ms, wire};

use crate::fleet::{Fleet, X, count, cuts};

#[test]
fn false_accusers_are_named_and_slow_no_one() {
    let mut fleet = Fleet::busy();
    let calm = fleet.median_update(1000);
    let plot = fleet.corrupt("slander");
    fleet.watch(2000);
    let status = fleet.world.status(plot.dupes()[0] as usize).unwrap();
    assert!(!status.shunned.is_empty() && status.equivocations.is_empty(), "{status:?}");
    let log = fleet.watch(1000);
    assert!(plot.dupes().into_iter().all(|id| count(&log, Some(id), "Plea") == 0));
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

#[test]
fn a_member_that_all_shun_is_still_served_and_troubles_no_one() {
    let mut fleet = Fleet::busy();
    let forged = fleet.forged_certificate();
    fleet.world.watch.dishonest.insert(X);
    fleet.world.send(X as usize, &Vec::from_iter(0..X), forged);
    fleet.watch(1000);
    assert_eq!(fleet.world.status(0).unwrap().unread, [X]);
    assert_eq!(count(&fleet.watch(2000), Some(X), "Plea"), 0);
    let now = fleet.world.now();
    assert!(fleet.world.clients.pending().all(|(_, op)| now < op.start + ms(500)));
    fleet.finish();
}

#[test]
fn owners_that_equivocate_are_named_by_all_and_left_out_of_cuts() {
    let mut fleet = Fleet::busy();
    let plot = fleet.corrupt("equivocate");
    fleet.watch(2000);
    let (liars, log) = (plot.liars(), fleet.watch(500));
    let proofs = |id: NodeId| fleet.world.status(id as usize).unwrap().equivocations.len();
    assert!(plot.dupes().into_iter().all(|id| proofs(id) == liars.len()));
    for (_, proposal) in cuts(&log).filter(|(from, _)| !liars.contains(*from)) {
        let places = proposal.places.list(fleet.world.setup.members).unwrap();
        assert!(places.iter().all(|(slot, _)| !liars.contains(*slot)));
    }
    fleet.finish();
}

#[test]
fn asks_without_end_add_few_ballots_to_the_waves() {
    let ballots = |fleet: &mut Fleet| {
        let log = fleet.watch(2000);
        let made = log.iter().flat_map(|it| wire::certificate(&it.message));
        std::collections::BTreeSet::from_iter(made.map(|it| it.height())).len()
    };
    let mut fleet = Fleet::busy();
    let calm = ballots(&mut fleet);
    fleet.corrupt("flood-asks");
    fleet.watch(2000);
    let flooded = ballots(&mut fleet);
    assert!(flooded <= calm * 5 / 4, "{flooded} ballots, and {calm} without the flood");
    fleet.finish();
}

#[test]
fn no_correct_relay_passes_on_what_owners_forge() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bad-signature").liars();
    let forgeries = fleet.note_forgeries();
    fleet.watch(2000);
    let links = forgeries.take();
    assert!(!links.is_empty() && links.keys().all(|(from, _)| liars.contains(*from)));
    fleet.finish();
}

#[test]
fn owners_that_withhold_cost_few_cuts() {
    let mut fleet = Fleet::busy();
    let (liars, round) = (fleet.corrupt("withhold").liars(), fleet.round());
    let log = fleet.watch(3000);
    let made = cuts(&log).filter(|(from, _)| !liars.contains(*from)).count() as u64;
    assert!(made <= fleet.round() - round + 9, "{made} cuts since round {round}");
    fleet.finish();
}

#[test]
fn a_member_that_keeps_asking_for_the_view_is_supplied_ever_less() {
    let mut fleet = Fleet::busy();
    let want = Want::View { above: Height::default(), keep: false };
    let mut views_for = |asks: usize| {
        fleet.world.transport.log = Some(Vec::new());
        for _ in 0..asks {
            fleet.world.send(
                X as usize,
                &[0],
                Message::Want { job: Digest([0; 32]), want: want.clone() },
            );
            fleet.world.run_for(Duration::from_micros(250)).unwrap();
        }
        count(&fleet.world.transport.log.take().unwrap(), Some(0), "Supply")
    };
    assert!(views_for(100) > 90);
    views_for(6000);
    let views = views_for(100);
    assert!(views < 20, "{views}");
    fleet.finish();
}
