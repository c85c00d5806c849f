//! Cuts an empty batch as each round begins, whatever its rank, and vouches for its fellows', so that rounds
//! end before their waves are in.

use stillframe_core::message::Subject;
use stillframe_core::{Message, Sum};

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::cut_of;

#[derive(Default)]
pub(crate) struct Hurry;

impl Lie for Hurry {
    fn begin_round(&mut self, cx: &mut Context) {
        let (empty, _) = cut_of(cx.round(), Vec::new());
        cx.tell(cx.collectors(Sum::Seal), cx.share(Subject::Cut(empty.cut)));
        // Voters serve those further down only after the round would have ended anyway.
        if cx.best_rank().0 < 8 {
            cx.tell(cx.everyone(), Message::Cut(Box::new(empty)));
        }
    }
}
