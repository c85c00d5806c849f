//! Hashes, keys and signatures: thin wrappers around BLAKE3, Ed25519 (ZIP 215) and BLS12-381.

#[cfg(test)]
mod batch_tests;
mod keys;
mod multi;
#[cfg(feature = "lies")]
mod preimages;
#[cfg(feature = "stand-in")]
mod stand_in;
mod statement;
mod verifier;
#[cfg(feature = "stand-in")]
mod work;

use borsh::{BorshDeserialize, BorshSerialize};

pub use keys::{KeyFault, PublicKeys, SecretKeys};
pub use multi::MultiSignature;
#[cfg(feature = "lies")]
pub(crate) use preimages::note_preimage;
#[cfg(feature = "lies")]
pub use preimages::{Preimage, preimages_in};
pub use statement::{Rank, Statement};
pub(crate) use verifier::Verifier;
#[cfg(feature = "stand-in")]
pub use work::Work;

use crate::lattice::Body;

/// A BLAKE3 hash.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Marks a void slot. No value is known that hashes to it.
    pub const VOID: Self = Self([0xff; 32]);

    /// The digest of an entry's [`Body`]. That of a bare value is its plain hash.
    pub fn of(body: &[u8]) -> Self {
        let (value, tail) = Body::split(body);
        Body::digest(Self::plain(value), tail)
    }

    /// [`Digest::of`] each, a fifth sooner. BLAKE3 takes a short value one block after another, and each step waits
    /// for the last. So two hashers are fed in turns, and the processor works on both at once.
    pub fn of_both(bodies: [&[u8]; 2]) -> [Self; 2] {
        let [(first, first_tail), (second, second_tail)] = bodies.map(Body::split);
        // From four chunks on, it works on those side by side.
        if first.len().max(second.len()) >= 4 * blake3::CHUNK_LEN {
            return bodies.map(Self::of);
        }
        let (mut hashers, shared) = (<[Hasher; 2]>::default(), first.len().min(second.len()));
        let [firsts, seconds] = [first, second].map(|it| it[..shared].chunks(blake3::BLOCK_LEN));
        for (first, second) in firsts.zip(seconds) {
            hashers[0].update(first);
            hashers[1].update(second);
        }
        hashers[0].update(&first[shared..]);
        hashers[1].update(&second[shared..]);
        [
            Body::digest(hashers[0].digest(), first_tail),
            Body::digest(hashers[1].digest(), second_tail),
        ]
    }

    pub fn plain(value: &[u8]) -> Self {
        #[cfg(feature = "stand-in")]
        Work::count(|work| work.hashed_bytes += value.len() as u64);
        Self(blake3::hash(value).into())
    }
}

impl std::fmt::Debug for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// [`Digest::plain`] of bytes that come in pieces.
#[derive(Clone, Default)]
pub(crate) struct Hasher(blake3::Hasher);

impl Hasher {
    pub fn update(&mut self, piece: &[u8]) {
        #[cfg(feature = "stand-in")]
        Work::count(|work| work.hashed_bytes += piece.len() as u64);
        self.0.update(piece);
    }

    pub fn digest(&self) -> Digest {
        Digest(self.0.finalize().into())
    }
}

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// The one encoding of `item`.
pub fn encode(item: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    // A vector that grew by steps would copy a bundle or a checkpoint twice over.
    let mut bytes = Vec::with_capacity(borsh::object_length(item).unwrap_or_default());
    item.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// Hashes `item` so that it cannot be mistaken for an item of another `kind`.
pub fn hash_of(kind: &str, item: &(impl BorshSerialize + ?Sized)) -> Digest {
    let digest = Digest::plain(&encode(&(kind, item)));
    #[cfg(feature = "lies")]
    note_preimage(digest, || encode(item));
    digest
}
