//! Tells a later roster that is in force from a rival with the same number and keys (H9).
//!
//! A certificate names its roster, unless it is from before disk format 4. A member enters a roster
//! on such an old one only if something else shows which roster made it.

use std::collections::BTreeMap;

use crate::crypto::{Digest, Signature, Statement};
use crate::lattice::Certificate;
use crate::roster::SigningKey;
use crate::{Kernel, Listed, NodeId, Roster, RosterProof};

/// What speaks for one later roster or another.
#[derive(Clone, Default)]
pub(crate) struct Claims {
    /// The roster that each of its voters has said is in force.
    by_key: BTreeMap<SigningKey, Digest>,
    /// The last one to which the member has been shown a hand-over.
    handed_over_to: Option<Digest>,
    /// As it was when the process started.
    pub folder: Option<Listed>,
}

/// Whether `certificate` is the folder's own proof of `roster`, and its file lists no rival.
fn is_filed(folder: &Listed, roster: &Roster, certificate: &Certificate) -> bool {
    let is_it = |proof: &RosterProof| {
        proof.certificate == *certificate
            && proof.changes.last().is_some_and(|last| last.change.digest() == roster.digest())
    };
    folder.proof.as_ref().is_some_and(is_it)
        && (roster.descends_from(&folder.roster) || folder.roster.descends_from(roster))
}

impl Kernel {
    /// The member's signature on having entered its roster, if it has.
    pub fn word_of_entry(&self) -> Option<Signature> {
        let topic = Statement::Entered(self.roster.digest()).topic(&self.roster);
        self.has_entered().then(|| self.keys.sign(topic))
    }

    /// Counts `word` for `later`, if it is the [`Kernel::word_of_entry`] of that roster's voter `from`.
    pub fn hear_entered(&mut self, from: NodeId, later: &Roster, word: &Signature) {
        let topic = Statement::Entered(later.digest()).topic(later);
        if later.is_signed(later.voters(), from, topic, word)
            && let Some(keys) = later.keys(from)
        {
            self.claims.by_key.insert(keys.signing, later.digest());
        }
    }

    /// The holder of `key` has said on a visit that `later` is in force (H7). The connection proves
    /// the key. That counts if it is one of that roster's voters.
    pub fn hear_visitor(&mut self, key: SigningKey, later: &Roster) {
        if later.voters().iter().flat_map(|id| later.keys(id)).any(|keys| keys.signing == key) {
            self.claims.by_key.insert(key, later.digest());
        }
    }

    /// Counts `certificate` for `later`, if it is a hand-over to that roster. It takes a pairing.
    pub fn hear_of_hand_over(&mut self, later: &Roster, certificate: &Certificate) {
        if certificate.is_hand_over_to(later) {
            self.claims.handed_over_to = Some(later.digest());
            self.check_overrun_of(certificate);
        }
    }

    /// Whether `certificate`, if it is valid under `later`, is of that roster and of no rival.
    pub fn is_borne_out(&self, later: &Roster, certificate: &Certificate) -> bool {
        let Claims { by_key, handed_over_to, folder } = &self.claims;
        let voices = by_key.values().filter(|it| **it == later.digest()).count();
        certificate.ballot.names(later)
            || voices > later.faults().max(self.roster.faults())
            || [*handed_over_to, self.closed_for()].contains(&Some(later.digest()))
            || folder.as_ref().is_some_and(|it| is_filed(it, later, certificate))
    }
}
