//! Voters settle on a correct lead, though liars stand for the place and voters disagree.

use stillframe_core::{Message, NodeId};
use stillframe_sim::{Verdict, wire};

use crate::fleet::{Fleet, MEMBERS, calls};

impl Fleet {
    /// The lead, and then its successors.
    fn line(&mut self) -> Vec<NodeId> {
        let term = calls(&self.watch(100)).last().unwrap().term;
        (term..).take(MEMBERS).map(|term| self.grid.lead(term)).collect()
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
    fleet.finish();
}

#[test]
fn a_voter_that_starts_late_in_a_long_silence_soon_finds_a_successor_to_serve() {
    let mut fleet = Fleet::idle();
    let line = fleet.line();
    let (late, rest) = line[1..].split_last().unwrap();
    // What is left is a quorum only with the late one.
    let (live, hung) = rest.split_at(fleet.world.roster.quorum() - 1);
    fleet.hang(&[line[0], *late]);
    fleet.hang(hung);
    fleet.watch(30_000);
    fleet.world.set_paused((*late).into(), false);
    fleet.watch(2000);
    let lead = fleet.world.status((*late).into()).unwrap().lead;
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
    let (lead, quorum) = (line[0], fleet.world.roster.quorum());
    fleet.hang(&line[quorum..]);
    fleet.watch(3000);
    // Some owners keep pleading. One voter of the bare quorum hears no successor.
    let (pleaders, patient) = (line[20..28].to_vec(), line[30]);
    fleet.drop_if(move |_, to, message| {
        let is_pleaded = wire::entries(message).iter().any(|it| pleaders.contains(&it.slot));
        let stands = wire::proposal(message).is_some_and(|it| it.term > 0);
        to == lead && is_pleaded || to == patient && stands
    });
    let mut rounds = Vec::new();
    for _ in 0..12 {
        fleet.watch(500);
        rounds.push(fleet.world.status(lead.into()).unwrap().round);
    }
    assert!(rounds.windows(3).all(|it| it[0] < it[2]), "{rounds:?}");
    assert!(fleet.all_follow(&line[..quorum], lead));
}
