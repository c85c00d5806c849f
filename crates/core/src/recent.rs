//! A small cache that forgets its oldest item.

use std::collections::VecDeque;

use crate::crypto::Digest;

pub(crate) struct Recent<T, const CAP: usize>(VecDeque<(Digest, T)>);

impl<T, const CAP: usize> Default for Recent<T, CAP> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T, const CAP: usize> Recent<T, CAP> {
    pub(crate) fn insert(&mut self, key: Digest, item: T) {
        self.0.retain(|(held, _)| *held != key);
        self.0.truncate(CAP - 1);
        self.0.push_front((key, item));
    }

    pub(crate) fn get(&self, key: Digest) -> Option<&T> {
        self.0.iter().find(|(held, _)| *held == key).map(|(_, item)| item)
    }

    pub(crate) fn get_mut(&mut self, key: Digest) -> Option<&mut T> {
        self.0.iter_mut().find(|(held, _)| *held == key).map(|(_, item)| item)
    }

    pub(crate) fn contains(&self, key: Digest) -> bool {
        self.get(key).is_some()
    }

    /// Newest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Digest, &T)> {
        self.0.iter().map(|(key, item)| (*key, item))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (Digest, &mut T)> {
        self.0.iter_mut().map(|(key, item)| (*key, item))
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.0.retain(|(_, item)| keep(item));
    }
}
