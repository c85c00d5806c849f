//! Has as many batches sealed as voters will vouch for, each with another owner's entry, and shows them
//! all at once to every voter but the victim, who must then fetch them all.

use std::collections::BTreeMap;

use stillframe_core::lattice::{Published, may_cut};
use stillframe_core::message::Pushed;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Pile {
    /// The entries that have been pushed to it whole, oldest of each slot.
    heard: BTreeMap<NodeId, Published>,
}

impl Pile {
    /// `others` picks what goes into the next batch beside its own entry.
    pub(super) fn pile(
        &mut self,
        cx: &mut Context,
        sealer: &mut Sealer,
        others: impl FnOnce(&mut BTreeMap<NodeId, Published>) -> Vec<Published>,
    ) {
        if let Some(round) = sealer.turn(cx) {
            self.heard.retain(|_, entry| may_cut(entry.seq, round));
            let mut entries = others(&mut self.heard);
            entries.extend(sealer.lowest_entry(cx, round));
            if !entries.is_empty() {
                sealer.seal(cx, round, entries);
            }
        }
        let round = cx.round();
        for seal in sealer.take(|cut| cut.round < round) {
            cx.tell(cx.dupes.iter().skip(1).copied().collect(), seal);
        }
    }
}

impl Lie for Pile {
    fn hear(&mut self, _: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        if let Message::Bundle(bundle) = &message {
            for whole in bundle.iter().filter(|it| it.base == 0) {
                let Pushed { slot, seq, signature, bytes: value, .. } = whole.clone();
                self.heard.entry(slot).or_insert(Published { slot, seq, signature, value });
            }
        }
        Some(message)
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::abstain(cx, to, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        self.pile(cx, sealer, |heard| Vec::from_iter(heard.pop_first().map(|(_, entry)| entry)));
    }
}
