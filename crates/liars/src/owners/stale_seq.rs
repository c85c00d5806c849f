//! Signs the lowest seq that could raise its slot, and falls ever further behind the round. Now
//! and then it signs a seq from the future, and pleads that the lead has left it out.

use stillframe_core::Message;
use stillframe_core::lattice::Seq;
use stillframe_core::message::Plea;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct StaleSeq {
    signed: Seq,
}

impl Lie for StaleSeq {
    fn begin_round(&mut self, cx: &mut Context) {
        if cx.round().is_multiple_of(2) {
            return;
        }
        self.signed = self.signed.max(cx.snapshot.view.seq(cx.me)) + 1;
        let stale = cx.entry(self.signed);
        cx.publish(&stale, |_| true);
        cx.tell(vec![cx.lead()], Message::Offer(Box::new(stale.clone())));
        if cx.rng.u8(..16) == 0 {
            let early = cx.entry(cx.round() + 1000);
            cx.publish(&early, |_| true);
            let plea = Plea { nonce: None, round: 0, entry: Some(stale) };
            cx.tell(cx.everyone(), Message::Plea(Box::new(plea)));
        }
    }
}
