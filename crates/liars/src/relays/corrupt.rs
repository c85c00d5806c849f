//! Changes the values, signatures, sums, tags and nonces that it passes on.

use stillframe_core::lattice::Height;
use stillframe_core::message::Route;
use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Corrupt;

impl Lie for Corrupt {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        if !is_relayed(&message) {
            return cx.send(to, message);
        }
        if let Message::Bundle { deltas, .. } = &mut message {
            deltas.iter_mut().for_each(|delta| delta.signature.reverse());
        }
        match &mut message {
            Message::Bundle { entries, .. } | Message::Entries(entries) => {
                let other = cx.entry(1);
                for entry in entries {
                    if cx.rng.bool() {
                        entry.value = other.value.clone();
                    } else {
                        entry.signature = other.signature;
                    }
                }
            }
            Message::Sum { topic, sum, .. } => sum.sum = cx.keys.share(cx.me, *topic).sum,
            Message::Won(certificate) => certificate.ballot.challenge = cx.digest(),
            Message::Call(_, Route::FromHead { nonces }) => nonces.push(cx.digest()),
            Message::Ask(ask, _) => ask.nonce = Some(cx.digest()),
            Message::PollRow(question) => question.scanners.rotate_left(1),
            Message::RowTags(answers) => answers.iter_mut().for_each(|(_, part)| part.tags.fill(0)),
            Message::PollResult { parts, .. } => {
                parts.iter_mut().for_each(|part| part.voted = Height::default());
            }
            _ => return cx.send(to, message),
        }
        cx.tell(to, message);
    }
}
