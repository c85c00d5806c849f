//! Tells some scanners that it has voted for the open ballot, and the rest that it never voted. It sends
//! no vote, so a scan can return a view that gets no certificate (R18).

use stillframe_core::lattice::Ballot;
use stillframe_core::message::{LastVote, Read, Subject};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct PhantomVote;

impl Lie for PhantomVote {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Message::Read(Read::Question { number, scanners, .. }) = message else {
            return Some(message);
        };
        // All such liars favour the same questions.
        let voted = match scanners.first() {
            Some((scanner, _)) if scanner % 2 == 0 => {
                let view = cx.kernel().joined_view();
                Ballot::new(cx.kernel().round(), view.hash(), view.weight(), None).into()
            }
            _ => LastVote::default(),
        };
        let witness = cx.kernel().witness().clone();
        let scanners = scanners.into_iter().filter(|(id, _)| cx.roster.peers().contains(*id));
        let tags = scanners.map(|(id, nonce)| witness.forge_tag(id, nonce, voted)).collect();
        cx.tell(vec![from], Read::Stated { number, voted, tags, abstains: false }.into());
        None
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        match &message {
            Message::Share(share) if matches!(share.subject, Subject::Ballot(_)) => {}
            Message::Certificate(_) => {}
            _ => cx.send(to, message),
        }
    }
}
