//! Signs receipts, and keeps the last ones for calls that are repeated when the pool has no room.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use base64_simd::STANDARD as BASE64;
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_reserve::{Grant, Receipt};

use super::clerk::Sight;

const KEPT_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Receipts(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// The oldest first. The grants have no time.
    texts: VecDeque<(Grant, String)>,
    bytes: usize,
}

impl Receipts {
    /// In base64: one on this view if that proves the grant, or else an earlier one.
    pub fn of(&self, grant: Grant, sight: &Sight, keys: &SecretKeys) -> Option<String> {
        let claim = Grant { time_ms: 0, ..grant.clone() };
        let mut kept = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !grant.is_proved_by(&sight.seen) {
            return kept.texts.iter().find(|it| it.0 == claim).map(|it| it.1.clone());
        }
        let receipt = Receipt::sign(grant, &sight.seen.roster, &sight.snapshot, keys)?;
        let text = BASE64.encode_to_string(encode(&receipt));
        kept.bytes += text.len();
        while kept.bytes > KEPT_BYTES_MAX
            && let Some((_, oldest)) = kept.texts.pop_front()
        {
            kept.bytes -= oldest.len();
        }
        kept.texts.push_back((claim, text.clone()));
        Some(text)
    }
}
