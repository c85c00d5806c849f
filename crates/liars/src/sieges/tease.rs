//! Relays nothing, and keeps sending peers its newest view, asked or not. It never supplies a value.

use stillframe_core::crypto::Digest;
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

/// The name under which every node asks for a peer's newest view.
const NEWEST: Digest = Digest([0; 32]);

#[derive(Default)]
pub(crate) struct Tease {
    /// Whoever last seemed to be catching up.
    straggler: Option<NodeId>,
}

impl Lie for Tease {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if matches!(message, Message::Inquiry(_) | Message::Want { .. }) && !cx.liars.contains(from)
        {
            self.straggler = Some(from);
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Bundle(_) | Message::Supply { goods: Goods::Entries(_), .. } => {
                cx.withhold(to, message)
            }
            _ => cx.send(to, message),
        }
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(super::BADGER_EVERY) {
            let to = vec![self.straggler.unwrap_or(cx.victim())];
            let certificate = Box::new(cx.snapshot.certificate.clone());
            cx.tell(to.clone(), Message::Certificate(certificate.clone()));
            let goods = Goods::View(certificate, cx.snapshot.view.clone().into());
            cx.tell(to, Message::Supply { job: NEWEST, goods });
        }
    }
}
