//! Voters settle on a correct lead, though liars stand for the place and voters disagree.

use std::collections::BTreeSet;

use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::Ballot;
use stillframe_core::message::{Body, Call};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use crate::fleet::{Fleet, calls};

impl Fleet {
    /// The lead, and then its successors.
    fn line(&mut self) -> Vec<NodeId> {
        let term = calls(&self.watch(100)).last().unwrap().term;
        (term..).take(self.world.setup.members).map(|term| self.grid.lead(term)).collect()
    }

    /// Voters are less strict about who follows a lead that they did not vote in, such as the first.
    fn elected(mut self) -> Self {
        let lead = self.lead();
        self.world.set_paused(lead.into(), true);
        self.watch(1000);
        self.world.set_paused(lead.into(), false);
        self.watch(5000);
        assert_ne!(self.lead(), lead);
        self
    }

    fn hang(&mut self, ids: &[NodeId]) {
        for &id in ids {
            self.world.watch.dishonest.insert(id);
            self.world.set_paused(id.into(), true);
        }
    }

    fn all_follow(&self, ids: &[NodeId], lead: NodeId) -> bool {
        ids.iter().all(|id| self.world.status((*id).into()).unwrap().lead == lead)
    }
}

#[test]
fn a_lead_whose_successors_hang_does_not_succeed_itself() {
    let mut fleet = Fleet::busy();
    let line = fleet.line();
    fleet.corrupt_one(line[0], "usurp");
    fleet.hang(&line[1..=8]);
    fleet.watch(4000);
    assert!(fleet.all_follow(&line[9..], line[9]));
    assert_eq!(calls(&fleet.watch(100)).last().unwrap().term, 9, "it had a second term first");
    fleet.finish();
}

#[test]
fn a_liar_far_down_the_line_does_not_pass_the_correct_members_by() {
    let mut fleet = Fleet::idle().elected();
    let line = fleet.line();
    let last = calls(&fleet.watch(100)).last().unwrap().clone();
    let (proposer, term) = (line[40], last.term + 40);
    let ballot = Ballot { proposer, term, ..last.certificate.ballot };
    let body = Body::Propose { ballot, seals: Vec::new(), muster: false };
    fleet.hang(&line[..12]);
    fleet.world.watch.dishonest.insert(proposer);
    let (topic, mut votes) = (body.topic(&fleet.world.roster).unwrap(), 0);
    for serial in 0..70 {
        fleet.call(Call { proposer, term, serial, body: body.clone(), ..last.clone() }, &line);
        let is_vote = |it: &Message| matches!(it, Message::Sum { topic: of, .. } if *of == topic);
        votes += fleet
            .watch(100)
            .iter()
            .filter(|it| it.from != proposer && is_vote(&it.message))
            .count();
    }
    assert_eq!(votes, 0);
    assert!(fleet.all_follow(&line[12..40], line[12]));
    fleet.finish();
}

#[test]
fn a_voter_that_was_away_soon_serves_a_successor_far_down_the_line() {
    for is_restarted in [false, true] {
        let mut fleet = Fleet::idle().elected();
        let line = fleet.line();
        // What is left is a quorum only with the late one.
        let (hung, live) = line.split_at(fleet.world.faults_max);
        let late = usize::from(live[0]);
        fleet.hang(hung);
        if is_restarted {
            fleet.world.crash(late)
        } else {
            fleet.world.set_paused(late, true)
        }
        fleet.watch(30_000);
        fleet.world.start(late);
        fleet.world.set_paused(late, false);
        fleet.watch(5000);
        let lead = fleet.world.status(late).unwrap().lead;
        assert!(live.contains(&lead) && fleet.all_follow(live, lead), "restarted: {is_restarted}");
        fleet.finish();
    }
}

#[test]
fn successors_stand_again_for_a_voter_that_counts_behind_the_rest() {
    let mut fleet = Fleet::idle().elected();
    let line = fleet.line();
    let (live, hung) = line[4..].split_at(fleet.world.roster.quorum());
    let slow = usize::from(live[20]);
    fleet.world.set_clock(slow, ms(0), 10);
    fleet.hang(&line[..4]);
    fleet.hang(hung);
    // Until the first turns are over, it hears no successor.
    fleet.drop_if(move |_, to, message| usize::from(to) == slow && wire::call(message).is_some());
    fleet.watch(15_000);
    fleet.drop_if(|_, _, _| false);
    fleet.watch(10_000);
    let lead = fleet.world.status(slow).unwrap().lead;
    assert!(live.contains(&lead) && fleet.all_follow(live, lead));
    fleet.finish();
}

#[test]
fn a_term_that_is_shown_to_one_voter_becomes_known_to_all() {
    let mut fleet = Fleet::busy();
    let line = fleet.line();
    let (lead, next) = (line[0], line[1]);
    // The successor wins while the lead is cut off, and no one hears of that.
    fleet.world.watch.dishonest.insert(next);
    let (roster, mut topics) = (fleet.world.roster.clone(), Vec::new());
    fleet.world.filter(move |parcel, to| {
        let call = wire::call(&parcel.message);
        topics.extend(call.filter(|it| it.proposer != lead).and_then(|it| it.body.topic(&roster)));
        let is_kept = match &parcel.message {
            Message::Sum { topic, .. } => to != next && topics.contains(topic),
            message => wire::certificates(message).any(|it| it.ballot.proposer == next),
        };
        if is_kept || parcel.from == lead { Verdict::Drop } else { Verdict::Pass }
    });
    let won = std::iter::repeat_with(|| fleet.watch(5)).take(200).find_map(|log| {
        let mut shown = log.iter().flat_map(|parcel| wire::certificates(&parcel.message));
        shown.find(|it| it.ballot.proposer == next).cloned()
    });
    fleet.hang(&[next]);
    fleet.drop_if(|_, _, _| false);
    fleet.watch(1000);
    assert!(fleet.all_follow(&line[2..], lead));

    fleet.world.send(next.into(), &line[20..21], Message::Certificate(Box::new(won.unwrap())));
    fleet.watch(2000);
    assert!(fleet.all_follow(&line[2..], line[2]));
    fleet.finish();
}

#[test]
fn voters_that_hold_back_the_lead_and_cannot_replace_it_still_let_it_work() {
    let mut fleet = Fleet::busy();
    let line = fleet.line();
    let (lead, next, quorum) = (line[0], line[1], fleet.world.roster.quorum());
    fleet.hang(&line[1..=1]);
    fleet.hang(&line[quorum + 1..]);
    let log = fleet.watch(3000);
    let notice = calls(&log).find(|call| matches!(call.body, Body::Notice(_))).unwrap();
    // Only their pleas show some owners' entries, and the lead never gets them. One voter of the bare
    // quorum is asked for no vote in a later term.
    let (pleaders, patient) = (line[20..28].to_vec(), line[30]);
    fleet.drop_if(move |from, to, message| {
        let is_pleaded = wire::entries(message).iter().any(|it| pleaders.contains(&it.slot));
        let is_plea = matches!(message, Message::Plea(_));
        let stands = wire::proposal(message).is_some_and(|it| it.term > 0);
        let is_bundle = matches!(message, Message::Bundle { .. });
        to == lead && (is_pleaded || is_plea)
            || is_bundle && pleaders.contains(&from)
            || to == patient && stands
    });
    let mut rounds = Vec::new();
    for serial in 0..60 {
        fleet.call(Call { proposer: next, term: 1, serial, ..notice.clone() }, &line);
        fleet.watch(100);
        rounds.push(fleet.world.status(lead.into()).unwrap().round);
    }
    assert!(rounds.windows(11).all(|it| it[0] < it[10]), "{rounds:?}");
    assert!(fleet.all_follow(&line[2..=quorum], lead));
}

#[test]
fn a_lead_that_censors_is_replaced_though_that_takes_a_far_voter() {
    let mut world = World::new(Setup::new(4));
    world.clients.loads.fill(Load { updates_per_second: 5.0, ..Load::default() });
    world.start_all();
    let mut fleet = Fleet { grid: Grid::new(&world.roster), world };
    fleet.watch(5000);
    let liar = fleet.lead();
    let victim = fleet.corrupt("censor-slot").dupes()[0];
    fleet.world.network.lag[usize::from(victim)] = ms(200);
    fleet.drop_if(move |from, to, message| {
        from == liar && to != liar && matches!(message, Message::Share { .. } | Message::Sum { .. })
    });
    for _ in 0..60 {
        fleet.watch(1000);
        let mut waiting = fleet.world.clients.pending().filter(|(_, op)| op.node != liar);
        assert!(waiting.all(|(_, op)| fleet.world.now() < op.start + ms(10_000)));
    }
    assert_ne!(fleet.world.status(victim.into()).unwrap().lead, liar);
    fleet.world.check_history().unwrap();
}

#[test]
fn leads_that_were_passed_over_long_ago_do_not_slow_a_takeover() {
    let mut fleet = Fleet::idle();
    for _ in 0..6 {
        let line = fleet.line();
        line[..2].iter().for_each(|id| fleet.world.set_paused((*id).into(), true));
        while !fleet.all_follow(&line[2..], line[2]) {
            fleet.watch(100);
        }
        line[..2].iter().for_each(|id| fleet.world.set_paused((*id).into(), false));
        fleet.watch(6000);
    }
    fleet.watch(30_000);
    let line = fleet.line();
    fleet.hang(&line[..2]);
    fleet.watch(400);
    assert!(fleet.all_follow(&line[2..], line[2]));
}

#[test]
fn a_dead_owners_entry_that_no_one_can_seal_unseats_one_lead_at_most() {
    let mut fleet = Fleet::idle();
    let line = fleet.line();
    let owner = line[48];
    for pid in line[..48].iter().map(|id| usize::from(*id)) {
        fleet.world.clients.loads[pid] = Load { updates_per_second: 4.0, ..Load::default() };
        fleet.world.begin_load(pid);
    }
    fleet.watch(500);
    fleet.world.filter(move |it, _| if it.from == owner { Verdict::Hold } else { Verdict::Pass });
    fleet.world.update(owner.into());
    fleet.watch(100);
    fleet.world.watch.dishonest.insert(owner);
    fleet.world.crash(owner.into());
    // The entry is now below the floors of f+1 members.
    for pid in line[30..47].iter().map(|id| usize::from(*id)) {
        fleet.world.crash(pid);
        fleet.world.start(pid);
        while fleet.world.status(pid).unwrap().standing != Standing::Voting {
            fleet.watch(50);
        }
    }
    fleet.watch(1000);
    fleet.drop_if(|_, _, _| false);
    fleet.world.release();
    let terms =
        BTreeSet::from_iter(calls(&fleet.watch(12_000)).map(|it| it.certificate.ballot.term));
    assert!(terms.len() <= 2, "{terms:?}");
    fleet.finish();
}
