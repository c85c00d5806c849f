//! As a hub, spoils every sum of tags, and a third of the single ones.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct SpoilSums;

impl Lie for SpoilSums {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Read(Read::Report(report)) = &mut message else { return cx.send(to, message) };
        for part in &mut report.parts {
            part.tags.iter_mut().step_by(3).for_each(|tag| *tag ^= cx.rng.u64(1..));
        }
        cx.tell(to, message);
    }
}
