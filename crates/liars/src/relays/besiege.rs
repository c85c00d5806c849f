//! Passes nothing to the victim, and nothing of the victim's to anyone.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Besiege;

impl Lie for Besiege {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        Some(message).filter(|_| from != cx.victim())
    }

    fn say(&mut self, cx: &mut Context, mut to: Vec<NodeId>, mut message: Message) {
        let victim = cx.victim();
        to.extract_if(.., |id| *id == victim).for_each(|_| cx.told.add());
        if let Message::Bundle(bundle) = &mut message {
            bundle.retain(|entry| entry.slot != victim);
        }
        cx.send(to, message);
    }
}
