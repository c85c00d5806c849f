//! Signs two values for each seq, and shows each to half of the members.

use stillframe_core::Message;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Equivocate;

impl Lie for Equivocate {
    fn begin_round(&mut self, cx: &mut Context) {
        let entries = [cx.entry(cx.seq()), cx.entry(cx.seq())];
        if cx.rng.bool() {
            for (entry, half) in entries.iter().zip(cx.halves(&cx.everyone())) {
                cx.publish(entry, |id| half.contains(&id));
            }
        } else {
            // The cutter batches a value that no voter has.
            let ([most, rival], cutter) = (entries, cx.cutter());
            cx.tell(vec![cutter], Message::Plea(Box::new(rival)));
            cx.publish(&most, |id| id != cutter);
        }
    }
}
