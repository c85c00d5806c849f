//! Sends polls that no one may pass on to members whose turn it is not, so that each asks its whole block.

use stillframe_core::NodeId;

use super::{Volley, costly_poll};
use crate::context::Context;

const HUBS_PER_VOLLEY: usize = 8;

#[derive(Default)]
pub(crate) struct More;

impl Volley for More {
    fn fire(&mut self, cx: &mut Context, _: Vec<NodeId>) {
        let (poll, hubs) = (costly_poll(cx, u8::MAX), (0..HUBS_PER_VOLLEY).map(|_| cx.any_dupe()));
        let hubs = hubs.collect();
        cx.tell(hubs, poll);
    }
}
