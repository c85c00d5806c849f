//! The members, their rosters, and all that the adversary can put together.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;
use stillframe_kernel::crypto::{Digest, MultiSignature, SecretKeys, Statement};
use stillframe_kernel::lattice::{
    Ballot, Body, Certificate, Cut, Entry, Published, Round, Seal, Seq, View, Warrant, slot_of,
};
use stillframe_kernel::roster::{Edit, Member, number_at};
use stillframe_kernel::{
    Contents, Filled, HandOver, Held, Kernel, Listed, NodeId, Nonce, Quorate, Roster, Sealed,
    Storage, Subject, Time,
};

pub const OWNER: NodeId = 0;
/// Roster 1 gives this slot to a new site.
pub const REPLACED: NodeId = 2;
pub const LIAR: NodeId = 3;
/// Every value is one byte, and so are all claims. The owner's updates count up from 1, and it never signs this one.
pub const FORGED: u8 = 0;

/// Time stands still in every search but that of `dates`.
pub const NOW: Time = Time::ZERO;

static ROSTERS: LazyLock<[Arc<Roster>; 2]> = LazyLock::new(|| {
    let first = Roster::stand_in(4, 1).0;
    let old = first.listing().members[REPLACED as usize].clone();
    let new = Member { keys: keys(REPLACED, 1).public(), ..old };
    let next = changed(&first, vec![Edit::Replace(REPLACED, new)]);
    [first.into(), next]
});

static KEYS: LazyLock<Vec<SecretKeys>> = LazyLock::new(|| {
    let founders = (0..4).map(|slot| SecretKeys::stand_in(slot, 0));
    founders.chain([SecretKeys::stand_in(REPLACED, 1)]).collect()
});

static LIARS: LazyLock<[Kernel; 2]> = LazyLock::new(|| [0, 1].map(|it| start(it, LIAR, vec![], 0)));

/// All that any search signs, by digest.
static BODIES: LazyLock<BTreeMap<Digest, Bytes>> = LazyLock::new(|| {
    let values = || [None].into_iter().chain((1..8).map(Some));
    let claimed = (1..8).flat_map(|claims| values().map(move |value| body(value, claims)));
    let bare = (0..=u8::MAX).map(|value| Bytes::from(vec![value]));
    bare.chain(claimed).map(|it| (Digest::of(&it), it)).collect()
});

pub fn body(value: Option<u8>, claims: u8) -> Bytes {
    let value = value.as_ref().map(std::slice::from_ref);
    Body { value, claims: &[claims], is_of_earlier_key: false }.encode()
}

/// The numbers of the updates that gave a body its value and its claims, or 0.
pub fn parts(digest: Digest) -> [u8; 2] {
    let body = BODIES.get(&digest).map(|it| Body::of(it)).unwrap_or_default();
    [body.value.unwrap_or_default(), body.claims].map(|it| it.first().copied().unwrap_or(0))
}

pub fn roster(number: u32) -> &'static Arc<Roster> {
    &ROSTERS[number as usize]
}

/// What the operator's `edits` make of `roster`.
pub fn changed(roster: &Roster, edits: Vec<Edit>) -> Arc<Roster> {
    let change = roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]));
    roster.follow(&[change]).unwrap().into()
}

/// Three successors of roster 0 that have its keys, in the order in which their bids rank.
pub fn rivals() -> [Arc<Roster>; 3] {
    let operator = |seed| Edit::Operator(SecretKeys::from_seed(&[seed; 32]).public().signing);
    let mut rivals = [1, 2, 3].map(|seed| changed(roster(0), vec![operator(seed)]));
    rivals.sort_by_key(|it| it.digest());
    rivals
}

pub fn roster_at(round: Round) -> &'static Arc<Roster> {
    roster(number_at(round))
}

pub fn keys(slot: NodeId, number: u32) -> &'static SecretKeys {
    &KEYS[if (slot, number) == (REPLACED, 1) { 4 } else { slot as usize }]
}

/// It only codes values and forges tags.
pub fn liar(number: u32) -> &'static Kernel {
    &LIARS[number as usize]
}

/// It writes a checkpoint only when a rule, or the caller, asks for one.
pub fn start(number: u32, slot: NodeId, records: Vec<Vec<u8>>, life: u8) -> Kernel {
    let storage = Storage { records, checkpoint_after_bytes: 1 << 40 };
    let keys = keys(slot, number).clone();
    Kernel::new(roster(number).clone(), slot, keys, storage, Nonce([life; 12]))
}

/// A founder's kernel, as a node with that folder starts it.
pub fn open(folder: &Listed, slot: NodeId, records: Vec<Vec<u8>>) -> Kernel {
    let storage = Storage { records, checkpoint_after_bytes: 1 << 40 };
    Kernel::open(folder, slot, keys(slot, 0).clone(), storage, Nonce::default())
}

/// It is the same every time.
pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::from_seed([0; 32])
}

pub fn entry(slot: NodeId, seq: Seq, value: u8) -> Entry {
    Entry { slot, seq, digest: Digest::of(&[value]) }
}

/// With its owner's signature, unless it is [`FORGED`].
pub fn held(entry: &Entry) -> Arc<Held> {
    let Some(bytes) = BODIES.get(&entry.digest) else {
        return Held::void(entry.slot, entry.seq);
    };
    let (number, bytes) = (number_at(entry.seq).min(1), bytes.clone());
    let signer = keys(if bytes[..] == [FORGED] { LIAR } else { slot_of(entry.slot) }, number);
    Held::new(Published::sign(roster(number), signer, entry.slot, entry.seq, bytes)).unwrap()
}

pub fn filled(entries: &[Entry]) -> Arc<Filled> {
    Arc::new(Filled::new(entries.iter().map(held).collect()).unwrap())
}

/// The same batch, without the owner's signature.
pub fn unsigned(filled: &Filled) -> Filled {
    let blank = |held: &Arc<Held>| match held.entry().slot {
        OWNER => Held::new(Published { signature: [0; 64], ..held.published() }).unwrap(),
        _ => held.clone(),
    };
    Filled::new(filled.items().iter().map(blank).collect()).unwrap()
}

pub fn contents(view: &View) -> Arc<Contents> {
    Contents::gather(view.clone(), |entry| Some(held(entry))).unwrap()
}

pub fn cut(round: Round, filled: &Filled, is_coded: bool) -> Cut {
    let root = is_coded.then(|| liar(number_at(round)).code(filled).unwrap());
    Cut { round, batch: filled.batch().id(), root, renewed: false }
}

pub fn sum(roster: &Roster, topic: Digest, signers: &[NodeId]) -> MultiSignature {
    let share = |slot: &NodeId| keys(*slot, roster.number()).share(*slot, topic);
    roster.add_up(Vec::from_iter(signers.iter().map(share)).iter())
}

/// Signed by all but `absent`.
pub fn certificate(ballot: Ballot, absent: NodeId) -> Certificate {
    let (roster, signers) = (roster_at(ballot.round), (0..4).filter(|slot| *slot != absent));
    let topic = Statement::Vote(&ballot).topic(roster);
    Certificate { ballot, votes: sum(roster, topic, &Vec::from_iter(signers)) }
}

pub fn seal(cut: Cut, signers: &[NodeId]) -> Seal {
    let roster = roster_at(cut.round);
    let vouchers = sum(roster, Subject::Cut(cut).topic(roster), signers);
    Seal { warrant: Warrant::Cut(cut), vouchers }
}

/// `None` if the kernel finds it invalid.
pub fn sealed(cut: Cut, filled: &Arc<Filled>, signers: &[NodeId]) -> Option<Sealed> {
    let roster = roster_at(cut.round);
    Quorate::check(roster, &seal(cut, signers))?.fill(roster, filled.clone())
}

/// `None` unless it leads to roster 1.
pub fn hand_over(ballot: Ballot, view: &View) -> Option<HandOver> {
    HandOver::check(roster(1), certificate(ballot, OWNER), contents(view))
}

/// The same, as it travels in roster 1.
pub fn sealed_hand_over(ballot: Ballot, view: &View) -> Option<Sealed> {
    let filled = Arc::new(Filled::new(contents(view).items().collect())?);
    let warrant = Warrant::HandOver { ballot, batch: filled.batch().id() };
    let seal = Seal { warrant, vouchers: certificate(ballot, OWNER).votes };
    Quorate::check(roster(1), &seal)?.fill(roster(1), filled)
}

/// The order that the promises speak of. It does not use the kernel's join.
pub fn covers(high: &View, low: &View) -> bool {
    low.cells().all(|(cell, low)| high.version(cell).seq > low.seq || high.version(cell) == low)
}
