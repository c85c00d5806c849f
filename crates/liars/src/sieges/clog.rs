//! Shows a secret seal to one voter. It keeps the others busy with old seals, and with cuts that no one
//! can supply.

use std::collections::VecDeque;

use stillframe_core::lattice::Seal;
use stillframe_core::{Message, NodeId};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

const KEPT_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Clog {
    seals: VecDeque<Box<Seal>>,
}

impl Lie for Clog {
    fn hear(&mut self, _: &mut Context, _: NodeId, message: Message) -> Option<Message> {
        if let Message::Seal(seal) = &message {
            self.seals.truncate(KEPT_MAX - 1);
            self.seals.push_front(seal.clone());
        }
        Some(message).filter(|it| !matches!(it, Message::Want { .. }))
    }

    fn say(&mut self, cx: &mut Context, to: Vec<NodeId>, message: Message) {
        super::abstain(cx, to, message);
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        sealer.seal_own(cx, 8);
        sealer.take(|_| true).into_iter().for_each(|seal| cx.tell(vec![cx.victim()], seal));
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.every(super::BADGER_EVERY * 2) {
            let (to, made_up) = (vec![cx.victim(), cx.any_dupe()], cx.made_up_cut());
            let old = cx.rng.choice(&self.seals).cloned();
            old.into_iter()
                .map(Message::Seal)
                .chain([made_up])
                .for_each(|it| cx.tell(to.clone(), it));
        }
    }
}
