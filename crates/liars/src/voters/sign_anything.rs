//! Vouches for every cut and votes for every ballot that it hears of, with no check and nothing on disk.

use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct SignAnything {
    last: Option<Subject>,
}

impl Lie for SignAnything {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let subject = match &message {
            Message::Cut(proposal) => Subject::Cut(proposal.cut),
            Message::Share(share) if !cx.liars.contains(from) => share.subject,
            _ => return Some(message),
        };
        if self.last.replace(subject) != Some(subject) {
            cx.tell(cx.collectors((&subject).into()), cx.share(subject));
        }
        Some(message)
    }
}
