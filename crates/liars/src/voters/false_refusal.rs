//! Refuses every call in ways that cannot be proved false, and never signs.

use stillframe_core::lattice::{Round, SealName};
use stillframe_core::message::{Body, Refusal, Wanted};
use stillframe_core::{Message, NodeId};

use crate::context::{Context, call_in};
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseRefusal {
    /// From the last ballot that had any.
    seals: Vec<SealName>,
}

impl Lie for FalseRefusal {
    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        let Some(call) = call_in(&message) else { return Some(message) };
        let to = vec![call.proposer];
        match &call.body {
            Body::Propose { seals, .. } => {
                let (certificate, old) = (call.certificate.clone(), self.seals.clone());
                let refusal = Refusal { certificate, round: Round::MAX, seals: old };
                cx.tell(to, Message::Refusal(Box::new(refusal)));
                if !seals.is_empty() {
                    self.seals.clone_from(seals);
                }
            }
            Body::Vouch { batch, .. } => {
                // It claims to lack every value, as if their owners had withheld them.
                let places = batch.places(cx.roster.slots()).into_iter().flatten();
                let wanted = places.map(|(slot, seq)| Wanted { slot, seq, digest: None });
                cx.tell(to.clone(), Message::WantEntries(wanted.collect()));
                let newer = cx.entry(cx.round() + 1000).signed_entry();
                cx.tell(to, Message::Outdated(Box::new(newer)));
            }
            _ => {}
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match &message {
            Message::Share { .. } => {}
            Message::Sum { sum, .. } if sum.signers.len() == 1 => {}
            _ => cx.send(to, message),
        }
    }
}
