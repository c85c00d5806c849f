//! Gives its value to the cutter alone, so that every voter has to fetch it.

use stillframe_core::members::Members;
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Withhold;

impl Lie for Withhold {
    fn begin_round(&mut self, cx: &mut Context) {
        let entry = cx.entry(cx.seq());
        cx.tell(vec![cx.cutter()], Message::Plea(Box::new(entry)));
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Supply { goods: Goods::Entries(entries), .. } => {
                entries.retain(|entry| !cx.liars.contains(entry.slot));
            }
            // As a witness it claims to hold whatever its fellows have withheld.
            Message::Lacking { slots, .. } => *slots = Members::default(),
            _ => {}
        }
        cx.send(to, message);
    }
}
