//! An array whose copies share the pages that neither has changed.
//!
//! A copy costs one pointer, a change copies its page, and two copies are compared without reading what
//! they share. A page that was never written takes no memory.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

/// Scattered changes copy a page each, so pages are small.
const PAGE: usize = 16;
/// Pages are found through books of this many items, so that no change copies a long list of them.
const BOOK: usize = 64 * PAGE;

type Shared<T> = Option<Arc<[T]>>;

/// Every item that has not been set is the default.
#[derive(Clone, Default)]
pub(crate) struct Paged<T> {
    len: usize,
    books: Shared<Shared<Shared<T>>>,
}

fn item<T>(list: Option<&Arc<[T]>>, at: usize) -> Option<&T> {
    list?.get(at)
}

/// The list's own copy, with at least `len` items.
fn unshared<T: Clone + Default>(list: &mut Shared<T>, len: usize) -> &mut [T] {
    let old = list.as_deref().unwrap_or_default();
    if old.len() < len {
        *list = Some(old.iter().cloned().chain(repeat_n(T::default(), len - old.len())).collect());
    }
    list.as_mut().map_or(&mut [], Arc::make_mut)
}

fn are_shared<T>([a, b]: [Option<&Arc<[T]>>; 2]) -> bool {
    a.map(Arc::as_ptr) == b.map(Arc::as_ptr)
}

/// The pairs of lists that these two do not share, with their places.
fn unshared_pairs<T>(
    lists: [Option<&Arc<[Shared<T>]>>; 2],
) -> impl Iterator<Item = (usize, [Option<&Arc<[T]>>; 2])> {
    let pair = move |at| (at, lists.map(|list| item(list, at).and_then(Option::as_ref)));
    places(lists).map(pair).filter(|(_, pair)| !are_shared(*pair))
}

/// Where two lists can differ.
fn places<T>(lists: [Option<&Arc<[T]>>; 2]) -> Range<usize> {
    let [a, b] = lists.map(|list| list.map_or(0, |it| it.len()));
    0..if are_shared(lists) { 0 } else { a.max(b) }
}

impl<T: Clone + Default> Paged<T> {
    pub fn new(len: usize) -> Self {
        Self { len, books: None }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn lengthen_to(&mut self, len: usize) {
        self.len = self.len.max(len);
    }

    /// In order, the items of the pages that have been written.
    pub fn written(&self) -> impl Iterator<Item = (usize, &T)> {
        self.beside(None).filter_map(|(at, [item, _])| Some((at, item?)))
    }

    /// `None` stands for the default.
    pub fn get(&self, at: usize) -> Option<&T> {
        let book = item(self.books.as_ref(), at / BOOK)?;
        item(item(book.as_ref(), at % BOOK / PAGE)?.as_ref(), at % PAGE)
    }

    /// # Panics
    /// If `at` is past the end.
    pub fn get_mut(&mut self, at: usize) -> &mut T {
        assert!(at < self.len, "item {at} of {}", self.len);
        let items_in = |size: usize| size.min(self.len - at / size * size);
        let (pages, items) = (items_in(BOOK).div_ceil(PAGE), items_in(PAGE));
        let book = &mut unshared(&mut self.books, self.len.div_ceil(BOOK))[at / BOOK];
        &mut unshared(&mut unshared(book, pages)[at % BOOK / PAGE], items)[at % PAGE]
    }

    /// In order, this array's items and those of `other`, in the pages that the two do not share. Without
    /// another, those are the pages that have been written.
    pub fn beside<'a>(
        &'a self,
        other: Option<&'a Self>,
    ) -> impl Iterator<Item = (usize, [Option<&'a T>; 2])> {
        let books = unshared_pairs([self.books.as_ref(), other.and_then(|it| it.books.as_ref())]);
        let pages = books.flat_map(|(book, pair)| {
            unshared_pairs(pair).map(move |(page, pair)| (book * BOOK + page * PAGE, pair))
        });
        pages.flat_map(|(first, pair)| {
            places(pair).map(move |at| (first + at, pair.map(|page| item(page, at))))
        })
    }
}
