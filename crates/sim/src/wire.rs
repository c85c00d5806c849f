//! All that the simulator knows about the shape of messages.

use stillframe_core::crypto::{Digest, MultiSignature, Signature};
use stillframe_core::lattice::{Ballot, BatchName, Certificate, Published, SealName, Seq};
use stillframe_core::message::{Body, Call, Notice, Outcome};
use stillframe_core::{Message, NodeId};

use crate::trace::variant;

/// The name of the message's variant, and for a call that of its body.
pub fn kind(message: &Message) -> String {
    let message = if let Message::Under(_, enclosed) = message { enclosed } else { message };
    match body(message) {
        Some(body) => format!("Call{}", variant(body)),
        None => variant(message),
    }
}

pub fn call(message: &Message) -> Option<&Call> {
    if let Message::Call(signed, _) = message { Some(&signed.call) } else { None }
}

fn body(message: &Message) -> Option<&Body> {
    call(message).map(|call| &call.body)
}

/// The ballot that the message asks a vote for.
pub fn proposal(message: &Message) -> Option<&Ballot> {
    match body(message)? {
        Body::Propose { ballot, muster: false, .. } => Some(ballot),
        _ => None,
    }
}

/// The batch that the message asks to be vouched for.
pub fn batch(message: &Message) -> Option<&BatchName> {
    if let Body::Vouch { batch, .. } = body(message)? { Some(batch) } else { None }
}

/// The certificate that the message announces.
pub fn outcome(message: &Message) -> Option<&Certificate> {
    match body(message)? {
        Body::Notice(Notice {
            outcome: Some(Outcome { certificate, muster: false, .. }), ..
        }) => Some(certificate),
        _ => None,
    }
}

pub fn certificates(message: &Message) -> impl Iterator<Item = &Certificate> {
    let carried = match message {
        Message::Pong { certificate, .. } => certificate.as_deref(),
        Message::Certificate(certificate)
        | Message::Won(certificate)
        | Message::View(certificate, ..)
        | Message::Answer { certificate, .. } => Some(&**certificate),
        Message::Refusal(refusal) => Some(&refusal.certificate),
        _ => call(message).map(|call| &call.certificate),
    };
    carried.into_iter().chain(outcome(message))
}

pub fn seals(message: &Message) -> &[SealName] {
    match (message, body(message)) {
        (Message::Refusal(refusal), _) => &refusal.seals,
        (_, Some(Body::Propose { seals, .. })) => seals,
        _ => &[],
    }
}

/// The entries that the message carries with their values.
pub fn entries(message: &Message) -> &[Published] {
    match message {
        Message::Bundle { entries, .. } | Message::Entries(entries) => entries,
        Message::Offer(entry) => std::slice::from_ref(entry),
        Message::Plea(plea) => plea.entry.as_slice(),
        _ => &[],
    }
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
    let deltas = if let Message::Bundle { deltas, .. } = message { &deltas[..] } else { &[] };
    let deltas = deltas.iter().map(|it| (it.slot, it.seq, it.signature, None));
    let whole = entries(message).iter().map(|it| (it.slot, it.seq, it.signature, Some(&*it.value)));
    whole.chain(deltas).map(|(slot, seq, signature, value)| Carried { slot, seq, signature, value })
}

/// A reply to a call: what was signed, and the signatures.
pub fn signatures(message: &Message) -> Option<(Digest, &MultiSignature)> {
    match message {
        Message::Share { topic, share: sum } | Message::Sum { topic, sum, .. } => {
            Some((*topic, sum))
        }
        _ => None,
    }
}
