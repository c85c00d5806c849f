//! Finds a guest by any signing key that it has had. Rosters share all of it but what their changes add.

use super::{NodeId, SigningKey};
use crate::paged::Paged;

/// Keys are spread evenly, so their first bytes choose among these.
const BUCKETS: usize = 1 << 12;

/// Each bucket is in order.
#[derive(Clone)]
pub(super) struct KeyIndex(Paged<Vec<(SigningKey, NodeId)>>);

impl Default for KeyIndex {
    fn default() -> Self {
        Self(Paged::new(BUCKETS))
    }
}

fn bucket_of(key: &SigningKey) -> usize {
    usize::from(u16::from_le_bytes([key[0], key[1]])) % BUCKETS
}

impl KeyIndex {
    pub fn get(&self, key: &SigningKey) -> Option<NodeId> {
        let bucket = self.0.get(bucket_of(key))?;
        bucket.binary_search_by_key(key, |it| it.0).ok().map(|at| bucket[at].1)
    }

    pub fn insert(&mut self, key: SigningKey, id: NodeId) {
        if self.get(&key) != Some(id) {
            let bucket = self.0.get_mut(bucket_of(&key));
            match bucket.binary_search_by_key(&key, |it| it.0) {
                Ok(at) => bucket[at].1 = id,
                Err(at) => {
                    // A bucket has just been copied, and doubling it would double the index.
                    bucket.reserve_exact(1);
                    bucket.insert(at, (key, id));
                }
            }
        }
    }
}
