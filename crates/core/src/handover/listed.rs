//! What a site's folder says of the rosters, apart from its store.

use std::sync::Arc;

use super::site::Ground;
use super::{Note, Site};
use crate::Roster;

#[derive(Clone, Debug)]
pub struct Listed {
    /// The last in the folder's roster file.
    pub roster: Arc<Roster>,
    /// What showed an earlier process that a roster was in force (H7).
    pub proof: Option<Note>,
}

impl From<Arc<Roster>> for Listed {
    fn from(roster: Arc<Roster>) -> Self {
        Self { roster, proof: None }
    }
}

impl Site {
    /// Leaves the store's roster, if the folder shows that a later one is in force.
    pub(super) fn follow_folder(&mut self, listed: Listed) {
        let Some(Note::InForce { changes, proof }) = listed.proof else { return };
        let Some(roster) = self.made_by(&changes, &proof) else { return };
        // H9: where the certificate cannot tell rivals apart, the file does.
        let is_listed =
            roster.descends_from(&listed.roster) || listed.roster.descends_from(&roster);
        if proof.ballot.names(&roster) || is_listed {
            self.enter(roster, Ground::Certificate(self.node.base.cx.me, proof));
        }
    }
}
