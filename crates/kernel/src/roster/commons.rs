//! Lets the nodes in one process keep a single copy of what they have each worked out alike.
//!
//! Only immutable things that a hash identifies are shared, and only by a node that has come to
//! that hash by itself. So no node learns anything this way.

use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use super::Roster;
use crate::crypto::Digest;

type Items = BTreeMap<(TypeId, Digest), Weak<dyn Any + Send + Sync>>;

pub(super) struct Commons {
    items: Mutex<Items>,
}

impl Roster {
    /// For a simulator whose thousands of nodes would not otherwise fit in memory.
    pub fn with_commons(self) -> Self {
        Self { commons: Some(Commons { items: Mutex::default() }), ..self }
    }

    /// What `make` gives, or another node's copy. `id` must determine it, under this roster.
    pub fn intern<T: Any + Send + Sync>(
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
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;

    #[test]
    fn only_equal_things_are_shared_and_only_on_request() {
        for is_shared in [false, true] {
            let roster = Roster::stand_in(4, 1).0;
            let roster = if is_shared { roster.with_commons() } else { roster };
            let item = |id: u8| roster.intern(Digest([id; 32]), || Arc::new(id));
            let first = item(1);
            assert_eq!(*item(2), 2);
            assert_eq!(Arc::ptr_eq(&item(1), &first), is_shared);
        }
    }
}
