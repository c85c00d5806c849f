//! A change's edits, which stay encoded until its signature has been checked.
//!
//! An edit of three bytes takes hundreds in memory, and a true change may be dense too. So no budget can tell
//! it from a forgery: only the signature can, and that is checked on the encoding.

use std::io::{Read, Result, Write};
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{fmt, mem};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CHANGE_BYTES_MAX, Edit};
use crate::budget;
use crate::crypto::encode;

/// All copies of a change share them. To read them as a slice decodes them, so check the signature first.
/// They can be encoded, hashed and compared before that.
#[derive(Clone)]
pub struct Edits(Arc<Shared>);

struct Shared {
    /// The encoding of the list. It is empty once that has been decoded, or while it is.
    encoded: Mutex<Vec<u8>>,
    decoded: OnceLock<Vec<Edit>>,
}

impl Edits {
    fn encoded(&self) -> Option<MutexGuard<'_, Vec<u8>>> {
        Some(self.0.encoded.lock().unwrap_or_else(PoisonError::into_inner))
            .filter(|it| !it.is_empty())
    }

    /// Whether the first is an [`Edit::Restart`]. It decodes no other.
    pub fn is_restart(&self) -> bool {
        let Some(encoded) = self.encoded() else {
            return matches!(self.first(), Some(Edit::Restart { .. }));
        };
        matches!(<(u32, Edit)>::deserialize(&mut &encoded[..]), Ok((_, Edit::Restart { .. })))
    }
}

impl From<Vec<Edit>> for Edits {
    fn from(mut edits: Vec<Edit>) -> Self {
        edits.shrink_to_fit();
        Self(Shared { encoded: Mutex::default(), decoded: edits.into() }.into())
    }
}

impl Deref for Edits {
    type Target = [Edit];

    fn deref(&self) -> &[Edit] {
        self.0.decoded.get_or_init(|| {
            let encoded = self.encoded().map(|mut it| mem::take(&mut *it)).unwrap_or_default();
            let mut edits: Vec<_> = borsh::from_slice(&encoded).expect("this node encoded them");
            edits.shrink_to_fit();
            edits
        })
    }
}

impl<'a> IntoIterator for &'a Edits {
    type Item = &'a Edit;
    type IntoIter = std::slice::Iter<'a, Edit>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Edits {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || match (self.0.decoded.get(), other.0.decoded.get()) {
                (Some(own), Some(others)) => own == others,
                _ => encode(self) == encode(other),
            }
    }
}

impl Eq for Edits {}

impl fmt::Debug for Edits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.encoded() {
            Some(encoded) => write!(f, "Edits({} bytes)", encoded.len()),
            None => f.debug_tuple("Edits").field(&&self[..]).finish(),
        }
    }
}

impl BorshSerialize for Edits {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        match self.encoded() {
            Some(encoded) => writer.write_all(&encoded),
            None => self[..].serialize(writer),
        }
    }
}

/// Another party's are read one at a time, to find their end and their one true encoding.
/// They are no longer than any true change, since whoever names the operator's key can also sign.
impl BorshDeserialize for Edits {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        if !budget::is_in_force() {
            return Vec::deserialize_reader(reader).map(Self::from);
        }
        let count = u32::deserialize_reader(reader)?;
        let mut encoded = encode(&count);
        let mut reader = reader.take(CHANGE_BYTES_MAX as u64);
        for _ in 0..count {
            budget::refunded(|| Edit::deserialize_reader(&mut reader)?.serialize(&mut encoded))?;
        }
        encoded.shrink_to_fit();
        Ok(Self(Shared { encoded: encoded.into(), decoded: OnceLock::new() }.into()))
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::Roster;
    use crate::crypto::SecretKeys;
    use crate::roster::SignedChange;

    #[test]
    fn another_partys_edits_are_no_longer_than_the_longest_change() {
        let encoded = |count| encode(&vec![Edit::Version(9); count]);
        let (longest, longer) = (encoded(CHANGE_BYTES_MAX / 3), encoded(CHANGE_BYTES_MAX / 3 + 1));
        assert!(budget::decode::<Edits>(&longest).is_ok());
        assert!(budget::decode::<Edits>(&longer).is_err());
    }

    #[test]
    fn only_a_change_that_the_operator_has_signed_is_decoded() {
        let roster = Roster::stand_in(4, 1).0;
        let edits = vec![Edit::Version(9); CHANGE_BYTES_MAX / 4];
        for (seed, is_operators) in [(0, true), (1, false)] {
            let sent = roster.propose(edits.clone()).sign(&SecretKeys::from_seed(&[seed; 32]));
            let taken: SignedChange = budget::decode(&encode(&sent)).unwrap();
            assert!(taken == sent && !taken.change.edits.is_restart());
            assert_eq!(taken.is_signed_after(&roster), is_operators);
            assert!(taken.change.edits.0.decoded.get().is_none());
            assert_eq!(roster.follow(std::slice::from_ref(&taken)).is_ok(), is_operators);
            assert_eq!(taken.change.edits.0.decoded.get().is_some(), is_operators);
            assert!(taken == sent && encode(&taken) == encode(&sent));
        }
    }
}
