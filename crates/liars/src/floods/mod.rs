//! Floods of the requests that cost their recipient most.

mod asks;
mod calls;
mod entries;
mod fetches;
mod more;
mod pleas;
mod polls;

pub(crate) use asks::Asks;
pub(crate) use calls::Calls;
pub(crate) use entries::Entries;
pub(crate) use fetches::Fetches;
pub(crate) use more::More;
pub(crate) use pleas::Pleas;
pub(crate) use polls::Polls;

use std::time::Duration;

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

/// With f liars at this pace, the lead hears from them several times as often as from the rest.
const VOLLEY_EVERY: Duration = Duration::from_millis(20);

/// One kind of costly request.
pub(crate) trait Volley: Default + Send {
    /// `to` holds the lead, this member's head, and a correct member at random.
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>);

    fn watch(&mut self, _message: &Message) {}

    /// If so the node must not, or the two would equivocate and be found out.
    fn signs_entries(&self) -> bool {
        false
    }
}

#[derive(Default)]
pub(crate) struct Flood<V>(V);

impl<V: Volley> Lie for Flood<V> {
    fn hear(&mut self, _: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        self.0.watch(&message);
        Some(message)
    }

    fn takes_updates(&self, _: &Context) -> bool {
        !self.0.signs_entries()
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(VOLLEY_EVERY) {
            let mut to = vec![cx.lead(), cx.heads[cx.grid.row_of(cx.me)], cx.any_dupe()];
            to.retain(|id| cx.roster.voters().contains(*id) && !cx.liars.contains(*id));
            self.0.fire(cx, to);
        }
    }
}
