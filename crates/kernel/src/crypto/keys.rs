//! A member's keys.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use blst::{BLST_ERROR, min_sig as bls};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::{Digest, MultiSignature, Signature};
use crate::NodeId;

/// The ciphersuites of the BLS signature draft's proof-of-possession scheme.
pub(super) const SIGNATURE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const PROOF_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicKeys {
    /// Ed25519: signs entries and calls, and identifies the member in TLS.
    pub signing: [u8; 32],
    /// BLS, a compressed point of G2: signs votes.
    pub voting: [u8; 96],
    /// Proof of possession of `voting`.
    pub proof: [u8; 48],
    /// X25519: gives each pair of members a shared key.
    pub exchange: [u8; 32],
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum KeyFault {
    #[error("its signing key is malformed or weak")]
    Signing,
    #[error("its voting key is malformed or weak")]
    Voting,
    #[error("its proof of possession does not match its voting key")]
    Proof,
    #[error("its exchange key is weak")]
    Exchange,
}

impl PublicKeys {
    pub(super) fn parse(
        &self,
    ) -> Result<(ed25519_zebra::VerificationKey, bls::PublicKey), KeyFault> {
        let voting = bls::PublicKey::uncompress(&self.voting).map_err(|_| KeyFault::Voting);
        Ok((self.parse_signing()?, voting?))
    }

    fn parse_signing(&self) -> Result<ed25519_zebra::VerificationKey, KeyFault> {
        // ZIP 215 admits keys of small order, for which anyone can sign.
        let point = CompressedEdwardsY(self.signing).decompress();
        point.filter(|point| !point.is_small_order()).ok_or(KeyFault::Signing)?;
        self.signing.try_into().map_err(|_| KeyFault::Signing)
    }

    /// Every check, the slow ones included.
    pub fn check(&self) -> Result<(), KeyFault> {
        let (_, voting) = self.parse()?;
        voting.validate().map_err(|_| KeyFault::Voting)?;
        let proof = bls::Signature::uncompress(&self.proof).map_err(|_| KeyFault::Proof)?;
        let verdict = proof.verify(true, &self.voting, PROOF_SUITE, &[], &voting, false);
        if verdict != BLST_ERROR::BLST_SUCCESS {
            return Err(KeyFault::Proof);
        }
        self.check_as_guest()
    }

    /// Every check on the two keys that a guest uses. It spares the pairing, which is most of [`PublicKeys::check`].
    pub fn check_as_guest(&self) -> Result<(), KeyFault> {
        self.parse_signing()?;
        let shared =
            x25519_dalek::StaticSecret::from([1; 32]).diffie_hellman(&self.exchange.into());
        shared.was_contributory().then_some(()).ok_or(KeyFault::Exchange)
    }
}

/// A member's secret keys, all derived from one seed.
#[derive(Clone)]
pub struct SecretKeys {
    signing: ed25519_zebra::SigningKey,
    voting: bls::SecretKey,
    exchange: x25519_dalek::StaticSecret,
    /// The keys shared with members, by their exchange keys. Each takes 50 µs to derive, and polls,
    /// datagrams and every new roster need them all.
    shared: Arc<Mutex<BTreeMap<[u8; 32], [u8; 32]>>>,
    #[cfg(feature = "stand-in")]
    stand_in: Option<NodeId>,
}

impl SecretKeys {
    /// `seed` must be 32 bytes from the operating system's random source.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, seed);
        Self {
            signing: derive("stillframe signing key").into(),
            voting: bls::SecretKey::key_gen(&derive("stillframe voting key"), &[])
                .expect("32 bytes of key material are enough"),
            exchange: derive("stillframe exchange key").into(),
            shared: Arc::default(),
            #[cfg(feature = "stand-in")]
            stand_in: None,
        }
    }

    /// The keys that slot `id` is given in the roster with that `number`.
    #[cfg(feature = "stand-in")]
    pub fn stand_in(id: NodeId, number: u32) -> Self {
        Self {
            stand_in: Some(id),
            ..Self::from_seed(&super::hash_of("seed", &(crate::ids::Id(id), number)).0)
        }
    }

    /// Signs as slot `id` does under a stand-in roster. It is far cheaper to make than that slot's keys.
    #[cfg(feature = "stand-in")]
    pub fn signing_for(&self, id: NodeId) -> Self {
        Self { stand_in: Some(id), ..self.clone() }
    }

    pub fn public(&self) -> PublicKeys {
        #[cfg(feature = "stand-in")]
        if let Some(id) = self.stand_in {
            let signing = self.signing_public();
            return PublicKeys { signing, ..super::stand_in::public_keys(id) };
        }
        let voting = self.voting.sk_to_pk().compress();
        PublicKeys {
            signing: self.signing_public(),
            voting,
            proof: self.voting.sign(&voting, PROOF_SUITE, &[]).compress(),
            exchange: x25519_dalek::PublicKey::from(&self.exchange).to_bytes(),
        }
    }

    /// [`PublicKeys::signing`], without the half millisecond that the voting key takes.
    pub fn signing_public(&self) -> [u8; 32] {
        self.signing.verification_key().into()
    }

    /// The Ed25519 private key of RFC 8032, for TLS.
    pub fn signing_secret(&self) -> [u8; 32] {
        self.signing.to_bytes()
    }

    /// A key that only this member and `peer` know. It is remembered, so `peer` must be from a roster.
    pub fn shared_with(&self, peer: &PublicKeys) -> [u8; 32] {
        let mut known = self.shared.lock().unwrap_or_else(PoisonError::into_inner);
        *known.entry(peer.exchange).or_insert_with(|| self.shared_with_holder_of(peer.exchange))
    }

    pub(crate) fn shared_with_holder_of(&self, exchange: [u8; 32]) -> [u8; 32] {
        #[cfg(feature = "stand-in")]
        if let Some(id) = self.stand_in {
            let own = super::stand_in::public_keys(id).exchange;
            return std::array::from_fn(|at| own[at].wrapping_add(exchange[at]));
        }
        let shared = self.exchange.diffie_hellman(&exchange.into());
        blake3::derive_key("stillframe poll key", shared.as_bytes())
    }

    pub fn sign(&self, topic: Digest) -> Signature {
        #[cfg(feature = "stand-in")]
        if let Some(id) = self.stand_in {
            super::Work::count(|work| work.signatures += 1);
            return super::stand_in::sign([id], topic);
        }
        self.signing.sign(&topic.0).into()
    }

    /// A share that no rule has allowed.
    #[cfg(feature = "lies")]
    pub fn share(&self, me: NodeId, topic: Digest) -> MultiSignature {
        self.sign_share(me, topic)
    }

    /// Member `me`'s share of a multi-signature on `topic`.
    pub(crate) fn sign_share(&self, me: NodeId, topic: Digest) -> MultiSignature {
        let signers = [me].into_iter().collect();
        #[cfg(feature = "stand-in")]
        if let Some(id) = self.stand_in {
            super::Work::count(|work| work.shares += 1);
            return MultiSignature { signers, sum: super::stand_in::sign([id], topic) };
        }
        MultiSignature {
            signers,
            sum: self.voting.sign(&topic.0, SIGNATURE_SUITE, &[]).serialize(),
        }
    }
}
