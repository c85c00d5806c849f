//! Lets the nodes in one process keep a single copy of what they have each worked out alike.
//!
//! Only immutable things that a hash identifies are shared, and only by a node that has come to
//! that hash by itself. So no node learns anything this way.

use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use super::Roster;
use crate::crypto::Digest;
use crate::lattice::Hashed;

const ENTRIES_PER_SLOT_MAX: usize = 4;

type Items = BTreeMap<(TypeId, Digest), Weak<dyn Any + Send + Sync>>;

pub(super) struct Commons {
    items: Mutex<Items>,
    /// Each slot's last few. Every node takes in every entry, so one lock would not do.
    entries: Vec<Mutex<Vec<Arc<Hashed>>>>,
}

impl Roster {
    /// For a simulator whose thousands of nodes would not otherwise fit in memory.
    pub fn with_commons(self) -> Self {
        let entries = (0..self.slots()).map(|_| Mutex::default()).collect();
        Self { commons: Some(Commons { items: Mutex::default(), entries }), ..self }
    }

    /// What `make` gives, or another node's copy. `id` must determine it, under this roster.
    pub(crate) fn intern<T: Any + Send + Sync>(
        &self,
        id: Digest,
        make: impl FnOnce() -> Arc<T>,
    ) -> Arc<T> {
        let Some(commons) = &self.commons else { return make() };
        let mut items = commons.items.lock().unwrap_or_else(PoisonError::into_inner);
        let key = (TypeId::of::<T>(), id);
        let held = items.get(&key).and_then(|held| held.upgrade()?.downcast().ok());
        held.unwrap_or_else(|| {
            let made = make();
            items.retain(|_, held| held.strong_count() > 0);
            items.insert(key, Arc::<T>::downgrade(&made));
            made
        })
    }

    /// `entry`, or another node's copy. Its slot must be in this roster.
    pub(crate) fn intern_entry(&self, entry: Hashed) -> Arc<Hashed> {
        let Some(commons) = &self.commons else { return Arc::new(entry) };
        let slot = &commons.entries[usize::from(entry.signed.entry.slot)];
        let mut last = slot.lock().unwrap_or_else(PoisonError::into_inner);
        last.iter().find(|held| held.signed == entry.signed).cloned().unwrap_or_else(|| {
            last.truncate(ENTRIES_PER_SLOT_MAX - 1);
            last.insert(0, Arc::new(entry));
            last[0].clone()
        })
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::lattice::Published;

    #[test]
    fn only_equal_things_are_shared_and_only_on_request() {
        for is_shared in [false, true] {
            let roster = Roster::stand_in(4, 1).0;
            let roster = if is_shared { roster.with_commons() } else { roster };
            let item = |id: u8| roster.intern(Digest([id; 32]), || Arc::new(id));
            let entry = |signature, value: &'static str| {
                let (signature, value) = ([signature; 64], value.into());
                roster.intern_entry(Published { slot: 3, seq: 1, signature, value }.hashed())
            };
            let (first_item, first_entry) = (item(1), entry(1, "a"));
            assert_eq!(*item(2), 2);
            assert_eq!(entry(1, "b").value, "b");
            assert_eq!(entry(2, "a").signed.signature, [2; 64]);
            assert_eq!(Arc::ptr_eq(&item(1), &first_item), is_shared);
            assert_eq!(Arc::ptr_eq(&entry(1, "a"), &first_entry), is_shared);
        }
    }
}
