//! The operator's answer to a node's challenge, which stands in for that node's token.

use super::Roster;
use super::change::is_signed;
use crate::crypto::{Digest, SecretKeys, Signature, hash_of};

impl Roster {
    pub fn sign_pass(&self, challenge: &str, operator: &SecretKeys) -> Signature {
        operator.sign(self.pass_topic(challenge))
    }

    /// Only the present operator's counts.
    pub fn is_pass(&self, challenge: &str, signature: Signature) -> bool {
        self.operator().is_some_and(|key| is_signed(key, self.pass_topic(challenge), signature))
    }

    /// A node chooses the challenge, so it must not be able to make this a change's digest.
    fn pass_topic(&self, challenge: &str) -> Digest {
        hash_of("operator's pass", &(self.listing().cluster, challenge))
    }
}
