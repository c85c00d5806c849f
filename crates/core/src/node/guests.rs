//! What the node takes from its gateway, and leaves for it.

use std::sync::Arc;

use super::Node;
use crate::spread::{Unchecked, is_light_round_due};

impl Node {
    /// Takes the light sites' entries. Says whether one of them needs the current round to end.
    pub(super) fn serve_light_sites(&mut self) -> bool {
        let wanted_round = {
            let mut desk = self.board.desk();
            self.lights.publish(&self.base, &self.stock.pool, std::mem::take(&mut desk.entries));
            desk.hidden_voters = self.base.hidden().len();
            desk.is_flooded = self.lights.is_flooded(self.base.cx.now);
            desk.wanted_round
        };
        self.base.round() <= wanted_round && is_light_round_due(&mut self.base)
    }

    pub(crate) fn take_unchecked(&mut self) -> Option<Unchecked> {
        let entries = self.lights.take_unchecked();
        (!entries.is_empty()).then(|| Unchecked { roster: self.base.cx.roster.clone(), entries })
    }

    /// Gives the gateway any new proofs of equivocation. It copies them all, so call it rarely.
    pub(super) fn share_marks(&self) {
        let (mut desk, proofs) = (self.board.desk(), self.base.kernel.equivocations());
        if desk.marks.len() != proofs.len() {
            desk.marks = Arc::new(proofs.clone());
            desk.note_view();
            self.board.tray.lock().ring();
        }
    }
}
