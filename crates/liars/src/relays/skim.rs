//! Loses a quarter of what it should pass on, at random, so that it never seems dead.

use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId};

use super::is_relayed;
use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Skim;

impl Lie for Skim {
    fn say(&mut self, cx: &mut Context, mut to: Vec<NodeId>, mut message: Message) {
        if !is_relayed(cx, &message) {
            return cx.send(to, message);
        }
        let mut is_kept = |id: NodeId| {
            let is_kept = cx.liars.contains(id) || cx.rng.u8(..4) > 0;
            if !is_kept {
                cx.told.add();
            }
            is_kept
        };
        match &mut message {
            Message::Bundle(bundle) => bundle.retain(|entry| is_kept(entry.slot)),
            Message::Supply { goods: Goods::Entries(entries), .. } => {
                entries.retain(|entry| is_kept(entry.slot));
            }
            _ => to.retain(|id| is_kept(*id)),
        }
        cx.send(to, message);
    }
}
