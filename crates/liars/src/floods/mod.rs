//! Floods of the messages that cost their recipient most.

mod asks;
mod calls;
mod entries;
mod fetches;
mod more;
mod pleas;
mod polls;
mod probes;
mod shares;

pub(crate) use asks::Asks;
pub(crate) use calls::Calls;
pub(crate) use entries::Entries;
pub(crate) use fetches::Fetches;
pub(crate) use more::More;
pub(crate) use pleas::Pleas;
pub(crate) use polls::Polls;
pub(crate) use probes::Probes;
pub(crate) use shares::Shares;

use std::time::Duration;

use stillframe_core::message::{Poll, Read, Request};
use stillframe_core::{Message, NodeId, Sum};

use crate::context::Context;
use crate::liar::Lie;

/// With f liars at this pace, a cutter hears from them several times as often as from the rest.
const VOLLEY_EVERY: Duration = Duration::from_millis(20);

/// One kind of costly message.
pub(crate) trait Volley: Default + Send {
    /// `to` holds the round's cutter, one of its collectors, and a correct member at random.
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>);

    fn watch(&mut self, _message: &Message) {}
}

#[derive(Default)]
pub(crate) struct Flood<V>(V);

impl<V: Volley> Lie for Flood<V> {
    fn hear(&mut self, _: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        self.0.watch(&message);
        Some(message)
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(VOLLEY_EVERY) {
            let collectors = [Sum::Seal, Sum::Certificate].map(|sum| cx.collectors(sum)).concat();
            let mut to = vec![cx.cutter(), cx.any_dupe()];
            to.extend(cx.rng.choice(collectors));
            to.retain(|id| !cx.liars.contains(*id));
            self.0.fire(cx, to);
        }
    }
}

/// A poll that asks for all that a hub can give.
fn costly_poll(cx: &mut Context, hops: u8) -> Message {
    let request =
        Request { nonce: cx.nonce(), singly: true, thorough: true, idle: false, guest: None };
    Read::Poll(Poll { scanner: cx.me, tick: 0, hops, request }).into()
}
