//! Makes whole views of answers that list only the slots that changed.

use bytes::Bytes;

use crate::wire::Answer;
use crate::{Error, Slot, View};

pub(crate) struct Held {
    pub id: String,
    slots: Vec<Slot>,
    /// For each slot, whether its value is a slice of the answer that brought it. One that
    /// outlives that answer is copied out, or each idle slot could keep a whole answer in memory.
    sliced: Vec<bool>,
}

impl Held {
    /// The whole view that `answer` makes of `base`, and what the next answer can build on.
    pub fn complete(base: Option<&Self>, answer: Answer) -> Result<(View, Self), Error> {
        let Answer { mut view, since, .. } = answer;
        let mut sliced = vec![true; view.slots.len()];
        if let Some(since) = since {
            let base = base.filter(|base| base.id == since);
            let base = base.ok_or_else(|| Error::garbled("it builds on an unknown view"))?;
            (view.slots, sliced) = base.with(view.slots)?;
        }
        let held = Held { id: view.id.clone(), slots: view.slots.clone(), sliced };
        Ok((view, held))
    }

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
