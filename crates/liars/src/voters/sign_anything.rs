//! Vouches and votes for everything at once, with no check and nothing on disk.

use stillframe_core::{Message, NodeId};

use crate::context::{Context, call_in};
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct SignAnything;

impl Lie for SignAnything {
    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        if call_in(&message).is_some_and(|call| cx.sign_blindly(call)) {
            cx.told.add();
        }
        Some(message)
    }
}
