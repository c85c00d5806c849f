//! Asks for the whole view and all its values, and subscribes to everyone's bundles.

use stillframe_core::lattice::Height;
use stillframe_core::message::Wanted;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Fetches;

impl Volley for Fetches {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let wanted = cx.snapshot.view.entries().map(|entry| Wanted::from(&entry)).collect();
        cx.tell(to.clone(), Message::WantView(Height::default()));
        cx.tell(to.clone(), Message::WantEntries(wanted));
        cx.tell(to.clone(), Message::Ping { number: 0, above: Height::default() });
        cx.tell(to, Message::Subscribe { on: true });
    }
}
