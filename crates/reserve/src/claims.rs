//! What one site says that it may have been granted. The encoding is part of the disk format.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::Round;

use crate::dropped::{Dropped, SPANS_MAX};
use crate::{Amount, Period};

/// The most claims that a site lists one by one in one period of a pool.
pub const CLAIMS_A_PERIOD_MAX: usize = 512;

/// A hash of a claim's id. It also orders rivals of one age, differently in each period.
pub(crate) type Tag = [u8; 8];

/// Names one claim of one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub pool: u16,
    pub period: Period,
    pub(crate) tag: Tag,
}

impl Name {
    pub fn new(slot: NodeId, pool: u16, period: Period, id: &str) -> Self {
        let hash = hash_of("claim", &(slot, pool, period, id)).0;
        Self { pool, period, tag: std::array::from_fn(|at| hash[at]) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It has a place in the queue since that round, and counts for nothing.
    Waiting(#[serde(with = "postcard::fixint::le")] Round),
    /// It has that place and counts, since it may have been granted by now.
    Asked(#[serde(with = "postcard::fixint::le")] Round),
    Granted,
    /// An earlier process or key may have granted it.
    Unsure,
    /// Its amount is what its caller has kept.
    GivenBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub tag: Tag,
    pub amount: Amount,
    pub stage: Stage,
    /// Its caller gave the id, and so may repeat the call.
    pub is_repeatable: bool,
}

impl Claim {
    /// Its place in the queue, while it is undecided.
    pub fn since(&self) -> Option<Round> {
        match self.stage {
            Stage::Waiting(since) | Stage::Asked(since) => Some(since),
            Stage::Granted | Stage::Unsure | Stage::GivenBack => None,
        }
    }

    pub fn counts(&self) -> bool {
        !matches!(self.stage, Stage::Waiting(_))
    }
}

/// All of a site's claims on one period of one pool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Page {
    pub period: Period,
    /// The sum of the claims that are no longer listed one by one.
    pub summed: Amount,
    pub claims: Vec<Claim>,
}

impl Page {
    /// Adds the oldest claim that no call can repeat to `summed`, if there is one.
    fn sum_one(&mut self) -> bool {
        let found = self.claims.iter().position(|it| !it.is_repeatable && it.since().is_none());
        found.map(|at| self.summed = sum([self.summed, self.claims.remove(at).amount])).is_some()
    }
}

/// All of a site's claims on one pool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Book {
    /// In the order in which they were first claimed, so that wild periods leave like any other.
    pages: Vec<Page>,
    dropped: Dropped,
}

impl Book {
    /// C4: drops the oldest period that `may_go`, if there is one.
    fn drop_one(&mut self, may_go: impl Fn(Period) -> bool) -> bool {
        let Some(at) = self.pages.iter().position(|page| may_go(page.period)) else { return false };
        let period = self.pages.remove(at).period;
        let listed = Vec::from_iter(self.pages.iter().map(|page| page.period));
        self.dropped.add(period, &listed);
        true
    }
}

/// By the pool's number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claims(BTreeMap<u16, Book>);

impl Claims {
    /// `None` if no correct site wrote this.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        let is_bounded = |book: &Book| {
            book.dropped.0.len() <= SPANS_MAX
                && book.pages.iter().all(|page| page.claims.len() <= CLAIMS_A_PERIOD_MAX)
        };
        let (claims, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        (rest.is_empty() && claims.0.values().all(is_bounded)).then_some(claims)
    }

    /// C5: what is believed of a key that has been replaced or retired. A doubt covers all that it
    /// was granted, so what a thief may have written need not stop its site for good. The periods
    /// that it lists still count, in case the operator names too early a one as free of that doubt.
    pub fn decode_of_earlier_key(bytes: &[u8]) -> Self {
        let mut claims = Self::decode(bytes).unwrap_or_default();
        claims.0.values_mut().for_each(|book| book.dropped = Dropped::default());
        claims.restage(|stage| if stage == Stage::GivenBack { stage } else { Stage::Unsure })
    }

    /// C3: what a process takes over from an earlier one, whose calls have ended with it.
    pub fn inherited(self) -> Self {
        self.restage(|stage| if let Stage::Asked(_) = stage { Stage::Unsure } else { stage })
    }

    fn restage(mut self, change: impl Fn(Stage) -> Stage) -> Self {
        for book in self.0.values_mut() {
            for page in &mut book.pages {
                page.claims.retain(Claim::counts);
                page.claims.iter_mut().for_each(|claim| claim.stage = change(claim.stage));
            }
            book.pages.retain(|page| page.summed > 0 || !page.claims.is_empty());
        }
        self.0.retain(|_, book| *book != Book::default());
        self
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("writing to memory cannot fail")
    }

    pub fn digest(&self) -> Digest {
        Digest::plain(&self.encode())
    }

    pub fn page(&self, pool: u16, period: Period) -> Option<&Page> {
        self.0.get(&pool)?.pages.iter().find(|page| page.period == period)
    }

    fn page_mut(&mut self, name: Name) -> Option<&mut Page> {
        self.0.get_mut(&name.pool)?.pages.iter_mut().find(|page| page.period == name.period)
    }

    /// A period that is listed is exact, even if a span has come to cover it.
    pub fn has_dropped(&self, pool: u16, period: Period) -> bool {
        self.0.get(&pool).is_some_and(|book| book.dropped.contains(period))
            && self.page(pool, period).is_none()
    }

    pub fn find(&mut self, name: Name) -> Option<&mut Claim> {
        self.page_mut(name)?.claims.iter_mut().find(|claim| claim.tag == name.tag)
    }

    /// These and one more, if room can be made for it. Only periods that `may_go` are dropped.
    pub fn with(
        &self,
        name: Name,
        claim: Claim,
        bytes_max: usize,
        may_go: impl Fn(u16, Period) -> bool,
    ) -> Option<Self> {
        let mut more = self.clone();
        if more.page_mut(name).is_none() {
            let page = Page { period: name.period, ..Page::default() };
            more.0.entry(name.pool).or_default().pages.push(page);
        }
        let page = more.page_mut(name)?;
        (page.claims.len() < CLAIMS_A_PERIOD_MAX || page.sum_one()).then_some(())?;
        page.claims.push(claim);
        let may_go =
            |pool, period| (pool, period) != (name.pool, name.period) && may_go(pool, period);
        // An update has a roster's number besides.
        while more.encode().len() + size_of::<u32>() > bytes_max {
            more.shrink(may_go).then_some(())?;
        }
        Some(more)
    }

    fn shrink(&mut self, may_go: impl Fn(u16, Period) -> bool) -> bool {
        let mut books = Vec::from_iter(&mut self.0);
        let size = |book: &Book| book.pages.iter().map(|it| it.claims.len() + 1).sum::<usize>();
        books.sort_by_key(|(_, book)| std::cmp::Reverse(size(book)));
        books.iter_mut().flat_map(|(_, book)| &mut book.pages).any(Page::sum_one)
            || books.into_iter().any(|(pool, book)| book.drop_one(|period| may_go(*pool, period)))
    }

    /// Drops the oldest periods of the pool that `may_go`, until only `most` of them are left.
    pub fn trim(&mut self, pool: u16, most: usize, may_go: impl Fn(Period) -> bool) {
        let Some(book) = self.0.get_mut(&pool) else { return };
        for _ in most..book.pages.iter().filter(|page| may_go(page.period)).count() {
            book.drop_one(&may_go);
        }
    }

    /// Takes back a claim that was never granted.
    pub fn withdraw(&mut self, name: Name) {
        let Some(page) = self.page_mut(name) else { return };
        page.claims.retain(|claim| claim.tag != name.tag);
        if page.summed == 0 && page.claims.is_empty() {
            self.0.entry(name.pool).or_default().pages.retain(|page| page.period != name.period);
        }
    }
}

/// A liar's amounts can be any.
pub(crate) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(0, Amount::saturating_add)
}
