//! What the operator signs into a cluster's first roster besides its members: pools, labels and
//! the wire version.

use super::change::is_signed;
use super::{Edit, Edition, Roster, RosterError};
use crate::crypto::{Digest, SecretKeys, Signature, hash_of};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    pub edits: Vec<Edit>,
    pub signature: Signature,
}

impl Roster {
    pub fn founding(&self) -> Option<&Founding> {
        self.edition.founding.as_deref()
    }

    /// This first roster, which has no pools or labels, with those that `edits` give it.
    pub fn founded(self, edits: Vec<Edit>, operator: &SecretKeys) -> Result<Self, RosterError> {
        if edits.is_empty() {
            return Ok(self);
        }
        let signature = operator.sign(topic(self.listing().cluster, &edits));
        self.derive(self.edition.clone().founded(Some(Founding { edits, signature }))?, &[])
    }
}

impl Edition {
    /// A first roster with no founding keeps the digest that it has had in every release.
    pub(super) fn founded(mut self, founding: Option<Founding>) -> Result<Self, RosterError> {
        let Some(Founding { edits, signature }) = &founding else {
            return self.check_slots().map(|()| self);
        };
        let topic = topic(self.listing.cluster, edits);
        if !self.operator.is_some_and(|key| is_signed(key, topic, *signature)) {
            return Err(RosterError::NotSigned(0));
        }
        for edit in edits {
            match edit {
                Edit::Pool(edit) => self.pools.edit(0, edit)?,
                Edit::Label(slot, labels) => self.label(*slot, labels)?,
                Edit::Version(version) => self.wire_version = *version,
                _ => return Err(RosterError::NotSigned(0)),
            }
        }
        self.check_slots()?;
        let founding = founding.map(std::sync::Arc::new);
        Ok(Self { digest: hash_of("founded roster", &(self.digest, topic)), founding, ..self })
    }
}

fn topic(cluster: [u8; 16], edits: &[Edit]) -> Digest {
    hash_of("founding", &(cluster, edits))
}
