//! No fault stretches a wait once it has been over for the default timeout. Times are simulated, so
//! runs repeat exactly.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use stillframe_core::Message;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Cut;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, Verdict, World, ms};

const TIMEOUT: Duration = Duration::from_secs(5);
const SEEDS: Range<u64> = 0..4;

struct Fleet(World);

impl Fleet {
    fn new(members: usize, seed: u64) -> Self {
        Self::with(Setup { seed, ..Setup::new(members) })
    }

    fn with(setup: Setup) -> Self {
        let mut fleet = Self(World::new(setup));
        fleet.0.start_all();
        fleet.wait(ms(3000));
        fleet
    }

    fn wait(&mut self, span: Duration) {
        self.0.run_for(span).unwrap();
    }

    fn set_paused(&mut self, pids: impl IntoIterator<Item = Pid>, paused: bool) {
        pids.into_iter().for_each(|pid| self.0.set_paused(pid, paused));
    }

    fn load(&mut self, pids: Range<Pid>, updates_per_second: f64, bytes: usize) {
        for pid in pids {
            let values = ValueKind::Random(bytes);
            self.0.clients.loads[pid] = Load { updates_per_second, values, ..Load::default() };
            self.0.begin_load(pid);
        }
    }

    fn ask(&mut self, pid: Pid, bytes: usize) -> u64 {
        self.0.clients.loads[pid].values = ValueKind::Random(bytes);
        self.0.update(pid)
    }

    /// How long it takes until each has saved an update.
    fn save(&mut self, pids: impl IntoIterator<Item = Pid>, bytes: usize) -> Duration {
        let start = self.0.now();
        let asked = Vec::from_iter(pids.into_iter().map(|pid| self.ask(pid, bytes)));
        let is_saved = |world: &World| asked.iter().all(|id| world.clients.answer(*id).is_some());
        assert!(self.0.run_until(ms(60_000), is_saved).unwrap());
        self.0.now() - start
    }

    /// With a fault that the fleet must take in its stride.
    fn save_without(&mut self, paused: &[Pid], bytes: usize) -> Duration {
        self.set_paused(paused.iter().copied(), true);
        let took = self.save((0..self.0.setup.members).filter(|it| !paused.contains(it)), bytes);
        self.set_paused(paused.iter().copied(), false);
        took
    }
}

/// The longest of `case` over the seeds must leave half of the timeout to spare.
fn assert_quick(case: impl Fn(u64) -> Duration) {
    let waits = Vec::from_iter(SEEDS.map(case));
    assert!(waits.iter().all(|wait| *wait < TIMEOUT / 2), "{waits:?}");
}

#[test]
fn nodes_that_start_early_do_not_take_the_rest_for_slow() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(16, seed);
        fleet.load(0..16, 10.0, 2048);
        fleet.wait(ms(2000));
        fleet.load(0..16, 0.0, 2048);
        (0..16).for_each(|pid| fleet.0.crash(pid));
        (0..15).step_by(3).for_each(|pid| fleet.0.start(pid));
        fleet.wait(ms(7000));
        fleet.0.start_all();
        fleet.wait(TIMEOUT);
        let sets = [[2, 5, 8, 10, 15], [2, 4, 5, 10, 13], [1, 4, 7, 11, 14], [1, 2, 7, 8, 13]];
        let waits = sets.iter().map(|paused| {
            fleet.wait(ms(2000));
            fleet.save_without(paused, 2048)
        });
        waits.max().unwrap()
    });
}

#[test]
fn an_owner_whose_updates_met_outages_soon_repeats_a_lost_entry() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(16, seed);
        for _ in 0..6 {
            fleet.set_paused(1..16, true);
            fleet.ask(0, 100);
            fleet.wait(ms(2000));
            fleet.set_paused(1..16, false);
            fleet.wait(ms(700));
        }
        fleet.wait(TIMEOUT);
        fleet.0.cut(Cut { from: (0..1).collect(), to: (1..16).collect(), holds: false });
        let start = fleet.0.now();
        fleet.ask(0, 100);
        fleet.0.transport.log = Some(Vec::new());
        let has_pleaded = |world: &World| {
            world.transport.log.iter().flatten().any(|it| matches!(it.message, Message::Plea(_)))
        };
        assert!(fleet.0.run_until(ms(60_000), has_pleaded).unwrap());
        fleet.0.now() - start
    });
}

#[test]
fn a_pause_is_not_taken_for_a_full_link() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(7, seed);
        for (writers, paused) in [(0..4, 4..7), (4..7, 0..4)] {
            fleet.set_paused(paused.clone(), true);
            writers.for_each(|pid| _ = fleet.ask(pid, 16_000));
            fleet.wait(ms(2500));
            fleet.set_paused(paused, false);
            fleet.wait(ms(1000));
        }
        (0..4).map(|_| fleet.save([0], 16_000)).sum()
    });
}

#[test]
fn nor_is_a_pause_that_falls_between_a_tracer_and_its_echo() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(13, seed);
        let holds = Rc::new(Cell::new(true));
        let is_held = holds.clone();
        fleet.0.filter(move |parcel, _| match parcel.message {
            Message::Tracer(_) if is_held.get() => Verdict::Hold,
            _ => Verdict::Pass,
        });
        fleet.save([0], 64 << 10);
        fleet.set_paused([0], true);
        holds.set(false);
        fleet.0.release();
        fleet.wait(ms(4000));
        fleet.set_paused([0], false);
        fleet.save([0], 100);
        fleet.wait(TIMEOUT);
        (0..3).map(|_| fleet.save([0], 100)).sum()
    });
}

#[test]
fn a_link_that_was_full_is_forgotten_in_an_idle_fleet() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(7, seed);
        (0..7).for_each(|pid| fleet.0.set_link_rate(pid, Some(400_000)));
        for _ in 0..3 {
            assert!(fleet.save(0..7, 16_000) > ms(1000));
        }
        (0..7).for_each(|pid| fleet.0.set_link_rate(pid, None));
        fleet.wait(TIMEOUT * 2);
        (0..4).map(|_| fleet.save([0], 16_000)).sum()
    });
}

#[test]
fn a_spell_of_slow_rounds_is_forgotten_in_an_idle_fleet() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(13, seed);
        let usual = fleet.0.setup.disk_latency;
        (0..13).for_each(|pid| fleet.0.set_disk(pid, ms(2000), false));
        let spell: Duration = (0..9).map(|_| fleet.save(0..13, 100)).sum();
        assert!(spell > ms(9 * 1900), "{spell:?}");
        (0..13).for_each(|pid| fleet.0.set_disk(pid, usual, false));
        fleet.wait(TIMEOUT);
        let lead = fleet.0.status(0).unwrap().lead as usize;
        fleet.save_without(&[0, 1, 2, 3].map(|step| (lead + step) % 13), 100)
    });
}

#[test]
fn a_large_value_does_not_wait_for_its_turn_on_idle_links() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(40, seed);
        fleet.save(0..20, 64 << 10);
        (0..10).for_each(|_| _ = fleet.save(20..40, 100));
        let mut longest = Duration::ZERO;
        for _ in 0..2 {
            let (start, large) = (fleet.0.now(), fleet.ask(0, 64 << 10));
            for small in (20..40).cycle() {
                if let Some(answer) = fleet.0.clients.answer(large) {
                    longest = longest.max(answer.at - start);
                    break;
                }
                fleet.ask(small, 100);
                fleet.wait(ms(200));
            }
        }
        longest
    });
}

/// Rounds are five times as long here as turns are worked out for.
#[test]
fn large_values_on_long_round_trips_hold_up_neither_themselves_nor_small_ones() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(40, seed);
        fleet.0.network.lag.fill(ms(15));
        (0..40).for_each(|pid| fleet.0.set_link_rate(pid, Some(20_000_000)));
        fleet.load(20..40, 10.0, 100);
        fleet.wait(TIMEOUT);
        let first = fleet.0.clients.operations.len();
        for step in 0..40 {
            fleet.ask(step % 20, 64 << 10);
            fleet.wait(ms(250));
        }
        fleet.load(20..40, 0.0, 100);
        assert!(fleet.0.run_until(ms(60_000), |it| it.clients.pending().count() == 0).unwrap());
        let operations = fleet.0.clients.operations[first..].iter();
        operations.map(|op| op.answer.as_ref().unwrap().at - op.start).max().unwrap()
    });
}

#[test]
fn an_owner_that_is_cut_off_from_a_standing_cutter_is_not_left_out() {
    assert_quick(|seed| {
        let mut setup = Setup { seed, ..Setup::new(7) };
        setup.tuning.cutter_rounds = u64::MAX;
        let mut fleet = Fleet(World::new(setup));
        fleet.0.network.lag.fill(ms(15));
        fleet.0.start_all();
        let cutter = fleet.0.status(0).unwrap().lead;
        fleet.load(cutter as usize..cutter as usize + 1, 20.0, 100);
        fleet.wait(ms(3000));
        let owner = (cutter + 1) % 7;
        // The cutter still hears its votes, and so does not take it for absent.
        fleet.0.filter(move |parcel, to| match parcel.message.kind() {
            "bundle" | "plea" if parcel.from == owner && to == cutter => Verdict::Drop,
            _ => Verdict::Pass,
        });
        fleet.save([owner as usize], 100)
    });
}

/// A peer that wakes may read the `Skipping` of a voter of 0.4.1 after the `Subscribe` that followed it.
#[test]
fn a_long_pause_under_load_leaves_no_stall_though_notices_are_read_out_of_order() {
    assert_quick(|seed| {
        let mut fleet = Fleet::new(40, seed);
        let paused = 0..[13, 20, 27, 40][seed as usize];
        fleet.load(0..40, 1.0, 2048);
        fleet.wait(ms(1000));
        fleet.set_paused(paused.clone(), true);
        fleet.wait(TIMEOUT);
        fleet.set_paused(paused, false);
        for id in 0..40 {
            let others = Vec::from_iter((0..40).filter(|other| *other != id));
            fleet.0.send(id as usize, &others, Message::Skipping);
        }
        fleet.wait(TIMEOUT);
        (0..3).map(|_| fleet.save(0..40, 2048)).max().unwrap()
    });
}

/// A member has no other source for its own row, and would fetch that in every round until the word lapses.
#[test]
fn row_mates_that_have_read_an_old_notice_last_soon_send_their_entries_again() {
    for seed in SEEDS {
        // Only voters of 0.4.1 send that notice.
        let mut fleet = Fleet::with(Setup { seed, ..Setup::new(40).under_version_8() });
        let (member, mates) = (7, [6, 8, 9, 10, 11, 12]);
        fleet.load(0..40, 20.0, 2048);
        fleet.wait(ms(1000));
        fleet.0.send(member as usize, &mates, Message::Skipping);
        fleet.wait(ms(2000));
        let pushers = Rc::new(RefCell::new(BTreeSet::new()));
        let seen = pushers.clone();
        fleet.0.filter(move |parcel, to| {
            let is_pushed = to == member && matches!(parcel.message.bare(), Message::Bundle(_));
            seen.borrow_mut().extend(is_pushed.then_some(parcel.from));
            Verdict::Pass
        });
        fleet.wait(ms(500));
        assert!(pushers.borrow().is_superset(&mates.into()), "seed {seed}: {pushers:?}");
    }
}

#[test]
fn a_lost_quorum_shows_in_time_although_the_last_pongs_were_late() {
    let mut fleet = Fleet::new(4, 0);
    for span in [ms(14_000), TIMEOUT] {
        fleet.set_paused(1..4, false);
        fleet.wait(ms(20));
        fleet.set_paused(1..4, true);
        fleet.wait(span);
    }
    let status = fleet.0.status(0).unwrap();
    assert!(status.round_trip > ms(1000), "the late pongs did not count");
    assert!(!status.ready && status.unheard.len() == 3, "{status:?}");
}

#[test]
fn a_hung_disk_shows_at_a_member_that_hears_of_an_update_too_late_to_vote() {
    let mut fleet = Fleet::new(7, 0);
    fleet.0.set_disk(6, ms(1), true);
    fleet.0.filter(|parcel, to| match parcel.message.kind() {
        "cut" | "seal" | "share" | "recap" if to == 6 => Verdict::Drop,
        _ => Verdict::Pass,
    });
    fleet.save([0], 100);
    fleet.wait(TIMEOUT);
    let [status, other] = [6, 0].map(|pid| fleet.0.status(pid).unwrap());
    assert!(status.round == other.round && status.disk_hangs, "{status:?}");
    assert_eq!(other.not_voting, [6]);
}
