//! Accuses correct owners of equivocating, with their real entries and a forged or altered rival.

use stillframe_core::lattice::{Equivocation, Published};
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Slander {
    last: Option<Published>,
}

impl Lie for Slander {
    fn hear(&mut self, cx: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        if let Message::Bundle { entries, .. } = &message
            && let Some(entry) = entries.iter().find(|entry| !cx.liars.contains(entry.slot))
        {
            self.last = Some(entry.clone());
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
        let proof = Equivocation(real.signed_entry(), rival.signed_entry());
        let to = vec![real.slot, cx.lead(), cx.any_dupe()];
        cx.tell(to, Message::Evidence(Box::new(proof)));
    }
}
