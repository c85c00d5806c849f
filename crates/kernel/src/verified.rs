//! Values that only a check can construct. Any thread may make them. Each names the roster that it
//! was checked under, and counts under no other.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rand_chacha::rand_core::CryptoRng;

use crate::crypto::{Digest, Signature, Statement};
use crate::lattice::{
    Ballot, Batch, Certificate, Entry, Published, Seal, Seq, SignedEntry, Values, View, Warrant,
    is_take_cell,
};
use crate::members::Members;
use crate::{Contents, NodeId, Roster, Shard, VALUE_BYTES_MAX};

/// An entry with the value that has its digest. Its signature is checked on demand, and once.
#[derive(Debug)]
pub struct Held {
    signed: SignedEntry,
    value: Bytes,
    /// The digest of the roster under which the signature was found good, or `None` if it was not.
    signed_under: OnceLock<Option<Digest>>,
}

impl Held {
    /// Hashes the value. `None` if it is too long.
    pub fn new(published: Published) -> Option<Arc<Self>> {
        let fits = crate::lattice::Body::fits(&published.value, VALUE_BYTES_MAX);
        fits.then(|| Self::unchecked(published.signed_entry(), published.value))
    }

    /// The entries of these cells, seqs and values, which have come with no signatures. One with no value is void.
    /// `None` if any is too long.
    pub fn of_cells(cells: Vec<(NodeId, Seq, Option<Bytes>)>) -> Option<Vec<Arc<Self>>> {
        let values = Vec::from_iter(cells.iter().flat_map(|(.., value)| value.as_deref()));
        values.iter().all(|it| crate::lattice::Body::fits(it, VALUE_BYTES_MAX)).then_some(())?;
        let (pairs, last) = values.as_chunks();
        let digests = pairs.iter().flat_map(|pair| Digest::of_both(*pair));
        let mut digests =
            Vec::from_iter(digests.chain(last.iter().map(|it| Digest::of(it)))).into_iter();
        let held = |(slot, seq, value)| match value {
            Some(value) => {
                Some(Self::unsigned(Entry { slot, seq, digest: digests.next()? }, value))
            }
            None => Some(Self::void(slot, seq)),
        };
        cells.into_iter().map(held).collect()
    }

    pub fn void(slot: NodeId, seq: Seq) -> Arc<Self> {
        Self::unsigned(Entry { slot, seq, digest: Digest::VOID }, Bytes::new())
    }

    /// `value` must have the entry's digest.
    pub(crate) fn unsigned(entry: Entry, value: Bytes) -> Arc<Self> {
        Self::with(SignedEntry { entry, signature: [0; 64] }, value, None.into())
    }

    /// The entries of a view with these values, without their signatures.
    pub(crate) fn all_of(view: &View, values: &Values) -> impl Iterator<Item = Arc<Self>> {
        view.entries().map(|entry| Self::unsigned(entry, values.get(entry.slot).clone()))
    }

    /// `value` must have the entry's digest.
    pub(crate) fn unchecked(signed: SignedEntry, value: Bytes) -> Arc<Self> {
        Self::with(signed, value, OnceLock::new())
    }

    /// An entry that the kernel has just signed.
    pub(crate) fn own(roster: &Roster, signed: SignedEntry, value: Bytes) -> Arc<Self> {
        Self::with(signed, value, Some(roster.digest()).into())
    }

    fn with(signed: SignedEntry, value: Bytes, verdict: OnceLock<Option<Digest>>) -> Arc<Self> {
        Arc::new(Self { signed, value, signed_under: verdict })
    }

    /// What another node of a simulator would make of the same bytes, with the work that it would do.
    #[cfg(feature = "stand-in")]
    pub fn afresh(&self) -> Arc<Self> {
        crate::crypto::Work::count(|work| work.hashed_bytes += self.value.len() as u64);
        Self::unchecked(self.signed, self.value.clone())
    }

    pub fn entry(&self) -> &Entry {
        &self.signed.entry
    }

    pub fn signed(&self) -> &SignedEntry {
        &self.signed
    }

    pub fn value(&self) -> &Bytes {
        &self.value
    }

    pub fn published(&self) -> Published {
        let SignedEntry { entry: Entry { slot, seq, .. }, signature } = self.signed;
        Published { slot, seq, signature, value: self.value.clone() }
    }

    /// [`Roster::allows`].
    pub fn is_allowed(&self, roster: &Roster) -> bool {
        roster.allows(self.entry().slot, self.entry().seq, &self.value)
    }

    pub fn is_signed(&self, roster: &Roster) -> bool {
        let check = || self.signed.is_valid(roster).then(|| roster.digest());
        *self.signed_under.get_or_init(check) == Some(roster.digest())
    }

    /// What [`Held::is_signed`] has found, if it has been asked.
    pub fn verdict(&self) -> Option<bool> {
        self.signed_under.get().map(Option::is_some)
    }

    /// Gives each of `all` its verdict, more cheaply than one by one.
    pub fn check_all<'a>(
        roster: &Roster,
        all: impl IntoIterator<Item = &'a Arc<Self>>,
        rng: &mut impl CryptoRng,
    ) {
        let unchecked: Vec<_> = all.into_iter().filter(|held| held.verdict().is_none()).collect();
        // One forgery then costs only its own group the slow way.
        for group in unchecked.chunks(64) {
            let item = |held: &&Arc<Self>| {
                let SignedEntry { entry, signature } = &held.signed;
                (entry.slot, Statement::Entry(entry).topic(roster), *signature)
            };
            let are_signed = roster.are_signed(
                roster.owners(),
                &Vec::from_iter(group.iter().map(item)),
                &mut *rng,
            );
            for held in group {
                let check =
                    || (are_signed || held.signed.is_valid(roster)).then(|| roster.digest());
                held.signed_under.get_or_init(check);
            }
        }
    }
}

/// A batch with its values. Only that of a seal that never lapses may lack some (R14).
#[derive(Debug)]
pub struct Filled {
    batch: Arc<Batch>,
    items: Vec<Arc<Held>>,
    /// The shard of the first member, and roster, to code the values, so that it does that once.
    pub(crate) shard: OnceLock<((Digest, NodeId), Shard)>,
}

impl Filled {
    /// `None` unless the slots rise strictly.
    pub fn new(items: Vec<Arc<Held>>) -> Option<Self> {
        let batch = Arc::new(Batch::new(items.iter().map(|held| *held.entry()).collect())?);
        Some(Self { batch, items, shard: OnceLock::new() })
    }

    /// `None` unless `items` are some of the batch's entries, in order.
    pub fn part_of(batch: Arc<Batch>, items: Vec<Arc<Held>>) -> Option<Self> {
        let fits = items.is_sorted_by(|a, b| a.entry().slot < b.entry().slot)
            && items.iter().all(|held| batch.entry(held.entry().slot) == Some(held.entry()));
        fits.then(|| Self { batch, items, shard: OnceLock::new() })
    }

    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub fn items(&self) -> &[Arc<Held>] {
        &self.items
    }

    /// Each item that [a view takes in](Batch::joining), after its entry. The batch's copies lie side by side, so they cost no cache miss each.
    pub fn entries(&self) -> impl Iterator<Item = (&Entry, &Arc<Held>)> {
        let listed = if self.is_whole() { self.batch.entries() } else { &[] };
        let items = self.items.iter().enumerate();
        let all = items.map(|(at, held)| (listed.get(at).unwrap_or(held.entry()), held));
        all.take_while(|(entry, _)| !is_take_cell(entry.slot))
    }

    pub fn item(&self, slot: NodeId) -> Option<&Arc<Held>> {
        let at = match self.is_whole() {
            true => self.batch.entries().binary_search_by_key(&slot, |entry| entry.slot),
            false => self.items.binary_search_by_key(&slot, |held| held.entry().slot),
        };
        Some(&self.items[at.ok()?])
    }

    pub fn is_whole(&self) -> bool {
        self.items.len() == self.batch.entries().len()
    }

    pub fn value_bytes(&self) -> usize {
        self.items.iter().map(|held| held.value.len()).sum()
    }

    pub fn raises(&self, view: &View) -> bool {
        self.batch.joining().iter().any(|entry| view.is_raised_by(entry))
    }
}

/// A seal whose quorum has been checked.
#[derive(Clone, Debug)]
pub struct Quorate {
    seal: Seal,
    roster: Digest,
}

impl Quorate {
    /// It takes a pairing.
    pub fn check(roster: &Roster, seal: &Seal) -> Option<Self> {
        let is_signed = |statement: Statement| {
            roster.is_multi_signed(statement.topic(roster), &seal.vouchers, roster.quorum())
        };
        let is_valid = match seal.warrant {
            Warrant::Cut(cut) => is_signed(Statement::Vouch(&cut)),
            Warrant::Format2 { batch, coding } => is_signed(Statement::Format2Vouch(batch, coding)),
            Warrant::HandOver { ballot, .. } => {
                Certificate { ballot, votes: seal.vouchers.clone() }.is_hand_over_to(roster)
            }
        };
        is_valid.then(|| Self { seal: seal.clone(), roster: roster.digest() })
    }

    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// Whether `batch` is what the quorum signed.
    pub fn is_for(&self, roster: &Roster, batch: &Batch) -> bool {
        let is_its_view = |ballot: Ballot| {
            let mut view = View::empty(roster.previous().map_or(0, Roster::slots));
            let mut entries = batch.entries().iter();
            entries.all(|entry| entry.slot == entry.cell() && view.join(entry))
                && ballot.is_for(&view)
        };
        batch.id() == self.seal.warrant.batch()
            && match self.seal.warrant {
                Warrant::HandOver { ballot, .. } => is_its_view(ballot),
                Warrant::Cut(_) | Warrant::Format2 { .. } => true,
            }
    }

    /// R4: whether the slot's entry needs its owner's signature, since the owner did not vouch. The vouchers
    /// have checked a light site's (G6).
    pub fn needs_signature(&self, roster: &Roster, slot: NodeId) -> bool {
        self.seal.warrant.cut().is_some_and(|cut| !cut.renewed)
            && !self.seal.vouchers.signers.contains(slot)
            && !roster.is_light(slot)
    }

    /// R4. `None` if `filled` is not its batch, or lacks a value or a signature that it needs.
    pub fn fill(&self, roster: &Roster, filled: Arc<Filled>) -> Option<Sealed> {
        let needed = || filled.entries().filter(|(it, _)| self.needs_signature(roster, it.slot));
        let is_valid = self.roster == roster.digest()
            && self.is_for(roster, &filled.batch)
            && (filled.is_whole() || self.seal.warrant.cut().is_none())
            && needed().all(|(_, held)| held.is_signed(roster));
        let signed = needed().map(|(entry, _)| entry.slot).collect();
        is_valid.then(|| Sealed::trusted(self.roster, self.seal.clone(), filled, signed))
    }
}

/// A valid seal with its values.
#[derive(Clone, Debug)]
pub struct Sealed {
    id: Digest,
    seal: Seal,
    filled: Arc<Filled>,
    roster: Digest,
    /// The slots whose owners' signatures it rests on.
    signed: Members,
}

impl Sealed {
    pub(crate) fn trusted(
        roster: Digest,
        seal: Seal,
        filled: Arc<Filled>,
        signed: Members,
    ) -> Self {
        Self { id: seal.warrant.id(), seal, filled, roster, signed }
    }

    pub(crate) fn is_under(&self, roster: &Roster) -> bool {
        self.roster == roster.digest()
    }

    /// [`Warrant::id`].
    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    pub fn warrant(&self) -> &Warrant {
        &self.seal.warrant
    }

    pub fn filled(&self) -> &Arc<Filled> {
        &self.filled
    }

    /// The owners' signatures that its validity rests on.
    pub(crate) fn signatures(&self) -> Vec<(NodeId, Signature)> {
        let needed = self.filled.entries().filter(|(it, _)| self.signed.contains(it.slot));
        needed.map(|(entry, held)| (entry.slot, held.signed.signature)).collect()
    }
}

/// A valid certificate, from [`Kernel::check_certificate`](crate::Kernel::check_certificate).
#[derive(Clone, Debug)]
pub struct Certified {
    pub(crate) certificate: Certificate,
    pub(crate) roster: Digest,
    /// When the member first had a certificate of this ballot (R17).
    pub(crate) seen_at: crate::Time,
}

impl std::ops::Deref for Certified {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.certificate
    }
}

/// What shows that a later roster is in force (H3).
#[derive(Clone, Debug)]
pub enum Entrance {
    HandOver(HandOver),
    /// One that a quorum of that roster has made.
    Certificate(Certificate),
}

/// A valid hand-over with its values (H2).
#[derive(Clone, Debug)]
pub struct HandOver {
    certificate: Certificate,
    contents: Arc<Contents>,
}

impl HandOver {
    /// `roster` is the one that it leads to. It takes a pairing.
    pub fn check(
        roster: &Roster,
        certificate: Certificate,
        contents: Arc<Contents>,
    ) -> Option<Self> {
        (contents.is_view_of(&certificate.ballot) && certificate.is_hand_over_to(roster))
            .then_some(Self { certificate, contents })
    }

    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    pub fn contents(&self) -> &Arc<Contents> {
        &self.contents
    }

    /// H3: in the roster that it leads to, it is a seal on the entries of its view.
    pub(crate) fn sealed(&self, roster: &Roster) -> Sealed {
        assert_eq!(self.certificate.ballot.successor, Some(roster.digest()), "it leads elsewhere");
        let filled = Filled::new(self.contents.items().collect()).expect("a view is in slot order");
        let warrant =
            Warrant::HandOver { ballot: self.certificate.ballot, batch: filled.batch.id() };
        Sealed::trusted(
            roster.digest(),
            Seal { warrant, vouchers: self.certificate.votes.clone() },
            Arc::new(filled),
            Members::default(),
        )
    }
}
