//! Pleads with half of the voters and never with a cutter, so that they object to cuts in its slot's run.

use stillframe_core::Message;
use stillframe_core::lattice::Round;

use crate::context::Context;
use crate::liar::Lie;

/// A plea counts once it is 16 rounds old.
const PLEAD_EVERY_ROUNDS: Round = 8;

#[derive(Default)]
pub(crate) struct Plead {
    pleaded_in: Option<Round>,
}

impl Lie for Plead {
    fn begin_round(&mut self, cx: &mut Context) {
        if self.pleaded_in.is_some_and(|round| cx.round() < round + PLEAD_EVERY_ROUNDS) {
            return;
        }
        self.pleaded_in = Some(cx.round());
        let (entry, [mut to, _]) = (cx.entry(cx.seq()), cx.halves(&cx.dupes));
        for round in cx.round()..cx.round() + PLEAD_EVERY_ROUNDS {
            let cutter = cx.order_of(round).members()[0];
            to.retain(|id| *id != cutter);
        }
        cx.tell(to, Message::Plea(Box::new(entry)));
    }
}
