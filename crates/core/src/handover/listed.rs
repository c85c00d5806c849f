//! What a site's folder says of the rosters, apart from its store.

use std::sync::Arc;

use super::site::Ground;
use super::{Note, Site};
use crate::Roster;
use crate::crypto::PublicKeys;
use crate::lattice::Certificate;
use crate::roster::number_at;

/// What a roster file says has become of its changes. By default, any of them may be in force.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fate {
    /// How many of the last ones had not been submitted when the file was written.
    pub unsubmitted: u32,
    /// Whether a node has refused the first of those, with no effect.
    pub is_refused: bool,
    /// It proves the newest roster that is known to have come into force (H9).
    pub certificate: Option<Certificate>,
}

impl Fate {
    /// The number of that roster.
    pub fn in_force(&self) -> u32 {
        self.certificate.as_ref().map_or(0, |it| number_at(it.ballot.round))
    }
}

#[derive(Clone, Debug)]
pub struct Listed {
    /// The last in the folder's roster file.
    pub roster: Arc<Roster>,
    pub fate: Fate,
    /// What showed an earlier process that a roster was in force (H7).
    pub proof: Option<Note>,
}

impl From<Arc<Roster>> for Listed {
    fn from(roster: Arc<Roster>) -> Self {
        Self { roster, fate: Fate::default(), proof: None }
    }
}

impl Listed {
    /// The number of the last roster that may be in force.
    pub(super) fn submitted(&self) -> u32 {
        self.roster.number().saturating_sub(self.fate.unsubmitted)
    }

    /// The roster that a site with no store waits for.
    pub fn awaited_by(&self, keys: &PublicKeys) -> Arc<Roster> {
        let number = self.submitted().max(self.roster.arrival_of(keys).unwrap_or(0));
        let earlier = (number < self.roster.number()).then(|| self.roster.earlier(number));
        earlier.flatten().map_or(self.roster.clone(), Arc::new)
    }

    /// Whether the file proves a roster that `other` neither leads to nor follows from.
    pub(super) fn rules_out(&self, other: &Roster) -> bool {
        let common = self.fate.in_force().min(other.number()) as usize;
        self.roster.digests().nth(common) != other.digests().nth(common)
    }
}

impl Site {
    /// Leaves the store's roster, if the folder shows that a later one is in force.
    pub(super) fn follow_folder(&mut self, listed: Listed) {
        let (me, in_force) = (self.node.base.cx.me, listed.fate.in_force() as usize);
        if let Some(proof) = listed.fate.certificate
            && let Some(changes) = listed.roster.changes().get(..in_force)
            && let Some(roster) = self.made_by(changes, &proof).filter(|it| proof.ballot.names(it))
        {
            self.enter(roster, Ground::Certificate(me, proof));
        }
        let Some(Note::InForce { changes, proof }) = listed.proof else { return };
        let Some(roster) = self.made_by(&changes, &proof) else { return };
        // H9: where the certificate cannot tell rivals apart, the file does.
        let is_listed =
            roster.descends_from(&listed.roster) || listed.roster.descends_from(&roster);
        if proof.ballot.names(&roster) || is_listed {
            self.enter(roster, Ground::Certificate(me, proof));
        }
    }
}
