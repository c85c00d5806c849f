//! What sites tell each other about rosters.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::crypto::{Digest, Rank, Signature};
use stillframe_kernel::lattice::{Certificate, Seq, View};
use stillframe_kernel::roster::{SignedChange, SigningKey};
use stillframe_kernel::{Bid, Decision, NodeId, Pledge, Progress, RosterProof};
use stillframe_kernel::{budget, ids};
use strum::{EnumDiscriminants, FromRepr};

use crate::Lane;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(NoteKind), vis(pub(crate)), derive(FromRepr))]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Note {
    /// The operator has signed the next roster. A driver submits one as a note from its own node.
    Next(SignedChange) = 0,
    /// The sender is under the roster with this number, and has heard of a later one.
    Behind(u32) = 1,
    /// The last of `changes` is in force. `proof` is a certificate of that roster, or a hand-over
    /// to it whose values the sender can supply. A site's `roster.proof` file holds this note, so its
    /// number and fields must never change.
    InForce {
        #[borsh(deserialize_with = "budget::list")]
        changes: Vec<SignedChange>,
        proof: Certificate,
    } = 2,
    /// Asks for the slots in which the hand-over of this view differs from `seqs`: from `first` on
    /// and round again, until they make `bytes`.
    WantValues {
        view: Digest,
        seqs: Vec<Seq>,
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        first: NodeId,
        bytes: u32,
    } = 3,
    /// The hand-over's view, and the values of the first of those slots, as many as fit.
    Values {
        view: View,
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        slots: Vec<(NodeId, Bytes)>,
    } = 4,
    /// The sender's best bid (H5).
    Bid(Bid) = 5,
    /// Asks for a pledge, as soon as the recipient's best bid allows one.
    WantPledge(Rank) = 6,
    Pledge(Pledge) = 7,
    /// This change has been chosen, and the sender has closed for it.
    Chosen(SignedChange, Decision) = 8,
    /// The holder of this key has stated its progress, on a connection made since this process
    /// began. Only a driver submits one, as a note from its own node.
    Met(SigningKey, Progress) = 9,
    /// Earlier changes, for which a [`Note::InForce`] that is still to come has no room.
    Changes(#[borsh(deserialize_with = "budget::list")] Vec<SignedChange>) = 10,
    /// A [`Note::InForce`] whose certificate names no roster, with what the sender has to show which
    /// roster made it: a hand-over to that one, and its own signature on having entered it (H9).
    /// A peer under the roster before gets it with any certificate, for the hand-over's sake (H12).
    Unnamed {
        #[borsh(deserialize_with = "budget::list")]
        changes: Vec<SignedChange>,
        proof: Certificate,
        hand_over: Option<Box<Certificate>>,
        word: Option<Signature>,
    } = 11,
    /// A [`Note::InForce`] from the holder of this key, who may be no member yet (H7). Only a driver
    /// submits one, as a note from its own node.
    Shown(SigningKey, #[borsh(deserialize_with = "budget::list")] Vec<SignedChange>, Certificate) =
        12,
    /// The sender has closed for the roster with this digest, and has no decision to show (H1).
    Closed(Digest, Signature) = 13,
    /// The recipient has said that it holds a bid, and the sender has none (H11).
    WantBid = 14,
    /// From wire version 9 on, a large change is named by a stub: its number, its signature, no edits, and the most
    /// faults. This asks for the whole of it, in a [`Note::Changes`].
    WantChange(Signature) = 15,
}

impl Note {
    /// What a [`Note::InForce`] holds.
    pub fn into_proof(self) -> Option<RosterProof> {
        let Self::InForce { changes, proof } = self else { return None };
        Some(RosterProof { changes, certificate: proof })
    }

    /// The change that it puts forward as the next.
    pub fn next(&self) -> Option<&SignedChange> {
        match self {
            Self::Next(next) | Self::Bid(Bid { next, .. }) | Self::Chosen(next, _) => Some(next),
            _ => None,
        }
    }

    /// The changes that one voter shows another in it.
    pub fn changes_mut(&mut self) -> &mut [SignedChange] {
        match self {
            Self::Bid(Bid { next, .. }) | Self::Chosen(next, _) => std::slice::from_mut(next),
            Self::InForce { changes, .. } | Self::Unnamed { changes, .. } => changes,
            Self::Changes(changes) => changes,
            _ => &mut [],
        }
    }

    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::WantValues { .. } | Self::Values { .. } | Self::Changes(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}
