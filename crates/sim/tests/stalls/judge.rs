//! Sets a fleet up, times its clients, and says what counts as a stall.

use std::time::Duration;

use stillframe_core::lattice::{Published, Seal};
use stillframe_sim::chaos::RECOVERY_MAX;
use stillframe_sim::load::ValueKind;
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, ms};

use crate::script::{Mode, Script, entries_of};

pub const FAR: Duration = ms(20);
pub const NEAR: Duration = Duration::from_micros(500);

/// One region, in which a few rounds have put every floor behind.
pub fn fleet(members: usize, round_trip_near: Duration) -> Script {
    let geography = Geography { round_trip_near, ..Geography::default() };
    // A large fleet is quicker to simulate if each node takes several events in a turn.
    let grain = Duration::from_micros(if members > 100 { 1000 } else { 1 });
    let mut script = Script::settled(Setup { geography, grain, ..Setup::new(members) });
    script.clients.loads.iter_mut().for_each(|load| load.values = ValueKind::Random(64));
    (0..3).for_each(|_| write(&mut script, 0));
    script.wait(ms(1000));
    script
}

pub fn write(script: &mut Script, owner: Pid) {
    let update = script.update(owner);
    script.answer(update);
}

/// Freezes the round. `pick` takes the liars from its order. Returns the rest, in that order.
pub fn corrupt(script: &mut Script, pick: impl FnOnce(&[Pid]) -> Vec<Pid>) -> Vec<Pid> {
    let mut order = script.order();
    script.cast(&pick(&order), Mode::Present);
    script.freeze();
    order.retain(|pid| !script.liars.contains(pid));
    order
}

/// Gives each of `owners` an update, and returns their entries.
pub fn overhear(script: &mut Script, owners: &[Pid]) -> Vec<Published> {
    script.forget();
    owners.iter().for_each(|pid| _ = script.update(*pid));
    script.wait(ms(300));
    let entries = owners.iter().map(|pid| entries_of(script, *pid).pop().unwrap()).collect();
    script.transport.log = None;
    entries
}

/// The first liar leaves `count` seals, each with its secret entry, in the locks of q - 1 correct voters,
/// and will not supply them again. Returns the seals, and the correct voters that are left out.
pub fn split(script: &mut Script, correct: &[Pid], count: usize) -> (Vec<Seal>, Vec<Pid>) {
    let (liar, (voters, left_out)) =
        (script.liars[0], correct.split_at(script.roster.quorum() - 1));
    let secret = script.entry(liar, script.seq(), "secret");
    let mut batches = vec![vec![secret.clone()]];
    batches.extend(
        overhear(script, &correct[..count - 1]).into_iter().map(|it| vec![secret.clone(), it]),
    );
    let seals = Vec::from_iter(batches.iter().map(|batch| script.seal(liar, voters, batch)));
    script.lock(liar, voters, &seals);
    script.plot().batches.clear();
    (seals, left_out.to_vec())
}

/// Heals the network, and then does as [`time`].
#[track_caller]
pub fn heal_and_time(
    script: &mut Script,
    at: &[Pid],
    period: Duration,
    lie: impl FnMut(&mut Script, usize),
) -> Duration {
    script.unblock();
    script.plot().requests.clear();
    time(script, at, period, lie)
}

/// How long an update and a scan at each of `at`, and all that waited before, take. `lie` is called
/// every `period` until then, with a count.
#[track_caller]
pub fn time(
    script: &mut Script,
    at: &[Pid],
    period: Duration,
    mut lie: impl FnMut(&mut Script, usize),
) -> Duration {
    let start = script.now();
    at.iter().for_each(|pid| _ = script.update(*pid));
    let last = at.iter().map(|pid| script.scan(*pid)).last().unwrap();
    for tick in 0.. {
        if script.clients.pending().next().is_none_or(|(request, _)| request > last) {
            break;
        }
        assert!(script.now() < start + RECOVERY_MAX, "{}", script.stall("the clients still wait"));
        lie(script, tick);
        script.wait(period);
    }
    script.check_history().unwrap();
    script.now() - start
}

#[track_caller]
pub fn assert_no_stall(name: &str, attack: Duration, control: Duration) {
    println!("{name}: {attack:.2?}, and its control {control:.2?}");
    assert!(attack <= ms(5000).max(control * 2), "{name} is a stall");
}
