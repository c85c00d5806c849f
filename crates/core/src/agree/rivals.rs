//! Limits the bytes that liars can have sealed in one round.
//!
//! Correct cutters cut much the same entries, and their seals share those values. Liars can fill their slots anew for
//! each cut. So a slot's first value in a round is free, and only its **rivals** count.

use std::collections::{BTreeMap, BTreeSet};

use stillframe_kernel::Filled;

use crate::NodeId;
use crate::crypto::Digest;
use crate::lattice::{Entry, Seq};

const RIVAL_BYTES_MAX: usize = 4 << 20;
/// What keeping an entry costs besides its value.
const ENTRY_BYTES: usize = 128;

type Name = (NodeId, Seq, Digest);

fn name_of(entry: &Entry) -> Name {
    (entry.slot, entry.seq, entry.digest)
}

/// The entries that this voter has vouched for, in cuts of the current round.
#[derive(Default)]
pub(super) struct Rivals {
    firsts: BTreeMap<NodeId, Name>,
    others: BTreeSet<Name>,
    bytes: usize,
}

impl Rivals {
    pub fn have_room_for(&self, filled: &Filled) -> bool {
        let is_new = |name: Name| {
            self.firsts.get(&name.0).is_some_and(|it| *it != name) && !self.others.contains(&name)
        };
        let new = filled.items().iter().filter(|it| is_new(name_of(it.entry())));
        self.bytes + new.map(|it| ENTRY_BYTES + it.value().len()).sum::<usize>() <= RIVAL_BYTES_MAX
    }

    pub fn add(&mut self, filled: &Filled) {
        for held in filled.items() {
            let name = name_of(held.entry());
            if *self.firsts.entry(name.0).or_insert(name) != name && self.others.insert(name) {
                self.bytes += ENTRY_BYTES + held.value().len();
            }
        }
    }
}
