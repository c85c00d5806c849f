//! The [feed](crate::feed) between two voters, one of which cannot keep up with the rounds.
//!
//! It travels among the peers' messages, so it finds the same routes as those. They may be lost or overtaken,
//! which the feed does not allow for, so its messages are numbered.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::lattice::Certificate;

use crate::Lane;
use crate::feed::{Down, Up};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tunnel {
    /// The voter that opens a tunnel draws its first, and counts on from that.
    pub id: u64,
    pub frame: Frame,
}

/// A datagram needs no handshake, and passes values. But a router that queues each flow apart may hold many seconds
/// of the rounds' datagrams, and no reset empties that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Way {
    Datagram,
    Stream,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Frame {
    /// The sender has left the rounds. This replaces any earlier tunnel that it had to the recipient.
    Open(Way) = 0,
    /// It goes the way that the request came.
    Accept(Way) = 1,
    /// From either end. It also answers a frame of an unknown tunnel.
    Close = 2,
    /// Each way counts from 0. A poll and its tags have no number, so that they need not wait for values, unless
    /// datagrams are late.
    Up(Option<u32>, Up) = 3,
    Down(Option<u32>, Down) = 4,
    /// So many numbered messages have come down.
    Ack(u32) = 5,
    /// The certificate of a view that is on its way. A poll dates it only if it comes soon (R17), so it enters the
    /// stream before the view does.
    Ahead(Box<Certificate>) = 6,
}

impl Frame {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Up(Some(_), _) | Self::Down(Some(_), _) | Self::Ack(_) => Lane::Bulk,
            Self::Open(Way::Stream) | Self::Accept(Way::Stream) | Self::Ahead(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}
