//! Seeks the word of other members, for a kernel that doubts whether its roster is in force (H6).

use super::{Note, Site};

impl Site {
    pub(super) fn advance_doubt(&mut self) {
        let base = &mut self.node.base;
        base.kernel.weigh_doubt();
        if !base.kernel.is_in_doubt() {
            return;
        }
        // Members state their progress as they connect, and one that is further on tells this node.
        let next_at = base.cx.now + base.pace.patience() * 2;
        if base.cx.is_due(*self.ask_witnesses_at.get_or_insert(next_at)) {
            let unheard = base.kernel.unheard_witnesses();
            self.send(unheard, Note::Behind(self.roster().number()));
            self.ask_witnesses_at = Some(next_at);
        }
    }
}
