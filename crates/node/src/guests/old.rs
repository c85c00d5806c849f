//! Finds the guests that cannot follow wire version 9, so that `roster version` can name them (H13).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use stillframe_core::roster::SigningKey;
use stillframe_core::{NodeId, Roster, SeatId};

/// A guest that can follow it offers this protocol in its TLS handshake. A gateway of 0.4.1 ignores that.
pub(super) const PROTOCOL: &[u8] = b"stillframe-9";

/// The keys of the open connections that did not offer it.
#[derive(Clone, Default)]
pub struct OldGuests(Arc<Mutex<BTreeMap<SeatId, SigningKey>>>);

impl OldGuests {
    pub(super) fn seats(&self) -> MutexGuard<'_, BTreeMap<SeatId, SigningKey>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Up to `most` of those that `roster` lists.
    pub fn listed_in(&self, roster: &Roster, most: usize) -> Vec<NodeId> {
        let listed = |key: &SigningKey| {
            roster
                .guest_id(key)
                .filter(|id| roster.guest(*id).is_some_and(|it| it.keys.signing == *key))
        };
        self.seats().values().filter_map(listed).take(most).collect()
    }
}
