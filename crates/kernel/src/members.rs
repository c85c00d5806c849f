//! A set of members, as a bitmap.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeId;

/// A set of node ids. One that came from a peer may hold ids that are in no roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Members(Vec<u8>);

impl Members {
    pub fn insert(&mut self, id: NodeId) {
        let byte = usize::from(id / 8);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (id % 8);
    }

    pub fn remove(&mut self, id: NodeId) {
        if let Some(byte) = self.0.get_mut(usize::from(id / 8)) {
            *byte &= !(1 << (id % 8));
        }
        while self.0.last() == Some(&0) {
            self.0.pop();
        }
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.0.get(usize::from(id / 8)).is_some_and(|byte| byte & (1 << (id % 8)) != 0)
    }

    pub fn len(&self) -> usize {
        let (words, rest) = self.0.as_chunks();
        let words = words.iter().map(|word| u64::from_le_bytes(*word).count_ones());
        words.chain(rest.iter().map(|byte| byte.count_ones())).sum::<u32>() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ids, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        (0..).zip(&self.0).filter(|(_, byte)| **byte != 0).flat_map(|(at, byte): (NodeId, _)| {
            (0..8).filter(move |bit| byte & (1 << bit) != 0).map(move |bit| at * 8 + bit)
        })
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.len() <= other.0.len() && self.0.iter().zip(&other.0).all(|(a, b)| a & !b == 0)
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(a, b)| a & b == 0)
    }
}

impl Extend<NodeId> for Members {
    fn extend<I: IntoIterator<Item = NodeId>>(&mut self, ids: I) {
        ids.into_iter().for_each(|id| self.insert(id));
    }
}

impl FromIterator<NodeId> for Members {
    fn from_iter<I: IntoIterator<Item = NodeId>>(ids: I) -> Self {
        let mut set = Self::default();
        set.extend(ids);
        set
    }
}

/// Refuses padding, so that a set has one encoding.
impl BorshDeserialize for Members {
    fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        if bytes.len() * 8 > crate::roster::SLOTS_MAX || bytes.last() == Some(&0) {
            return Err(borsh::io::Error::other("a set of members is padded or too long"));
        }
        Ok(Self(bytes))
    }
}
