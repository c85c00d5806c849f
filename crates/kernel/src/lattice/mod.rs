//! What the members agree on: entries, batches, views and certificates.

mod batch;
mod body;
mod cells;
mod certificate;
mod entry;
#[cfg(test)]
mod hashes;
mod height;
mod path;
mod seal;
mod snapshot;
mod values;
mod view;
mod wrapped;

pub use batch::{Batch, Places};
pub use body::{BODY_BYTES_MAX, Body, CLAIMS_BYTES_MAX, Draft};
pub use certificate::{Ballot, Certificate};
pub use entry::{
    CELLS_A_SLOT, Entry, Equivocation, Published, SignedEntry, VALUE_BYTES_MAX, annex_of, cells_of,
    is_annex, is_take_cell, slot_of, take_of,
};
pub use height::{Height, ROUND_MAX, WEIGHT_MAX, Weight};
pub use path::{Path, ViewTree};
pub use seal::{Coding, Cut, LIVE_ROUNDS, Seal, Warrant};
pub use snapshot::{Part, Snapshot};
pub use values::Values;
pub use view::{Version, View};
pub(crate) use wrapped::StoredBodies;

use crate::roster::{first_round_at, number_at};

/// Counts certificates: each round can begin only once the one before it has a certificate.
pub type Round = u64;

/// Orders one slot's entries. 0 is "never written". Owners use even seqs, and the odd one above each
/// is kept for its void (R5). In the cell for takes it is the other way round (R23).
pub type Seq = u64;

/// The seq of an entry that is signed in `round` (R1).
pub fn seq_of(round: Round) -> Seq {
    round.saturating_add(round - first_round_at(round)).saturating_add(4)
}

/// Whether the seq of `round` still belongs to that round's roster. Seqs rise twice as fast as rounds,
/// so they run out with half of the rounds left, in which the roster can be changed.
pub fn has_seq(round: Round) -> bool {
    number_at(seq_of(round)) == number_at(round)
}

/// Whether the round after this one would be the next roster's, so that none may begin.
pub fn is_last(round: Round) -> bool {
    number_at(round.saturating_add(1)) != number_at(round)
}

/// The round in which an entry with this seq was signed.
pub fn round_of(seq: Seq) -> Round {
    first_round_at(seq) + (seq - first_round_at(seq)).saturating_sub(4) / 2
}

/// R3: whether a batch of `round` may hold this seq. The lower bound lies above all that disk format
/// 2, whose seqs were rounds, can have sealed. [`Roster::allows`](crate::Roster::allows) says whether
/// it may be odd.
pub fn may_cut(seq: Seq, round: Round) -> bool {
    (round.saturating_add(4)..=seq_of(round)).contains(&(seq & !1))
        && number_at(seq) == number_at(round)
}
