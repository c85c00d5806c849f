//! Gives good shares, so that nothing convicts it. But as an aggregator it sends a false sum that claims its
//! whole block, which collectors therefore prefer.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadPartial;

impl Lie for BadPartial {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Partial(partial) = &mut message else { return cx.send(to, message) };
        let block = cx.grid.block_members(cx.grid.block_of(cx.me));
        partial.sum.signers = block.iter().copied().collect();
        let other = cx.digest();
        partial.sum.sum = cx.keys.share(cx.me, other).sum;
        cx.tell(to, message);
    }
}
