//! Checks each of a guest's answers against what the voters have really certified.

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::cells_of;
use stillframe_core::{GuestOutput, RequestId, Snapshot};

use super::visitor::{Request, Visitor, Wish};
use crate::World;

type Verdict = Result<(), &'static str>;

fn ensure(holds: bool, breach: &'static str) -> Verdict {
    holds.then_some(()).ok_or(breach)
}

impl Visitor {
    pub(super) fn judge(&mut self, world: &mut World, output: GuestOutput) {
        if let Err(breach) = self.check(world, &output)
            && !self.is_hostile()
        {
            world.watch.report(self.id, "guest", format!("{breach}: {output:?}"));
        }
    }

    fn check(&mut self, world: &mut World, output: &GuestOutput) -> Verdict {
        match output {
            GuestOutput::Scanned { request, snapshot } => self.answer(world, *request, snapshot),
            GuestOutput::Updated { request, seq, superseded, snapshot } => {
                let value = snapshot.values[self.id as usize].first_chunk();
                let saved = value.map_or(0, |bytes| RequestId::from_le_bytes(*bytes));
                let is_its = if *superseded { saved > *request } else { saved == *request };
                ensure(
                    is_its && snapshot.view.seq(self.id) == *seq,
                    "the update is not in its view",
                )?;
                self.answer(world, *request, snapshot)
            }
            GuestOutput::Advanced(snapshot) => {
                let last = std::mem::replace(&mut self.shown, snapshot.height());
                ensure(last <= self.shown, "a watch went back")?;
                self.check_view(world, Wish::Watch, snapshot)?;
                let mut watches = self.open.iter().filter(|(_, it)| it.wish == Wish::Watch);
                let ended = watches.clone().filter(|(_, it)| it.floor <= self.shown);
                let ended = Vec::from_iter(ended.map(|(request, _)| *request));
                ensure(
                    watches.all(|(_, it)| snapshot.has(it.chosen.as_ref())),
                    "a watch lacks slots",
                )?;
                ended.into_iter().try_for_each(|request| {
                    self.machine.handle_cancel(request);
                    self.answer(world, request, snapshot)
                })
            }
            GuestOutput::Marks(proofs) => {
                let is_true = proofs.iter().all(|proof| !world.watch.is_honest(proof.0.entry.slot));
                ensure(is_true, "it marks an honest owner")
            }
            GuestOutput::Roster(roster, _) => {
                self.roster = roster.clone();
                Ok(())
            }
            GuestOutput::Overtaken(_) => Err("it takes its own value for a spare's"),
            GuestOutput::Halt(_) => Err("it takes itself for a twin"),
            _ => Ok(()),
        }
    }

    fn answer(&mut self, world: &mut World, request: RequestId, snapshot: &Snapshot) -> Verdict {
        let Request { wish, chosen, began_at, floor } =
            self.open.remove(&request).ok_or("no client waits for this")?;
        self.waits.push((wish, began_at, world.now - began_at));
        ensure(snapshot.height() >= floor, "the view is stale")?;
        ensure(snapshot.has(chosen.as_ref()), "the view lacks slots that were asked for")?;
        self.check_view(world, wish, snapshot)
    }

    fn check_view(&self, world: &mut World, wish: Wish, snapshot: &Snapshot) -> Verdict {
        let roster = &self.roster;
        if wish == Wish::Scan && self.machine.is_fed() && snapshot.is_confirmed_only() {
            world.watch.confirmed_at_guest(roster, self.id, snapshot, &world.processes);
            return Ok(());
        }
        ensure(snapshot.certificate.is_valid(roster), "the view has no certificate")?;
        // Only a liar may hold the whole view as yet.
        let Some(whole) = world.watch.certified_view(roster, &snapshot.certificate) else {
            return Ok(());
        };
        let shown = snapshot.part.as_ref().map(|part| &part.slots);
        for (slot, _, value) in
            snapshot.slots().filter(|it| shown.is_none_or(|all| all.contains(it.0)))
        {
            let is_true = |cell| snapshot.view.version(cell) == whole.version(cell);
            let digest = whole.version(whole.newest_cell(slot)).digest;
            let has_newest = value.is_none_or(|value| Digest::of(value) == digest);
            let has_value = snapshot.value(slot).is_none()
                || Digest::of(snapshot.body(slot)) == whole.version(slot).digest;
            ensure(
                cells_of(slot).into_iter().all(is_true) && has_newest && has_value,
                "a slot differs from the certified view's",
            )?;
        }
        Ok(())
    }
}
