//! Chooses between UDP and TCP for what one thread sends.

use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::nat::Nat;
use stillframe_core::{Message, NodeId, Time};

use crate::datagram::Sender;

/// A message for the transport.
pub struct Parcel {
    pub to: Vec<NodeId>,
    pub lane: Lane,
    /// Labels its metrics.
    pub kind: &'static str,
    pub bytes: Vec<u8>,
    /// Whether it would have gone by UDP alone if the recipients answered there.
    pub is_detour: bool,
    /// Who wrote it, if this node only passes it on.
    pub writer: Option<NodeId>,
    /// The slots of a bundle's entries.
    pub slots: Option<Members>,
}

/// It holds nothing if datagrams are turned off.
pub struct Post(pub Option<Sender>);

impl Post {
    /// Returns what has to go by TCP.
    pub fn send(&mut self, now: Time, to: Vec<NodeId>, message: &Message) -> Option<Parcel> {
        let (lane, kind, bytes) = (message.lane(), message.kind(), message.encode());
        let sender = self.0.as_mut().filter(|_| lane != Lane::Bulk && Sender::can_carry(&bytes));
        // A voter that is away dials for no detour, but it may have no other way to its feed.
        let is_detour = sender.is_some() && !matches!(message.bare(), Message::Tunnel(_));
        let to = sender.map(|sender| sender.send(now, &to, kind, &bytes)).unwrap_or(to);
        let writer = match Nat::within(message) {
            Some(Nat::Forwarded { from, .. }) => Some(*from),
            _ => None,
        };
        let slots = match message.bare() {
            Message::Bundle(bundle) => Some(bundle.iter().map(|it| it.slot).collect()),
            _ => None,
        };
        (!to.is_empty()).then_some(Parcel { to, lane, kind, bytes, is_detour, writer, slots })
    }

    pub fn flush(&mut self) {
        self.0.iter_mut().for_each(Sender::flush);
    }
}
