//! Every site's claims in one certified view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Body, Round, Seq, View, slot_of};
use stillframe_kernel::members::Members;
use stillframe_kernel::roster::number_at;
use stillframe_kernel::roster::pools::Pool;
use stillframe_kernel::{NodeId, Roster, Snapshot};

use crate::claims::{Claims, Encoding};
use crate::holding::holdings;
use crate::{Bid, Holding, Name};

/// The hash of a list's bytes, and whether they are an earlier key's.
pub(crate) type Trace = (Digest, bool);

/// One slot's claims as they were signed, and what they mean.
struct Listing {
    bytes: Vec<u8>,
    is_of_earlier_key: bool,
    /// `None` if they cannot be believed.
    claims: Option<Claims>,
}

static NOTHING: LazyLock<Listing> = LazyLock::new(|| Listing {
    bytes: Vec::new(),
    is_of_earlier_key: false,
    claims: Some(Claims::default()),
});

#[derive(Clone)]
pub struct Seen {
    pub roster: Arc<Roster>,
    pub round: Round,
    /// The slots that were read: all below this, and those in the set.
    read: (NodeId, Members),
    /// Only those that list anything, or are void, since most of a large fleet's never do.
    slots: BTreeMap<NodeId, Arc<Listing>>,
    liars: BTreeSet<NodeId>,
    /// C7: a site that counts at its full rating counts for no more, whatever it lists.
    pub(crate) takes_operators_word: bool,
}

impl Seen {
    /// A view of `round` of which no slot has been read yet. `None` unless `roster` is that round's.
    pub fn new(roster: Arc<Roster>, round: Round) -> Option<Self> {
        (number_at(round) == roster.number()).then(|| Self {
            roster,
            round,
            read: Default::default(),
            slots: BTreeMap::new(),
            liars: BTreeSet::new(),
            takes_operators_word: false,
        })
    }

    /// `earlier` saves decoding the claims that have not changed.
    pub fn of(roster: Arc<Roster>, snapshot: &Snapshot, earlier: Option<&Self>) -> Option<Self> {
        let mut seen = Self::new(roster, snapshot.round())?;
        let (count, unwritten) = (snapshot.view.slots() as NodeId, View::empty(0));
        seen.read = match &snapshot.part {
            None => (count, Members::default()),
            Some(part) => (0, part.slots.iter().filter(|slot| *slot < count).collect()),
        };
        let written = snapshot.view.changes_from(&unwritten).map(|(cell, _)| slot_of(cell));
        for slot in BTreeSet::from_iter(written.filter(|slot| seen.has_read(*slot))) {
            let cell = snapshot.claims_cell(slot);
            let body = (!snapshot.is_void(cell)).then(|| Body::of(snapshot.body(cell)));
            seen.read(slot, snapshot.view.version(cell).seq, body, earlier);
        }
        Some(seen)
    }

    /// About how much memory it takes, beside the claims, which it shares with others.
    pub fn own_bytes(&self) -> usize {
        2 * self.slots.len() * size_of::<(NodeId, Arc<Listing>)>()
    }

    /// Takes in the entry that has one slot's claims. A void one has no body.
    pub fn read(&mut self, slot: NodeId, seq: Seq, body: Option<Body>, earlier: Option<&Self>) {
        if !self.has_read(slot) {
            self.read.1.insert(slot);
        }
        let is_of_earlier_key = self.roster.pools().is_of_earlier_key(slot, seq)
            || body.is_some_and(|body| body.is_of_earlier_key);
        if body.is_none() && !is_of_earlier_key {
            let listing = Listing { bytes: Vec::new(), is_of_earlier_key, claims: None };
            self.slots.insert(slot, Arc::new(listing));
            return;
        }
        let bytes = body.unwrap_or_default().claims;
        if bytes.is_empty() {
            self.slots.remove(&slot);
            return;
        }
        let is_same = |it: &&Arc<Listing>| {
            it.claims.is_some() && it.is_of_earlier_key == is_of_earlier_key && it.bytes == bytes
        };
        let known = earlier.and_then(|it| it.slots.get(&slot)).filter(is_same).cloned();
        let listing = known.unwrap_or_else(|| {
            let claims = match is_of_earlier_key {
                true => Some(Claims::decode_of_earlier_key(slot, bytes)),
                false => Claims::decode(slot, bytes),
            };
            Arc::new(Listing { bytes: bytes.into(), is_of_earlier_key, claims })
        });
        self.slots.insert(slot, listing);
    }

    fn has_read(&self, slot: NodeId) -> bool {
        slot < self.read.0 || self.read.1.contains(slot)
    }

    fn listing(&self, slot: NodeId) -> Option<&Listing> {
        self.has_read(slot).then(|| self.slots.get(&slot).map_or(&*NOTHING, |it| it))
    }

    /// Each slot that lists anything, or is void.
    pub(crate) fn listers(&self) -> impl Iterator<Item = NodeId> {
        self.slots.keys().copied()
    }

    /// The slot's key has been caught lying, so its site counts for at least its full rating.
    pub fn disbelieve(&mut self, slot: NodeId) {
        self.liars.insert(slot);
    }

    /// Whether every tally is the same as on `earlier`, with whose help this was made.
    pub fn has_same_claims(&self, earlier: &Self) -> bool {
        let traces =
            |it: &Self| {
                Vec::from_iter(it.slots.iter().map(|(slot, listing)| {
                    (*slot, listing.claims.as_ref().map(std::ptr::from_ref))
                }))
            };
        (self.roster.number(), &self.liars, &self.read)
            == (earlier.roster.number(), &earlier.liars, &earlier.read)
            && traces(self) == traces(earlier)
    }

    /// Whether it has read all of the pool's sites. Any other counts at its full rating.
    pub fn covers(&self, pool: &Pool) -> bool {
        pool.sites(self.roster.slots()).all(|slot| self.has_read(slot))
    }

    /// Whether the slot has marked that claim as granted.
    pub(crate) fn shows_mark(&self, slot: NodeId, name: Name) -> bool {
        self.claims(slot).and_then(|it| it.bids.get(&name)).is_some_and(|it| !it.is_unproven)
    }

    /// C3: whether a bid of this view was never granted, and never will be by the process that made it, once
    /// another holds the slot. Wire version 8 has no holders, and a restart may have lost the mark.
    pub(crate) fn is_abandoned(&self, bid: &Bid) -> bool {
        let restart = || self.roster.restarted_by(self.roster.number());
        bid.is_marked_first
            && self.roster.has_takes()
            && bid.stage.since().is_some_and(|since| restart() <= Some(number_at(since)))
    }

    /// Whether the slot lists a claim that a process which takes it over would withdraw.
    pub fn has_abandoned_claims(&self, slot: NodeId) -> bool {
        self.claims(slot).is_some_and(|it| it.bids.values().any(|bid| self.is_abandoned(bid)))
    }

    /// What the slot lists, all of it unsure, as for a process that has had no call. `None` if that was not
    /// read, or cannot be believed.
    pub fn holdings(&self, slot: NodeId, now: u64) -> Option<Vec<Holding>> {
        Some(holdings(self, slot, self.claims(slot)?, now))
    }

    /// That bid, as the slot lists it.
    pub fn bid(&self, slot: NodeId, name: Name) -> Option<&Bid> {
        self.listed(slot)?.bids.get(&name)
    }

    /// Whether a release of wire version 8 would take the slot's list for a garbled one.
    pub fn needs_version_9(&self, slot: NodeId) -> bool {
        self.slots.get(&slot).is_some_and(|it| Encoding::of(&it.bytes) == Encoding::Compact)
    }

    /// Whether the slot's list is of wire version 8, and takes over half of its room.
    pub(crate) fn is_crowded_under_version_8(&self, slot: NodeId) -> bool {
        let bytes = self.slots.get(&slot).map_or(0, |it| it.bytes.len());
        !self.needs_version_9(slot) && 2 * bytes > self.roster.claims_bytes(slot)
    }

    /// Whether the slot holds anything that a list of wire version 8 cannot, or more than fits one.
    pub fn outgrows_version_8(&self, slot: NodeId) -> bool {
        let Some(claims) = self.claims(slot).filter(|_| self.needs_version_9(slot)) else {
            return false;
        };
        let mut paged = claims.clone();
        paged.bids.retain(|name, bid| name.place.is_some() || !bid.is_spent());
        !paged.fits(Encoding::Paged, self.roster.claims_bytes(slot))
    }

    /// Tells one list of the slot from another. `None` if [`Seen::claims`] is.
    pub(crate) fn trace(&self, slot: NodeId) -> Option<Trace> {
        let listing = self.claims(slot).and(self.listing(slot))?;
        Some((Digest::plain(&listing.bytes), listing.is_of_earlier_key))
    }

    /// `None` if they were not read, or cannot be believed.
    pub(crate) fn claims(&self, slot: NodeId) -> Option<&Claims> {
        self.listed(slot).filter(|_| !self.liars.contains(&slot))
    }

    /// Each slot that has any [`Seen::claims`], with those.
    pub(crate) fn believed(&self) -> impl Iterator<Item = (NodeId, &Claims)> {
        self.listers().filter_map(|slot| Some((slot, self.claims(slot)?)))
    }

    /// What the slot shows, even if it is a liar's.
    pub(crate) fn listed(&self, slot: NodeId) -> Option<&Claims> {
        self.listing(slot)?.claims.as_ref()
    }
}
