//! Answers polls at once, under good tags, with a last vote that is far too low, or a little or far too high.

use stillframe_core::lattice::Height;
use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct FalseVote;

impl Lie for FalseVote {
    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        let Message::Read(Read::Question { number, scanners, .. }) = message else {
            return Some(message);
        };
        // No two liars state the same vote, so that no one can add their tags up.
        let round = [0, cx.round() + 1, cx.round() + 1000][(cx.me % 3) as usize];
        let (voted, witness) =
            (Height { round, weight: cx.me.into() }, cx.kernel().witness().clone());
        let scanners = scanners.into_iter().filter(|(id, _)| cx.roster.peers().contains(*id));
        let tags = scanners.map(|(id, nonce)| witness.forge_tag(id, nonce, voted)).collect();
        cx.tell(
            vec![from],
            Read::Stated { number, voted: voted.into(), tags, abstains: false }.into(),
        );
        None
    }
}
