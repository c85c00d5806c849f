//! What one site says that it may have been granted. The encoding is part of the disk format.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::{Digest, hash_of};
use stillframe_kernel::lattice::Round;

use crate::dropped::{Dropped, SPANS_MAX};
use crate::{Amount, Period};

/// The most claims that a site lists one by one in one period of a pool.
pub const CLAIMS_A_PERIOD_MAX: usize = 512;

/// No pool has a number with this bit. A book under such a number is the [`Book::note`] of another.
const NOTE: u16 = 1 << 15;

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
    fn is_empty(&self) -> bool {
        self.summed == 0 && self.claims.is_empty()
    }
}

/// All of a site's claims on one pool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Book {
    /// In the order in which they were first claimed.
    pub pages: Vec<Page>,
    pub dropped: Dropped,
    /// So many pages at the front have only an earlier key's claims.
    #[serde(skip)]
    pub of_earlier_key: usize,
}

impl Book {
    /// C4: the site counts at its full rating in that period from now on.
    pub fn drop_period(&mut self, period: Period) {
        self.remove(period);
        let listed = Vec::from_iter(self.pages.iter().map(|page| page.period));
        self.dropped.add(period, &listed);
    }

    pub fn remove(&mut self, period: Period) -> Option<Page> {
        let at = self.pages.iter().position(|page| page.period == period)?;
        self.of_earlier_key -= usize::from(at < self.of_earlier_key);
        Some(self.pages.remove(at))
    }

    /// Says that the first `count` pages are an earlier key's, in a form that every release reads as
    /// a book and counts for nothing. Its hash makes it void if one that does not know it adds a claim
    /// to those pages.
    fn note(&self, count: usize) -> Option<Self> {
        let hash = Digest::plain(&encode(self.pages.get(..count)?)).0;
        let summed = Amount::from_le_bytes(std::array::from_fn(|at| hash[at]));
        let page = Page { period: count as Period, summed, claims: Vec::new() };
        Some(Self { pages: vec![page], ..Self::default() })
    }

    fn read_note(&mut self, note: Self) {
        let count = note.pages.first().map_or(0, |page| page.period as usize);
        if self.note(count) == Some(note) {
            self.of_earlier_key = count;
        }
    }
}

/// By the pool's number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Claims(pub BTreeMap<u16, Book>);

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
        let (mut claims, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        (rest.is_empty() && claims.0.values().all(is_bounded)).then_some(())?;
        for (number, note) in claims.0.split_off(&NOTE) {
            claims.0.entry(number - NOTE).and_modify(|book| book.read_note(note));
        }
        Some(claims)
    }

    /// C5: what is believed of a key that has been replaced or retired. A doubt covers all that it
    /// was granted, so what a thief may have written need not stop its site for good. The periods
    /// that it lists still count, in case the operator names too early a one as free of that doubt.
    pub fn decode_of_earlier_key(bytes: &[u8]) -> Self {
        let mut claims = Self::decode(bytes).unwrap_or_default();
        claims.0.values_mut().for_each(|book| book.dropped = Dropped::default());
        claims = claims.inherited();
        for book in claims.0.values_mut() {
            // Only a period's first page counts.
            let mut periods = BTreeSet::new();
            book.pages.retain(|page| periods.insert(page.period));
            book.of_earlier_key = book.pages.len();
            let listed = book.pages.iter_mut().flat_map(|page| &mut page.claims);
            listed.for_each(|claim| claim.is_repeatable = false);
        }
        claims
    }

    /// C3: what a process takes over from an earlier one, whose calls have ended with it. Even a
    /// grant is unsure, since that one may have given it back in a write that is yet to land.
    pub fn inherited(mut self) -> Self {
        for book in self.0.values_mut() {
            for page in &mut book.pages {
                page.claims.retain(Claim::counts);
                let held = page.claims.iter_mut().filter(|claim| claim.stage != Stage::GivenBack);
                held.for_each(|claim| claim.stage = Stage::Unsure);
            }
            let earlier = book.pages.iter().take(book.of_earlier_key);
            book.of_earlier_key = earlier.filter(|page| !page.is_empty()).count();
            book.pages.retain(|page| !page.is_empty());
        }
        self.0.retain(|_, book| *book != Book::default());
        self
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut noted = Cow::Borrowed(self);
        for (pool, book) in self.0.iter().filter(|(_, book)| book.of_earlier_key > 0) {
            noted.to_mut().0.extend(book.note(book.of_earlier_key).map(|it| (pool | NOTE, it)));
        }
        encode(&*noted)
    }

    pub fn digest(&self) -> Digest {
        Digest::plain(&self.encode())
    }

    pub fn page(&self, pool: u16, period: Period) -> Option<&Page> {
        self.0.get(&pool)?.pages.iter().find(|page| page.period == period)
    }

    pub fn page_mut(&mut self, name: Name) -> Option<&mut Page> {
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

    /// The claim's page, which is made if need be, and is no longer an earlier key's alone.
    pub fn own_page(&mut self, name: Name) -> &mut Page {
        let book = self.0.entry(name.pool).or_default();
        let found = book.pages.iter().position(|page| page.period == name.period);
        let at = found.filter(|at| *at >= book.of_earlier_key).unwrap_or_else(|| {
            let page = book.remove(name.period);
            book.pages.push(page.unwrap_or(Page { period: name.period, ..Page::default() }));
            book.pages.len() - 1
        });
        &mut book.pages[at]
    }

    /// Takes back a claim that was never granted.
    pub fn withdraw(&mut self, name: Name) {
        let Some(page) = self.page_mut(name) else { return };
        page.claims.retain(|claim| claim.tag != name.tag);
        if page.is_empty() {
            self.0.entry(name.pool).or_default().remove(name.period);
            self.0.retain(|_, book| *book != Book::default());
        }
    }
}

fn encode(part: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_allocvec(part).expect("writing to memory cannot fail")
}

/// A liar's amounts can be any.
pub(crate) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(0, Amount::saturating_add)
}
