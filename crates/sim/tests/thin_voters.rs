//! A voter whose link cannot carry the rounds' small messages. Times are simulated, so runs repeat exactly.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::message::feed::{CellBody, Down, Up};
use stillframe_core::message::{Frame, Tunnel};
use stillframe_core::{Message, NodeId};
use stillframe_sim::changes::Step;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::stalls::links::{
    THIN, THIN_BITS, frame, is_piece, need_from_the_start, needed_from_the_start, settle_thin_link,
    with_settled_thin_link as fleet,
};
use stillframe_sim::stalls::longest_wait;
use stillframe_sim::{Setup, Verdict, World, ms};

#[test]
fn its_operations_take_a_few_views_time() {
    (0..2).into_par_iter().for_each(|seed| {
        let longest = longest_wait(&mut fleet(seed), ms(10_000), |pid| pid == THIN);
        assert!(longest < ms(10_000), "seed {seed}: {longest:?}");
    });
}

#[test]
fn it_votes_again_once_its_link_allows() {
    let mut world = fleet(0);
    world.set_link_rate(THIN, None);
    world.run_for(ms(5000)).unwrap();
    let longest = longest_wait(&mut world, ms(3000), |pid| pid == THIN);
    assert!(longest < ms(400), "{longest:?}");
    assert!(world.status(0).unwrap().unheard.is_empty());
}

#[test]
fn an_entry_that_was_lost_while_it_was_away_is_sent_again_once_it_is_back() {
    let mut world = fleet(0);
    world.clients.loads[THIN].updates_per_second = 0.0;
    // In a younger fleet its earlier entries would soon lapse, which also makes it sign again.
    world.set_link_rate(THIN, None);
    world.run_for(ms(15_000)).unwrap();
    world.update(THIN);
    world.run_for(ms(1000)).unwrap();
    world.set_link_rate(THIN, Some(THIN_BITS));
    world.run_for(ms(10_000)).unwrap();

    let was_lost = Rc::new(Cell::new(false));
    let seen = was_lost.clone();
    world.filter(move |parcel, _| {
        let is_lost = matches!(frame(&parcel.message), Some(Frame::Up(_, Up::Publish(_))));
        seen.set(seen.get() || is_lost);
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    let update = world.update(THIN);
    world.run_until(ms(10_000), |_| was_lost.get()).unwrap();
    assert!(was_lost.get());
    world.set_link_rate(THIN, None);
    world.run_until(ms(20_000), |world| world.clients.answer(update).is_some()).unwrap();
    assert!(world.clients.answer(update).is_some());
}

/// Then f others die, and the load is light.
fn needed() -> World {
    need(fleet(0))
}

fn need(mut world: World) -> World {
    let load = Load { updates_per_second: 1.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(load);
    world.run_for(ms(100)).unwrap();
    (11..16).for_each(|pid| world.crash(pid));
    world
}

#[test]
fn it_comes_back_and_votes_when_a_quorum_needs_it() {
    let mut world = needed();
    world.run_for(ms(500)).unwrap();
    let round = world.status(0).unwrap().round;
    world.run_for(ms(9500)).unwrap();
    assert!(world.status(0).unwrap().round > round);
}

#[test]
fn a_quorum_that_needs_it_goes_at_a_pace_that_its_link_can_carry() {
    goes_at_a_pace_that_its_link_can_carry(needed());
}

fn goes_at_a_pace_that_its_link_can_carry(mut world: World) {
    let longest = longest_wait(&mut world, ms(3000), |pid| pid < 11);
    assert!(longest < ms(4750), "an operation took {longest:?}");
    let longest = longest_wait(&mut world, ms(90_000), |pid| pid < 11);
    assert!(longest < ms(4750), "a later one took {longest:?}");
}

#[test]
fn the_fleet_is_quick_again_once_it_is_needed_no_more() {
    let mut world = needed();
    world.run_for(ms(10_000)).unwrap();
    (11..16).for_each(|pid| world.start(pid));
    world.set_link_rate(THIN, None);
    world.run_for(ms(25_000)).unwrap();
    let longest = longest_wait(&mut world, ms(5000), |_| true);
    assert!(longest < ms(200), "{longest:?}");
}

#[test]
fn a_bare_quorum_finds_its_pace_after_one_link_has_become_thin() {
    let mut world = needed_from_the_start(0);
    world.run_for(ms(45_000)).unwrap();
    let longest = longest_wait(&mut world, ms(60_000), |pid| pid < 11);
    assert!(longest < ms(4750), "{longest:?}");
}

/// Polls and stand-ins once queued seconds of repeats for the link before its pings showed that it was thin.
#[test]
fn repeats_do_not_keep_a_link_full_that_has_just_become_thin_in_a_bare_quorum() {
    for wire_version in [8, 9] {
        let fleet = |seed| need_from_the_start(Setup { seed, wire_version, ..Setup::new(16) });
        let wait = |seed| longest_wait(&mut fleet(seed), ms(3000), |pid| pid < 11);
        let longest = (0..6).into_par_iter().map(wait).max().unwrap();
        assert!(longest < ms(5000), "an operation took {longest:?} under {wire_version}");
    }
}

/// By their clocks, every link has become slow. They are drafted, and have only half a second to date a view.
#[test]
fn drafted_voters_with_racing_clocks_finish_their_operations() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut setup = Setup { seed, ..Setup::new(16) };
        (setup.tuning.least_caps, setup.tuning.poll_block) = (true, 2);
        let mut world = World::new(setup);
        let load = Load { updates_per_second: 2.0, scans_per_second: 2.0, ..Load::default() };
        world.clients.loads.fill(load);
        world.start_all();
        world.run_for(ms(3000)).unwrap();
        let (dead, live): (Vec<_>, Vec<_>) = (0..16).partition(|pid| pid % 3 == 2);
        dead.into_iter().for_each(|pid| world.crash(pid));
        world.run_for(ms(5000)).unwrap();
        world.network.noise.jitter = ms(150);
        live.iter().step_by(2).for_each(|pid| world.set_clock(*pid, Duration::ZERO, 900));
        let longest = longest_wait(&mut world, ms(10_000), |pid| pid % 3 != 2);
        assert!(longest < ms(20_000), "seed {seed}: {longest:?}");
    });
}

#[test]
fn upstreams_that_fail_it_in_any_way_cost_it_only_time() {
    let lies: [fn(&Message) -> bool; 4] = [
        |it| frame(it).is_some(),
        is_piece,
        |it| matches!(frame(it), Some(Frame::Down(_, Down::Tags { .. }))),
        |it| matches!(it, Message::Light(_) | Message::Bundle(_)),
    ];
    lies.into_par_iter().for_each(|is_dropped| {
        let (mut world, mut liars) = (fleet(0), Vec::<NodeId>::new());
        // The first two that it turns to are the liars.
        world.filter(move |parcel, to| {
            let is_asked = frame(&parcel.message).is_some() && to as usize != THIN;
            liars.extend((is_asked && liars.len() < 2 && !liars.contains(&to)).then_some(to));
            let is_lost = liars.contains(&parcel.from) && is_dropped(&parcel.message);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let longest = longest_wait(&mut world, ms(5000), |pid| pid == THIN);
        assert!(longest < ms(25_000), "{longest:?}");
    });
}

/// Counts the messages from now on that `is_counted` picks by their sender, their content and their recipient.
fn count(
    world: &mut World,
    is_counted: impl Fn(usize, &Message, usize) -> bool + 'static,
) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let seen = count.clone();
    world.filter(move |parcel, to| {
        let is_it = is_counted(parcel.from as usize, parcel.message.bare(), to as usize);
        seen.set(seen.get() + is_it as usize);
        Verdict::Pass
    });
    count
}

fn is_round_for_thin(_: usize, message: &Message, to: usize) -> bool {
    to == THIN && matches!(message, Message::Bundle(_) | Message::Seal(_) | Message::Share(_))
}

#[test]
fn it_stays_away_when_the_roster_changes() {
    stays_away_when_the_roster_changes(fleet_under_version_8(0));
}

fn stays_away_when_the_roster_changes(mut world: World) {
    let sent = count(&mut world, is_round_for_thin);
    let next = world.sign(&world.roster, &[Step::Retire(15)]).unwrap();
    world.submit(0, &next);
    let longest = longest_wait(&mut world, ms(10_000), |pid| pid == THIN);
    assert_eq!((world.roster_in_force(), sent.get()), (1, 0));
    assert!(longest < ms(20_000), "the wait has grown to {longest:?}");
    assert!(longest < ms(15_000), "a call took {longest:?}");
}

#[test]
fn what_it_sent_before_it_went_does_not_bring_the_rounds_back() {
    let mut world = fleet(0);
    let sent = count(&mut world, is_round_for_thin);
    let others = Vec::from_iter((0..16).filter(|id| *id as usize != THIN));
    world.send(THIN, &others, Message::Away(true));
    world.run_for(ms(3000)).unwrap();
    world.send(THIN, &others, Message::Pass(1));
    world.run_for(ms(3000)).unwrap();
    assert_eq!(sent.get(), 0);
}

/// A view takes 300 KB, as one of 600 sites' telemetry does when it is packed. One member has been on a link
/// of 3 Mbit/s for 10 s, which adds 150 ms and loses one packet in a hundred.
fn fleet_with_large_views(seed: u64) -> World {
    let mut world = World::new(Setup { seed, disk_latency: ms(60), ..Setup::new(25) });
    let values = ValueKind::Random(12_000);
    let load = Load { updates_per_second: 10.0, scans_per_second: 5.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (world.network.lag[THIN], world.network.packet_loss[THIN]) = (ms(75), 0.01);
    world.set_link_rate(THIN, Some(3_000_000));
    world.start_all();
    world.run_for(ms(10_000)).unwrap();
    world
}

#[test]
fn its_operations_beat_the_default_timeout_where_a_view_takes_a_second() {
    (0..2).into_par_iter().for_each(|seed| {
        let mut world = fleet_with_large_views(seed);
        let sent = count(&mut world, is_round_for_thin);
        let longest = longest_wait(&mut world, ms(20_000), |pid| pid == THIN);
        assert!(longest < ms(4750), "seed {seed}: {longest:?}");
        assert_eq!(sent.get(), 0, "seed {seed}: it has tried the rounds again");
    });
}

/// The rounds need about 8 Mbit/s, and the link's queue holds half a second.
#[test]
fn a_deep_queue_does_not_keep_it_in_rounds_that_it_cannot_follow() {
    [5_000_000, 6_000_000, 7_000_000].into_par_iter().for_each(|bits| {
        let mut world = World::new(Setup { disk_latency: ms(100), ..Setup::new(25) });
        let values = ValueKind::Random(12_000);
        let load =
            Load { updates_per_second: 10.0, scans_per_second: 5.0, values, impatience: 0.0 };
        world.set_link_rate(THIN, Some(bits));
        world.processes[THIN].downlink.queue = ms(500);
        world.start_all();
        world.run_for(ms(3000)).unwrap();
        world.clients.loads.fill(load);
        (0..25).for_each(|pid| world.begin_load(pid));
        let asks = count(&mut world, |from, it, _| from == THIN && frame(it).is_some());
        let longest = longest_wait(&mut world, ms(20_000), |pid| pid == THIN);
        assert!(asks.get() > 0 && longest < ms(4750), "{bits}: {longest:?}");
    });
}

/// The upstream and the next three each send a piece a second, and number their messages so that none seems lost.
#[test]
fn each_upstream_that_doles_a_view_out_costs_it_the_same_few_seconds() {
    let mut world = fleet_with_large_views(0);
    let withheld = Rc::new(RefCell::new(BTreeMap::<NodeId, VecDeque<Message>>::new()));
    let (upstreams, is_doling) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (queues, asked, is_doled) = (withheld.clone(), upstreams.clone(), is_doling.clone());
    world.filter(move |parcel, _| {
        let mut asked = asked.borrow_mut();
        if is_piece(&parcel.message) && !asked.contains(&parcel.from) {
            asked.push(parcel.from);
        }
        let is_numbered = matches!(frame(&parcel.message), Some(Frame::Down(Some(_), _)));
        if !is_numbered || is_doled.get() || !asked.iter().take(4).any(|it| *it == parcel.from) {
            return Verdict::Pass;
        }
        queues.borrow_mut().entry(parcel.from).or_default().push_back(parcel.message.clone());
        Verdict::Drop
    });
    let began_at = world.now();
    while upstreams.borrow().len() <= 4 {
        assert!(world.now() < began_at + ms(20_000), "it has tried only {:?}", upstreams.borrow());
        world.run_for(ms(1000)).unwrap();
        is_doling.set(true);
        for (from, mut queue) in withheld.take() {
            let count = queue.iter().position(is_piece).map_or(queue.len(), |at| at + 1);
            queue.drain(..count).for_each(|it| world.send(from as usize, &[THIN as NodeId], it));
            withheld.borrow_mut().insert(from, queue);
        }
        is_doling.set(false);
    }
    let longest = longest_wait(&mut world, ms(5000), |pid| pid == THIN);
    assert!(longest < ms(4750), "{longest:?}");
}

/// A view then takes 8 s, and the first few may take twice that, since they are raced. A scan waits for two.
#[test]
fn it_still_gets_views_once_its_link_is_ten_times_thinner() {
    let mut world = fleet_with_large_views(0);
    world.clients.loads[THIN].updates_per_second = 0.0;
    world.run_for(ms(2000)).unwrap();
    world.set_link_rate(THIN, Some(300_000));
    let longest = longest_wait(&mut world, ms(30_000), |pid| pid == THIN);
    assert!(longest < ms(32_000), "{longest:?}");
}

/// The same piece, with a byte of its last value changed.
fn altered(piece: &Message) -> Message {
    let mut piece = piece.clone();
    if let Message::Tunnel(tunnel) = &mut piece
        && let Tunnel { frame: Frame::Down(_, Down::Cells { cells, .. }), .. } = &mut **tunnel
        && let Some(CellBody::Whole(value)) = cells.last_mut().map(|it| &mut it.body)
    {
        *value =
            value.iter().rev().enumerate().map(|(at, it)| it ^ u8::from(at == 0)).rev().collect();
    }
    piece
}

#[test]
fn upstreams_that_alter_values_are_found_out_and_not_asked_again() {
    let mut world = fleet_with_large_views(0);
    let (caught, is_forging) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (pieces, is_forged, mut liars) = (caught.clone(), is_forging.clone(), Vec::new());
    // The first three are the liars.
    world.filter(move |parcel, _| {
        if !is_piece(&parcel.message) || is_forged.get() {
            return Verdict::Pass;
        }
        liars.extend((liars.len() < 3 && !liars.contains(&parcel.from)).then_some(parcel.from));
        if !liars.contains(&parcel.from) {
            return Verdict::Pass;
        }
        pieces.borrow_mut().push((parcel.from, altered(&parcel.message)));
        Verdict::Drop
    });
    let mut lies = 0;
    for _ in 0..2000 {
        world.run_for(ms(5)).unwrap();
        is_forging.set(true);
        for (liar, piece) in caught.take() {
            world.send(liar as usize, &[THIN as NodeId], piece);
            lies += 1;
        }
        is_forging.set(false);
    }
    let longest = longest_wait(&mut world, ms(5000), |pid| pid == THIN);
    assert!(lies > 0 && caught.borrow().is_empty(), "{lies} lies at first");
    assert!(longest < ms(4750), "{longest:?}");
}

/// A member hears the first row from the member in its own column, until that says that it is away.
#[test]
fn a_relay_that_goes_away_is_left_at_once() {
    let mut world = World::new(Setup::new(25));
    world.clients.loads.fill(Load { updates_per_second: 5.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    let grid = stillframe_core::grid::Grid::new(&world.roster, &world.setup.tuning);
    let (row, member) = (grid.row_members(0).to_vec(), grid.row_members(1)[1]);
    let relay = grid.sources(member, 0).next().unwrap();
    let left = count(&mut world, move |from, message, to| {
        from == member as usize
            && row.contains(&(to as NodeId))
            && matches!(message, Message::Subscribe { on: true })
    });
    world.send(relay as usize, &[member], Message::Away(true));
    world.run_for(ms(1000)).unwrap();
    assert!(left.get() > 0);
}

/// The others skip the feed's messages, as voters of 0.4.1 do.
#[test]
fn it_serves_among_voters_that_have_no_feed() {
    (0..2).into_par_iter().for_each(|seed| {
        let mut world = fleet_under_version_8(seed);
        world.transport.lost = Some(Box::new(|it| frame(&it.message).is_some()));
        world.run_for(ms(30_000)).unwrap();
        let sent = count(&mut world, is_round_for_thin);
        let longest = longest_wait(&mut world, ms(10_000), |pid| pid == THIN);
        assert!(longest < ms(10_000) && sent.get() == 0, "seed {seed}: {longest:?}");
    });
}

/// Its entries then travel as a light site's do, and it needs no take.
fn fleet_under_version_8(seed: u64) -> World {
    settle_thin_link(Setup { seed, ..Setup::new(16).under_version_8() })
}

#[test]
#[should_panic(expected = "a call took")]
fn known_issue_a_thin_voter_takes_its_slot_slowly_when_the_roster_changes() {
    stays_away_when_the_roster_changes(fleet(0));
}

#[test]
fn a_quorum_that_needs_it_keeps_that_pace_under_wire_version_8() {
    goes_at_a_pace_that_its_link_can_carry(need(fleet_under_version_8(0)));
}

/// 600 voters and 3 Mbit/s, in small: the link has a twelfth of that rate, for a twelfth of the values.
#[test]
fn no_call_times_out_when_a_load_begins() {
    (0..4).into_par_iter().for_each(|seed| {
        let setup = Setup { seed, disk_latency: ms(30), ..Setup::new(50) };
        let mut world = World::new(setup);
        (world.network.lag[THIN], world.network.packet_loss[THIN]) = (ms(75), 0.01);
        world.start_all();
        world.run_for(ms(3000)).unwrap();
        world.set_link_rate(THIN, Some(300_000));
        let values = ValueKind::Telemetry;
        let load =
            Load { updates_per_second: 20.0, scans_per_second: 5.0, values, impatience: 0.0 };
        world.clients.loads.fill(load);
        (0..50).for_each(|pid| world.begin_load(pid));
        let longest = longest_wait(&mut world, ms(3000), |pid| pid == THIN);
        assert!(longest < ms(4750), "seed {seed}: a first call took {longest:?}");
    });
}

/// About one seed in twenty is late.
#[test]
#[should_panic(expected = "an operation took")]
fn known_issue_a_link_that_has_just_become_thin_stalls_a_bare_quorum() {
    let wait = |seed| longest_wait(&mut needed_from_the_start(seed), ms(3000), |pid| pid < 11);
    let late = (6..120).into_par_iter().map(wait).find_any(|it| *it >= ms(5000));
    assert!(late.is_none(), "an operation took {late:?}");
}
