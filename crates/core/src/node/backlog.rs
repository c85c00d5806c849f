//! Spares a node that has fallen behind a pairing for each round that it has missed.
//!
//! Certificates queue while its processor is full. Checked in the order of their coming, each would be news, and
//! the node might never reach the end of the queue. So a turn checks the highest first, and the rest need no check.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::NodeId;
use crate::base::Base;
use crate::fetch::Views;
use crate::lattice::Certificate;

/// Each peer's highest since the last turn, of those that are far above the snapshot.
#[derive(Default)]
pub(super) struct Backlog(BTreeMap<NodeId, Certificate>);

impl Backlog {
    pub fn push(&mut self, from: NodeId, certificate: Certificate) {
        if self.0.get(&from).is_none_or(|held| held.height() < certificate.height()) {
            self.0.insert(from, certificate);
        }
    }

    pub fn advance(&mut self, base: &mut Base, views: &mut Views) {
        let mut all = Vec::from_iter(std::mem::take(&mut self.0));
        all.sort_by_key(|(_, certificate)| Reverse(certificate.height()));
        for (from, certificate) in all {
            views.handle_certificate(base, from, &certificate);
        }
    }
}
