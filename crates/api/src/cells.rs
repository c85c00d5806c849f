//! Certified views as the cells that differ from the view before, which is how an archive gets them.
//!
//! Nothing here knows what a cell means. A reader rebuilds each view, and its certificate says whether
//! that is right.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::OnceLock;

use axum::response::Response;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use stillframe_core::crypto::{Digest, Signature, encode};
use stillframe_core::kernel::budget;
use stillframe_core::lattice::{
    Certificate, Entry, Equivocation, Seq, Values, Version, View, slot_of,
};
use stillframe_core::roster::{
    Edit, Founding, GuestEdit, Listing, OperatorKey, RosterError, SLOTS_MAX, SignedChange,
};
use stillframe_core::{Roster, Snapshot};

use crate::account::Account;
use crate::body::endless;
use crate::clock::since_boot;
use crate::follower::{Follower, Item};
use crate::{Handle, parallel};

/// Archives store this encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cell {
    pub number: u32,
    /// 0 if it is unwritten again, as it can be after a disaster.
    pub seq: Seq,
    /// `None` if it is void.
    pub body: Option<Bytes>,
}

impl Cell {
    /// The slot that it belongs to.
    pub fn slot(&self) -> u32 {
        slot_of(self.number)
    }
}

/// The cells that turn `old` into `new`, in order.
pub fn changes(old: Option<&View>, new: &Snapshot) -> Vec<Cell> {
    let cell = |(number, Version { seq, digest })| Cell {
        number,
        seq,
        body: (digest != Digest::VOID).then(|| new.body(number).clone()),
    };
    new.view.changes_from(old.unwrap_or(&View::empty(0))).map(cell).collect()
}

/// A cell, and its body's digest once a view has needed that.
struct Hashed(Cell, OnceLock<Digest>);

impl Hashed {
    fn digest(&self) -> Digest {
        *self.1.get_or_init(|| self.0.body.as_deref().map_or(Digest::VOID, Digest::of))
    }
}

/// The written cells of one view.
#[derive(Default)]
pub struct Cells {
    cells: BTreeMap<u32, Hashed>,
    /// The one slot that its views show.
    only: Option<u32>,
    /// The last view that was asked for, so that the next costs only the cells that have `changed`.
    built: Option<(View, Values)>,
    changed: BTreeSet<u32>,
}

impl Cells {
    /// With `only`, the other slots look unwritten in its views, so their bodies are never hashed.
    pub fn showing(only: Option<u32>) -> Self {
        Self { only, ..Self::default() }
    }

    pub fn get(&self, number: u32) -> Option<&Cell> {
        self.cells.get(&number).map(|it| &it.0)
    }

    pub fn set(&mut self, cell: Cell) {
        if self.built.is_some() {
            self.changed.insert(cell.number);
        }
        match cell.seq {
            0 => self.cells.remove(&cell.number),
            _ => self.cells.insert(cell.number, Hashed(cell, OnceLock::new())),
        };
    }

    /// Does the hashing that the next view needs, on several cores.
    pub fn hash_in_parallel(&self) {
        let cells = match self.built {
            Some(_) => Vec::from_iter(self.changed.iter().filter_map(|it| self.cells.get(it))),
            None => self.cells.values().collect(),
        };
        parallel::map(&cells, |it| it.0.body.as_ref().map_or(0, Bytes::len), |it| it.digest());
    }

    /// `None` unless they make up the view that `certificate` names. Its votes are not checked.
    pub fn snapshot(&mut self, certificate: Certificate, slots: u32) -> Option<Snapshot> {
        let is_named = certificate.ballot.is_for(&self.build(slots)?.0);
        self.unchecked(certificate, slots).filter(|_| is_named)
    }

    /// For a reader that holds only some slots' cells. The others look unwritten.
    pub fn unchecked(&mut self, certificate: Certificate, slots: u32) -> Option<Snapshot> {
        let (view, values) = self.build(slots)?.clone();
        Some(Snapshot { certificate, view, values, part: None })
    }

    fn build(&mut self, slots: u32) -> Option<&(View, Values)> {
        let slots = usize::try_from(slots).ok().filter(|it| *it <= SLOTS_MAX)?;
        let (mut view, mut values) =
            self.built.take().filter(|(view, _)| view.slots() == slots).unwrap_or_else(|| {
                self.changed = self.cells.keys().copied().collect();
                (View::empty(slots), Values::empty(slots))
            });
        let is_shown = |number: &u32| self.only.is_none_or(|slot| slot == slot_of(*number));
        for number in std::mem::take(&mut self.changed).into_iter().filter(is_shown) {
            if view.lists(number) {
                view.set(number, Version::default());
                values.set(number, None);
            }
            let Some(hashed) = self.cells.get(&number) else { continue };
            let (Cell { seq, body, .. }, digest) = (&hashed.0, hashed.digest());
            let entry = Entry { slot: number, seq: *seq, digest };
            if view.join(&entry) {
                (view.version(number) == Version { seq: *seq, digest }).then_some(())?;
                values.set(number, Some(body.clone().unwrap_or_default()));
            }
        }
        Some(self.built.insert((view, values)))
    }
}

/// All that a roster's file holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RosterHistory {
    first: Listing,
    #[borsh(deserialize_with = "budget::list")]
    guests: Vec<GuestEdit>,
    operator: Option<OperatorKey>,
    #[borsh(deserialize_with = "founding")]
    founding: Option<(Vec<Edit>, Signature)>,
    #[borsh(deserialize_with = "budget::list")]
    changes: Vec<SignedChange>,
}

fn founding(reader: &mut impl io::Read) -> io::Result<Option<(Vec<Edit>, Signature)>> {
    let founding = Option::<(budget::List<Edit>, Signature)>::deserialize_reader(reader)?;
    Ok(founding.map(|(edits, signature)| (edits.0, signature)))
}

impl RosterHistory {
    fn of(roster: &Roster) -> Self {
        Self {
            first: roster.first().clone(),
            guests: roster.first().guests.clone(),
            operator: roster.first_operator(),
            founding: roster.founding().map(|it| (it.edits.clone(), it.signature)),
            changes: roster.changes().to_vec(),
        }
    }

    /// Whether it has the same first roster and operator. If not, its signatures prove nothing.
    pub fn begins_like(&self, roster: &Roster) -> bool {
        let first = roster.first();
        self.operator == roster.first_operator()
            && encode(&(&self.first, &self.guests)) == encode(&(first, &first.guests))
    }

    /// Checks the operator's signatures, but not the proofs of the keys.
    pub fn into_roster(self) -> Result<Roster, RosterError> {
        let Self { first, guests, operator, founding, changes } = self;
        let founding = founding.map(|(edits, signature)| Founding { edits, signature });
        Roster::from_history(Listing { guests, ..first }, operator, founding, &changes)
    }
}

/// One item of the stream. Each follows its length, which takes four bytes, the lowest first.
#[derive(BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "each is used at once")]
pub enum Piece {
    Heartbeat,
    /// It has the roster of each later view, until the next of these.
    Roster(Box<RosterHistory>),
    Cell(Cell),
    /// The cells so far make up this view.
    View {
        certificate: Certificate,
        slots: u32,
        #[borsh(deserialize_with = "budget::list")]
        evidence: Vec<Equivocation>,
        /// By a clock of the node's that begins anywhere. It shows how long the view was under way.
        sent_ms: u64,
    },
}

/// The answer to a watch that asks for cells.
pub(crate) fn stream(follower: Follower, handle: Handle, account: Account) -> Response {
    let items = stream::unfold(follower, async |mut it| Some((it.next().await?, it)));
    let (mut last, mut sent_roster) = (None, None);
    let send = move |item| {
        let (mut pieces, mut charge) = (Vec::new(), None);
        match item {
            Item::Heartbeat => pieces.push(Piece::Heartbeat),
            Item::View(shown) => {
                let (snapshot, roster) = (&shown.snapshot, handle.roster());
                if sent_roster.replace(roster.digest()) != Some(roster.digest()) {
                    pieces.push(Piece::Roster(RosterHistory::of(&roster).into()));
                }
                let kept = account.charge_bytes(snapshot.view.slots() * size_of::<Version>());
                let old = last.replace((snapshot.view.clone(), kept));
                let cells = changes(old.as_ref().map(|(view, _)| view), snapshot);
                pieces.extend(cells.into_iter().map(Piece::Cell));
                pieces.push(Piece::View {
                    certificate: snapshot.certificate.clone(),
                    slots: snapshot.view.slots() as u32,
                    evidence: handle.evidence_for(snapshot),
                    sent_ms: since_boot().as_millis() as u64,
                });
                charge = Some(account.charge_view(snapshot));
            }
        }
        let (mut pieces, account) = (pieces.into_iter(), account.clone());
        stream::iter(std::iter::from_fn(move || {
            let _until_sent = &charge;
            chunk_of(&mut pieces, account.chunk_bytes())
        }))
    };
    endless("application/octet-stream", items.flat_map(send))
}

/// The next pieces, until they fill `size` bytes.
fn chunk_of(pieces: &mut impl Iterator<Item = Piece>, size: usize) -> Option<Bytes> {
    let mut chunk = Vec::new();
    for piece in pieces {
        let piece = encode(&piece);
        chunk.extend((piece.len() as u32).to_le_bytes());
        chunk.extend(piece);
        if chunk.len() >= size {
            break;
        }
    }
    (!chunk.is_empty()).then(|| chunk.into())
}
