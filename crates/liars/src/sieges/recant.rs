//! During an outage, gets its entry into every standing cut, and then equivocates so that voters refuse them all.
//!
//! It says nothing else. An update of 2 bytes has it plead, and one of 3 bytes sign a second value for that seq.
//! Each must come in a round of its slot's run.

use std::collections::BTreeMap;

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Recant {
    /// How often each cutter has offered a cut.
    offers: BTreeMap<NodeId, u32>,
    signal: usize,
}

impl Lie for Recant {
    fn hear(&mut self, _cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if matches!(message, Message::Cut(_)) {
            let count = self.offers.entry(from).or_default();
            *count += 1;
            println!("recant: offer {count} of member {from}");
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, _to: Vec<NodeId>, _message: Message) {
        cx.told.add();
    }

    fn act(&mut self, cx: &mut Context) {
        let signal = cx.value_bytes;
        if std::mem::replace(&mut self.signal, signal) != signal && matches!(signal, 2 | 3) {
            let entry = cx.entry(cx.seq());
            cx.tell(cx.everyone(), Message::Plea(Box::new(entry)));
            println!("recant: pleaded in round {}", cx.round());
        }
    }
}
