//! Keeps saying, untruly, that it is crowded, that voters abstain, and that its own link is slow.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseAlarm;

impl Lie for FalseAlarm {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Read(Read::Report(report)) = &mut message else { return cx.send(to, message) };
        let places = cx.grid.block_members(report.block.into()).len() as NodeId;
        (report.crowded, report.abstaining) = (true, (0..places).collect());
        cx.tell(to, message);
    }

    fn begin_round(&mut self, cx: &mut Context) {
        let row = cx.rng.usize(..cx.grid.rows());
        let source = Vec::from_iter(cx.grid.sources(cx.me, row).next());
        // It subscribes again at once, or its next warnings would mean nothing.
        for message in [Message::Skipping, Message::Subscribe { on: true }] {
            cx.tell(source.clone(), message);
        }
    }
}
