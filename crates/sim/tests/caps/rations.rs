//! One member asks for the same work a thousand times a second, or gives a word that nobody can check.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::Work;
use stillframe_core::lattice::{Equivocation, Places, Published, seq_of};
use stillframe_core::message::{Poll, Proof, Read, Recap, Request};
use stillframe_core::{Message, NodeId, Output};
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, World, ms};

use crate::fleet::Fleet;

const VICTIM: NodeId = 0;
const LIAR: NodeId = 1;
const WRITER: NodeId = 2;

/// The fleet's work over a second in which the victim is handed each of `messages`.
fn flood(fleet: &mut Fleet, messages: [Message; 1000]) -> Work {
    fleet.take_over(&[LIAR]);
    fleet.transport.log = Some(Vec::new());
    Work::of(|| {
        for message in messages {
            let (kind, lane) = (String::new(), message.lane());
            let parcel = Parcel { from: LIAR, kind, lane, bytes: 0, message };
            fleet.deliver(VICTIM as usize, &Arc::new(parcel));
            fleet.wait(ms(1));
        }
    })
}

fn copies(message: impl Into<Message>) -> [Message; 1000] {
    let message = message.into();
    std::array::from_fn(|_| message.clone())
}

fn replies(fleet: &Fleet, picks: impl Fn(&Message) -> bool) -> usize {
    let log = fleet.transport.log.iter().flatten();
    log.filter(|parcel| parcel.from == VICTIM && picks(&parcel.message)).count()
}

#[test]
fn probes_are_rationed() {
    let mut fleet = Fleet::new(40);
    let probe = Message::Probe { salt: 0, places: Places::default(), prints: Vec::new() };
    flood(&mut fleet, copies(probe));
    let answers = replies(&fleet, |it| matches!(it, Message::Lacking { .. }));
    assert!((1..400).contains(&answers), "{answers} answers");
}

/// A cut that is sent again is a message to each voter, and a share from each, however many have asked.
#[test]
fn many_liars_have_a_cut_sent_again_hardly_more_often_than_one() {
    let copies_sent = |liars: usize| {
        let mut fleet = Fleet::new(40);
        let order = fleet.order(fleet.round());
        let (cutter, voter, liars) = (order[0], order[1], &order[40 - liars..]);
        let cuts = Rc::new(RefCell::new(Vec::new()));
        let seen = cuts.clone();
        fleet.lose(move |parcel, to| {
            let Message::Cut(proposal) = &parcel.message else { return false };
            seen.borrow_mut()
                .extend((parcel.from == cutter && to == voter).then_some(proposal.cut));
            true
        });
        fleet.update(cutter as usize);
        assert!(fleet.run_until(ms(1000), |_| !cuts.borrow().is_empty()).unwrap());
        fleet.take_over(liars);
        for _ in 0..100 {
            let (cut, voters) =
                (*cuts.borrow().last().unwrap(), fleet.roster.voters().to_members());
            let plaint = Message::Unvouched { cut, voters };
            liars.iter().for_each(|liar| fleet.send((*liar) as usize, &[cutter], plaint.clone()));
            fleet.wait(ms(10));
        }
        cuts.take().len()
    };
    let [none, one, all] = [0, 1, 13].map(copies_sent);
    assert!(none < one && all <= one * 2 && all < 20, "{none}, {one} and {all} copies in a second");
}

#[test]
fn pleas_are_rationed() {
    let mut fleet = Fleet::new(4);
    fleet.lose(|_, _| true);
    let (keys, seq) = (&fleet.keys[LIAR as usize], seq_of(fleet.round()));
    let sign = |at: usize| Published::sign(&fleet.roster, keys, LIAR, seq, at.to_string().into());
    let pleas = std::array::from_fn(|at| Message::Plea(Box::new(sign(at))));
    let checks = flood(&mut fleet, pleas).signatures;
    assert!((1..300).contains(&checks), "{checks} signatures checked");
}

/// A hub that asks more often than its voters allow loses their answers, to its own scans too.
#[test]
fn polls_for_past_turns_do_not_spend_a_hubs_ration() {
    let mut fleet = Fleet::new(25);
    fleet.take_over(&[LIAR]);
    fleet.transport.log = Some(Vec::new());
    let (block, length) = (fleet.grid.block_of(VICTIM), 500);
    let (mut beat, mut step) = (None, 0);
    while step < 10_000 {
        let log = fleet.transport.log.iter().flatten().rev();
        let told = log.filter(|it| it.from == VICTIM).find_map(|it| match it.message {
            Message::Read(Read::Question { beat, .. }) => Some(beat),
            _ => None,
        });
        beat = told.or(beat);
        if let Some(now) = beat.map(|it| it / length) {
            let is_victims = |tick: &u64| fleet.grid.hubs(block, *tick).next() == Some(VICTIM);
            let turns = Vec::from_iter((now - 450..now).filter(is_victims));
            let request = Request {
                nonce: Default::default(),
                singly: false,
                thorough: false,
                idle: false,
                guest: None,
            };
            let poll = Poll { scanner: LIAR, tick: turns[step % turns.len()], hops: 0, request };
            let message = Message::from(Read::Poll(poll));
            let (kind, lane) = (String::new(), message.lane());
            let parcel = Parcel { from: LIAR, kind, lane, bytes: 0, message };
            fleet.deliver(VICTIM as usize, &Arc::new(parcel));
            step += 1;
        }
        fleet.wait(Duration::from_micros(100));
    }
    let questions = replies(&fleet, |it| matches!(it, Message::Read(Read::Question { .. })));
    // Voters allow one in 375 µs.
    assert!((100..2666).contains(&questions), "{questions} questions");
}

#[test]
fn questions_are_rationed() {
    let mut fleet = Fleet::new(100);
    let scanners = (0..100).map(|id| (id, Default::default())).collect();
    flood(&mut fleet, copies(Read::Question { number: 7, beat: 0, scanners }));
    let answers = replies(&fleet, |it| matches!(it, Message::Read(Read::Stated { number: 7, .. })));
    // A correct hub of this fleet may ask 400 times a second.
    assert!((400..900).contains(&answers), "{answers} answers");
}

/// The victim's replies that `picks`, over a second in which each of `liars` hands it `message` 200 times.
fn replies_to_all(
    fleet: &mut Fleet,
    liars: &[NodeId],
    message: impl Fn(NodeId) -> Read,
    picks: impl Fn(&Message) -> bool,
) -> usize {
    fleet.take_over(liars);
    fleet.transport.log = Some(Vec::new());
    for _ in 0..200 {
        for &from in liars {
            let message = Message::from(message(from));
            let (kind, lane) = (String::new(), message.lane());
            fleet.deliver(
                VICTIM as usize,
                &Arc::new(Parcel { from, kind, lane, bytes: 0, message }),
            );
        }
        fleet.wait(ms(5));
    }
    replies(fleet, picks)
}

#[test]
fn many_hubs_have_hardly_more_questions_answered_than_turns_allow() {
    let mut fleet = Fleet::new(100);
    let liars = fleet.grid.block_members(fleet.grid.block_of(VICTIM))[1..21].to_vec();
    let question =
        |id| Read::Question { number: 7, beat: 0, scanners: vec![(id, Default::default())] };
    let is_answer = |it: &Message| matches!(it, Message::Read(Read::Stated { number: 7, .. }));
    let answers = replies_to_all(&mut fleet, &liars, question, is_answer);
    // Each may ask 67 times and has saved 32, and together they may ask 667 times more.
    assert!((667..3000).contains(&answers), "{answers} answers to 4,000 questions");
}

#[test]
fn only_a_member_of_the_block_can_leave_a_poll_with_a_hub_out_of_turn() {
    let mut fleet = Fleet::new(100);
    let liars = fleet.grid.block_members(fleet.grid.block_of(VICTIM) + 1)[..5].to_vec();
    let nonce = Default::default();
    let request = Request { nonce, singly: true, thorough: true, idle: false, guest: None };
    let poll = |scanner| Read::Poll(Poll { scanner, tick: 0, hops: u8::MAX, request });
    let is_report =
        |it: &Message| matches!(it, Message::Read(Read::Report(it)) if it.nonce == nonce);
    assert_eq!(replies_to_all(&mut fleet, &liars, poll, is_report), 0);
}

#[test]
fn a_certificate_that_is_not_kept_is_seldom_checked_again() {
    let mut setup = Setup::new(4);
    setup.tuning.least_caps = true;
    let mut fleet = Fleet::with(setup);
    fleet.take_slots(&[WRITER as usize]).unwrap();
    fleet.lose(|_, to| to == VICTIM);
    let [lower, higher] = [(); 2].map(|()| {
        let round = fleet.round();
        fleet.write_until(WRITER, round + 1);
        Message::Certificate(Box::new(fleet.watch.snapshot(WRITER).unwrap().certificate.clone()))
    });
    let mut replays = copies(lower);
    replays[0] = higher;
    fleet.lose(|parcel, to| to == VICTIM && parcel.from != LIAR);
    let pairings = flood(&mut fleet, replays).pairings;
    assert!((2..50).contains(&pairings), "{pairings} pairings");
}

#[test]
fn a_proof_is_given_out_to_be_stored_in_the_turn_that_checks_it() {
    let mut fleet = Fleet::new(4);
    let keys = &fleet.keys[LIAR as usize];
    let sign = |value: &'static str| Published::sign(&fleet.roster, keys, LIAR, 6, value.into());
    let proof = Equivocation(sign("a").signed_entry(), sign("b").signed_entry());
    let now = fleet.processes[VICTIM as usize].clock.read(fleet.now());
    fleet.turn_liar(VICTIM as usize, |mut node| {
        node.handle_message(now, WRITER, Message::Proofs(vec![Proof::Equivocation(proof)]));
        node.advance(now);
        let given = std::iter::from_fn(|| node.poll_output())
            .filter(|output| matches!(output, Output::Equivocation(it) if **it == proof));
        assert_eq!(given.count(), 1);
        node
    });
}

#[test]
fn asking_for_empty_rounds_makes_no_more_than_writing_does() {
    let rounds_in_a_second = |act: &mut dyn FnMut(&mut Fleet)| {
        let mut fleet = Fleet::new(16);
        let first = fleet.round();
        for _ in 0..1000 {
            act(&mut fleet);
            fleet.wait(ms(1));
        }
        let rounds = fleet.round() - first;
        fleet.judge(VICTIM, act);
        rounds
    };
    let written = rounds_in_a_second(&mut |fleet| _ = fleet.update(LIAR as usize));
    let mut urged = 0;
    let empty = rounds_in_a_second(&mut |fleet| {
        let (height, wanted_round) = (fleet.watch.height(), fleet.round());
        let (seals, convicted) = Default::default();
        let recap =
            Recap { height, seals, convicted, wanted_round, collects: false, is_reply: true };
        if std::mem::replace(&mut urged, wanted_round) < wanted_round {
            let others = Vec::from_iter((0..16).filter(|id| *id != LIAR));
            fleet.send(LIAR as usize, &others, Message::Recap(Box::new(recap)));
        }
    });
    println!("{empty} empty rounds, {written} written");
    assert!((1..=written * 5 / 4).contains(&empty), "{empty} empty rounds, {written} written");
}

#[test]
fn a_fleet_that_has_just_started_never_seems_to_have_lost_its_quorum() {
    for members in [4, 7, 40] {
        let mut world = World::new(Setup::new(members));
        world.start_all();
        for _ in 0..1600 {
            world.run_for(ms(5)).unwrap();
            for status in (0..members)
                .flat_map(|pid| world.status(pid))
                .filter(|it| it.ready || (it.settling && it.quorum_heard_ago.is_some()))
            {
                let (unheard, not_voting) = (&status.unheard, &status.not_voting);
                let has_quorum =
                    members - unheard.len() - not_voting.len() >= world.roster.quorum();
                assert!(has_quorum, "at {:?}: {unheard:?} and {not_voting:?}", world.now());
            }
        }
        assert!(world.status(0).unwrap().ready);
    }
}
