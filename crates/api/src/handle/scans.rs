//! Scans, which may be served by another thread than the rest.

use std::sync::Arc;
use std::time::Duration;

use stillframe_core::Snapshot;
use stillframe_core::roster::number_at;

use super::{Command, Handle, Inbox, Newest, Reply, Stopped, channel};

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
    pub(crate) async fn scan(&self) -> Result<Arc<Snapshot>, Stopped> {
        self.check_membership()?;
        let scans = self.0.scans.get();
        let way = scans.map_or(self, |scans| &scans.handle);
        let ask = way.ask(|request| Command::Scan { request }, Reply::Scan);
        let answer = async { ask.await?.answer().await }.await;
        let (snapshot, answered) = answer.map_err(|_| self.0.stopped())?;
        scans.inspect(|scans| (scans.note_hand_over)(answered.elapsed()));
        // The first view under a roster can overtake the driver's word of that roster.
        let (mut roster, number) = (self.0.roster.clone(), number_at(snapshot.round()));
        roster.wait_for(|roster| roster.number() >= number).await.map_err(|_| self.0.stopped())?;
        if snapshot.is_confirmed_only() {
            self.0.newest.borrow().confirmed.rcu(|last| {
                let higher = last.clone().filter(|last| last.height() >= snapshot.height());
                higher.or_else(|| Some(snapshot.clone()))
            });
        }
        Ok(snapshot)
    }

    /// A scan whose view has a real certificate, and so is no higher than this node's snapshot.
    pub(crate) async fn certified_scan(&self) -> Result<Arc<Snapshot>, Stopped> {
        let (scanned, mut newest) = (self.scan().await?, self.newest());
        if !scanned.is_confirmed_only() {
            return Ok(scanned);
        }
        let covers =
            |newest: &Newest| newest.is_known() && newest.snapshot.height() >= scanned.height();
        Ok(newest.wait_for(covers).await.map_err(|_| self.0.stopped())?.snapshot.clone())
    }
}
