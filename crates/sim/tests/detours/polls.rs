//! Scans stay quick among lying hubs and cutters. Times are simulated, so runs repeat exactly.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::Work;
use stillframe_core::grid::Grid;
use stillframe_core::members::Members;
use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, ms};

use crate::fleet::{Fleet, MEMBERS, X, count, cuts, views_wanted};

/// A fleet under load, and its longest scan before any fault.
fn scanning(regions: usize) -> (Fleet, Duration) {
    scanning_with(regions, Setup::new(MEMBERS))
}

fn scanning_with(regions: usize, setup: Setup) -> (Fleet, Duration) {
    let geography = Geography { regions, round_trip_far: ms(20), ..Geography::default() };
    let mut fleet = Fleet::loaded(Fleet::settled(Setup { geography, ..setup }, 7000));
    fleet.watch(500);
    let calm = *fleet.scans(2000).last().unwrap();
    (fleet, calm)
}

impl Fleet {
    fn scans(&mut self, millis: u64) -> Vec<Duration> {
        self.waits(false, millis)
    }

    fn slow_scans(&mut self, calm: Duration, millis: u64) -> usize {
        self.scans(millis).into_iter().filter(|wait| *wait > calm * 2).count()
    }

    /// Has `deaf` drop X's polls. Counts the questions that X then puts to other blocks, as its own hub.
    fn ignore_x(&mut self, deaf: Members) -> Rc<Cell<usize>> {
        let (direct, block) = (Rc::new(Cell::new(0)), self.grid.block_members(0).to_vec());
        let counted = direct.clone();
        self.drop_if(move |from, to, message| {
            let is_question = matches!(message, Message::Read(Read::Question { .. }));
            counted.update(|it| it + usize::from(from == X && block.contains(&to) && is_question));
            from == X && deaf.contains(to) && is_poll(message)
        });
        direct
    }

    /// As many hubs as may be faulty: a third of each block.
    fn hubs(&mut self) -> Members {
        self.watch(1000);
        (0..self.grid.blocks()).flat_map(|at| self.grid.block_members(at)[..4].to_vec()).collect()
    }
}

fn is_poll(message: &Message) -> bool {
    matches!(message, Message::Read(Read::Poll { .. }))
}

/// Its outcome varies with the seed under either wire version: see `journal/wire-9.md`.
#[test]
fn a_calm_fleet_asks_one_hub_a_block_and_shares_the_work() {
    let (mut fleet, _) = scanning_with(2, Setup::new(MEMBERS).under_version_8());
    let (blocks, log) = (fleet.grid.blocks(), fleet.watch(2000));
    let (mut polls, mut asked) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for parcel in &log {
        match &parcel.message {
            Message::Read(Read::Poll(poll)) => {
                assert_eq!((poll.scanner, poll.hops), (parcel.from, 0), "it missed its hub");
                *polls.entry(poll.request.nonce.0).or_default() += 1;
            }
            Message::Read(Read::Question { scanners, .. }) => {
                scanners.iter().for_each(|(_, nonce)| *asked.entry(nonce.0).or_default() += 1)
            }
            _ => {}
        }
    }
    // So no scanner asks the voters itself.
    assert!(polls.len() > 400 && polls.values().chain(asked.values()).all(|it| *it <= blocks));
    let questions =
        Vec::from_iter((0..MEMBERS as NodeId).map(|id| count(&log, Some(id), "Question")));
    let mean = questions.iter().sum::<usize>() / MEMBERS;
    assert!(questions.iter().all(|it| (1..mean * 3).contains(it)), "{questions:?}");
}

#[test]
fn hubs_that_lose_a_quarter_of_their_reports_cost_each_scanner_one_slow_scan() {
    let (mut fleet, calm) = scanning(2);
    let (hubs, count) = (fleet.hubs(), Rc::new(Cell::new(0)));
    fleet.drop_if(move |from, _, message| {
        let is_report = hubs.contains(from) && matches!(message, Message::Read(Read::Report(_)));
        is_report && count.replace(count.get() + 1) % 4 == 0
    });
    let slow = [5000, 10_000].map(|millis| fleet.slow_scans(calm, millis));
    assert!(slow[0] <= MEMBERS && slow[1] <= MEMBERS / 10, "{slow:?}");
}

#[test]
fn hubs_that_are_slow_but_never_late_are_left() {
    let (mut fleet, calm) = scanning(2);
    let hubs = fleet.hubs();
    hubs.iter().for_each(|id| fleet.world.network.lag[id as usize] = ms(8));
    // Their own scans cross their own slow links.
    fleet.world.watch.dishonest.extend(hubs.iter());
    fleet.watch(4000);
    let waits = fleet.scans(3000);
    let p90 = waits[waits.len() * 9 / 10];
    assert!(p90 <= calm, "{p90:?} against {calm:?}");
    // Waiting for the turn after a slow hub's costs a tick or two.
    let p98 = waits[waits.len() * 98 / 100];
    assert!(p98 <= calm + ms(3), "{p98:?} against {calm:?}");
}

#[test]
fn one_slow_hub_in_each_block_leaves_nine_scans_in_ten_as_quick() {
    let (mut fleet, calm) = scanning(2);
    fleet.watch(1000);
    for block in 0..fleet.grid.blocks() {
        fleet.world.network.lag[fleet.grid.block_members(block)[0] as usize] = ms(8);
    }
    fleet.watch(4000);
    let waits = fleet.scans(3000);
    let p90 = waits[waits.len() * 9 / 10];
    assert!(p90 <= calm, "{p90:?} against {calm:?}");
}

#[test]
fn a_member_gives_up_its_turns_as_a_hub_for_as_long_as_it_often_pauses() {
    let mut fleet = Fleet::idle();
    fleet.world.clients.loads.iter_mut().for_each(|it| it.updates_per_second = 0.0);
    fleet.world.clients.loads.iter_mut().for_each(|it| it.scans_per_second = 2.0);
    (0..MEMBERS).for_each(|pid| fleet.world.begin_load(pid));
    for _ in 0..80 {
        fleet.world.set_paused(X as usize, true);
        fleet.watch(40);
        fleet.world.set_paused(X as usize, false);
        fleet.watch(173);
    }
    let log = fleet.watch(3000);
    let [asked, answered] = ["Question", "Stated"].map(|kind| count(&log, Some(X), kind));
    assert!(asked == 0 && answered > 0, "it asked {asked} and answered {answered}");
    fleet.watch(28_000);
    assert!(count(&fleet.watch(3000), Some(X), "Question") > 0);
}

#[test]
fn scanners_whose_hubs_no_voter_answers_turn_to_others() {
    let (mut fleet, _) = scanning(2);
    let hubs = fleet.hubs();
    fleet.drop_if(move |_, to, message| {
        hubs.contains(to) && matches!(message, Message::Read(Read::Stated { .. }))
    });
    let first = fleet.world.clients.operations.len();
    assert_eq!(count(&fleet.watch(300), None, "Plea"), 0);
    let scans = fleet.world.clients.operations[first..].iter().filter(|op| op.value.is_none());
    assert!(scans.filter(|op| op.answer.is_some()).count() > MEMBERS / 2);
}

#[test]
fn spoilt_sums_soon_slow_no_scan() {
    let (mut fleet, calm) = scanning(2);
    fleet.corrupt("bad-tag");
    let log = fleet.watch(2000);
    let is_single = |it: &Arc<Parcel>| matches!(it.message, Message::Read(Read::Poll(poll)) if poll.request.singly);
    assert!(log.iter().any(is_single));
    assert_eq!(fleet.slow_scans(calm, 2000), 0);
    fleet.finish();
}

#[test]
fn lying_relays_do_not_double_the_slowest_scans() {
    let lies = ["skim", "garble", "delay", "swallow", "corrupt", "silent"].into_iter();
    let slow = lies.filter_map(|lie| {
        let (mut fleet, calm) = scanning(2);
        fleet.corrupt(lie);
        fleet.watch(6000);
        let waits = fleet.scans(5000);
        let p99 = waits[waits.len() * 99 / 100];
        (p99 >= calm * 2).then(|| format!("{lie}: {p99:?} against {calm:?}"))
    });
    assert_eq!(Vec::from_iter(slow), [""; 0]);
}

#[test]
fn cutters_that_fork_do_not_double_the_slower_scans() {
    let (mut fleet, calm) = scanning(2);
    let liars = fleet.corrupt("fork").liars();
    assert!(cuts(&fleet.watch(8000)).filter(|(from, _)| liars.contains(*from)).count() >= 3);
    let waits = fleet.scans(2000);
    assert!(waits[waits.len() * 99 / 100] < calm * 2);
    fleet.finish();
}

#[test]
fn voters_that_were_shown_a_forks_other_seal_fetch_no_view() {
    let mut fleet = Fleet::busy();
    let dupes = fleet.corrupt("fork").dupes();
    let log = fleet.watch(2000);
    assert_eq!(dupes.into_iter().map(|id| views_wanted(&log, id)).sum::<usize>(), 0);
    fleet.finish();
}

#[test]
fn a_seal_and_a_certificate_that_many_show_are_each_checked_once() {
    let mut fleet = Fleet::busy();
    fleet.line();
    let round = fleet.round();
    // With the shares, X would make a sum itself if it collects in this round.
    fleet.drop_if(|_, to, it| {
        to == X && matches!(it, Message::Share(_) | Message::Seal(_) | Message::Certificate(_))
    });
    let mut log = Vec::new();
    while fleet.round() == round {
        log.extend(fleet.watch(1));
    }
    let shown = ["Seal", "Certificate"].map(|kind| log.iter().rfind(|it| it.kind == kind).unwrap());
    let now = fleet.world.processes[X as usize].clock.read(fleet.world.now());
    fleet.world.turn_liar(X as usize, |mut node| {
        let show = |from| {
            shown.iter().for_each(|it| node.handle_message(now, from, it.message.clone()));
            node.advance(now);
        };
        assert_eq!(Work::of(|| (0..X).for_each(show)).pairings, 2);
        node
    });
}

#[test]
fn a_correct_cutters_cuts_prove_nothing_when_another_repeats_them() {
    let (mut fleet, _) = scanning(2);
    let (others, calm) = (Vec::from_iter(0..X), fleet.median_update(1000));
    fleet.world.watch.dishonest.insert(X);
    let (mut cuts, round) = (Vec::new(), fleet.round());
    for _ in 0..100 {
        cuts.extend(fleet.watch(10).into_iter().filter(|it| it.kind == "Cut" && it.from != X));
        cuts.iter().for_each(|cut| fleet.world.send(X as usize, &others, cut.message.clone()));
    }
    assert!(cuts.len() > 3 && fleet.round() > round + 3);
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

#[test]
fn cutters_that_stifle_their_rounds_make_no_update_overdue() {
    let (mut fleet, _) = scanning(1);
    let calm = fleet.median_update(1000);
    fleet.corrupt("stifle");
    let (longest, later) = (*fleet.waits(true, 6000).last().unwrap(), fleet.median_update(2000));
    assert!(longest < ms(250) && later < calm * 3 / 2, "{longest:?}, {later:?} against {calm:?}");
    fleet.finish();
}

/// X's longest scan while the nearest collectors keep certificates from it, and the longest before.
fn without_near_certificates() -> (Duration, Duration) {
    let (mut fleet, calm) = scanning(2);
    let is_near = |id: NodeId| id as usize > MEMBERS / 2;
    fleet.drop_if(move |from, to, it| to == X && is_near(from) && it.kind() == "certificate");
    fleet.world.clients.loads[X as usize].scans_per_second = 200.0;
    let first = fleet.world.clients.operations.len();
    fleet.scans(5000);
    let scans = fleet.world.clients.operations[first..].iter();
    let scans = scans.filter(|op| op.node == X && op.value.is_none());
    let longest = scans.filter_map(|op| Some(op.answer.as_ref()?.at - op.start)).max().unwrap();
    (longest, calm)
}

#[test]
fn a_scanner_from_which_the_nearest_collectors_keep_certificates_gets_them_from_others() {
    let (longest, calm) = without_near_certificates();
    // By way of another region, a certificate takes one round trip more, and no timeout.
    assert!(longest < calm + ms(20), "{longest:?} against {calm:?}");
}

#[test]
fn withheld_certificates_slow_a_scanner_by_less_than_half() {
    let (longest, calm) = without_near_certificates();
    assert!(longest < calm * 3 / 2, "{longest:?} against {calm:?}");
}

#[test]
fn polls_go_through_other_hubs_when_a_third_drop_them() {
    let mut fleet = Fleet::busy();
    let hubs = fleet.hubs();
    fleet.drop_if(move |_, to, message| hubs.contains(to) && is_poll(message));
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, None, "Report") > 4 * MEMBERS);
    assert_eq!(count(&log, None, "Plea"), 0);
    fleet.finish();
}

#[test]
fn a_scanner_that_a_third_of_the_hubs_ignore_finds_others() {
    let mut fleet = Fleet::busy();
    let deaf = fleet.hubs();
    let direct = fleet.ignore_x(deaf);
    fleet.watch(3000);
    direct.set(0);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(X), "Poll") > 0);
    assert_eq!((direct.get(), count(&log, Some(X), "Plea")), (0, 0));
    fleet.finish();
}

#[test]
fn polls_go_through_other_hubs_when_every_first_one_drops_them() {
    let (mut fleet, mut asked) = (Fleet::busy(), BTreeSet::new());
    let grid = Grid::new(&fleet.world.roster, &fleet.world.setup.tuning);
    fleet.world.filter(move |parcel, to| match &parcel.message {
        Message::Read(Read::Poll(it)) if asked.insert((it.request.nonce.0, grid.block_of(to))) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, None, "Report") > 4 * MEMBERS);
    assert_eq!(count(&log, None, "Plea"), 0);
    fleet.finish();
}

#[test]
fn a_scanner_that_its_first_hubs_ignore_finds_others() {
    let (mut fleet, mut deaf) = (Fleet::busy(), BTreeMap::<usize, Members>::new());
    let grid = Grid::new(&fleet.world.roster, &fleet.world.setup.tuning);
    fleet.world.filter(move |parcel, to| {
        let is_asked = parcel.from == X && is_poll(&parcel.message);
        let deaf = deaf.entry(grid.block_of(to)).or_default();
        deaf.extend((is_asked && deaf.len() < 4).then_some(to));
        if is_asked && deaf.contains(to) { Verdict::Drop } else { Verdict::Pass }
    });
    fleet.watch(3000);
    let log = fleet.watch(1000);
    // As a hub it asks its own block, for others too.
    let polls = log.iter().filter(|it| it.from == X).filter_map(|it| match &it.message {
        Message::Read(Read::Question { scanners, .. }) => scanners.iter().find(|(id, _)| *id == X),
        _ => None,
    });
    let nonces = Vec::from_iter(polls.map(|(_, nonce)| nonce.0));
    assert_eq!(BTreeSet::from_iter(&nonces).len(), nonces.len(), "it asked the voters itself");
    assert!(count(&log, Some(X), "Poll") > 0);
    assert_eq!(count(&log, Some(X), "Plea"), 0);
    fleet.finish();
}

#[test]
fn a_scanner_that_every_hub_ignores_asks_the_voters() {
    let mut fleet = Fleet::busy();
    let direct = fleet.ignore_x((0..X).collect());
    fleet.watch(3000);
    direct.set(0);
    fleet.watch(1000);
    assert!(direct.get() > 0);
    fleet.finish();
}

#[test]
fn voters_that_wake_to_old_questions_cause_few_reports() {
    let (mut fleet, _) = scanning(2);
    let sleepers = Vec::from_iter(fleet.hubs().iter());
    fleet.hang(&sleepers);
    let nonces = Vec::from_iter(fleet.watch(100).iter().filter_map(|it| match &it.message {
        Message::Read(Read::Poll(poll)) if !poll.request.thorough => Some(poll.request.nonce),
        _ => None,
    }));
    fleet.watch(800);
    sleepers.iter().for_each(|id| fleet.world.set_paused((*id) as usize, false));
    let is_old = |it: &Arc<Parcel>| {
        matches!(&it.message, Message::Read(Read::Report(it)) if nonces.contains(&it.nonce))
            && !sleepers.contains(&it.from)
    };
    let reports = fleet.watch(1000).into_iter().filter(is_old).count();
    assert!(reports * 2 < nonces.len(), "{reports} reports for {} polls", nonces.len());
}

/// The seed and the limit of `a_calm_fleet_asks_one_hub_a_block_and_shares_the_work`.
#[test]
fn a_calm_fleet_asks_no_further_hub_under_wire_version_9() {
    let (mut fleet, _) = scanning(2);
    let mut hubs = BTreeMap::<_, usize>::new();
    for parcel in fleet.watch(2000) {
        if let Message::Read(Read::Poll(poll)) = &parcel.message {
            *hubs.entry(poll.request.nonce.0).or_default() += 1;
        }
    }
    let further = hubs.values().filter(|it| **it > fleet.grid.blocks()).count();
    assert!(further == 0, "{further} of {} polls go to further hubs", hubs.len());
}
