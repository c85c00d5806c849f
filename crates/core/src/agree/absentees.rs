//! Checks the signatures that the next seal is likely to need (R4), while this node waits for it.
//!
//! A seal lacks the vouches of voters on slow links, round after round. Among 600 that is a quarter of them, and
//! every vote would wait for those checks.

use stillframe_kernel::Held;

use super::{Cuts, Stock, Voter};
use crate::base::Base;
use crate::crypto::Digest;
use crate::members::Members;

/// A share or a seal that comes meanwhile waits for no more than these.
const CHECKS_PER_TURN: usize = 32;

#[derive(Default)]
pub(super) struct Absentees {
    /// The voters that the last seal lacked, and those that the one before it lacked too.
    last: Members,
    usual: Members,
    /// The last batch whose checks are done.
    done: Digest,
}

impl Absentees {
    pub fn note_seal(&mut self, base: &Base, signers: &Members) {
        let absent = Members::from_iter(base.cx.others().filter(|id| !signers.contains(*id)));
        self.usual = absent.iter().filter(|id| self.last.contains(*id)).collect();
        self.last = absent;
    }

    pub fn advance(&mut self, base: &mut Base, stock: &Stock, cuts: &Cuts, voter: &Voter) {
        let Some(vouched_at) = voter.first_share_at.filter(|_| voter.first_vote_at.is_none())
        else {
            return;
        };
        let batch = cuts.first.and_then(|it| it.filled_batch()).filter(|id| *id != self.done);
        let Some(filled) = batch.and_then(|id| stock.batches.filled(base, id)) else { return };
        // Until then the processor may be needed for the vouches of sites that share it, and for adding them up.
        if self.usual.is_empty() || !base.cx.is_due(vouched_at + base.pace.trips.far / 2) {
            return;
        }
        let entries = self.usual.iter().flat_map(|slot| filled.item(slot));
        let mut due = entries.filter(|held| held.verdict().is_none());
        Held::check_all(&base.cx.roster, due.by_ref().take(CHECKS_PER_TURN), &mut base.cx.rng);
        match due.next() {
            Some(_) => base.cx.go_on_soon(),
            None => self.done = filled.batch().id(),
        }
    }
}
