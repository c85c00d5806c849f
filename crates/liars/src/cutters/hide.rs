//! Shows each seal and certificate to one correct member only, keeps its shares among its fellows, and
//! never supplies a view or a batch.

use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Hide;

impl Lie for Hide {
    fn say(&mut self, cx: &mut Context, mut to: Vec<NodeId>, message: Message) {
        match message {
            Message::Seal(_) | Message::Certificate(_) => {
                to.retain(|id| *id == cx.victim() || cx.liars.contains(*id));
                cx.tell(to, message);
            }
            Message::Share(_)
            | Message::Supply { goods: Goods::View(..) | Goods::Batch(_), .. } => {
                cx.withhold(to, message);
            }
            _ => cx.send(to, message),
        }
    }
}
