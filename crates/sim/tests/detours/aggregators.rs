//! Shares and sums pass through aggregators, and get past those that fail.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use stillframe_core::grid::Grid;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, Tuning};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, wire};

use crate::fleet::{Fleet, MEMBERS, count};

const AGGREGATORS: usize = 3;
const BLOCK: usize = MEMBERS.div_ceil(4);

fn busy() -> Fleet {
    let tuning = Tuning { aggregate_from_voters: 0, aggregators: AGGREGATORS, ..Tuning::default() };
    let geography = Geography { regions: 1, ..Geography::default() };
    Fleet::loaded(Fleet::settled(Setup { geography, tuning, ..Setup::new(MEMBERS) }, 5000))
}

fn grid(fleet: &Fleet) -> Grid {
    Grid::new(&fleet.world.roster, &fleet.world.setup.tuning)
}

/// The round of a cut, a share, a partial sum, a seal or a certificate, and whether it is of the vote.
fn step_of(message: &Message) -> Option<(u64, bool)> {
    use Subject::{Ballot, Cut};
    let subject = match message {
        Message::Share(share) => share.subject,
        Message::Partial(partial) => partial.subject,
        Message::Cut(proposal) => Cut(proposal.cut),
        Message::SignedCut(signed) => Cut(signed.proposal.cut),
        Message::Seal(seal) => Cut(*seal.warrant.cut()?),
        message => Ballot(wire::certificate(message)?.ballot),
    };
    Some((subject.round(), matches!(subject, Ballot(_))))
}

#[test]
fn no_member_gets_all_shares_or_sends_a_cut_or_a_sum_to_all() {
    let mut fleet = busy();
    let counts = Rc::<RefCell<BTreeMap<_, usize>>>::default();
    let counted = counts.clone();
    fleet.drop_if(move |from, to, message| {
        let busy = match message {
            Message::Share(_) => Some((to, "shares in")),
            Message::Seal(_) | Message::Certificate(_) => Some((from, "sums out")),
            Message::Cut(_) | Message::SignedCut(_) => Some((from, "cuts out")),
            _ => None,
        };
        busy.into_iter().for_each(|it| {
            *counted.borrow_mut().entry((it, step_of(message))).or_default() += 1;
        });
        false
    });
    let first = fleet.round();
    fleet.watch(1000);
    assert!(fleet.round() > first + 5);
    // A collector may also be an aggregator of its block.
    let most = counts.borrow().values().copied().max().unwrap();
    assert!(most <= BLOCK + 4 * AGGREGATORS, "{most}");
    fleet.finish();
}

#[test]
fn all_but_one_of_each_blocks_aggregators_may_be_mute_at_no_cost() {
    let mut fleet = busy();
    let (grid, calm) = (grid(&fleet), fleet.median_update(1000));
    let mut speakers = BTreeMap::new();
    fleet.drop_if(move |from, _, message| {
        let step = (step_of(message), grid.block_of(from));
        matches!(message, Message::Partial(_)) && *speakers.entry(step).or_insert(from) != from
    });
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

/// Two blocks are then unheard, and no quorum can do without them.
#[test]
fn rounds_end_although_whole_blocks_have_no_working_aggregator() {
    let mut fleet = busy();
    let grid = grid(&fleet);
    fleet.drop_if(move |from, _, message| {
        let is_passed_on = match message {
            Message::SignedCut(signed) => signed.cutter != from,
            message => matches!(message, Message::Partial(_)),
        };
        is_passed_on && grid.block_of(from) < 2
    });
    fleet.watch(1000);
    assert!(fleet.serves(&Vec::from_iter(0..MEMBERS as NodeId), 1500));
    fleet.world.check_history().unwrap();
}

#[test]
fn aggregators_that_have_died_are_skipped() {
    let mut fleet = busy();
    let calm = fleet.median_update(1000);
    fleet.hang(&Vec::from_iter((1..MEMBERS as NodeId).step_by(3)));
    fleet.watch(5000);
    assert!(count(&fleet.watch(200), None, "Partial") > 0);
    assert!(fleet.median_update(1000) < calm * 3 / 2);
    fleet.finish();
}

#[test]
fn bad_partial_sums_and_bad_shares_cost_little_and_only_their_senders_are_blamed() {
    for lie in ["bad-partial", "bad-share"] {
        let mut fleet = busy();
        let calm = fleet.median_update(1000);
        let plot = fleet.corrupt(lie);
        assert!(fleet.median_update(2000) < calm * 2, "{lie}");
        let shunned_by = |id: NodeId| fleet.world.status(id.into()).unwrap().shunned;
        let shunned = Vec::from_iter(plot.dupes().into_iter().flat_map(shunned_by));
        assert!(!shunned.is_empty() && shunned.iter().all(|id| plot.liars().contains(*id)));
        fleet.finish();
    }
}

#[test]
fn a_signed_cut_that_is_altered_gets_its_sender_shunned_and_a_replayed_one_is_not_answered() {
    let mut fleet = busy();
    let log = fleet.watch(200);
    let signed = log.iter().rev().find_map(|it| match &it.message {
        Message::SignedCut(signed) if signed.cutter > 1 => Some(signed.clone()),
        _ => None,
    });
    let mut signed = signed.unwrap();
    fleet.world.watch.dishonest.insert(1);
    fleet.watch(20);
    fleet.world.send(1, &[0], Message::SignedCut(signed.clone()));
    let is_answer = |message: &Message| {
        wire::share(message).is_some_and(|it| it.subject == Subject::Cut(signed.proposal.cut))
    };
    assert!(!fleet.watch(20).iter().any(|it| it.from == 0 && is_answer(&it.message)));
    assert_eq!(fleet.world.status(0).unwrap().shunned, [0; 0]);

    signed.proposal.cut.round += 5;
    fleet.world.send(1, &[0], Message::SignedCut(signed));
    fleet.watch(20);
    assert_eq!(fleet.world.status(0).unwrap().shunned, [1]);
    fleet.finish();
}
