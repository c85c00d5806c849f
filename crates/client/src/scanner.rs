//! Scans that fetch only the slots that changed.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::wire::Answer;
use crate::{Ack, Client, Error, Slot, View};

/// Keeps the last view, and asks only for the slots that differ from it. Each call is still a
/// fresh scan that returns every value. Clones share the view, and calls may overlap.
#[derive(Clone)]
pub struct Scanner {
    client: Client,
    last: Arc<Mutex<Option<Arc<Held>>>>,
}

struct Held {
    id: String,
    slots: Vec<Slot>,
    /// For each slot, whether its value is a slice of the answer that brought it. One that
    /// outlives that answer is copied out, or each idle slot could keep a whole answer in memory.
    sliced: Vec<bool>,
}

impl Scanner {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, last: Arc::default() }
    }

    /// See [`Client::scan`].
    pub async fn scan(&self) -> Result<View, Error> {
        let base = self.last().clone();
        let answer = self.client.scan_since(base.as_ref().map(|base| &*base.id)).await?;
        self.complete(base.as_deref(), answer)
    }

    /// See [`Client::update_then_scan`].
    pub async fn update_then_scan(&self, value: impl Into<Bytes>) -> Result<(Ack, View), Error> {
        let base = self.last().clone();
        let since = base.as_ref().map(|base| &*base.id);
        let (ack, answer) = self.client.update_then_scan_since(value.into(), since).await?;
        Ok((ack, self.complete(base.as_deref(), answer).map_err(Error::after_update)?))
    }

    fn last(&self) -> MutexGuard<'_, Option<Arc<Held>>> {
        self.last.lock().expect("nothing panics under this lock")
    }

    fn complete(&self, base: Option<&Held>, answer: Answer) -> Result<View, Error> {
        let Answer { mut view, since, .. } = answer;
        let mut sliced = vec![true; view.slots.len()];
        if let Some(since) = since {
            let base = base.filter(|base| base.id == since);
            let base = base.ok_or_else(|| Error::garbled("it builds on an unknown view"))?;
            (view.slots, sliced) = base.with(view.slots)?;
        }
        let held = Held { id: view.id.clone(), slots: view.slots.clone(), sliced };
        *self.last() = Some(Arc::new(held));
        Ok(view)
    }
}

impl Held {
    /// Every slot after `changes`, and which of them those brought.
    fn with(&self, changes: Vec<Slot>) -> Result<(Vec<Slot>, Vec<bool>), Error> {
        let mut changes = changes.into_iter().peekable();
        let next = |(old, sliced): (&Slot, &bool)| match changes.next_if(|new| new.slot == old.slot)
        {
            Some(new) => (new, true),
            None => {
                let keep =
                    |it: &Bytes| if *sliced { Bytes::copy_from_slice(it) } else { it.clone() };
                // A node always lists a slot that it marks, and does not know what marks we hold.
                (Slot { value: old.value.as_ref().map(keep), equivocated: false, ..*old }, false)
            }
        };
        let merged = self.slots.iter().zip(&self.sliced).map(next).collect();
        match changes.next() {
            None => Ok(merged),
            Some(stray) => Err(Error::garbled(format_args!("slot {} is out of place", stray.slot))),
        }
    }
}
