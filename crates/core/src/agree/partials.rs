//! The partial sums that a collector holds on one subject, and its choice among them.
//!
//! Sums that share a signer cannot be added, so it uses the largest of each block. A correct aggregator's comes
//! to hold every correct share of the block, so a liar's is chosen only if it claims as many.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::NodeId;
use crate::base::Base;
use crate::crypto::{Digest, MultiSignature};
use crate::members::Members;

struct Part {
    sum: MultiSignature,
    is_checked: bool,
    is_chosen: bool,
}

#[derive(Default)]
pub(super) struct Partials {
    /// Each aggregator's largest.
    parts: BTreeMap<NodeId, Part>,
    /// The signers of the chosen ones.
    signers: Members,
}

impl Partials {
    /// Says whether it is larger than the last from that aggregator.
    pub fn add(&mut self, from: NodeId, sum: MultiSignature) -> bool {
        let held = self.parts.get(&from).map_or(0, |part| part.sum.signers.len());
        let is_larger = sum.signers.len() > held;
        if is_larger {
            self.parts.insert(from, Part { sum, is_checked: false, is_chosen: false });
            self.choose();
        }
        is_larger
    }

    pub fn remove(&mut self, from: NodeId) {
        self.parts.remove(&from).into_iter().for_each(|_| self.choose());
    }

    fn choose(&mut self) {
        let mut parts = Vec::from_iter(self.parts.values_mut());
        parts.sort_by_cached_key(|part| Reverse((part.sum.signers.len(), part.is_checked)));
        self.signers = Members::default();
        for part in parts {
            part.is_chosen = part.sum.signers.is_disjoint(&self.signers);
            if part.is_chosen {
                self.signers.extend(part.sum.signers.iter());
            }
        }
    }

    pub fn signers(&self) -> &Members {
        &self.signers
    }

    pub fn chosen(&self) -> impl Iterator<Item = &MultiSignature> {
        self.parts.values().filter(|part| part.is_chosen).map(|part| &part.sum)
    }

    pub fn are_checked(&self) -> bool {
        self.parts.values().all(|part| part.is_checked || !part.is_chosen)
    }

    /// Checks one of the chosen, with a pairing. Aggregators check what they send, so a bad one is a lie.
    pub fn check_one(&mut self, base: &mut Base, topic: Digest) {
        let mut parts = self.parts.iter_mut();
        let Some((&from, part)) = parts.find(|(_, it)| it.is_chosen && !it.is_checked) else {
            return;
        };
        part.is_checked = base.cx.roster.is_multi_signed(topic, &part.sum, 1);
        if !part.is_checked {
            base.ban(from);
            self.remove(from);
        }
    }
}
