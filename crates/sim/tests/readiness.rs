//! A node counts only recent signs of life, and is ready only while its operations finish.

use std::time::Duration;

use stillframe_core::NodeId;
use stillframe_core::Status;
use stillframe_core::message::Lane;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms};

fn fleet(members: usize, seed: u64) -> World {
    let mut world = World::new(Setup { seed, ..Setup::new(members) });
    world.start_all();
    world.run_for(ms(7000)).unwrap();
    world
}

fn save(world: &mut World, pid: Pid) {
    let request = world.update(pid);
    assert!(world.run_until(ms(5000), |world| world.clients.answer(request).is_some()).unwrap());
}

fn load(world: &mut World, pid: Pid, updates_per_second: f64, scans_per_second: f64) {
    let values = ValueKind::Random(2000);
    world.clients.loads[pid] =
        Load { updates_per_second, scans_per_second, values, ..Load::default() };
    world.begin_load(pid);
}

fn watch(world: &mut World, pid: Pid, span: Duration) -> Vec<Status> {
    let look = |_| {
        world.run_for(ms(20)).unwrap();
        world.status(pid).unwrap()
    };
    (0..span.as_millis() / 20).map(look).collect()
}

/// Node 0 is away while others vote and then die. With three dead, there is no quorum.
fn assert_the_dead_never_count(leave: fn(&mut World), come_back: fn(&mut World)) {
    for (seed, dead) in (0..4).flat_map(|seed| [(seed, 4..7), (seed, 6..7)]) {
        let mut world = fleet(7, seed);
        leave(&mut world);
        (1..7).for_each(|pid| save(&mut world, pid));
        dead.clone().for_each(|pid| world.crash_keeping(pid, 0));
        world.run_for(ms(6000)).unwrap();
        come_back(&mut world);
        let seen = watch(&mut world, 0, ms(8000));
        for status in &seen {
            assert!(
                dead.clone().all(|pid| status.unheard.contains(&(pid as NodeId))),
                "a dead one counts"
            );
            assert!(!status.ready || dead.len() == 1);
        }
        assert_eq!(seen.last().unwrap().unheard.len(), dead.len());
    }
}

#[test]
fn members_that_died_during_a_pause_do_not_count_after_it() {
    assert_the_dead_never_count(|it| it.set_paused(0, true), |it| it.set_paused(0, false));
}

#[test]
fn members_that_died_while_a_node_was_down_do_not_count_after_its_start() {
    assert_the_dead_never_count(|it| it.crash_keeping(0, 0), |it| it.start(0));
}

/// Drops what `is_lost` picks of node 3's messages, while node `busy` has that load.
fn assert_a_stall_shows_and_ends(
    (busy, updates, scans): (Pid, f64, f64),
    is_lost: fn(&stillframe_core::Message, bool) -> bool,
) {
    let mut world = fleet(4, 0);
    world.filter(move |parcel, to| match parcel.from == 3 || to == 3 {
        true if is_lost(&parcel.message, to == 3) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    load(&mut world, 0, 5.0, 0.0);
    load(&mut world, busy, updates, scans);
    world.run_for(ms(7000)).unwrap();
    assert!(watch(&mut world, 3, ms(15_000)).iter().all(|it| it.stalled && !it.ready));
    assert!(world.status(0).unwrap().ready);

    world.filter(|_, _| Verdict::Pass);
    assert!(world.run_until(ms(5000), |world| world.status(3).unwrap().ready).unwrap());
}

#[test]
fn a_node_that_cannot_fetch_the_views_that_it_hears_of_is_not_ready() {
    assert_a_stall_shows_and_ends((1, 5.0, 0.0), |message, _| message.lane() == Lane::Bulk);
}

#[test]
fn a_node_whose_values_do_not_get_out_is_not_ready() {
    assert_a_stall_shows_and_ends((3, 5.0, 0.0), |message, is_to_it| {
        (message.lane() == Lane::Bulk || message.kind() == "plea") && !is_to_it
    });
}

#[test]
fn a_node_whose_polls_go_unanswered_is_not_ready() {
    assert_a_stall_shows_and_ends((3, 0.0, 5.0), |message, _| message.lane() == Lane::Read);
}

#[test]
fn a_node_that_is_only_busy_stays_ready() {
    let mut world = fleet(7, 0);
    (0..7).for_each(|pid| load(&mut world, pid, 200.0, 200.0));
    assert!(watch(&mut world, 0, ms(12_000)).iter().all(|it| it.ready && it.unheard.is_empty()));
}

#[test]
fn a_hung_disk_shows_in_time_at_a_member_that_is_too_late_for_every_vote_under_load() {
    let mut world = fleet(7, 0);
    world.set_disk(6, ms(1), true);
    world.filter(|parcel, to| match parcel.message.kind() {
        "cut" | "seal" | "share" | "recap" if to == 6 => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for _ in 0..11 {
        world.update(0);
        world.run_for(ms(500)).unwrap();
    }
    assert!(world.status(6).unwrap().disk_hangs);
}

/// A quorum needs node 2, whose disk counts as hung for the end of each sync.
#[test]
fn a_node_whose_disk_hangs_on_and_off_stays_unready_while_its_updates_end_late() {
    let mut world = fleet(4, 0);
    world.crash_keeping(3, 0);
    world.set_disk(2, ms(7000), false);
    load(&mut world, 2, 5.0, 0.0);
    world.run_for(ms(30_000)).unwrap();
    let seen = watch(&mut world, 2, ms(30_000));
    assert!(seen.iter().any(|it| it.disk_hangs) && seen.iter().any(|it| !it.disk_hangs));
    assert!(seen[0].round < seen.last().unwrap().round);
    assert_eq!(seen.iter().filter(|it| it.ready).count(), 0);
}

#[test]
fn a_member_on_a_slow_disk_stays_listed_as_slow_while_it_is_out_of_the_margin() {
    let mut world = fleet(4, 0);
    world.set_disk(2, ms(700), false);
    load(&mut world, 1, 20.0, 0.0);
    world.run_for(ms(30_000)).unwrap();
    let seen = watch(&mut world, 0, ms(30_000));
    assert!(seen.iter().any(|it| it.not_voting == [2]));
    assert_eq!(seen.iter().filter(|it| it.slow != [2]).count(), 0);
}

/// Small messages still pass, so the last two answer every poll.
#[test]
fn members_that_cannot_keep_up_leave_the_margin_until_they_can() {
    let mut world = fleet(16, 0);
    (0..16).for_each(|pid| load(&mut world, pid, 5.0, 1.0));
    world.filter(|parcel, to| match to >= 14 && parcel.message.lane() == Lane::Bulk {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    world.run_for(ms(8000)).unwrap();
    for status in [0, 15].into_iter().flat_map(|pid| watch(&mut world, pid, ms(6000))) {
        assert_eq!((&status.not_voting[..], &status.unheard[..]), (&[14, 15][..], &[][..]));
    }
    assert_eq!(world.status(0).unwrap().margin(&world.roster), 3);

    world.filter(|_, _| Verdict::Pass);
    let is_whole = |world: &World| world.status(0).unwrap().margin(&world.roster) == 5;
    assert!(world.run_until(ms(10_000), is_whole).unwrap());
}

#[test]
fn a_member_that_is_too_far_off_to_be_in_any_certificate_stays_in_the_margin() {
    for members in [4, 16] {
        let mut world = fleet(members, 0);
        world.network.lag[3] = ms(150);
        (0..members).for_each(|pid| load(&mut world, pid, 5.0, 1.0));
        assert!(watch(&mut world, 0, ms(15_000)).iter().all(|it| it.not_voting.is_empty()));
    }
}

/// Its update waits, so it keeps sending.
#[test]
fn a_member_that_sends_and_hears_nothing_leaves_the_margin() {
    for (members, updates_per_second) in [(4, 0.0), (4, 0.2), (16, 0.0), (16, 0.2)] {
        let mut world = fleet(members, 0);
        world.filter(|_, to| if to == 3 { Verdict::Drop } else { Verdict::Pass });
        (0..members).for_each(|pid| load(&mut world, pid, updates_per_second, 0.0));
        world.update(3);
        world.run_for(ms(5000)).unwrap();
        for status in (0..3).flat_map(|pid| watch(&mut world, pid, ms(6000))) {
            assert_eq!(status.unheard, [3], "among {members}");
        }
        world.filter(|_, _| Verdict::Pass);
        assert!(world.run_until(ms(5000), |it| it.status(0).unwrap().unheard.is_empty()).unwrap());
    }
}

#[test]
fn a_member_that_misses_most_rounds_leaves_the_margin() {
    let mut world = fleet(7, 0);
    (0..6).for_each(|pid| load(&mut world, pid, 5.0, 0.0));
    for spell in 0..8 {
        world.filter(|parcel, to| match parcel.message.kind() {
            "cut" | "seal" | "share" | "recap" if to == 6 => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let mut seen = watch(&mut world, 0, ms(3900));
        world.filter(|_, _| Verdict::Pass);
        seen.extend(watch(&mut world, 0, ms(200)));
        assert!(spell < 3 || seen.iter().all(|it| it.not_voting == [6]), "in spell {spell}");
    }
    assert!(world.run_until(ms(10_000), |it| it.status(0).unwrap().not_voting.is_empty()).unwrap());
}
