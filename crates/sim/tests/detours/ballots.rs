//! A round with two seals gets second votes only if its first ballot fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_core::Message;
use stillframe_core::members::Members;
use stillframe_core::message::Subject;
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, wire};

use crate::fleet::{Fleet, MEMBERS};

/// An open round with two seals, which only their collectors hold. The second adds to the first.
fn two_seals() -> (Fleet, [Arc<Parcel>; 2]) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut fleet = Fleet::settled(Setup { geography, ..Setup::new(MEMBERS) }, 5000);
    let line = fleet.line();
    fleet.drop_if(|_, _, message| matches!(message, Message::Seal(_)));
    let mut batches = Vec::new();
    let seals = [line[40], line[41]].map(|owner| {
        fleet.world.update(owner.into());
        let mut log = (0..2000).flat_map(|_| fleet.watch(1));
        let is_new = |parcel: &Arc<Parcel>| match &parcel.message {
            Message::Seal(seal) if !batches.contains(&seal.warrant.batch()) => {
                batches.push(seal.warrant.batch());
                true
            }
            _ => false,
        };
        log.find(is_new).expect("the update was not sealed")
    });
    (fleet, seals)
}

/// Such votes would keep every scan waiting for the next round's certificate.
#[test]
fn a_seal_that_follows_the_first_closely_leaves_no_votes_above_the_certificate() {
    let (mut fleet, [first, second]) = two_seals();
    let round = fleet.round() + 1;
    (0..MEMBERS).for_each(|pid| fleet.world.deliver(pid, &first));
    let mut log = fleet.watch(2);
    (0..MEMBERS).step_by(2).for_each(|pid| fleet.world.deliver(pid, &second));
    log.extend(fleet.watch(500));

    let ballots = log.iter().flat_map(|it| wire::certificate(&it.message)).map(|it| it.ballot);
    let certified = ballots.filter(|it| it.round == round).map(|it| it.weight).max().unwrap();
    let mut voters = BTreeMap::<_, Members>::new();
    for share in log.iter().flat_map(|it| wire::share(&it.message)) {
        if let Subject::Ballot(ballot) = share.subject
            && ballot.round == round
        {
            voters.entry(ballot.weight).or_default().insert(share.voter);
        }
    }
    let above: usize = voters.range(certified + 1..).map(|(_, voters)| voters.len()).sum();
    assert!(above <= fleet.world.faults_max, "{above} voted for more than was certified");
}

#[test]
fn voters_that_began_with_different_seals_soon_vote_again() {
    let (mut fleet, seals) = two_seals();
    let round = fleet.round() + 1;
    for turn in 0..2 {
        (0..MEMBERS).for_each(|pid| fleet.world.deliver(pid, &seals[(pid + turn) % 2]));
        fleet.watch(15);
    }
    let took = (30..1000).find(|_| {
        fleet.watch(1);
        fleet.round() >= round
    });
    let round_trip = fleet.world.setup.geography.round_trip_far.as_millis();
    assert!(took.unwrap() < 3 * round_trip, "{took:?} ms");
}
