//! A round with two seals gets second votes only if its first ballot fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_core::lattice::Round;
use stillframe_core::members::Members;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, Sum};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, wire};

use crate::fleet::{Fleet, MEMBERS};

/// An open round with two seals, which only their collectors hold. The second adds to the first.
fn two_seals() -> (Fleet, [Arc<Parcel>; 2]) {
    two_seals_after(|_| {})
}

fn two_seals_after(prepare: impl FnOnce(&mut Fleet)) -> (Fleet, [Arc<Parcel>; 2]) {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut fleet = Fleet::settled(Setup { geography, ..Setup::new(MEMBERS) }, 5000);
    prepare(&mut fleet);
    let line = fleet.line();
    fleet.drop_if(|_, _, message| matches!(message, Message::Seal(_)));
    let mut batches = Vec::new();
    let seals = [line[40], line[41]].map(|owner| {
        fleet.world.update(owner as usize);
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

fn splits(log: &[Arc<Parcel>]) -> usize {
    log.iter().filter(|it| matches!(it.message, Message::Split(_))).count()
}

/// Those who vote in `round`.
fn voters(log: &[Arc<Parcel>], round: Round) -> Members {
    let shares = log.iter().flat_map(|it| wire::share(&it.message));
    let votes = shares.filter(|it| matches!(it.subject, Subject::Ballot(it) if it.round == round));
    votes.map(|it| it.voter).collect()
}

impl Fleet {
    fn show(&mut self, seal: &Arc<Parcel>, to: &[NodeId]) {
        to.iter().for_each(|id| self.world.deliver((*id) as usize, seal));
    }

    fn tell_all(&mut self, from: NodeId, message: Message) {
        let others = Vec::from_iter((0..MEMBERS as NodeId).filter(|id| *id != from));
        self.world.send(from as usize, &others, message);
    }

    /// The members, with those first that collect nothing in the open round, and so hold no seal yet.
    fn collectors_last(&mut self) -> Vec<NodeId> {
        let (mut line, order) = (self.line(), self.orders()(self.round() + 1));
        let owners = [line[40], line[41]];
        let collectors = [Sum::Seal, Sum::Certificate].map(|sum| order.collectors(sum)).concat();
        line.reverse();
        line.sort_by_key(|id| collectors.contains(id) || owners.contains(id));
        line
    }
}

/// Members that run only part of the time wake to both seals. The first ballot then lacks only a straggler.
#[test]
fn late_members_that_begin_with_a_higher_ballot_are_no_split() {
    let mut late = Vec::new();
    let (mut fleet, [first, second]) = two_seals_after(|fleet| {
        late = fleet.collectors_last()[..8].to_vec();
        late.iter().for_each(|id| fleet.tell_all(*id, Message::Slow { millis: 500 }));
        fleet.watch(500);
    });
    let (round, all) = (fleet.round() + 1, fleet.collectors_last());
    let prompt = Vec::from_iter(all.into_iter().filter(|id| !late.contains(id)));
    let stragglers = prompt[..12].to_vec();
    fleet.world.filter(move |parcel, _| match parcel.message {
        Message::Share(_) if stragglers.contains(&parcel.from) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    fleet.show(&first, &prompt);
    fleet.show(&second, &late);
    let log = fleet.watch(50);
    assert_eq!((voters(&log, round).len() > 33, fleet.round()), (true, round - 1));
    assert_eq!(splits(&log), 0);
    fleet.drop_if(|_, _, _| false);
    fleet.world.release();
    fleet.watch(50);
    assert!(fleet.round() >= round);
}

/// The silent voters could complete the first ballot, and nothing shows that they never will.
#[test]
fn a_split_is_soon_called_though_some_voters_stay_silent() {
    let (mut fleet, [first, second]) = two_seals();
    let all = fleet.collectors_last();
    fleet.show(&second, &all[10..25]);
    fleet.show(&first, &all[25..]);
    assert!(splits(&fleet.watch(50)) > 0);
}

#[test]
fn only_a_collector_is_believed_about_a_split() {
    let [by_another, by_a_collector] = [false, true].map(|is_collector| {
        let (mut fleet, [first, second]) = two_seals();
        let (round, all) = (fleet.round() + 1, fleet.collectors_last());
        let collector = fleet.orders()(round).collectors(Sum::Certificate)[0];
        fleet.drop_if(|_, _, message| !matches!(message, Message::Split(_)));
        fleet.show(&first, &all[1..11]);
        fleet.watch(10);
        fleet.show(&second, &all[1..11]);
        let caller = if is_collector { collector } else { all[0] };
        fleet.world.send(caller as usize, &all[1..11], Message::Split(round));
        let again = voters(&fleet.watch(25), round);
        all[1..11].iter().filter(|id| again.contains(**id)).count()
    });
    assert_eq!((by_another, by_a_collector), (0, 10));
}

/// The first ballot has just been certified, and every voter holds the second seal. That adds far less than the last
/// wave did. Returns the round that has begun, and what was sent meanwhile.
fn with_a_leftover(was_split: bool) -> (Fleet, Round, Vec<Arc<Parcel>>) {
    let all = Vec::from_iter(0..MEMBERS as NodeId);
    let (mut fleet, [first, second]) =
        two_seals_after(|fleet| assert!((0..3).all(|_| fleet.serves(&all, 2000))));
    let round = fleet.round() + 1;
    fleet.drop_if(|_, _, it| matches!(it, Message::Cut(_) | Message::Seal(_) | Message::Recap(_)));
    fleet.show(&first, &all);
    if was_split {
        let collector = fleet.orders()(round).collectors(Sum::Certificate)[0];
        fleet.tell_all(collector, Message::Split(round));
    }
    while all.iter().any(|id| fleet.round_at(*id) < round) {
        fleet.watch(1);
    }
    fleet.show(&second, &all);
    let log = fleet.watch(20);
    (fleet, round + 1, log)
}

/// Some voters may have voted for that seal in the split round, and scans then wait for its certificate.
#[test]
fn a_leftover_seal_waits_for_the_next_wave_unless_its_round_was_split() {
    let [calm, split] = [false, true].map(|was_split| {
        let (_, round, log) = with_a_leftover(was_split);
        voters(&log, round).len()
    });
    assert!(calm == 0 && split > MEMBERS * 2 / 3, "{calm} and {split} voted");
}

/// A vote just before that cut's seal would make a leftover of the whole wave.
#[test]
fn a_leftover_seal_waits_anew_once_the_voter_has_vouched_for_a_cut() {
    let [idle, vouched] = [false, true].map(|has_wave| {
        let (mut fleet, round, _) = with_a_leftover(false);
        fleet.watch(50);
        if has_wave {
            fleet.drop_if(|_, _, it| matches!(it, Message::Seal(_) | Message::Recap(_)));
        }
        (0..MEMBERS).filter(|_| has_wave).for_each(|pid| _ = fleet.world.update(pid));
        let mut voted = Members::default();
        let most_have_voted = |_: &u32| {
            voted.extend(voters(&fleet.watch(1), round).iter());
            voted.len() > MEMBERS / 2
        };
        (0..2000).find(most_have_voted).unwrap()
    });
    assert!(vouched > idle + 20, "{vouched} ms against {idle}");
}
