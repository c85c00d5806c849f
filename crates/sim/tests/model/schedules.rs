//! The real core, under every way of disturbing one short story a bounded number of times.
//!
//! Two members update and a third scans. A disturbance strikes as the k-th message is sent. Then
//! the cluster must serve everyone, and the simulator's invariants and the history must hold.

use std::cell::Cell;
use std::rc::Rc;

use rayon::prelude::*;
use stillframe_core::io::Standing;
use stillframe_core::{NodeId, Tuning};
use stillframe_sim::network::Cut;
use stillframe_sim::{Setup, Verdict, Violation, World, ms};

use crate::MEMBERS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disturbance {
    /// The message is dropped, or held until the story is over.
    Message(Verdict),
    Restart(usize),
    Wipe(usize),
    /// The member neither hears nor is heard until the story is over.
    Isolate(usize),
    FireTimers(usize),
    Blackout,
}

type Schedule = Vec<(usize, Disturbance)>;

fn disturbances() -> Vec<Disturbance> {
    use Disturbance::*;
    let of_members =
        [Restart, Wipe, Isolate, FireTimers].into_iter().flat_map(|it| (0..MEMBERS).map(it));
    [Message(Verdict::Drop), Message(Verdict::Hold), Blackout]
        .into_iter()
        .chain(of_members)
        .collect()
}

fn disturb(world: &mut World, disturbance: Disturbance) {
    match disturbance {
        Disturbance::Restart(pid) => world.crash_keeping(pid, 0),
        Disturbance::Wipe(pid) if world.faulty().is_empty() => world.swap_disk(pid, Vec::new()),
        Disturbance::Isolate(pid) => {
            let (one, all) =
                ([pid as NodeId].into_iter().collect(), world.roster.voters().to_members());
            world.cut(Cut { from: Clone::clone(&one), to: all.clone(), holds: true });
            world.cut(Cut { from: all, to: one, holds: true });
        }
        Disturbance::FireTimers(pid) => world.set_clock(pid, ms(10_000), 100),
        Disturbance::Blackout => (0..MEMBERS).for_each(|pid| world.crash_keeping(pid, 0)),
        Disturbance::Message(_) | Disturbance::Wipe(_) => {}
    }
    world.start_all();
}

/// Returns how many messages were sent before the story's requests had all ended.
fn play(schedule: &Schedule, leaderless: bool) -> Result<usize, Violation> {
    let tuning = Tuning { leaderless, ..Tuning::default() };
    let mut world = World::new(Setup { tuning, ..Setup::new(MEMBERS) });
    world.start_all();
    let votes = |world: &World, pid| world.status(pid).unwrap().standing == Standing::Voting;
    assert!(world.run_until(ms(10_000), |world| (0..MEMBERS).all(|pid| votes(world, pid)))?);

    let sent = Rc::new(Cell::new(0));
    let (counter, plan) = (sent.clone(), schedule.clone());
    world.filter(move |_, _| {
        let step = counter.replace(counter.get() + 1);
        match plan.iter().find(|(at, _)| *at == step) {
            Some((_, Disturbance::Message(verdict))) => *verdict,
            _ => Verdict::Pass,
        }
    });
    let requests = [world.update(1), world.update(2), world.scan(3)];
    for (at, disturbance) in schedule {
        world.run_until(ms(1000), |_| sent.get() > *at)?;
        disturb(&mut world, *disturbance);
    }
    world.run_until(ms(1000), |world| {
        world.clients.pending().all(|(it, _)| !requests.contains(&it))
    })?;
    let steps = sent.get();

    (0..MEMBERS).for_each(|pid| _ = world.scan(pid));
    world.run_for(ms(20))?;
    world.network.cuts.clear();
    world.release();
    world.serve(&Vec::from_iter(0..MEMBERS))?;
    world.check_history().map(|()| steps)
}

/// Plays `schedule` and all that add up to `more` later disturbances, and counts them.
fn explore(schedule: &Schedule, more: usize, leaderless: bool) -> usize {
    let steps = play(schedule, leaderless).unwrap_or_else(|error| panic!("{schedule:?}: {error}"));
    if more == 0 {
        return 1;
    }
    let next = schedule.last().map_or(0, |(at, _)| at + 1);
    let choices = (next..steps)
        .into_par_iter()
        .flat_map_iter(|at| disturbances().into_iter().map(move |it| (at, it)));
    let longer = choices.map(|choice| [schedule.as_slice(), &[choice]].concat());
    1 + longer.map(|schedule| explore(&schedule, more - 1, leaderless)).sum::<usize>()
}

fn explore_up_to(disturbances: usize, leaderless: bool) {
    let schedules = explore(&Schedule::new(), disturbances, leaderless);
    println!("{schedules} schedules");
    assert!(schedules > 100);
}

#[test]
fn no_single_disturbance_breaks_a_promise() {
    explore_up_to(1, false);
}

#[test]
fn no_single_disturbance_breaks_a_promise_when_all_cut_at_once() {
    explore_up_to(1, true);
}

#[test]
#[ignore = "takes minutes"]
fn no_pair_of_disturbances_breaks_a_promise() {
    explore_up_to(2, false);
}
