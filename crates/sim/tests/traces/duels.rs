//! A liar that holds two signed rivals, and is quicker than any correct campaign (H5).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use stillframe_core::crypto::Statement;
use stillframe_core::handover::{Bid, Note, Pledge};
use stillframe_core::{Message, NodeId};
use stillframe_sim::changes::Step;
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, ms};

use crate::script::{Mode, Script, cluster, ids};

/// It shows each rival in turn, and keeps the backing for a bid that will outrank the other.
#[test]
fn it_cannot_put_the_choice_off_for_ever() {
    let (mut script, [b, x, y, z]) = cluster();
    script.watch.dishonest.insert(b as NodeId);
    // The correct members' notes take up to 50 ms, and the liar's no time.
    let pledges = Rc::new(RefCell::new(BTreeMap::<(Pid, u32), Pledge>::new()));
    let slow = |script: &mut Script, verdict| {
        let pledges = pledges.clone();
        script.filter(move |parcel, to| match &parcel.message {
            Message::Handover(note) if usize::from(to) == b => {
                if let Note::Pledge(it) = &**note {
                    pledges.borrow_mut().insert((parcel.from.into(), it.rank.level), it.clone());
                }
                Verdict::Drop
            }
            Message::Handover(_) if usize::from(parcel.from) != b => verdict,
            _ => Verdict::Pass,
        });
        script.release();
    };
    let rivals = [0, 1].map(|id| script.sign(&script.roster, &[Step::Move(id)]).unwrap());
    let mut bids = rivals.each_ref().map(|it| Bid::first(it.changes()[0].clone()));
    let (correct, start) = ([x, y, z], script.now());
    let mut release_at = start;
    script.submit(x, &rivals[0]);
    while script.roster_in_force() == 0 {
        if script.now() >= release_at {
            [Verdict::Pass, Verdict::Hold].into_iter().for_each(|it| slow(&mut script, it));
            release_at = script.now() + ms(30);
        }
        bids.sort_by_key(Bid::rank);
        let (rank, bid) = (bids[0].rank(), &mut bids[0]);
        assert!(script.now() < start + ms(15_000), "the bids have reached level {}", rank.level);
        script.send(b, &ids(&correct), Note::Bid(bid.clone()).into());
        script.send(b, &ids(&correct), Note::WantPledge(rank).into());
        let shares = || {
            let pledges = pledges.borrow();
            let backing = |pid| Some(pledges.get(&(pid, rank.level))?).filter(|it| it.rank == rank);
            Vec::from_iter(correct.into_iter().flat_map(backing).map(|it| it.backing.clone()))
        };
        if script.run_until(ms(20), |_| shares().len() >= 2).unwrap() {
            let own =
                script.keys[b].share(b as NodeId, Statement::Back(rank).topic(&script.roster));
            bid.backing = script.roster.add_up(shares().iter().chain([&own]));
            bid.level += 1;
        }
    }
    assert!(bids.iter().all(|bid| bid.level >= 4), "the liar led for a while");
    script.finish(&correct);
}

/// It has each member change sides at a high level, and falls silent. One of the four liars holds the term.
#[test]
#[should_panic(expected = "the change took")]
fn known_issue_a_liars_term_outlasts_the_timeout_on_far_links() {
    for liar in 0..4 {
        let geography = Geography { round_trip_near: ms(100), ..Geography::default() };
        let mut script = Script::settled(Setup { geography, ..Setup::new(4) });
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
