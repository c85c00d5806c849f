//! Claims to lack every value: it denies each as a witness, asks the cutter for all, and never signs.

use stillframe_core::message::{Want, Wanted};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseRefusal;

impl Lie for FalseRefusal {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        if let Message::Cut(proposal) = &message {
            let places = proposal.places.list(cx.roster.slots()).into_iter().flatten();
            let wanted = places.map(|(slot, seq)| Wanted { slot, seq, digest: None }).collect();
            let want = Want::Entries { wanted, bytes_max: u32::MAX };
            cx.tell(vec![from], Message::Want { job: proposal.cut.batch, want });
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match message {
            Message::Share(_) => cx.told.add(),
            Message::Lacking { salt, .. } => {
                cx.tell(to, Message::Lacking { salt, slots: cx.roster.owners().to_members() });
            }
            _ => cx.send(to, message),
        }
    }
}
