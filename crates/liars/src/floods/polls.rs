//! Polls whoever is each block's hub for single tags, and asks its own block to tag for every member.

use stillframe_core::NodeId;
use stillframe_core::message::Read;

use super::{Volley, costly_poll};
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Polls;

impl Volley for Polls {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let (nonce, poll) = (cx.nonce(), costly_poll(cx, 0));
        let hubs = (0..cx.grid.blocks()).flat_map(|block| cx.grid.hubs(block, 0).next()).collect();
        cx.tell(hubs, poll);
        let scanners = cx.everyone().into_iter().map(|id| (id, nonce)).collect();
        let block = cx.grid.block_members(cx.grid.block_of(cx.me)).to_vec();
        cx.tell(block, Read::Question { number: 0, beat: 0, scanners }.into());
        cx.tell(to, Read::Ping(0).into());
    }
}
