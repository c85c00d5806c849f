//! Counts the memory of the views that connections hold, for the [ledger](crate::ledger).
//!
//! A view counts once however many hold it. Views of different rounds share the values and the pages
//! of slots that did not change, so each counts only for those that the view before it lacks.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use stillframe_core::Snapshot;

/// What a view takes for each slot, beside its value.
const SLOT_BYTES: usize = 100;

/// A view's address in memory, and its size.
pub(crate) type ViewKey = (usize, usize);

pub(crate) fn key_of(snapshot: &Arc<Snapshot>) -> ViewKey {
    (Arc::as_ptr(snapshot).addr(), snapshot.values.bytes() + SLOT_BYTES * slots_in(snapshot))
}

/// The slots that a part leaves out take no memory.
fn slots_in(snapshot: &Snapshot) -> usize {
    snapshot.part.as_ref().map_or(snapshot.view.slots(), |it| it.slots.len())
}

#[derive(Default)]
pub(crate) struct HeldViews {
    all: HashMap<ViewKey, Hold>,
    /// Those that can share values, in the order in which they were first held.
    chain: BTreeMap<u64, (ViewKey, Weak<Snapshot>)>,
    bytes: usize,
}

struct Hold {
    holders: usize,
    bytes: usize,
    /// Its place in the chain.
    link: Option<u64>,
}

impl HeldViews {
    /// What all take together, or a little more.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the largest.
    pub fn size_max(&self) -> usize {
        self.all.keys().map(|(_, size)| *size).max().unwrap_or(0)
    }

    /// What each holder of a held view adds to the memory.
    pub fn share_of(&self, key: ViewKey, bytes_max: usize) -> usize {
        let hold = &self.all[&key];
        hold.bytes.min(bytes_max) / hold.holders
    }

    /// Without its `snapshot`, a view is taken to share nothing.
    pub fn hold(&mut self, key: ViewKey, snapshot: Option<&Arc<Snapshot>>) {
        if let Some(hold) = self.all.get_mut(&key) {
            hold.holders += 1;
            return;
        }
        let link = snapshot.map(|snapshot| {
            let link = self.chain.last_key_value().map_or(0, |(last, _)| last + 1);
            self.chain.insert(link, (key, Arc::downgrade(snapshot)));
            link
        });
        self.all.insert(key, Hold { holders: 1, bytes: key.1, link });
        self.bytes += key.1;
        link.inspect(|link| self.recount_from(*link));
    }

    pub fn release(&mut self, key: ViewKey) {
        let hold = self.all.get_mut(&key).expect("a held view is listed");
        hold.holders -= 1;
        if let Hold { holders: 0, bytes, link } = *hold {
            self.all.remove(&key);
            self.bytes -= bytes;
            if let Some(link) = link {
                self.chain.remove(&link);
                self.recount_from(link);
            }
        }
    }

    /// Counts the first view from `link` on against the one before it.
    fn recount_from(&mut self, link: u64) {
        let Some((_, (key, own))) = self.chain.range(link..).next() else { return };
        // A view can be freed a moment before its charge.
        let before = self.chain.range(..link).rev().find_map(|(_, (_, it))| it.upgrade());
        let shared = own.upgrade().zip(before).map_or(0, |(own, before)| {
            let slots = slots_in(&own).saturating_sub(own.values.cells_apart_from(&before.values));
            own.values.bytes() - own.values.bytes_apart_from(&before.values) + SLOT_BYTES * slots
        });
        let hold = self.all.get_mut(key).expect("a held view is listed");
        self.bytes -= std::mem::replace(&mut hold.bytes, key.1 - shared);
        self.bytes += hold.bytes;
    }
}

#[test]
fn values_that_views_share_count_once_for_as_long_as_any_holds_them() {
    let roster = stillframe_core::Roster::stand_in(4, 1).0;
    let with = |base: &Snapshot, slot| {
        let mut next = base.clone();
        next.values.set(slot, Some(vec![0; 10_000].into()));
        Arc::new(next)
    };
    let first = with(&with(&Snapshot::genesis(&roster), 0), 1);
    let second = with(&first, 1);
    let views = [with(&second, 1), first, second];
    let mut held = HeldViews::default();
    views.iter().for_each(|it| held.hold(key_of(it), Some(it)));
    for (view, values) in views.iter().zip([4, 3, 2]) {
        assert_eq!(held.bytes() / 10_000, values);
        held.release(key_of(view));
    }
    assert_eq!(held.bytes(), 0);
}

#[test]
fn a_large_view_counts_only_for_the_pages_that_it_has_to_itself() {
    use stillframe_core::lattice::{Part, Values, View};

    let (view, values) = (View::empty(100_000), Values::empty(100_000));
    let genesis = Snapshot::genesis(&stillframe_core::Roster::stand_in(4, 1).0);
    let mut view = Snapshot { view, values, ..genesis };
    (0..100_000).for_each(|slot| view.values.set(slot, Some("".into())));
    let next = |round: u32| {
        (0..600).for_each(|slot| view.values.set(slot * round, Some("".into())));
        Arc::new(view.clone())
    };
    let (views, mut held) = (Vec::from_iter((1..=10).map(next)), HeldViews::default());
    views.iter().for_each(|it| held.hold(key_of(it), Some(it)));
    assert!((11_000_000..15_000_000).contains(&held.bytes()), "{}", held.bytes());

    let part = Some(Part { slots: (0..600).collect(), path: Default::default() }.into());
    assert_eq!(key_of(&Snapshot { part, ..view }.into()).1, 600 * SLOT_BYTES);
}
