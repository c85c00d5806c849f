//! Scans stay quick among lying portals, heads and leads. Times are simulated, so runs repeat exactly.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::Work;
use stillframe_core::members::Members;
use stillframe_core::{Message, NodeId};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, ms, wire};

use crate::fleet::{Fleet, MEMBERS, count};

/// A fleet under load, and its longest scan before any fault.
fn scanning(regions: usize) -> (Fleet, Duration) {
    let geography = Geography { regions, round_trip_far: ms(20), ..Geography::default() };
    let mut fleet = Fleet::loaded(Fleet::settled(Setup { geography, ..Setup::new(MEMBERS) }, 7000));
    fleet.watch(500);
    let calm = *fleet.scans(2000).last().unwrap();
    (fleet, calm)
}

impl Fleet {
    /// Runs on, and returns the waits of the scans that correct members begin meanwhile, in order.
    fn scans(&mut self, millis: u64) -> Vec<Duration> {
        let world = &mut self.world;
        let first = world.clients.operations.len();
        world.run_for(ms(millis)).unwrap();
        let last = world.clients.operations.len();
        world.run_for(ms(500)).unwrap();
        let scans = world.clients.operations[first..last].iter();
        let scans =
            scans.filter(|op| op.value.is_none() && !world.watch.dishonest.contains(op.node));
        let mut waits: Vec<_> = scans.map(|op| op.answer.as_ref().unwrap().at - op.start).collect();
        waits.sort_unstable();
        world.check_history().unwrap();
        waits
    }

    fn slow_scans(&mut self, calm: Duration, millis: u64) -> usize {
        self.scans(millis).into_iter().filter(|wait| *wait > calm * 2).count()
    }

    /// Those that serve scans now.
    fn portals(&mut self) -> Members {
        self.watch(1000).iter().filter(|it| it.kind == "PollResult").map(|it| it.from).collect()
    }
}

#[test]
fn a_calm_fleet_has_one_portal_a_block_and_none_asks_voters_itself() {
    let (mut fleet, _) = scanning(2);
    let portals = fleet.portals();
    assert_eq!(portals.len(), fleet.grid.blocks().len());
    let log = fleet.watch(2000);
    assert!(!log.iter().any(|it| it.kind == "Questions" && portals.contains(it.from)));
}

#[test]
fn portals_that_lose_a_quarter_of_their_results_cost_each_scanner_one_slow_scan() {
    let (mut fleet, calm) = scanning(2);
    let (portals, count) = (fleet.portals(), Rc::new(Cell::new(0)));
    fleet.drop_if(move |from, _, message| {
        let is_result = portals.contains(from) && matches!(message, Message::PollResult { .. });
        is_result && count.replace(count.get() + 1) % 4 == 0
    });
    assert!(fleet.slow_scans(calm, 5000) <= MEMBERS);
    assert!(fleet.slow_scans(calm, 10_000) <= MEMBERS / 10);
}

#[test]
fn portals_that_are_slow_but_never_late_are_left() {
    let (mut fleet, calm) = scanning(2);
    let portals = fleet.portals();
    portals.iter().for_each(|id| fleet.world.network.lag[usize::from(id)] = ms(8));
    fleet.watch(4000);
    let waits = fleet.scans(3000);
    assert!(waits[waits.len() * 9 / 10] <= calm);
}

#[test]
fn a_portal_that_no_head_or_deputy_answers_asks_the_voters_itself() {
    let (mut fleet, _) = scanning(2);
    fleet.drop_if(|_, _, message| matches!(message, Message::RowTags(_)));
    let log = fleet.watch(300);
    let count = |kind: &str| log.iter().filter(|it| it.kind == kind).count();
    assert!(count("PollResult") > MEMBERS / 2);
    assert_eq!(count("Plea"), 0);
}

#[test]
fn portals_keep_spoilt_sums_from_their_scanners() {
    let (mut fleet, calm) = scanning(2);
    let liars = fleet.corrupt("bad-tag").liars();
    let log = fleet.watch(2000);
    let has_met_one = |it: &&Arc<Parcel>| matches!(it.message, Message::Poll { singly: true, .. });
    assert_eq!(log.iter().filter(has_met_one).filter(|it| !liars.contains(it.from)).count(), 0);
    assert_eq!(fleet.slow_scans(calm, 2000), 0);
}

#[test]
fn lying_relays_do_not_double_the_slowest_scans() {
    for lie in ["skim", "garble", "delay", "swallow", "corrupt", "silent"] {
        let (mut fleet, calm) = scanning(2);
        fleet.corrupt(lie);
        fleet.watch(6000);
        let waits = fleet.scans(5000);
        let p99 = waits[waits.len() * 99 / 100];
        assert!(p99 < calm * 2, "{lie}: {p99:?} against {calm:?}");
    }
}

#[test]
fn leads_that_fork_are_replaced() {
    let (mut fleet, _) = scanning(2);
    let liars = fleet.corrupt("fork").liars();
    assert!(liars.contains(fleet.lead()));
    fleet.watch(8000);
    let lead = fleet.lead();
    assert!(fleet.grid.lead(0) != lead && fleet.grid.lead(1) != lead);
    assert!(fleet.grid.lead(2) != lead);
}

#[test]
fn voters_that_were_shown_a_forks_other_ballot_fetch_no_view() {
    let mut fleet = Fleet::busy();
    let (lead, liars) = (fleet.lead(), fleet.corrupt("fork").liars());
    let log = fleet.watch(2000);
    assert_ne!(fleet.lead(), lead);
    let fetches = log.iter().filter(|it| it.kind == "View" && !liars.contains(it.from));
    assert_eq!(fetches.count(), 0);
    fleet.finish();
}

#[test]
fn a_call_that_many_show_as_a_misdeed_is_checked_once() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let log = fleet.watch(500);
    let ballot = log.iter().rfind(|it| !wire::seals(&it.message).is_empty()).unwrap();
    let Message::Call(signed, _) = &ballot.message else { panic!("a refusal in a calm fleet") };
    let now = fleet.world.processes[usize::from(x)].clock.read(fleet.world.now());
    fleet.world.turn_liar(x.into(), |mut node| {
        let show = |from| node.handle_message(now, from, Message::Misdeed(signed.clone()));
        let work = Work::of(|| (0..MEMBERS as NodeId).for_each(show));
        assert_eq!(work.pairings, 2, "its certificate and its seal");
        node
    });
}

#[test]
fn a_correct_leads_ballots_prove_no_fork() {
    let (mut fleet, _) = scanning(2);
    let lead = fleet.lead();
    let (accuser, everyone) = (NodeId::from(lead == 0), Vec::from_iter(0..MEMBERS as NodeId));
    let others: Vec<_> = everyone.into_iter().filter(|id| *id != accuser).collect();
    let mut ballots = Vec::new();
    for _ in 0..100 {
        for parcel in fleet.watch(10) {
            assert!(parcel.kind != "Misdeed" || parcel.from == accuser);
            if let Message::Call(signed, _) = &parcel.message
                && wire::proposal(&parcel.message).is_some()
                && !ballots.contains(signed)
            {
                ballots.push(signed.clone());
            }
        }
        for signed in &ballots {
            fleet.world.send(accuser.into(), &others, Message::Misdeed(signed.clone()));
        }
    }
    assert!(ballots.len() > 3);
    assert_eq!(fleet.lead(), lead);
}

#[test]
fn a_lead_that_dawdles_behind_lying_heads_is_replaced() {
    let (mut fleet, _) = scanning(1);
    let liars = fleet.corrupt("stifle").liars();
    assert!(liars.contains(fleet.lead()));
    fleet.watch(6000);
    assert!(!liars.contains(fleet.lead()));
}

#[test]
fn a_scanner_whose_head_keeps_certificates_back_gets_them_from_its_portal() {
    let (mut fleet, calm) = scanning(2);
    let (portals, lead) = (fleet.portals(), fleet.lead());
    let log = fleet.watch(200);
    let heads = log.iter().rev().find_map(|it| wire::call(&it.message)).unwrap().heads.clone();
    let is_plain = |id: &NodeId| !portals.contains(*id) && *id != lead && !heads.contains(id);
    let x = (0..MEMBERS as NodeId).rfind(is_plain).unwrap();
    fleet.world.filter(move |parcel, to| {
        let is_news = match &parcel.message {
            Message::Pong { certificate: Some(_), .. } => !portals.contains(parcel.from),
            _ => parcel.kind == "Won" || parcel.kind == "CallNotice",
        };
        if to == x && is_news { Verdict::Drop } else { Verdict::Pass }
    });
    fleet.world.clients.loads[usize::from(x)].scans_per_second = 200.0;
    let first = fleet.world.clients.operations.len();
    fleet.scans(5000);
    let scans = fleet.world.clients.operations[first..].iter();
    let scans = scans.filter(|op| op.node == x && op.value.is_none());
    let longest = scans.filter_map(|op| Some(op.answer.as_ref()?.at - op.start)).max().unwrap();
    assert!(longest < calm * 3 / 2, "{longest:?} against {calm:?}");
}

#[test]
fn polls_go_through_deputies_when_every_head_drops_them() {
    let mut fleet = Fleet::busy();
    let heads = fleet.heads();
    fleet.drop_if(move |_, to, message| {
        heads.contains(&to) && matches!(message, Message::Poll { .. } | Message::PollRow(_))
    });
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, None, "PollResult") > 4 * MEMBERS);
    assert_eq!(count(&log, None, "Plea"), 0);
    fleet.finish();
}

#[test]
fn a_scanner_that_its_first_portals_ignore_finds_another() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let deaf: Vec<_> = fleet.grid.portals(fleet.grid.block_of(x)).take(4).collect();
    let is_poll = |message: &Message| matches!(message, Message::Poll { .. });
    fleet.drop_if(move |from, to, message| from == x && deaf.contains(&to) && is_poll(message));
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(x), "Poll") > 0);
    assert_eq!((count(&log, Some(x), "Ask"), count(&log, Some(x), "Plea")), (0, 0));
    fleet.finish();
}

#[test]
fn a_scanner_that_every_portal_and_the_lead_ignore_asks_the_voters() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    fleet.drop_if(move |from, _, message| {
        from == x && matches!(message, Message::Poll { .. } | Message::Ask(..))
    });
    fleet.watch(3000);
    assert!(count(&fleet.watch(1000), Some(x), "Plea") > 0);
    fleet.finish();
}
