//! Sends shares that are well formed but sign something else, which spoils any sum that holds one. Half of the
//! liars do not put their names to them, so that no collector can prove it to another.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadShare;

impl Lie for BadShare {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Share(share) = &mut message else { return cx.send(to, message) };
        let other = cx.digest();
        share.point = cx.keys.share(cx.me, other).sum;
        if cx.me.is_multiple_of(2) {
            share.signature = cx.keys.sign(share.signed_topic(&cx.roster));
        }
        cx.tell(to, message);
    }
}
