//! Periods that are set aside so that a full list can take undecided claims (C6).
//!
//! They count as dropped meanwhile, so nothing changes in them. If those claims are not granted, they
//! are listed again.

use crate::Name;
use crate::claims::{Claims, Page};
use crate::room::Room;

/// Each page with its pool. The last to leave is the first to return.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shelf(Vec<(u16, Page)>);

impl Shelf {
    /// Keeps this key's pages that `after` has dropped.
    pub fn keep(&mut self, before: &Claims, after: &Claims) {
        for (&pool, book) in &before.0 {
            let own = book.pages[book.of_earlier_key..].iter();
            self.0.extend(
                own.filter(|it| after.has_dropped(pool, it.period)).map(|it| (pool, it.clone())),
            );
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.0.iter().any(|(pool, page)| (*pool, page.period) == (name.pool, name.period))
    }

    /// Lists again what has room, and says whether anything had. An idle site gives up the rest.
    pub fn put_back(&mut self, claims: &mut Claims, room: &Room, is_idle: bool) -> bool {
        let count = self.0.len();
        while let Some((pool, page)) = self.0.last() {
            let mut more = claims.clone();
            let book = more.0.entry(*pool).or_default();
            book.pages.insert(book.of_earlier_key, page.clone());
            if !room.has_half_its_spare(&more) {
                break;
            }
            *claims = more;
            self.0.pop();
        }
        let has_listed = self.0.len() < count;
        if is_idle {
            self.0.clear();
        }
        has_listed
    }
}
