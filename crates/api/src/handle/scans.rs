//! Scans, which may be served by another thread than the rest.

use std::sync::{Arc, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::TryFutureExt;
use stillframe_core::Snapshot;
use stillframe_core::lattice::{Height, Round};
use stillframe_core::roster::number_at;

use super::{Command, Handle, Inbox, Purpose, Reply, Stopped, channel};
use crate::chosen::{self, Chosen};

pub(super) struct Scans {
    /// It has a queue of its own, so no number of updates can hold up a scan.
    handle: Handle,
    note_hand_over: Box<dyn Fn(Duration) + Send + Sync>,
}

impl Inbox {
    /// An inbox that gets every scan from now on, and its cancellation. `note_hand_over` is told how
    /// long each took from [`Inbox::scanned`] to the server's thread.
    pub fn split_off_scans(
        &self,
        server: &Handle,
        note_hand_over: impl Fn(Duration) + Send + Sync + 'static,
    ) -> Self {
        let (handle, inbox) = channel(server.slot(), server.roster(), String::new);
        let scans = Scans { handle, note_hand_over: Box::new(note_hand_over) };
        assert!(server.0.scans.set(scans).is_ok(), "scans are split off once");
        Self { fresh: self.fresh.clone(), ..inbox }
    }
}

impl Handle {
    /// A fresh view, which may be [confirmed only](Snapshot::is_confirmed_only).
    pub(crate) async fn scan(&self) -> Result<Arc<Snapshot>, Stopped> {
        self.scan_of(&None).await
    }

    /// The view has at least the chosen slots, and the node's own.
    pub(crate) async fn scan_of(&self, chosen: &Chosen) -> Result<Arc<Snapshot>, Stopped> {
        self.check_membership()?;
        let scans = self.0.scans.get();
        let way = scans.map_or(self, |scans| &scans.handle);
        let command = |request| match chosen.as_deref().filter(|_| self.is_guest()).cloned() {
            None => Command::Scan { request },
            slots => Command::Choose { request, purpose: Purpose::Scan, slots },
        };
        let ask = way.ask(command, Reply::Scan);
        let answer = async { ask.await?.answer().await }.map_err(|_| self.0.stopped());
        let (snapshot, answered) = self.while_member(answer).await?;
        scans.inspect(|scans| (scans.note_hand_over)(answered.elapsed()));
        // The first view under a roster can overtake the driver's word of that roster.
        let (mut roster, number) = (self.0.roster.clone(), number_at(snapshot.round()));
        roster.wait_for(|roster| roster.number() >= number).await.map_err(|_| self.0.stopped())?;
        let mut scanned = self.scanned();
        *scanned = scanned.max(snapshot.height());
        Ok(snapshot)
    }

    /// The view itself if it has a certificate, and otherwise the first with one that is as high (R18) and
    /// has all its slots. A follower may still hold only a part of that very view (F2).
    pub(crate) async fn certified(&self, view: Arc<Snapshot>) -> Result<Arc<Snapshot>, Stopped> {
        if !view.is_confirmed_only() {
            return Ok(view);
        }
        let (height, part) = (view.height(), view.part.clone());
        drop(view);
        let slots = part.as_ref().map(|part| &part.slots);
        let has_slots = |snapshot: &Snapshot| snapshot.has(slots);
        let high = self.first_certified(|it| it.height() >= height).await?;
        if has_slots(&high) {
            return Ok(high);
        }
        drop(high);
        // The scan has ended, and nothing else may keep the follower fed with these slots.
        let _interest = self.choose(Purpose::Watch, &slots.cloned().map(Arc::new)).await?;
        self.first_certified(|it| it.height() >= height && has_slots(it)).await
    }

    /// Waits until the node's newest view passes `test`.
    async fn first_certified(
        &self,
        test: impl Fn(&Snapshot) -> bool,
    ) -> Result<Arc<Snapshot>, Stopped> {
        let mut newest = self.newest();
        let reached = newest.wait_for(|newest| test(&newest.snapshot));
        let reached = reached.map_ok(|newest| newest.snapshot.clone());
        self.while_member(reached.map_err(|_| self.0.stopped())).await
    }

    /// The highest round that the node has shown, or would.
    pub(crate) fn highest_round(&self) -> Round {
        let newest = self.0.newest.borrow().snapshot.round();
        newest.max(self.scanned().round)
    }

    /// Waits until the node's newest view is of `round` or later.
    pub(crate) async fn reach_round(&self, round: Round) -> Result<(), Stopped> {
        let _interest = self.choose(Purpose::Watch, &chosen::none()).await?;
        self.first_certified(|it| it.round() >= round).await.map(drop)
    }

    /// The height of the highest view that a scan has returned.
    pub(crate) fn scanned(&self) -> MutexGuard<'_, Height> {
        self.0.scanned.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
