//! Polls every block's first hub for single tags, and asks its own block to tag for every member.

use stillframe_core::NodeId;
use stillframe_core::message::Read;

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Polls;

impl Volley for Polls {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let nonce = cx.nonce();
        let hubs = (0..cx.grid.blocks()).flat_map(|block| cx.grid.hubs(block).next()).collect();
        cx.tell(hubs, Read::Poll { nonce, singly: true, thorough: true, idle: false }.into());
        let scanners = cx.everyone().into_iter().map(|id| (id, nonce)).collect();
        let block = cx.grid.block_members(cx.grid.block_of(cx.me)).to_vec();
        cx.tell(block, Read::Question { number: 0, scanners }.into());
        cx.tell(to, Read::Ping(0).into());
    }
}
