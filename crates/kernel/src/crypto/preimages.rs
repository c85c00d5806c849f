//! Lets a liar see what its own node hashes, so that it can offer one thing in the place of another.

use std::cell::RefCell;

use super::Digest;

/// A hash, and the encoding of the item that was hashed.
pub type Preimage = (Digest, Vec<u8>);

thread_local! {
    static NOTED: RefCell<Option<Vec<Preimage>>> = const { RefCell::new(None) };
}

/// Runs `task`, and returns all that it gave to [`hash_of`](super::hash_of), or hashed as a view, on this thread.
pub fn preimages_in(task: impl FnOnce()) -> Vec<Preimage> {
    NOTED.set(Some(Vec::new()));
    task();
    NOTED.take().unwrap_or_default()
}

pub(crate) fn note_preimage(digest: Digest, item: impl Fn() -> Vec<u8>) {
    NOTED.with_borrow_mut(|noted| noted.iter_mut().for_each(|it| it.push((digest, item()))));
}
