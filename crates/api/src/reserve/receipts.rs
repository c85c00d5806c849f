//! Signs receipts, and keeps the last ones for calls that are repeated when the pool has no room.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use stillframe_core::crypto::{Digest, SecretKeys, hash_of};
use stillframe_reserve::{Act, Receipt};

use super::clerk::Sight;

const KEPT_BYTES_MAX: usize = 4 << 20;
const SIGHTS_MAX: usize = 8;

/// A receipt's bytes, in pieces that it mostly shares with its view.
#[derive(Clone)]
pub(super) struct Pieces(pub Arc<[Bytes]>);

impl Pieces {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

#[derive(Default)]
pub(super) struct Receipts(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// The oldest first. Each has the hash of what it proves, without the time.
    signed: VecDeque<(Digest, Pieces)>,
    bytes: usize,
    /// The last views on which a light site made a grant that its caller did not wait for.
    sights: VecDeque<Arc<Sight>>,
}

impl Receipts {
    /// A repeat of that call may need the view for its receipt.
    pub fn note_unanswered(&self, sight: Arc<Sight>) {
        let sights = &mut self.0.lock().unwrap_or_else(PoisonError::into_inner).sights;
        sights.retain(|it| !Arc::ptr_eq(it, &sight));
        sights.truncate(SIGHTS_MAX - 1);
        sights.push_front(sight);
    }

    /// One on this view if that proves the act, or else an earlier one. `timeless` is the
    /// act with no time.
    pub fn of<A: Act>(
        &self,
        timeless: A,
        act: A,
        sight: &Sight,
        keys: &SecretKeys,
    ) -> Option<Pieces> {
        let (claim, is_proved) = (hash_of(A::DOMAIN, &timeless), act.check(&sight.seen).is_ok());
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let sight = if is_proved {
            sight
        } else if let Some((_, pieces)) = kept.signed.iter().find(|it| it.0 == claim) {
            return Some(pieces.clone());
        } else {
            kept.sights.iter().find(|it| act.check(&it.seen).is_ok())?
        };
        let receipt = Receipt::sign(act, &sight.seen.roster, &sight.snapshot, keys)?;
        let pieces = Pieces(receipt.pieces().into());
        kept.bytes += pieces.bytes();
        while kept.bytes > KEPT_BYTES_MAX
            && let Some((_, oldest)) = kept.signed.pop_front()
        {
            kept.bytes -= oldest.bytes();
        }
        kept.signed.push_back((claim, pieces.clone()));
        Some(pieces)
    }
}
