//! What the node offers its feeder: each view as early as it can be guessed, and again once it is certified.

use std::sync::Arc;

use super::Node;
use crate::feed::draft_of;
use crate::lattice::Entry;

impl Node {
    pub(super) fn offer_snapshot(&self) {
        let wave = &self.stock.wave;
        let beat = (wave.starts_at, wave.period().max(wave.round_time()));
        self.board.tray.lock().offer_snapshot(self.snapshot.clone(), beat);
        // A voter has no use for drafts, since R18 allows it only the one that it has voted for.
        let mut tray = self.board.voters_tray.lock();
        tray.is_wanted().then(|| tray.offer_snapshot(self.snapshot.clone(), beat));
    }

    /// Offers the view of the round's cut, once this node has its values. Followers then get them while the
    /// cut is being sealed, and hold them before any voter names that view.
    pub(super) fn offer_cut(&mut self) {
        let batch = self.cuts.first.and_then(|it| it.filled_batch());
        let is_new = std::mem::replace(&mut self.offered_batch, batch) != batch;
        if is_new
            && self.board.tray.lock().is_wanted()
            && let Some(filled) = batch.and_then(|it| self.stock.batches.filled(&self.base, it))
        {
            let packed = |it: &Entry| Some((it.cell(), self.stock.pool.packed(it)?.clone()));
            let packed = Arc::new(filled.batch().entries().iter().flat_map(packed).collect());
            let draft = draft_of(&self.base.kernel.joined_with(&filled));
            let mut tray = self.board.tray.lock();
            tray.offer.packed = packed;
            tray.offer_draft(draft);
        }
    }

    /// Offers the view that this node has just voted for, if rival cuts have made the guess wrong.
    pub(super) fn offer_vote(&self) {
        let (mut tray, voted) = (self.board.tray.lock(), self.board.witness.open_ballot());
        let drafted = tray.offer.draft.as_ref().map(|it| it.certificate.ballot.view);
        if tray.is_wanted()
            && let Some(ballot) = voted.filter(|it| Some(it.view) != drafted)
            && let Some(contents) = self.base.kernel.contents_of(&ballot)
        {
            tray.offer_draft(draft_of(&contents));
        }
    }
}
