//! Leaves one owner's entries out of every batch.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorSlot;

impl Lie for CensorSlot {
    fn hear(&mut self, cx: &mut Context, _: NodeId, mut message: Message) -> Option<Message> {
        let victim = cx.victim();
        match &mut message {
            _ if !cx.is_lead() => {}
            Message::Bundle { entries, deltas, .. } => {
                deltas.extract_if(.., |delta| delta.slot == victim).for_each(|_| cx.told.add());
                entries.extract_if(.., |entry| entry.slot == victim).for_each(|_| cx.told.add());
            }
            Message::Offer(entry) if entry.slot == victim => return None,
            Message::Plea(plea) => drop(plea.entry.take_if(|entry| entry.slot == victim)),
            _ => {}
        }
        Some(message)
    }
}
