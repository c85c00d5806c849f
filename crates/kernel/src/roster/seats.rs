//! A listing's members by slot. The slots of guests take no room.

use std::ops::{Index, IndexMut};
use std::sync::LazyLock;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Member, NodeId};
use crate::crypto::PublicKeys;
use crate::paged::Paged;

static VACANT: LazyLock<Member> = LazyLock::new(Member::default);

/// What a listing has in a slot that was given to a guest.
impl Default for Member {
    fn default() -> Self {
        let keys =
            PublicKeys { signing: [0; 32], voting: [0; 96], proof: [0; 48], exchange: [0; 32] };
        Self { keys, address: String::new(), region: String::new() }
    }
}

impl Member {
    /// Whether the slot has never had a voter. [`Roster::guest`](super::Roster::guest) has a guest's keys.
    pub fn is_vacant(&self) -> bool {
        // Comparing two empty strings can take 200 ns, since `memcmp` loads from their dangling pointers.
        let Self { keys, address, region } = self;
        address.is_empty() && region.is_empty() && *keys == VACANT.keys
    }
}

/// It reads, and is encoded, as a list with one member for each slot.
#[derive(Clone, Default)]
pub struct Seats(Paged<Member>);

impl Seats {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, slot: usize) -> Option<&Member> {
        (slot < self.len()).then(|| self.0.get(slot).unwrap_or(&VACANT))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Member> + Clone {
        (0..self.len()).map(|slot| &self[slot])
    }

    /// The slots that are not vacant.
    pub(super) fn taken(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let taken = self.0.written().filter(|(_, member)| !member.is_vacant());
        taken.map(|(slot, member)| (slot as NodeId, member))
    }

    pub fn push(&mut self, member: Member) {
        let slot = self.push_vacant();
        self[slot] = member;
    }

    /// Returns its slot.
    pub(super) fn push_vacant(&mut self) -> usize {
        self.0.lengthen_to(self.len() + 1);
        self.len() - 1
    }
}

impl Index<usize> for Seats {
    type Output = Member;

    fn index(&self, slot: usize) -> &Member {
        self.get(slot).expect("the listing has the slot")
    }
}

impl IndexMut<usize> for Seats {
    fn index_mut(&mut self, slot: usize) -> &mut Member {
        self.0.get_mut(slot)
    }
}

impl FromIterator<Member> for Seats {
    fn from_iter<I: IntoIterator<Item = Member>>(members: I) -> Self {
        let mut seats = Self::default();
        members.into_iter().for_each(|member| seats.push(member));
        seats
    }
}

impl From<Vec<Member>> for Seats {
    fn from(members: Vec<Member>) -> Self {
        members.into_iter().collect()
    }
}

impl PartialEq for Seats {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.taken().eq(other.taken())
    }
}

impl Eq for Seats {}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl BorshSerialize for Seats {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl BorshDeserialize for Seats {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}
