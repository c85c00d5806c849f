//! All that the simulator knows about the shape of messages.

use stillframe_core::crypto::Signature;
use stillframe_core::handover::Note;
use stillframe_core::lattice::{Certificate, Published, Seq};
use stillframe_core::message::feed::Up;
use stillframe_core::message::{Frame, Goods, Lifeline, Share};
use stillframe_core::nat::Nat;
use stillframe_core::{Message, NodeId};

use crate::trace::variant;

/// The name of the message's variant, and for a poll's that of the one inside.
pub fn kind(message: &Message) -> String {
    match message.bare() {
        Message::Read(read) => variant(read),
        message => variant(message),
    }
}

/// The certificate or the hand-over that the message shows.
pub fn certificate(message: &Message) -> Option<&Certificate> {
    match message.bare() {
        Message::Certificate(certificate)
        | Message::Supply {
            goods: Goods::View(certificate, _) | Goods::Changes(certificate, _),
            ..
        } => Some(certificate),
        Message::Handover(note) => match &**note {
            Note::InForce { proof, .. } | Note::Unnamed { proof, .. } => Some(proof),
            _ => None,
        },
        _ => None,
    }
}

/// What the message asks a relay to pass on, and to whom.
pub(crate) fn relayed(message: &Message) -> Option<(Vec<NodeId>, Message)> {
    let Nat::Forward { to, letter } = Nat::within(message)? else { return None };
    Some((to.iter().map(|(id, _)| *id).collect(), Message::decode(&letter.message).ok()?))
}

pub fn share(message: &Message) -> Option<&Share> {
    if let Message::Share(share) = message.bare() { Some(share) } else { None }
}

/// A signed entry on the wire. It has no value if that travels as a difference.
#[derive(Clone, Copy)]
pub struct Carried<'a> {
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    pub value: Option<&'a [u8]>,
}

/// Every entry in the message, whole or not.
pub fn carried(message: &Message) -> impl Iterator<Item = Carried<'_>> {
    let (pushed, whole): (&[_], &[Published]) = match message.bare() {
        Message::Bundle(pushed) => (pushed, &[]),
        Message::Supply { goods: Goods::Entries(entries), .. } => (&[], entries),
        Message::Plea(entry) => (&[], std::slice::from_ref(entry)),
        Message::Tunnel(it) => match &it.frame {
            Frame::Up(_, Up::Publish(entry)) => (&[], std::slice::from_ref(&**entry)),
            _ => (&[], &[]),
        },
        Message::Lifeline(it) => match &**it {
            Lifeline::Ask { entry, .. } => (&[], entry.as_slice()),
            Lifeline::Entry(entry) => (&[], std::slice::from_ref(entry)),
            _ => (&[], &[]),
        },
        _ => (&[], &[]),
    };
    let pushed = pushed
        .iter()
        .map(|it| (it.slot, it.seq, it.signature, (it.base == 0).then_some(&*it.bytes)));
    let whole = whole.iter().map(|it| (it.slot, it.seq, it.signature, Some(&*it.value)));
    whole.chain(pushed).map(|(slot, seq, signature, value)| Carried { slot, seq, signature, value })
}
