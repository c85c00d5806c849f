//! Several members' BLS signatures on one topic, added up.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::members::Members;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiSignature {
    pub signers: Members,
    /// A point of G1, uncompressed because that decodes fifty times faster.
    pub sum: [u8; 96],
}

impl MultiSignature {
    /// Signed by no one, as the certificate of round 0 is.
    pub fn none() -> Self {
        Self { signers: Members::default(), sum: [0; 96] }
    }
}

impl std::fmt::Debug for MultiSignature {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.signers.iter()).finish()
    }
}
