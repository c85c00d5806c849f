//! As a hub, reports just before a scanner would turn to another, leaves out just too few voters to be
//! rested, and gives each listener another beat.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Offbeat;

impl Lie for Offbeat {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let is_left_out = cx.grid.place_in_block(from) % 9 == 8 && !cx.liars.contains(from);
        Some(message)
            .filter(|it| !(is_left_out && matches!(it, Message::Read(Read::Stated { .. }))))
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Read(Read::Report(mut report)) => {
                report.beat = cx.rng.u64(..);
                cx.tell_after(cx.tuning.poll_gap, to, Read::Report(report).into())
            }
            Message::Read(Read::Question { number, beat, scanners }) => {
                for id in to {
                    let beat = beat.wrapping_add_signed(if id % 2 == 0 { 40_000 } else { -40_000 });
                    let scanners = scanners.clone();
                    cx.tell(vec![id], Read::Question { number, beat, scanners }.into());
                }
            }
            _ => cx.send(to, message),
        }
    }
}
