//! Cuts and views in which a slot and its annex are mixed up.

use stillframe_core::NodeId;
use stillframe_core::lattice::is_take_cell;
use stillframe_liars::{Liar, Plot};
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, World, ms};

use crate::judge::{FAR, fleet, write};

/// One member begins to tell `lie`. Returns it, and the others.
pub fn tell(world: &mut World, lie: &str) -> (Pid, Vec<Pid>) {
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &lie.parse().unwrap(), 1, 0);
    let liar = plot.liars().iter().next().unwrap() as Pid;
    let (keys, told) = (world.keys[liar].clone(), world.told.clone());
    world.turn_liar(liar, |node| Box::new(Liar::new(node, liar as NodeId, keys, &plot, told)));
    (liar, (0..world.setup.members).filter(|pid| *pid != liar).collect())
}

#[test]
fn a_cut_that_lists_an_annex_stops_no_change_of_the_roster() {
    let mut script = fleet(7, FAR);
    let (_, correct) = tell(&mut script, "stray-cell");
    for &pid in &correct {
        script.clients.loads[pid].updates_per_second = 10.0;
        script.begin_load(pid);
    }
    script.wait(ms(500));
    let next = script.sign(&script.roster, &[]).unwrap();
    // The voters hold the bid, and so check every signature, for long enough to come to the liar's cut.
    script.block(Verdict::Drop, |_, _, it| stillframe_sim::wire::share(it).is_some());
    script.submit(correct[0], &next);
    script.wait(ms(3000));
    script.unblock();
    script.until("the roster changes", |world| world.roster_in_force() == 1);
    script.finish(&correct);
}

#[test]
fn a_voter_that_is_behind_takes_no_view_that_hides_an_annex() {
    let mut script = fleet(4, FAR);
    let (liar, correct) = tell(&mut script, "flatten");
    let [writer, behind, claimant] = correct[..] else { unreachable!() };
    script.block(Verdict::Drop, move |from, to, _| from == behind || to == behind);
    script.clients.claimers.extend([claimant]);
    write(&mut script, claimant);
    (0..6).for_each(|_| write(&mut script, writer));
    script.block(Verdict::Drop, move |from, to, _| to == behind && from != liar);
    script.until("the liar supplies its view", |world| world.told.count() > 0);
    script.wait(ms(1000));
    script.crash(liar);
    script.finish(&correct);
    let view = &script.watch.snapshot(behind as NodeId).unwrap().view;
    assert_eq!(view.annexes().filter(|(cell, _)| !is_take_cell(*cell)).count(), 1);
}
