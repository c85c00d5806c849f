//! Signs receipts, and keeps the last ones for calls that are repeated when the pool has no room.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use stillframe_core::Snapshot;
use stillframe_core::crypto::{Digest, SecretKeys, hash_of};
use stillframe_reserve::{Act, Receipt};

use super::clerk::Sight;

const KEPT_BYTES_MAX: usize = 4 << 20;
const SIGHTS_MAX: usize = 8;

/// A receipt's bytes.
pub(super) struct Pieces {
    pub all: Vec<Bytes>,
    /// The view whose memory they share, and so keep from being freed.
    pub view: Option<Arc<Snapshot>>,
}

impl Pieces {
    pub fn bytes(&self) -> usize {
        self.all.iter().map(Bytes::len).sum()
    }
}

#[derive(Default)]
pub(super) struct Receipts(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// The oldest first. Each has the hash of what it proves, without the time. They are copies, since
    /// a few bytes of a site's entry would keep its whole value.
    signed: VecDeque<(Digest, Bytes)>,
    bytes: usize,
    /// The last views on which the site made a grant that its caller did not wait for.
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
        } else if let Some((_, bytes)) = kept.signed.iter().find(|it| it.0 == claim) {
            return Some(Pieces { all: vec![bytes.clone()], view: None });
        } else {
            kept.sights.iter().find(|it| act.check(&it.seen).is_ok())?
        };
        let receipt = Receipt::sign(act, &sight.seen.roster, &sight.snapshot, keys)?;
        let pieces = Pieces { all: receipt.pieces(), view: Some(sight.snapshot.clone()) };
        kept.bytes += pieces.bytes();
        while kept.bytes > KEPT_BYTES_MAX
            && let Some((_, oldest)) = kept.signed.pop_front()
        {
            kept.bytes -= oldest.len();
        }
        kept.signed.push_back((claim, pieces.all.concat().into()));
        Some(pieces)
    }
}
