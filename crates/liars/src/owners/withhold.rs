//! Gives its value to the lead alone, so that every voter has to fetch it.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Withhold;

impl Lie for Withhold {
    fn begin_round(&mut self, cx: &mut Context) {
        let entry = cx.entry(cx.round());
        cx.tell(vec![cx.lead()], Message::Offer(Box::new(entry)));
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        if let Message::Entries(entries) = &mut message {
            entries.retain(|entry| entry.slot != cx.me);
        }
        cx.send(to, message);
    }
}
