//! Sends each cut, share, seal and certificate about as late as it can without being stood in for, and
//! tells owners to wait long for the next wave.

use std::time::Duration;

use stillframe_core::{Message, NodeId, Time};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Dawdle {
    /// From a vote of its node to the end of that round, which correct nodes' waits follow too.
    quorum: Duration,
    voted_at: Option<Time>,
}

impl Lie for Dawdle {
    fn begin_round(&mut self, cx: &mut Context) {
        self.quorum = self.voted_at.take().map_or(self.quorum, |at| cx.now.saturating_sub(at));
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, mut message: Message) {
        match &mut message {
            Message::Cut(proposal) => proposal.wave_in_micros = u32::MAX,
            Message::Share(_) => self.voted_at = Some(cx.now),
            Message::Seal(_) | Message::Certificate(_) => {}
            _ => return cx.send(to, message),
        }
        cx.tell_after(self.quorum + cx.tuning.patience_min / 15, to, message);
    }
}
