//! Runs a second honest node under the same key. Both hear everyone, and each speaks to half.

use stillframe_core::{Machine, Message, Node, NodeId, Output, RequestId, Site};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Twins {
    twin: Option<Site>,
    request: RequestId,
}

impl Twins {
    fn twin(&mut self, cx: &mut Context) -> &mut Site {
        self.twin.get_or_insert_with(|| {
            let (records, entropy) = (vec![Node::first_record()], cx.digest().0);
            let (roster, keys, tuning) = (cx.roster.clone(), cx.keys.clone(), cx.tuning.clone());
            Site::new(roster, cx.me, keys, tuning, records, entropy, cx.now)
        })
    }
}

impl Lie for Twins {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.twin(cx).handle_message(cx.now, from, message.clone().under(cx.roster.number()));
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        let [first, _] = cx.halves(&to);
        cx.send(first, message);
    }

    fn begin_round(&mut self, cx: &mut Context) {
        let (last, value) = (self.request, cx.entry(1).value);
        self.request += 1;
        let twin = self.twin(cx);
        twin.handle_cancel(last);
        twin.handle_update(cx.now, last + 1, value);
    }

    fn act(&mut self, cx: &mut Context) {
        let twin = self.twin(cx);
        let mut has_written = true;
        while std::mem::take(&mut has_written) {
            twin.advance(cx.now);
            while let Some(output) = twin.poll_output() {
                match output {
                    Output::Send { to, message } => {
                        let [_, second] = cx.halves(&to);
                        cx.tell(second, message.opened().1);
                    }
                    Output::Write(write) => {
                        twin.handle_synced(cx.now, write.number);
                        has_written = true;
                    }
                    _ => {}
                }
            }
        }
        cx.wake_at = Some(twin.deadline());
    }
}
