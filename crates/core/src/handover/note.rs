//! What sites tell each other about rosters.

use std::io::{Error, Read, Result};
use std::ops::Deref;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::choice::{Bid, Decision, Pledge};
use super::tidings::Progress;
use crate::crypto::{Digest, Rank};
use crate::lattice::{Certificate, Seq, View};
use crate::message::Lane;
use crate::nat::Nat;
use crate::roster::{SignedChange, SigningKey};
use crate::{Message, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// The operator has signed the next roster. A driver submits one as a note from its own node.
    Next(SignedChange),
    /// The sender is under the roster with this number, and has heard of a later one.
    Behind(u32),
    /// The last of `changes` is in force. `proof` is a certificate of that roster, or a hand-over
    /// to it whose values the sender can supply.
    InForce {
        changes: Vec<SignedChange>,
        proof: Certificate,
    },
    /// Asks for the slots in which the hand-over of this view differs from `seqs`: from `first` on
    /// and round again, until they make `bytes`.
    WantValues {
        view: Digest,
        seqs: Vec<Seq>,
        first: NodeId,
        bytes: u32,
    },
    /// The hand-over's view, and the values of the first of those slots, as many as fit.
    Values {
        view: View,
        slots: Vec<(NodeId, Bytes)>,
    },
    /// The sender's best bid (H5).
    Bid(Bid),
    /// Asks for a pledge, as soon as the recipient's best bid allows one.
    WantPledge(Rank),
    Pledge(Pledge),
    /// This change has been chosen, and the sender has closed for it.
    Chosen(SignedChange, Decision),
    /// The holder of this key has stated its progress, on a connection made since this process
    /// began. Only a driver submits one, as a note from its own node.
    Met(SigningKey, Progress),
    /// Earlier changes, for which a [`Note::InForce`] that is still to come has no room.
    Changes(Vec<SignedChange>),
    /// For the recipient's [`Router`](crate::nat::Router), which is under no roster either.
    Nat(Nat),
    /// A [`Note::InForce`] whose certificate names no roster, with a hand-over that does (H9).
    HandedOver {
        changes: Vec<SignedChange>,
        proof: Certificate,
        hand_over: Box<Certificate>,
    },
    /// A [`Note::InForce`] from the holder of this key, who may be no member yet (H7). Only a driver
    /// submits one, as a note from its own node.
    Shown(SigningKey, Vec<SignedChange>, Certificate),
    /// The sender has closed for the roster with this digest, and has no decision to show (H1).
    Closed(Digest),
    /// The recipient has said that it holds a bid, and the sender has none (H11).
    WantBid,
    /// Follows the sender's requests for values, up to the one with this number, in their lane.
    WantReceipt(u64),
    /// Follows the answers to those in their lane, and so shows that they are no longer on their way.
    Receipt(u64),
}

impl Note {
    /// The change that it puts forward as the next.
    pub(super) fn next(&self) -> Option<&SignedChange> {
        match self {
            Self::Next(next) | Self::Bid(Bid { next, .. }) | Self::Chosen(next, _) => Some(next),
            _ => None,
        }
    }

    pub(crate) fn lane(&self) -> Lane {
        match self {
            Self::WantValues { .. } | Self::Values { .. } | Self::Changes(_) => Lane::Bulk,
            Self::WantReceipt(_) | Self::Receipt(_) => Lane::Bulk,
            Self::Nat(nat) => nat.lane(),
            _ => Lane::Control,
        }
    }
}

impl From<Note> for Message {
    fn from(note: Note) -> Self {
        Self::Handover(Box::new(note))
    }
}

/// The message inside [`Message::Under`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Enclosed(pub Box<Message>);

impl Deref for Enclosed {
    type Target = Message;

    fn deref(&self) -> &Message {
        &self.0
    }
}

/// Refuses an envelope in an envelope, with which a peer could overflow the stack.
impl BorshDeserialize for Enclosed {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        match u8::deserialize_reader(reader)? {
            ENVELOPE_TAG => Err(Error::other("a message names its roster twice")),
            tag => Message::deserialize_variant(reader, tag).map(|message| Self(message.into())),
        }
    }
}

/// The place of [`Message::Under`] among the variants.
const ENVELOPE_TAG: u8 = 0;

impl Message {
    /// This message as it travels under the roster with that number. A note is under none.
    pub fn under(self, number: u32) -> Self {
        let is_bare = number == 0 || matches!(self, Self::Handover(_));
        if is_bare { self } else { Self::Under(number, Enclosed(self.into())) }
    }

    /// Undoes [`Message::under`].
    pub fn opened(self) -> (u32, Self) {
        match self {
            Self::Under(number, Enclosed(message)) => (number, *message),
            message => (0, message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_holds_no_envelope() {
        let once = Message::Subscribe { on: true }.under(1);
        assert_eq!(Message::decode(&once.encode()).unwrap(), once);
        assert!(Message::decode(&once.under(2).encode()).is_err());
    }
}
