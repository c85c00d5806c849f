//! What routers tell each other, to reach the members that can only dial out.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::{Digest, encode};
use stillframe_kernel::ids;
use stillframe_kernel::members::Members;
use strum::{EnumDiscriminants, FromRepr};

use crate::Lane;

/// Between two routers. It belongs to no roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(NatKind), vis(pub(crate)), derive(FromRepr))]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Nat {
    /// Dial me, so that I learn whether anyone can.
    Test = 0,
    /// The sender has begun to.
    Testing = 1,
    /// The sender is hidden. With `lists`, it wants to know who else is.
    Knock {
        lists: bool,
    } = 2,
    /// The sender is public, and has been knocked at by these.
    Open(Option<Members>) = 3,
    /// Dial me, since I cannot dial you.
    Call {
        is_bulk: bool,
    } = 4,
    /// Pass this on. Each recipient has a label, by which it knows who wrote it.
    Forward {
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        to: Vec<(NodeId, Label)>,
        letter: Letter,
    } = 5,
    Forwarded {
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        from: NodeId,
        label: Label,
        letter: Letter,
    } = 6,
    /// Pass on nothing of this member's in that lane, for so long.
    Hush {
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        member: NodeId,
        is_bulk: bool,
        millis: u16,
    } = 7,
    Probe(Probe) = 8,
    Echo(Echo) = 9,
    /// From a router to its own site: the members to count as hidden.
    Hidden(Members) = 10,
}

impl Nat {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Forward { letter, .. } | Self::Forwarded { letter, .. } => {
                Lane::of(letter.is_bulk)
            }
            Self::Probe(probe) | Self::Echo(Echo { probe, .. }) => Lane::of(probe.is_bulk),
            _ => Lane::Control,
        }
    }
}

/// A random name of one process.
pub type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    pub writer: Life,
    /// When it was sent, by the writer's clock.
    pub at_micros: u64,
    pub is_bulk: bool,
    pub message: Bytes,
}

/// Makes a letter one recipient's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// The reader's life, and the letter's number in its lane. Probes and echoes have neither.
    pub place: Option<(Life, u64)>,
    pub tag: Digest,
}

/// Asks for an echo, by the way that it came.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// The sender's life and time, by which it knows an echo from the replay of one.
    pub life: Life,
    pub at_micros: u64,
    /// The relay, or the recipient itself.
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub via: NodeId,
    pub is_bulk: bool,
    /// The letters that went this way, and that no echo has accounted for.
    pub numbers: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub probe: Probe,
    pub life: Life,
    /// The highest number that this life has taken from the prober in that lane.
    pub highest: u64,
    /// How many of the probe's numbers it has not.
    pub missing: u16,
    /// How much longer than the probe the slowest of the others took to come.
    pub lag_micros: u32,
}

impl Letter {
    /// What the tags of its labels bind.
    pub fn digest(&self) -> Digest {
        Digest::of(&encode(&(self.writer, self.at_micros, self.is_bulk, Digest::of(&self.message))))
    }
}
