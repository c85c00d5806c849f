//! Stands in without waiting: it cuts an entry of its own, and asks every voter for its shares.

use stillframe_core::Message;
use stillframe_core::message::Recap;

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Usurp;

impl Lie for Usurp {
    fn begin_round(&mut self, cx: &mut Context) {
        let (height, wanted_round) = (cx.snapshot.height(), cx.round());
        let (seals, convicted) = Default::default();
        let recap =
            Recap { height, seals, convicted, wanted_round, collects: true, is_reply: false };
        cx.tell(cx.dupes.clone(), Message::Recap(Box::new(recap)));
    }

    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        sealer.seal_own(cx, 8);
        sealer.take(|_| true).into_iter().for_each(|seal| cx.tell(cx.everyone(), seal));
    }
}
