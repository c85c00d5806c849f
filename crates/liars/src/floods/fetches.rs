//! Asks for the whole view and all its values, and subscribes to everyone's bundles.

use stillframe_core::lattice::Height;
use stillframe_core::message::{Want, Wanted};
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Fetches;

impl Volley for Fetches {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let wanted = cx.snapshot.view.entries().map(|entry| Wanted::from(&entry)).collect();
        let view = Want::View { above: Height::default(), keep: true };
        for want in [view, Want::Entries { wanted, bytes_max: u32::MAX }] {
            let job = cx.digest();
            cx.tell(to.clone(), Message::Want { job, want });
        }
        cx.tell(to, Message::Subscribe { on: true });
    }
}
