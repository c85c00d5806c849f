//! Makes whole views of answers that list only the slots that changed.

use bytes::Bytes;

use crate::wire::Answer;
use crate::{Error, Slot, View};

/// A value is a slice of the answer that brought it. After so many views it is copied out, or each idle
/// slot could keep a whole answer in memory. A view that comes again brings no values, and does not count.
const SLICED_VIEWS_MAX: u8 = 4;

/// A value that has lasted so many `views`, after one more.
pub(crate) fn aged(value: &Bytes, views: u8) -> (Bytes, u8) {
    let views = views.saturating_add(1);
    (if views == SLICED_VIEWS_MAX { Bytes::copy_from_slice(value) } else { value.clone() }, views)
}

pub(crate) struct Held {
    pub id: String,
    slots: Vec<Slot>,
    /// For each slot, how many views its value has lasted.
    ages: Vec<u8>,
}

impl Held {
    /// The whole view that `answer` makes of `base`, and what the next answer can build on.
    pub fn complete(base: Option<&Self>, answer: Answer) -> Result<(View, Self), Error> {
        let Answer { mut view, since, .. } = answer;
        let mut ages = vec![0; view.slots.len()];
        if let Some(since) = since {
            let base = base.filter(|base| base.id == since);
            let base = base.ok_or_else(|| Error::garbled("it builds on an unknown view"))?;
            (view.slots, ages) = base.with(view.slots, view.id != base.id)?;
        }
        let held = Held { id: view.id.clone(), slots: view.slots.clone(), ages };
        Ok((view, held))
    }

    pub fn bytes(&self) -> usize {
        self.slots.iter().flat_map(|slot| &slot.value).map(Bytes::len).sum()
    }

    /// Every slot after `changes`, and its age.
    fn with(&self, changes: Vec<Slot>, is_new: bool) -> Result<(Vec<Slot>, Vec<u8>), Error> {
        let mut changes = changes.into_iter().peekable();
        let next = |(old, age): (&Slot, &u8)| match changes.next_if(|new| new.slot == old.slot) {
            Some(new) => (new, 0),
            None => {
                let (value, age) = old
                    .value
                    .as_ref()
                    .map(|value| if is_new { aged(value, *age) } else { (value.clone(), *age) })
                    .unzip();
                // A node always lists a slot that it marks, and does not know what marks we hold.
                (Slot { value, equivocated: false, ..*old }, age.unwrap_or(0))
            }
        };
        let merged = self.slots.iter().zip(&self.ages).map(next).collect();
        match changes.next() {
            None => Ok(merged),
            Some(stray) => Err(Error::garbled(format_args!("slot {} is out of place", stray.slot))),
        }
    }
}

#[test]
fn a_value_is_copied_out_of_its_answer_only_as_other_views_come() {
    let value = Bytes::from(vec![1; 100]);
    let view = |id: u8, slots| View { id: id.to_string(), slots, ..View::default() };
    let first = view(0, vec![Slot { value: Some(value.clone()), ..Slot::default() }]);
    let mut held =
        Held::complete(None, Answer { view: first, since: None, update: None }).unwrap().1;
    for id in [0; 10].into_iter().chain(1..=SLICED_VIEWS_MAX) {
        assert!(!value.is_unique());
        let answer =
            Answer { view: view(id, Vec::new()), since: Some(held.id.clone()), update: None };
        held = Held::complete(Some(&held), answer).unwrap().1;
    }
    assert!(value.is_unique());
}
