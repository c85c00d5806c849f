//! Gives members the disks that they had under an earlier roster, and lets those start first.

use std::sync::Arc;

use fastrand::Rng;
use stillframe_core::{NodeId, Roster};

use crate::chaos::{Ending, Plan};
use crate::disk::Image;
use crate::process::Pid;
use crate::{Violation, World, any_ms};

/// Every member's disk at one moment.
pub(crate) struct Backup(Vec<(Arc<Roster>, Image)>);

impl Backup {
    pub(crate) fn of(world: &World) -> Self {
        Self(
            world.processes.iter().map(|it| (it.roster.clone(), it.disk.durable.clone())).collect(),
        )
    }

    /// As many of `healed` as `last`, the roster in force, can take are rolled back.
    pub(crate) fn revive(
        self,
        plan: &Plan,
        Ending { mut world, longest_wait, .. }: Ending,
        healed: &[Pid],
        last: &Arc<Roster>,
        rng: &mut Rng,
    ) -> Result<Ending, Violation> {
        let mut victims = Vec::from_iter(healed.iter().copied().filter(|pid| {
            let (id, roster) = (*pid as NodeId, &self.0[*pid].0);
            roster.number() < last.number() && roster.keys(id) == last.keys(id)
        }));
        rng.shuffle(&mut victims);
        world.run_for(plan.setup.disk_latency * 10)?;
        victims.truncate(last.faults().saturating_sub(world.faulty().len()));
        world.clients.loads.fill(plan.load);
        if rng.bool() {
            healed.iter().for_each(|pid| world.crash(*pid));
        }
        for (place, &pid) in victims.iter().enumerate() {
            let (roster, image) = self.0[pid].clone();
            world.swap_disk(pid, image);
            // One whose file is old as well has to be told.
            let listed = if place == 0 && rng.bool() { roster } else { last.clone() };
            (world.processes[pid].listed, world.processes[pid].proof) = (listed, None);
            world.start(pid);
            world.scan(pid);
            world.update(pid);
        }
        world.run_for(any_ms(rng, 1000.0, 5000.0))?;
        healed.iter().for_each(|pid| world.start(*pid));
        let healed_at = world.now();
        let ending = plan.finish(world, healed, healed_at)?;
        Ok(Ending { longest_wait, ..ending })
    }
}
