//! Leaves one owner's entries out of every batch that it cuts, and of every bundle.

use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct CensorSlot;

impl Lie for CensorSlot {
    fn hear(&mut self, cx: &mut Context, _: NodeId, mut message: Message) -> Option<Message> {
        let (victim, cuts) = (cx.victim(), cx.cutter() == cx.me);
        match &mut message {
            Message::Bundle(bundle) => {
                bundle.extract_if(.., |entry| entry.slot == victim).for_each(|_| cx.told.add());
            }
            Message::Supply { goods: Goods::Entries(entries), .. } if cuts => {
                entries.retain(|entry| entry.slot != victim);
            }
            Message::Plea(entry) if entry.slot == victim => return None,
            _ => {}
        }
        Some(message)
    }
}
