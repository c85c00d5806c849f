//! Decodes what another party has sent, within a budget of memory.
//!
//! An item of a list can take many times its shortest encoding, so a cap on a message's length bounds
//! nothing by itself. [`decode`] gives all the lists in a message one budget, which follows from its length,
//! and each list pays before it is allocated. The caps on lengths follow the roster and the sender.
//!
//! Give a list of anything but plain numbers and hashes `#[borsh(deserialize_with = "budget::list")]`.
//! Those of [`ids`](crate::ids) pay already. `crates/fuzzing/tests/dense_messages.rs` finds one that does not.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{Error, ErrorKind, Read, Result};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::encode;

/// The lists of a long true message take at most this many times its length.
const BYTES_PER_BYTE: usize = 2;
/// And this much more, for the denser lists, which correct senders keep short.
const SPARE_BYTES: usize = 2 << 20;

thread_local! {
    /// What the message that this thread is decoding has left. Borsh hands its decoders nothing but a reader.
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Puts an earlier balance back when it is dropped.
struct Restore(Option<usize>);

impl Drop for Restore {
    fn drop(&mut self) {
        LEFT.set(self.0);
    }
}

/// As [`borsh::from_slice`], for bytes that may be hostile.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    decode_weighed(bytes).map(|(item, _)| item)
}

/// Also returns about how much memory the item takes, for those who keep it.
pub fn decode_weighed<T: BorshDeserialize>(bytes: &[u8]) -> Result<(T, usize)> {
    let budget = SPARE_BYTES + BYTES_PER_BYTE * bytes.len();
    let _outer = Restore(LEFT.replace(Some(budget)));
    let item = borsh::from_slice(bytes)?;
    Ok((item, bytes.len().max(budget - LEFT.get().unwrap_or_default())))
}

/// What [`decode_weighed`] says of the item's encoding. `None` if that is beyond the budget.
pub fn weight_of<T: BorshSerialize + BorshDeserialize>(item: &T) -> Option<usize> {
    decode_weighed::<T>(&encode(item)).ok().map(|(_, bytes)| bytes)
}

/// Whether this thread is inside [`decode`]. Otherwise the bytes are the node's own.
pub(crate) fn is_in_force() -> bool {
    LEFT.get().is_some()
}

/// Gives back what `read` has spent, so that must keep nothing of what it decodes.
pub(crate) fn refunded<T>(read: impl FnOnce() -> T) -> T {
    let _before = Restore(LEFT.get());
    read()
}

/// Pays for `count` items, and then takes each from `next`.
pub fn collect<T>(count: usize, mut next: impl FnMut() -> Result<T>) -> Result<Vec<T>> {
    let Some(left) = LEFT.get() else { return (0..count).map(|_| next()).collect() };
    let refusal = || Error::new(ErrorKind::InvalidData, "its lists would take too much memory");
    LEFT.set(Some(left.checked_sub(count.saturating_mul(size_of::<T>())).ok_or_else(refusal)?));
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        items.push(next()?);
    }
    Ok(items)
}

/// Reads a list as Borsh does, and pays for it.
pub fn list<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    collect(u32::deserialize_reader(reader)? as usize, || T::deserialize_reader(reader))
}

/// Reads a map as Borsh does, and pays for it.
pub fn map<K: BorshDeserialize + Ord, V: BorshDeserialize>(
    reader: &mut impl Read,
) -> Result<BTreeMap<K, V>> {
    Ok(list(reader)?.into_iter().collect())
}

/// A list that pays, where no field can have the attribute.
#[derive(BorshDeserialize)]
pub struct List<T>(
    #[borsh(deserialize_with = "list", bound(deserialize = "T: BorshDeserialize"))] pub Vec<T>,
);

#[cfg(test)]
mod tests {
    use super::*;

    /// One byte on the wire, and a kibibyte in memory.
    type Large = Option<[u8; 1023]>;

    #[test]
    fn all_lists_of_a_message_share_one_budget_which_ends_with_it() {
        let lists = |count| encode(&vec![vec![Large::None; 800]; count]);
        let weigh = |count| decode_weighed::<List<List<Large>>>(&lists(count)).map(|it| it.1);
        assert!(weigh(2).is_ok_and(|bytes| (1600 << 10..1601 << 10).contains(&bytes)));
        assert!(weigh(3).is_err());
        assert_eq!(borsh::from_slice::<List<List<Large>>>(&lists(3)).unwrap().0.len(), 3);
    }
}
