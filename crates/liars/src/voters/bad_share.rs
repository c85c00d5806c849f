//! Sends shares that are well formed but sign something else, which spoils any sum that holds one.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadShare;

impl Lie for BadShare {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Share { share, .. } | Message::Sum { sum: share, .. }
                if share.signers.iter().eq([cx.me]) =>
            {
                let other = cx.digest();
                *share = cx.keys.share(cx.me, other);
                cx.tell(to, message);
            }
            _ => cx.send(to, message),
        }
    }
}
