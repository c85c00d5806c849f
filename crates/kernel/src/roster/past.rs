//! Who was in each of the rosters that led to this one.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Edit, GuestEdit, Roster, quorum_of};
use crate::crypto::Digest;

/// The Ed25519 key by which a member's connections are known.
pub type SigningKey = [u8; 32];

#[derive(Clone)]
pub struct Past {
    /// The numbers of the rosters that list each key as a voter's.
    pub tenures: BTreeMap<SigningKey, Range<u32>>,
    /// By roster number.
    pub sizes: Vec<Size>,
}

#[derive(Clone)]
pub struct Size {
    pub digest: Digest,
    pub faults: usize,
    /// n - q: how many members a quorum can do without.
    pub spare: usize,
}

impl Roster {
    /// The digest of each roster from the first to this one.
    pub fn digests(&self) -> impl DoubleEndedIterator<Item = Digest> {
        self.changes().iter().map(|it| it.change.previous).chain([self.digest()])
    }

    /// Whether this roster is `other`, or follows from it.
    pub fn descends_from(&self, other: &Self) -> bool {
        self.digests().nth(other.number() as usize) == Some(other.digest())
    }

    pub fn has_ever_listed(&self, key: &SigningKey) -> bool {
        self.edition.arrivals().any(|(_, member)| member.keys.signing == *key)
    }

    pub fn past(&self) -> Past {
        let first = self.first();
        let mut slots = Vec::from_iter(first.members.iter().map(|member| member.keys.signing));
        let mut tenures = BTreeMap::from_iter(slots.iter().map(|key| (*key, 0..u32::MAX)));
        let mut counts = vec![(slots.len(), first.faults)];
        for change in self.changes().iter().map(|it| &it.change) {
            let mut voters = counts[counts.len() - 1].0;
            for edit in &change.edits {
                let (leaving, coming) = match edit {
                    Edit::Add(new) => {
                        slots.push(new.keys.signing);
                        (None, Some(new.keys.signing))
                    }
                    Edit::Guests(GuestEdit::Admit(light, Some(_))) => {
                        slots.extend(light.iter().map(|keys| keys.signing));
                        (None, None)
                    }
                    Edit::Retire(slot) | Edit::Guests(GuestEdit::Demote(slot, _)) => {
                        (Some(slots[usize::from(*slot)]), None)
                    }
                    Edit::Replace(slot, new) => {
                        let key = new.keys.signing;
                        (Some(std::mem::replace(&mut slots[usize::from(*slot)], key)), Some(key))
                    }
                    Edit::Operator(_)
                    | Edit::Restart { .. }
                    | Edit::Pool(_)
                    | Edit::Label(..)
                    | Edit::Version(_)
                    | Edit::Setting(..)
                    | Edit::Guests(_) => (None, None),
                };
                if leaving == coming {
                    continue;
                }
                if let Some(tenure) = leaving.and_then(|key| tenures.get_mut(&key)) {
                    (tenure.end, voters) = (change.number, voters - 1);
                }
                if let Some(key) = coming {
                    tenures.insert(key, change.number..u32::MAX);
                    voters += 1;
                }
            }
            counts.push((voters, change.faults));
        }
        let size = |(digest, (voters, faults)): (Digest, (usize, u16))| {
            let faults = usize::from(faults);
            Size { digest, faults, spare: voters.saturating_sub(quorum_of(voters, faults)) }
        };
        Past { tenures, sizes: self.digests().zip(counts).map(size).collect() }
    }
}
