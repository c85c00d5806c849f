//! One version of every slot.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{
    Body, Certificate, Entry, Path, Round, Seq, Weight, annex_of, is_annex, is_take_cell, slot_of,
    take_of,
};
use crate::crypto::{Digest, hash_of};
use crate::members::Members;
use crate::{NodeId, Roster};

/// A slot that was never written has seq 0 and a digest of zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub seq: Seq,
    pub digest: Digest,
}

impl Version {
    /// Its join with `entry`, if that is higher.
    fn raised_by(self, entry @ &Entry { seq, digest, .. }: &Entry) -> Option<Self> {
        let is_signed_seq = || seq.is_multiple_of(2) || entry.is_take();
        if self.seq == seq && self.digest != digest && seq > 0 && is_signed_seq() {
            return Some(Version { seq: seq + 1, digest: Digest::VOID });
        }
        (self.seq < seq).then_some(Version { seq, digest })
    }
}

/// Views are joined cell by cell, by seq. Two values at one seq join to void at the next (R5).
///
/// A **cell** is a slot, its [annex](annex_of) or the cell for its [takes](take_of). The first field
/// has every slot, and the second has the other cells that have been written, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View(pub Vec<Version>, Vec<(NodeId, Version)>);

/// The encoding begins with the number of slots. This bit of it says that annexes follow them.
const HAS_ANNEXES: u32 = 1 << 31;

impl BorshSerialize for View {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(slots, annexes) = self;
        let flag = if annexes.is_empty() { 0 } else { HAS_ANNEXES };
        (slots.len() as u32 | flag).serialize(writer)?;
        slots.iter().try_for_each(|version| version.serialize(writer))?;
        if annexes.is_empty() { Ok(()) } else { annexes.serialize(writer) }
    }
}

/// Refuses what [`View::with_annexes`] does, and a second encoding of any view.
impl BorshDeserialize for View {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let head = u32::deserialize_reader(reader)?;
        let slots = (0..head & !HAS_ANNEXES).map(|_| Version::deserialize_reader(reader));
        let view = Self::of(slots.collect::<Result<_, _>>()?);
        let has_annexes = head & HAS_ANNEXES != 0;
        let annexes = if has_annexes { Vec::deserialize_reader(reader)? } else { Vec::new() };
        let view = view.with_annexes(annexes).filter(|it| it.1.is_empty() != has_annexes);
        view.ok_or_else(|| io::Error::other("no join can make this view"))
    }
}

impl View {
    pub fn empty(slots: usize) -> Self {
        Self::of(vec![Version::default(); slots])
    }

    /// One with no annex.
    pub fn of(slots: Vec<Version>) -> Self {
        Self(slots, Vec::new())
    }

    /// `None` unless the annexes are written, in order, and those of its slots. C1: an unwritten slot
    /// must also have no digest, since one could stand for that slot and an annex together.
    pub fn with_annexes(self, annexes: Vec<(NodeId, Version)>) -> Option<Self> {
        let is_valid = |(cell, version): &(NodeId, Version)| {
            is_annex(*cell) && usize::from(slot_of(*cell)) < self.slots() && version.seq > 0
        };
        let fits = annexes.is_sorted_by(|a, b| a.0 < b.0) && annexes.iter().all(is_valid);
        let hides_annex = self.0.iter().any(|it| it.seq == 0 && *it != Version::default());
        (fits && !hides_annex).then_some(Self(self.0, annexes))
    }

    pub fn slots(&self) -> usize {
        self.0.len()
    }

    pub fn annexes(&self) -> &[(NodeId, Version)] {
        &self.1
    }

    pub fn hash(&self) -> Digest {
        hash_of("view", &*self.leaves())
    }

    /// What is hashed of each slot. Its digest takes in its other cells, so one path proves them all, or
    /// that there are none.
    pub(super) fn leaves(&self) -> Cow<'_, [Version]> {
        let mut leaves = Cow::from(&self.0);
        for (cell, annex) in &self.1 {
            let leaf = &mut leaves.to_mut()[usize::from(slot_of(*cell))];
            leaf.digest = Body::digest_of_cells([*leaf, *annex], is_take_cell(*cell));
        }
        leaves
    }

    /// The sum of the seqs. Of two comparable views, the one that covers the other weighs more.
    pub fn weight(&self) -> Weight {
        self.cells().map(|(_, version)| Weight::from(version.seq)).sum()
    }

    /// Every slot, and then the annexes that have been written. A view's values are in this order.
    pub fn cells(&self) -> impl Iterator<Item = (NodeId, Version)> + '_ {
        (0..).zip(self.0.iter().copied()).chain(self.1.iter().copied())
    }

    /// The cell's place among [`View::cells`].
    pub fn index(&self, cell: NodeId) -> Option<usize> {
        match is_annex(cell) {
            true => self.find_annex(cell).ok().map(|at| self.slots() + at),
            false => Some(usize::from(cell)).filter(|at| *at < self.slots()),
        }
    }

    fn find_annex(&self, cell: NodeId) -> Result<usize, usize> {
        self.1.binary_search_by_key(&cell, |it| it.0)
    }

    pub fn version(&self, cell: NodeId) -> Version {
        match is_annex(cell) {
            true => self.find_annex(cell).map_or_else(|_| Version::default(), |at| self.1[at].1),
            false => self.0.get(usize::from(cell)).copied().unwrap_or_default(),
        }
    }

    /// The newer of the slot and its annex. It has the site's claims, or points to them (C1).
    pub fn newest_cell(&self, slot: NodeId) -> NodeId {
        let annex = annex_of(slot);
        let is_newer = !self.1.is_empty() && self.version(annex).seq > self.version(slot).seq;
        if is_newer { annex } else { slot }
    }

    /// That of the slot's newest entry in any cell. Clients get that of its value, from [`View::version`].
    pub fn seq(&self, slot: NodeId) -> Seq {
        // An observer has no slot, and its number may be that of an annex.
        let cells = || [self.newest_cell(slot), take_of(slot)].map(|it| self.version(it).seq);
        if is_annex(slot) { 0 } else { cells().into_iter().fold(0, Seq::max) }
    }

    /// The cells that have been written, each under its own number.
    pub fn entries(&self) -> impl Iterator<Item = Entry> + '_ {
        let entry = |(slot, Version { seq, digest })| Entry { slot, seq, digest };
        self.cells().map(entry).filter(|entry| entry.seq > 0)
    }

    /// Looks up a value for each cell, or lists the entries for which there is none. Every digest needs
    /// one, whatever its seq, so no view that hides an annex has all its values.
    pub fn values(&self, find: impl Fn(&Entry) -> Option<Bytes>) -> Result<Vec<Bytes>, Vec<Entry>> {
        let mut missing = Vec::new();
        let value = |(slot, version @ Version { seq, digest })| {
            let has_value = digest != Digest::VOID && version != Version::default();
            let entry = has_value.then_some(Entry { slot, seq, digest })?;
            let value = find(&entry);
            missing.extend(value.is_none().then_some(entry));
            value
        };
        let values = self.cells().map(value).map(Option::unwrap_or_default).collect();
        if missing.is_empty() { Ok(values) } else { Err(missing) }
    }

    /// The value of `entry`, if this view holds it and `values` are the view's.
    pub fn value<'a>(&self, values: &'a [Bytes], entry: &Entry) -> Option<&'a Bytes> {
        self.index(entry.cell()).filter(|_| self.holds(entry)).map(|at| &values[at])
    }

    pub fn holds(&self, entry: &Entry) -> bool {
        let (cell, Entry { seq, digest, .. }) = (entry.cell(), *entry);
        self.index(cell).is_some() && self.version(cell) == Version { seq, digest }
    }

    /// Whether it is its own join with `other`.
    pub fn covers(&self, other: &Self) -> bool {
        !other.entries().any(|entry| self.is_raised_by(&entry))
    }

    /// Whether it covers a view that may be of an earlier roster, whose takes have ended with it (R23).
    pub fn carries_on(&self, earlier: &Self) -> bool {
        !earlier.entries().any(|entry| !is_take_cell(entry.slot) && self.is_raised_by(&entry))
    }

    pub fn is_raised_by(&self, entry: &Entry) -> bool {
        self.raised_by(entry).is_some()
    }

    fn raised_by(&self, entry: &Entry) -> Option<Version> {
        self.0.get(usize::from(slot_of(entry.slot)))?;
        self.version(entry.cell()).raised_by(entry)
    }

    /// Makes the cell unwritten.
    pub(crate) fn clear(&mut self, cell: NodeId) {
        match is_annex(cell) {
            true => self.find_annex(cell).into_iter().for_each(|at| _ = self.1.remove(at)),
            false => self
                .0
                .get_mut(usize::from(cell))
                .into_iter()
                .for_each(|it| *it = Version::default()),
        }
    }

    /// Joins one entry in, and says whether that changed the view.
    pub fn join(&mut self, entry: &Entry) -> bool {
        let (cell, Some(version)) = (entry.cell(), self.raised_by(entry)) else { return false };
        match is_annex(cell).then(|| self.find_annex(cell)) {
            None => self.0[usize::from(cell)] = version,
            Some(Ok(at)) => self.1[at].1 = version,
            Some(Err(at)) => self.1.insert(at, (cell, version)),
        }
        true
    }
}

/// A certified view with all its values: what a scan returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub certificate: Certificate,
    pub view: View,
    /// One [`Body`] for each of [`View::cells`]. It is empty for one that is void or was never written.
    pub values: Vec<Bytes>,
    /// Set if it has only some of the slots. The others then look unwritten, and must not be shown.
    pub part: Option<Arc<Part>>,
}

/// Some slots of a view, and what proves them under the view's hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub slots: Members,
    pub path: Path,
}

impl Snapshot {
    /// The empty view of round 0.
    pub fn genesis(roster: &Roster) -> Self {
        Self {
            certificate: Certificate::genesis(roster),
            view: View::empty(roster.slots()),
            values: vec![Bytes::new(); roster.slots()],
            part: None,
        }
    }

    /// Whether it has the chosen slots, or every slot if there is no choice.
    pub fn has(&self, chosen: Option<&Members>) -> bool {
        self.part.as_ref().is_none_or(|part| chosen.is_some_and(|it| it.is_subset(&part.slots)))
    }

    pub fn round(&self) -> Round {
        self.certificate.ballot.round
    }

    pub fn height(&self) -> super::Height {
        self.certificate.height()
    }

    /// Whether only a poll has confirmed it (R18). Its certificate then has no votes, and proves nothing.
    pub fn is_confirmed_only(&self) -> bool {
        self.certificate.votes.signers.is_empty()
            && self.round() > crate::roster::first_round_at(self.round())
    }

    /// Whether the cell's owner signed two values for the seq below the cell's (R5).
    pub fn is_void(&self, cell: NodeId) -> bool {
        self.view.version(cell).digest == Digest::VOID
    }

    /// The cell's value and claims together.
    pub fn body(&self, cell: NodeId) -> &Bytes {
        static EMPTY: Bytes = Bytes::new();
        self.view.index(cell).map_or(&EMPTY, |at| &self.values[at])
    }

    /// C1: the cell that has the site's claims.
    pub fn claims_cell(&self, slot: NodeId) -> NodeId {
        let newest = self.view.newest_cell(slot);
        if Body::of(self.body(newest)).points_to_annex() { annex_of(slot) } else { newest }
    }

    /// The seq and the body of the entry that has the site's claims. A void has an odd seq, and no body.
    pub fn claims(&self, slot: NodeId) -> (Seq, &Bytes) {
        let cell = self.claims_cell(slot);
        (self.view.version(cell).seq, self.body(cell))
    }

    /// The slot's value as clients get it, unless it is void or was never given one.
    pub fn value(&self, slot: NodeId) -> Option<&[u8]> {
        let is_written = self.view.version(slot).seq > 0;
        Body::of(self.body(slot)).value.filter(|_| is_written && !self.is_void(slot))
    }

    /// Each slot's newest value or claims, in order, with no body for one that is void or was never written.
    pub fn slots(&self) -> impl Iterator<Item = (NodeId, Seq, Option<&Bytes>)> {
        (0..self.view.slots() as NodeId).map(|slot| {
            let cell = self.view.newest_cell(slot);
            let Version { seq, digest } = self.view.version(cell);
            (slot, seq, (seq > 0 && digest != Digest::VOID).then(|| self.body(cell)))
        })
    }
}
