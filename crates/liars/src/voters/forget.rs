//! Disregards every proof that it is shown, its own saved ones too. So after a restart it withholds
//! marks from its guests, and cuts the entries of light sites that have equivocated.

use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Forget;

impl Lie for Forget {
    fn hear(&mut self, cx: &mut Context, _from: NodeId, message: Message) -> Option<Message> {
        if let Message::Proofs(_) = message {
            cx.told.add();
            return None;
        }
        Some(message)
    }
}
