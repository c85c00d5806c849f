//! Accuses correct members of equivocating, or of bad shares, with what they signed and a forged rival.

use stillframe_core::lattice::{Equivocation, Published};
use stillframe_core::message::{Proof, Pushed};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Slander {
    last: Option<Published>,
}

impl Lie for Slander {
    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        match &message {
            Message::Bundle(bundle) => {
                let real = bundle.iter().find(|it| it.base == 0 && !cx.liars.contains(it.slot));
                if let Some(Pushed { slot, seq, signature, bytes: value, .. }) = real.cloned() {
                    self.last = Some(Published { slot, seq, signature, value });
                }
            }
            Message::Share(share) if !cx.liars.contains(share.voter) && cx.rng.u8(..16) == 0 => {
                cx.tell(
                    cx.collectors((&share.subject).into()),
                    Message::Proofs(vec![Proof::BadShare(share.clone())]),
                );
            }
            _ => {}
        }
        Some(message)
    }

    fn begin_round(&mut self, cx: &mut Context) {
        let Some(real) = self.last.take() else { return };
        let own = cx.entry(real.seq);
        let rival = match cx.rng.u8(..4) {
            0 => real.clone(),
            1 => Published { value: own.value, ..real.clone() },
            2 => Published { slot: real.slot, ..own },
            _ => own,
        };
        let proof = Proof::Equivocation(Equivocation(real.signed_entry(), rival.signed_entry()));
        let to = vec![real.slot, cx.cutter(), cx.any_dupe()];
        cx.tell(to, Message::Proofs(vec![proof]));
    }
}
