//! Makes up a value for a correct owner's slot and asks for it to be sealed, with no proof or with
//! a claim that the owner never made.

use stillframe_core::crypto::Statement;
use stillframe_core::lattice::{Batch, Published};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::proposer::Proposer;

#[derive(Default)]
pub(crate) struct Forge(Proposer);

impl Lie for Forge {
    fn begin_round(&mut self, cx: &mut Context) {
        if !cx.is_lead() {
            return;
        }
        if self.0.has_seal(cx) {
            return self.0.propose(cx, cx.everyone(), cx.term());
        }
        let forged = Published { slot: cx.victim(), ..cx.entry(cx.round()) };
        // A false claim gets it shunned, so that comes seldom.
        let batch = Batch::new(vec![forged.signed_entry().entry]).filter(|_| cx.rng.u8(..16) == 0);
        let claims = batch.map(|batch| {
            cx.keys.share(forged.slot, Statement::Claim(batch.id()).topic(&cx.roster))
        });
        self.0.seal_entry(cx, cx.term(), forged, claims);
    }

    fn hear(&mut self, cx: &mut Context, from: NodeId, message: Message) -> Option<Message> {
        self.0.hear(cx, from, message)
    }
}
