//! What the messages of a round carry: entries, cuts, recaps and proofs of lies.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::crypto::{Digest, Signature};
use stillframe_kernel::ids;
use stillframe_kernel::lattice::{Cut, Equivocation, Height, Places, Round, Seq};
use stillframe_kernel::members::Members;
use stillframe_kernel::{NodeId, Share};

/// A signed entry in a bundle. Relays pass it on as it is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pushed {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    /// If this is not 0, `bytes` are compressed with the slot's value at this seq as the dictionary.
    pub base: Seq,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub cut: Cut,
    /// Names the batch for those who have its entries. Only the cut's id binds the two.
    pub places: Places,
    /// The rest of that name, packed: the slots and seqs of light sites' entries.
    pub light_places: Bytes,
    /// How long owners should wait before they start the next wave.
    pub wave_in_micros: u32,
}

/// Where the sender stands, so that the two can make up what either has missed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recap {
    /// That of its snapshot.
    pub height: Height,
    /// The ids of the seals that it holds.
    pub seals: Vec<Digest>,
    pub convicted: Convicted,
    /// It needs a certificate of this round, even an empty one, or 0.
    pub wanted_round: Round,
    /// It stands in for the round's collectors, and wants the recipient's shares.
    pub collects: bool,
    /// It answers a recap, and gets none in return.
    pub is_reply: bool,
}

/// Those against whom a node holds a proof, by its kind. One kind says nothing of the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Convicted {
    pub equivocators: Members,
    /// Those who have signed a bad share.
    pub spoilers: Members,
}

/// What convicts a member in everyone's eyes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[expect(clippy::large_enum_variant, reason = "the larger kind is the common one")]
pub enum Proof {
    Equivocation(Equivocation) = 0,
    /// A share that its voter has put its name to, and that does not check.
    BadShare(Box<Share>) = 1,
}
