//! Periods that are set aside so that a full list can take undecided claims (C6).
//!
//! They count as dropped meanwhile, so nothing changes in them. If those claims are not granted, they
//! are listed again.

use std::collections::{BTreeMap, BTreeSet};

use crate::claims::{Claims, Page};
use crate::dropped::Dropped;
use crate::room::Room;
use crate::{Name, Period};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shelf {
    /// Each page with its pool. The last to leave is the first to return.
    pages: Vec<(u16, Page)>,
    /// By pool.
    spans: BTreeMap<u16, Spans>,
}

/// Spans are joined to make room, and then cover unclaimed periods too. This is how to part them again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Spans {
    before: Dropped,
    after: Dropped,
    /// Every period that had a page then. No other that `after` covers can get one.
    listed: BTreeSet<Period>,
}

impl Shelf {
    /// Keeps this key's pages that `after` has dropped.
    pub fn keep(&mut self, before: &Claims, after: &Claims) {
        for (&pool, book) in &before.0 {
            let own = book.pages[book.of_earlier_key..].iter();
            self.pages.extend(
                own.filter(|it| after.has_dropped(pool, it.period)).map(|it| (pool, it.clone())),
            );
            let Some(new) = after.0.get(&pool).filter(|it| it.dropped != book.dropped) else {
                continue;
            };
            let earlier = self.spans.remove(&pool).filter(|it| it.after == book.dropped);
            let mut spans =
                earlier.unwrap_or(Spans { before: book.dropped.clone(), ..Spans::default() });
            spans.after = new.dropped.clone();
            spans.listed.extend(book.pages.iter().chain(&new.pages).map(|it| it.period));
            self.spans.insert(pool, spans);
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.pages.iter().any(|(pool, page)| (*pool, page.period) == (name.pool, name.period))
    }

    /// Lists again what has room, and says whether anything had. An idle site gives up the rest.
    pub fn put_back(&mut self, claims: &mut Claims, room: &Room, is_idle: bool) -> bool {
        let count = self.pages.len();
        while let Some((pool, page)) = self.pages.last() {
            let mut more = claims.clone();
            let book = more.0.entry(*pool).or_default();
            book.pages.insert(book.of_earlier_key, page.clone());
            if !room.has_half_its_spare(&more) {
                break;
            }
            *claims = more;
            self.pages.pop();
        }
        let has_listed = self.pages.len() < count;
        let has_parted = (is_idle || self.pages.is_empty()) && self.part_spans(claims, room);
        if is_idle {
            *self = Self::default();
        }
        has_listed || has_parted
    }

    /// Says whether there were any to part, and room for that.
    fn part_spans(&mut self, claims: &mut Claims, room: &Room) -> bool {
        self.spans
            .retain(|pool, spans| claims.0.get(pool).is_some_and(|it| it.dropped == spans.after));
        if self.spans.is_empty() {
            return false;
        }
        let mut parted = claims.clone();
        for (&pool, spans) in &self.spans {
            let book = parted.0.entry(pool).or_default();
            book.dropped = spans.before.clone();
            // C4: a period that has lost its page must still count in full.
            let gone = spans.listed.iter().filter(|it| claims.has_dropped(pool, **it));
            gone.for_each(|period| book.drop_period(*period));
        }
        let has_room = room.has_half_its_spare(&parted);
        if has_room {
            (*claims, self.spans) = (parted, BTreeMap::new());
        }
        has_room
    }
}
