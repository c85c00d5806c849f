//! Keeps an update that arrives late from undoing a newer one.
//!
//! A request can wait in a socket while a newer one overtakes it on another connection. A fence
//! orders updates that are sent one at a time, and a stamp those that overlap. The marks need no
//! disk, because no connection outlives the process.

use std::sync::{Arc, OnceLock};

use axum::http::StatusCode;
use bytes::Bytes;
use serde::Deserialize;
use stillframe_core::crypto::{Digest, hash_of};
use stillframe_core::{NodeId, Snapshot};
use tokio::sync::Mutex;

use crate::Handle;
use crate::failure::Failure;
use crate::handle::{Pending, Saved};

/// Written `WRITER.STEP`. A writer is named by a seq of the slot, and counts its updates.
#[derive(Clone, Copy, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "String")]
pub(crate) struct Stamp {
    writer: u64,
    step: u64,
}

impl TryFrom<String> for Stamp {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = |(writer, step): (&str, &str)| {
            Some(Self { writer: writer.parse().ok()?, step: step.parse().ok()? })
        };
        text.split_once('.').and_then(parse).ok_or("it must be WRITER.STEP, such as 812.5")
    }
}

/// Where an update says that it stands among the others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rank {
    pub fence: Option<u64>,
    pub stamp: Option<Stamp>,
}

impl Rank {
    /// Refuses a number that no scan has shown, which would shut out all that scans can show.
    pub async fn check(self, handle: &Handle) -> Result<(), Failure> {
        let newest = Arc::clone(&handle.newest().borrow().snapshot);
        if self.within(&newest, handle).is_ok() {
            return Ok(());
        }
        // A node that has just started may know less than its client.
        self.within(&*handle.scan().await?, handle)
    }

    fn within(self, snapshot: &Snapshot, handle: &Handle) -> Result<(), Failure> {
        let (round, seq) = (snapshot.round(), snapshot.view.seq(handle.slot()));
        if let Some(fence) = self.fence.filter(|fence| *fence > round) {
            return Err(fenced(format!(
                "fence {fence} is ahead of the node's round, {round}: scan, and use the view's \
                 round. To count updates yourself, use a stamp"
            )));
        }
        if let Some(Stamp { writer, .. }) = self.stamp.filter(|stamp| stamp.writer > seq) {
            return Err(fenced(format!(
                "writer {writer} is ahead of the slot's seq, {seq}: scan, and use that seq"
            )));
        }
        Ok(())
    }
}

/// What the node has queued so far.
#[derive(Default)]
pub(crate) struct Fence(Mutex<Taken>);

#[derive(Default)]
struct Taken {
    highest: Rank,
    value: Bytes,
    /// The value's digest, once it has been queued again for an overtaken step.
    repeated: Arc<OnceLock<Digest>>,
}

/// What became of a queued update's value at the fence.
pub(crate) enum Passage {
    Overtaken,
    Taken { repeated: Arc<OnceLock<Digest>> },
}

impl Passage {
    /// The node takes a repeat for a newer update, but a value does not supersede itself.
    pub fn is_superseded(&self, saved: &Saved, slot: NodeId) -> bool {
        let Self::Taken { repeated } = self else { return true };
        let held = || saved.snapshot.slots().nth(slot.into())?.2.map(digest);
        saved.superseded && repeated.get().is_none_or(|own| held() != Some(*own))
    }
}

fn digest(value: &Bytes) -> Digest {
    hash_of("repeat", &value[..])
}

impl Fence {
    /// Queues an update, and says whether a later step had overtaken it. If so, the newest value
    /// is queued in its place, so that its answer too waits until that value is saved.
    pub async fn pass<'a>(
        &self,
        rank: Rank,
        value: Bytes,
        handle: &'a Handle,
    ) -> Result<(Pending<'a, Saved>, Passage), Failure> {
        // Held until the update is queued, so that the queue's order is the ranks' order.
        let mut taken = self.0.lock().await;
        let Rank { fence, stamp } = taken.highest;
        if let Some((new, highest)) = rank.fence.zip(fence).filter(|(new, old)| new <= old) {
            return Err(fenced(format!(
                "the node has taken an update with fence {highest}, so this one's {new} is out \
                 of date: scan, and use the new view's round"
            )));
        }
        let behind = rank.stamp.zip(stamp).filter(|(new, old)| new <= old);
        if let Some((new, highest)) = behind.filter(|(new, old)| new.writer < old.writer) {
            return Err(fenced(format!(
                "writer {} has taken over from writer {}: another program writes this slot",
                highest.writer, new.writer
            )));
        }
        let value = if behind.is_some() { taken.value.clone() } else { value };
        let pending = handle.update(value.clone()).await?;
        taken.highest = Rank { fence: fence.max(rank.fence), stamp: stamp.max(rank.stamp) };
        if behind.is_some() {
            taken.repeated.get_or_init(|| digest(&value));
            return Ok((pending, Passage::Overtaken));
        }
        (taken.value, taken.repeated) = (value, Arc::default());
        Ok((pending, Passage::Taken { repeated: taken.repeated.clone() }))
    }
}

fn fenced(message: String) -> Failure {
    Failure::new(StatusCode::CONFLICT, "fenced", message)
}
