//! Loses a quarter of what it should pass on, at random, so that it never seems dead.

use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Skim;

impl Lie for Skim {
    fn say(&mut self, cx: &mut Context, mut to: Vec<NodeId>, mut message: Message) {
        if !is_relayed(&message) {
            return cx.send(to, message);
        }
        let mut is_kept = |id: NodeId| {
            let is_kept = cx.liars.contains(id) || cx.rng.u8(..4) > 0;
            if !is_kept {
                cx.told.add();
            }
            is_kept
        };
        if let Message::Bundle { deltas, .. } = &mut message {
            deltas.retain(|delta| is_kept(delta.slot));
        }
        match &mut message {
            Message::Bundle { entries, .. } | Message::Entries(entries) => {
                entries.retain(|entry| is_kept(entry.slot));
            }
            _ => to.retain(|id| is_kept(*id)),
        }
        cx.send(to, message);
    }
}
