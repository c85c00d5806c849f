//! Answers polls with tags that do not check, which spoils any sum that holds one.

use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadTag;

impl Lie for BadTag {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        let Message::Read(Read::Stated { tags, .. }) = &mut message else {
            return cx.send(to, message);
        };
        tags.fill_with(|| cx.rng.u64(..));
        cx.tell(to, message);
    }
}
