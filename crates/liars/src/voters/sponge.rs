//! Takes a seat at every sponsor and a tunnel to every voter, and has each pass on entries of the largest size that can raise no view.

use std::time::Duration;

use stillframe_core::lattice::Published;
use stillframe_core::message::feed::Up;
use stillframe_core::message::guest::{Ask, Errand};
use stillframe_core::message::{Frame, Lifeline, Tunnel, Way};
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Sponge {
    entry: Option<Published>,
    turns: u32,
}

impl Lie for Sponge {
    /// It passes on no light site's entry itself.
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Light(_) => cx.withhold(to, message),
            _ => cx.send(to, message),
        }
    }

    fn act(&mut self, cx: &mut Context) {
        if !cx.every(Duration::from_millis(200)) {
            return;
        }
        if self.turns.is_multiple_of(50) {
            let (slots, held, marked) = Default::default();
            let (roster, errand) = (cx.roster.number(), Errand::Reach(0));
            let ask = Ask { number: self.turns, roster, errand, slots, held, marked };
            cx.tell(cx.everyone(), Lifeline::Ask { ask, entry: None, piece_bytes: 0 }.into());
            cx.tell(cx.everyone(), Tunnel { id: 0, frame: Frame::Open(Way::Datagram) }.into());
            println!("sponge: asked for seats");
        }
        self.turns += 1;
        let entry = self.entry.get_or_insert_with(|| cx.entry_of(2, VALUE_BYTES_MAX)).clone();
        let frame = Frame::Up(None, Up::Publish(entry.clone().into()));
        cx.tell(cx.everyone(), Tunnel { id: 0, frame }.into());
        cx.tell(cx.everyone(), Lifeline::Entry(entry).into());
    }
}
