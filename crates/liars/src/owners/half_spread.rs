//! Gives its value to the cutter and a third of its row: enough to pass a probe with its fellows as
//! witnesses, and too little for a seal.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct HalfSpread;

impl Lie for HalfSpread {
    fn begin_round(&mut self, cx: &mut Context) {
        let (entry, liars, round) = (cx.entry(cx.seq()), cx.liars.clone(), cx.round());
        cx.publish(&entry, |id| !liars.contains(id) && (u64::from(id) + round).is_multiple_of(3));
        cx.tell(vec![cx.cutter()], Message::Plea(Box::new(entry)));
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::Withhold.say(cx, to, message);
    }
}
