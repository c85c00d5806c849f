//! Polls the hubs that no one else uses, each of which then asks its whole block.

use stillframe_core::NodeId;
use stillframe_core::message::Read;

use super::Volley;
use crate::context::Context;

const HUBS_PER_VOLLEY: usize = 8;

#[derive(Default)]
pub(crate) struct More;

impl Volley for More {
    fn fire(&mut self, cx: &mut Context, _: Vec<NodeId>) {
        let (nonce, hubs) = (cx.nonce(), (0..HUBS_PER_VOLLEY).map(|_| cx.any_dupe()).collect());
        cx.tell(hubs, Read::Poll { nonce, singly: true, thorough: true, idle: false }.into());
    }
}
