//! The keys that a member shares with each other one, for the tags of R13.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::crypto::SecretKeys;
use crate::{NodeId, Roster};

type Key = [u8; 32];

pub(crate) struct Secrets {
    own: SecretKeys,
    /// By slot.
    voters: Vec<Option<Key>>,
    /// By exchange key. Each is derived on first use, since 10,000 would hold a start up for 0.7 s.
    guests: Mutex<BTreeMap<Key, Key>>,
}

impl Secrets {
    pub fn new(roster: &Roster, own: &SecretKeys) -> Self {
        let mut voters = Vec::new();
        for (slot, member) in roster.listing().seated() {
            voters.resize(slot.into(), None);
            voters.push(Some(own.shared_with(&member.keys)));
        }
        Self { own: own.clone(), voters, guests: Mutex::default() }
    }

    fn guests(&self) -> MutexGuard<'_, BTreeMap<Key, Key>> {
        self.guests.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Keeps what the same member has derived under an earlier roster.
    pub fn take_guests_from(&self, earlier: &Self) {
        *self.guests() = earlier.guests().clone();
    }

    /// # Panics
    /// If `member` has never been a voter, and is no guest.
    pub fn shared_with(&self, roster: &Roster, member: NodeId) -> Key {
        // A voter that was demoted keeps its seat, with the keys that it had then.
        let Some(exchange) = roster.guest(member).map(|it| it.keys.exchange) else {
            return self.voters[usize::from(member)].expect("tags are only for members");
        };
        *self.guests().entry(exchange).or_insert_with(|| self.own.shared_with_holder_of(exchange))
    }
}
