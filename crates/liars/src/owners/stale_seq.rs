//! Signs the lowest seq that could raise its slot, and falls ever further behind the round. Now
//! and then it signs an odd seq or one from the future, and pleads that it has been left out.

use stillframe_core::Message;
use stillframe_core::lattice::Seq;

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
        self.signed = cx.lowest_seq_above(self.signed);
        let stale = cx.entry(self.signed);
        cx.publish(&stale, |_| true);
        if cx.rng.u8(..16) == 0 {
            for seq in [self.signed + 1, cx.seq() + 1000] {
                let entry = cx.entry(seq);
                cx.publish(&entry, |_| true);
            }
            cx.tell(cx.everyone(), Message::Plea(Box::new(stale)));
        }
    }
}
