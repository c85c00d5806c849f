//! How the numbers of slots, cells and observers are laid out and encoded (H16).
//!
//! A number is a slot plus a multiple of [`RANGE`]. Wire version 8 has the same layout in 16 bits, with
//! ranges of [`NARROW_SLOTS`]. A number that it can express is **narrow**, and keeps those two bytes, so all
//! that was signed or stored under that version holds. Any other takes [`ESCAPE`] and four bytes.
//!
//! Borsh would write a bare [`NodeId`] as four bytes. So wrap it in [`Id`], or give its field
//! `#[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]`.

use std::collections::BTreeMap;
use std::io::{Error, Read, Result, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{NodeId, budget};

/// Slots, annexes and takes each have a range of so many numbers. Signed and stored numbers rest on it.
pub const RANGE: NodeId = 1_000_000;
/// The most slots under wire version 8.
pub const NARROW_SLOTS: usize = 1 << 14;

const NARROW_RANGE: NodeId = NARROW_SLOTS as NodeId;
/// No slot, cell or observer of wire version 8 has this number.
const ESCAPE: u16 = u16::MAX;

/// The number that wire version 8 has for `id`, if any.
pub fn narrow(id: NodeId) -> Option<u16> {
    let (range, slot) = (id / RANGE, id % RANGE);
    let number = u16::try_from(range * NARROW_RANGE + slot).ok()?;
    (slot < NARROW_RANGE && number != ESCAPE).then_some(number)
}

/// The inverse of [`narrow`]. Both keep the order of numbers.
pub fn widen(number: u16) -> NodeId {
    let number = NodeId::from(number);
    number / NARROW_RANGE * RANGE + number % NARROW_RANGE
}

/// A number as it is signed, sent and stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(pub NodeId);

impl BorshSerialize for Id {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        match narrow(self.0) {
            Some(number) => number.serialize(writer),
            None => (ESCAPE, self.0).serialize(writer),
        }
    }
}

/// Refuses the long form of a narrow number, so that each has one encoding.
impl BorshDeserialize for Id {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        match u16::deserialize_reader(reader)? {
            ESCAPE => match NodeId::deserialize_reader(reader)? {
                id if narrow(id).is_none() => Ok(Self(id)),
                _ => Err(Error::other("an id has a shorter encoding")),
            },
            number => Ok(Self(widen(number))),
        }
    }
}

/// An id, or something that holds ids, which are encoded as [`Id`].
pub trait WithIds: Sized {
    fn write(&self, writer: &mut impl Write) -> Result<()>;
    fn read(reader: &mut impl Read) -> Result<Self>;
}

pub fn write(item: &impl WithIds, writer: &mut impl Write) -> Result<()> {
    item.write(writer)
}

pub fn read<T: WithIds>(reader: &mut impl Read) -> Result<T> {
    T::read(reader)
}

impl WithIds for NodeId {
    fn write(&self, writer: &mut impl Write) -> Result<()> {
        Id(*self).serialize(writer)
    }

    fn read(reader: &mut impl Read) -> Result<Self> {
        Ok(Id::deserialize_reader(reader)?.0)
    }
}

/// Only the first is taken for an id.
impl<T: BorshSerialize + BorshDeserialize> WithIds for (NodeId, T) {
    fn write(&self, writer: &mut impl Write) -> Result<()> {
        (Id(self.0), &self.1).serialize(writer)
    }

    fn read(reader: &mut impl Read) -> Result<Self> {
        Ok((read(reader)?, T::deserialize_reader(reader)?))
    }
}

impl<T: WithIds> WithIds for Option<T> {
    fn write(&self, writer: &mut impl Write) -> Result<()> {
        self.is_some().serialize(writer)?;
        self.iter().try_for_each(|it| it.write(writer))
    }

    fn read(reader: &mut impl Read) -> Result<Self> {
        bool::deserialize_reader(reader)?.then(|| read(reader)).transpose()
    }
}

impl<T: WithIds> WithIds for Vec<T> {
    fn write(&self, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|it| it.write(writer))
    }

    fn read(reader: &mut impl Read) -> Result<Self> {
        budget::collect(u32::deserialize_reader(reader)? as usize, || read(reader))
    }
}

impl<T: BorshSerialize + BorshDeserialize> WithIds for Arc<BTreeMap<NodeId, T>> {
    fn write(&self, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|(id, item)| (Id(*id), item).serialize(writer))
    }

    fn read(reader: &mut impl Read) -> Result<Self> {
        Ok(Arc::new(read::<Vec<(NodeId, T)>>(reader)?.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::encode;
    use crate::lattice::cells_of;
    use crate::roster::FIRST_OBSERVER;

    #[test]
    fn every_number_of_version_8_keeps_its_bytes_and_its_order() {
        for number in 0..ESCAPE {
            assert_eq!(encode(&Id(widen(number))), number.to_le_bytes());
            assert_eq!(borsh::from_slice::<Id>(&number.to_le_bytes()).unwrap().0, widen(number));
            assert!(widen(number) < widen(number + 1));
        }
        assert_eq!(cells_of(5).map(narrow), [5, 16_389, 32_773].map(Some));
        assert_eq!(narrow(FIRST_OBSERVER), Some(16_384));
    }

    #[test]
    fn a_number_has_one_encoding() {
        for id in (0..5 * RANGE).chain([NodeId::MAX]) {
            let long = borsh::from_slice::<Id>(&encode(&(ESCAPE, id))).ok();
            assert_eq!(long, narrow(id).is_none().then_some(Id(id)));
            assert_eq!(borsh::from_slice::<Id>(&encode(&Id(id))).unwrap(), Id(id));
        }
        assert_eq!(encode(&Id(16_384)), [0xff, 0xff, 0, 0x40, 0, 0]);
    }
}
