//! Has an entry sealed in secret. When a round's real seal comes, it shows its own to half of the voters
//! and keeps its vote, so that no ballot has a quorum.

use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Rival {
    has_seen_seal: bool,
}

impl Lie for Rival {
    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        self.has_seen_seal |=
            matches!(&message, Message::Seal(it) if it.warrant.is_live_in(cx.round()));
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match &message {
            Message::Share(share) if matches!(share.subject, Subject::Ballot(_)) => {
                self.has_seen_seal = true;
                cx.withhold(to, message);
            }
            _ => cx.send(to, message),
        }
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        sealer.seal_own(cx, 8);
        let is_time = std::mem::take(&mut self.has_seen_seal);
        for seal in sealer.take(|_| is_time) {
            let [half, _] = cx.halves(&cx.dupes);
            cx.tell(half, seal);
        }
    }
}
