//! Shows each new certificate to one correct member only, and never supplies a view, a batch or a
//! seal that it is asked for.

use stillframe_core::message::{Body, Notice, Route};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Hide;

impl Lie for Hide {
    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Call(signed, _)
                if signed.call.proposer == cx.me
                    && matches!(
                        signed.call.body,
                        Body::Notice(Notice { outcome: Some(_), .. })
                    ) =>
            {
                return cx.tell(vec![cx.victim()], Message::Call(signed.clone(), Route::Direct));
            }
            Message::View(..) | Message::Batch(_) => return cx.withhold(to, message),
            Message::Pong { certificate, .. } => *certificate = None,
            Message::Refusal(refusal) => refusal.seals.clear(),
            _ => {}
        }
        cx.send(to, message);
    }
}
