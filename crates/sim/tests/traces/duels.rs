//! A liar that holds two signed rivals, and is quicker than any correct campaign (H5).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use stillframe_core::crypto::Statement;
use stillframe_core::handover::{Bid, Note, Pledge};
use stillframe_core::{Message, NodeId};
use stillframe_sim::changes::Step;
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, ms};

use crate::script::{Mode, Script, cluster, ids};

/// The liars show each rival in turn to `shown`, and keep the backing for a bid that will outrank the other.
/// Notes between correct members are held up until both bids have reached `lead`, and then for as much as
/// `lag`. Returns how long the change took from then on.
fn leapfrog(
    script: &mut Script,
    (liars, shown): (&[Pid], &[Pid]),
    moved: [NodeId; 2],
    lead: u32,
    lag: Duration,
) -> Duration {
    script.watch.dishonest.extend(ids(liars));
    let pledges = Rc::new(RefCell::new(BTreeMap::<(Pid, u32), Pledge>::new()));
    let slow = |script: &mut Script, verdict| {
        let (pledges, liars) = (pledges.clone(), liars.to_vec());
        script.filter(move |parcel, to| match &parcel.message {
            Message::Handover(note) if liars.contains(&(to as usize)) => {
                if let Note::Pledge(it) = &**note {
                    pledges.borrow_mut().insert((parcel.from as usize, it.rank.level), it.clone());
                }
                Verdict::Drop
            }
            Message::Handover(_) if !liars.contains(&(parcel.from as usize)) => verdict,
            _ => Verdict::Pass,
        });
        script.release();
    };
    let rivals = moved.map(|id| script.sign(&script.roster, &[Step::Move(id)]).unwrap());
    let mut bids = rivals.each_ref().map(|it| Bid::first(it.changes()[0].clone()));
    let (start, needed) = (script.now(), script.roster.quorum() - liars.len());
    let (mut release_at, mut led_at) = (start, start);
    let mut unsubmitted = Some(&rivals[0]);
    while script.roster_in_force() == 0 {
        if bids.iter().any(|bid| bid.level < lead) {
            slow(script, Verdict::Hold);
            led_at = script.now();
        } else if script.now() >= release_at {
            unsubmitted.take().inspect(|it| script.submit(shown[0], it));
            [Verdict::Pass, Verdict::Hold].into_iter().for_each(|it| slow(script, it));
            release_at = script.now() + lag;
        }
        bids.sort_by_key(Bid::rank);
        let (rank, bid) = (bids[0].rank(), &mut bids[0]);
        assert!(script.now() < start + ms(15_000), "the bids have reached level {}", rank.level);
        script.send(liars[0], &ids(shown), Note::Bid(bid.clone()).into());
        for liar in liars {
            script.send(*liar, &ids(shown), Note::WantPledge(rank).into());
        }
        let shares = || {
            let pledges = pledges.borrow();
            let backing =
                |pid: &Pid| Some(pledges.get(&(*pid, rank.level))?).filter(|it| it.rank == rank);
            Vec::from_iter(shown.iter().flat_map(backing).map(|it| it.backing.clone()))
        };
        if script.run_until(ms(20), |_| shares().len() >= needed).unwrap() {
            let topic = Statement::Back(rank).topic(&script.roster);
            let own = liars.iter().map(|liar| script.keys[*liar].share(*liar as NodeId, topic));
            bid.backing = script.roster.add_up(Vec::from_iter(own.chain(shares())).iter());
            bid.level += 1;
        }
    }
    assert!(bids.iter().all(|bid| bid.level >= 4), "the liar led for a while");
    script.now() - led_at
}

/// The correct members' notes take up to 50 ms, and the liar's no time.
#[test]
fn it_cannot_put_the_choice_off_for_ever() {
    let (mut script, [b, x, y, z]) = cluster();
    leapfrog(&mut script, (&[b], &[x, y, z]), [0, 1], 0, ms(30));
    script.finish(&[x, y, z]);
}

/// They lead up to the level where turns begin, and show each bid only to as many members as they need.
#[test]
fn liars_that_leapfrog_do_not_outlast_the_timeout_on_far_links() {
    for (members, first_liar) in [4, 13].into_iter().flat_map(|n| (0..4).map(move |at| (n, at))) {
        for moved in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
            let mut script = far(members);
            let all = Vec::from_iter((0..members).map(|at| (first_liar + at) % members));
            let cast = all[..script.roster.quorum()].split_at(script.roster.faults());
            let took = leapfrog(&mut script, cast, moved, 4, ms(20));
            assert!(took <= ms(5000), "{took:?} with {cast:?} and {moved:?}");
        }
    }
}

fn far(members: usize) -> Script {
    let geography = Geography { round_trip_near: ms(100), ..Geography::default() };
    Script::settled(Setup { geography, ..Setup::new(members) })
}

/// It has each member change sides at a high level, and falls silent.
#[test]
fn a_silent_liar_does_not_outlast_the_timeout_on_far_links() {
    for liar in 0..4 {
        let mut script = far(4);
        let correct = Vec::from_iter((0..4).filter(|pid| *pid != liar));
        let rivals = [0, 1].map(|id| script.sign(&script.roster, &[Step::Move(id)]).unwrap());
        let [mut high, low] = rivals.each_ref().map(|it| Bid::first(it.changes()[0].clone()));
        // Anyone can collect the backing for such a level.
        high.level = 4;
        let topic = Statement::Back(high.rank().below().unwrap()).topic(&script.roster);
        let backing =
            Vec::from_iter((0..4).map(|pid| script.keys[pid].share(pid as NodeId, topic)));
        high.backing = script.roster.add_up(backing.iter());
        script.cast(&[liar], Mode::Silent);
        [low, high]
            .into_iter()
            .for_each(|bid| script.send(liar, &ids(&correct), Note::Bid(bid).into()));
        let start = script.now();
        script.submit(correct[0], &rivals[0]);
        script.until("the roster changes", |world| world.roster_in_force() == 1);
        assert!(script.now() - start <= ms(5000), "the change took {:?}", script.now() - start);
    }
}

/// The longest of 147 contests among seven members. In a few, the liars are first for several bids in a row.
fn longest_contest(round_trip: Duration) -> Duration {
    let pairs = (0..7).flat_map(|first| (first + 1..7).map(move |second| [first, second]));
    let contest = |(moved, first_liar): (_, Pid)| {
        let geography = Geography { round_trip_near: round_trip, ..Geography::default() };
        let mut script = Script::settled(Setup { geography, ..Setup::new(7) });
        let all = Vec::from_iter((0..7).map(|at| (first_liar + at) % 7));
        let cast = all[..script.roster.quorum()].split_at(script.roster.faults());
        leapfrog(&mut script, cast, moved, 4, ms(20))
    };
    pairs.flat_map(|moved| (0..7).map(move |at| (moved, at))).map(contest).max().unwrap()
}

#[test]
fn liars_that_are_first_for_several_bids_do_not_outlast_the_timeout() {
    let took = longest_contest(ms(100));
    assert!(took <= ms(5000), "a contest took {took:?}");
}

#[test]
#[should_panic(expected = "a contest took")]
fn known_issue_a_few_contests_outlast_the_timeout_on_very_far_links() {
    let took = longest_contest(ms(500));
    assert!(took <= ms(5000), "a contest took {took:?}");
}
