//! Chooses between UDP and TCP for what one thread sends.
//!
//! Bulk goes by TCP, but for a large fleet's small bundles between quick members. Their acknowledgments would be a
//! quarter of a wave's packets. A lost bundle must be fetched, so the first loss sends a path back to TCP. See
//! `journal/polls-on-uneven-machines.md`.

use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::nat::Nat;
use stillframe_core::{Message, NodeId, Roster, Time};

use crate::datagram::Sender;

/// Among fewer voters, a wave has too few packets for that to matter.
const DATAGRAM_BUNDLES_VOTERS_MIN: usize = 256;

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

pub struct Post {
    /// There is none if datagrams are turned off.
    sender: Option<Sender>,
    /// Those that may be sent bundles as datagrams.
    quick: Members,
}

impl Post {
    pub fn new(sender: Option<Sender>) -> Self {
        Self { sender, quick: Members::default() }
    }

    /// Under wire version 8, a peer may take bundles only by TCP.
    pub fn set_quick(&mut self, roster: &Roster, me: NodeId, quick: &Members) {
        let is_large = roster.voters().len() >= DATAGRAM_BUNDLES_VOTERS_MIN;
        let is_on = is_large && roster.has_takes() && quick.contains(me);
        self.quick = if is_on { quick.clone() } else { Members::default() };
    }

    /// Returns what has to go by TCP.
    pub fn send(&mut self, now: Time, mut to: Vec<NodeId>, message: &Message) -> Option<Parcel> {
        let (lane, kind, bytes) = (message.lane(), message.kind(), message.encode());
        if let (Message::Bundle(_), Some(sender)) = (message.bare(), &mut self.sender)
            && Sender::can_carry(&bytes)
        {
            let clean = take_clean(&mut to, &self.quick, |id| sender.is_clean(id));
            to.extend(sender.send(now, &clean, kind, &bytes));
        }
        let sender =
            self.sender.as_mut().filter(|_| lane != Lane::Bulk && Sender::can_carry(&bytes));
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
        self.sender.iter_mut().for_each(Sender::flush);
    }
}

/// Takes the quick recipients with clean paths out of `to`. One path carries too little to show a rare loss, so if over
/// an eighth of them have shown one, the rest are taken to be no better.
fn take_clean(
    to: &mut Vec<NodeId>,
    quick: &Members,
    is_clean: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let (clean, others): (Vec<_>, Vec<_>) =
        to.iter().filter(|id| quick.contains(**id)).partition(|id| is_clean(**id));
    let clean = if others.len() * 7 > clean.len() { Vec::new() } else { clean };
    to.retain(|id| !clean.contains(id));
    clean
}

#[test]
fn bundles_go_by_tcp_to_slow_members_and_over_lossy_paths_and_to_all_once_many_paths_are_lossy() {
    let by_tcp = |lossy: NodeId| {
        let mut to = Vec::from_iter(0..20);
        let clean = take_clean(&mut to, &(0..16).collect(), |id| id >= lossy);
        assert!(clean.len() + to.len() == 20 && clean.iter().all(|id| !to.contains(id)));
        to
    };
    assert_eq!(by_tcp(0), [16, 17, 18, 19]);
    assert_eq!(by_tcp(2), [0, 1, 16, 17, 18, 19]);
    assert_eq!(by_tcp(3).len(), 20);
}
