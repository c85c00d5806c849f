//! Signs two values for each seq, and shows each to half of the members.

use stillframe_core::Message;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Equivocate;

impl Lie for Equivocate {
    fn begin_round(&mut self, cx: &mut Context) {
        let entries = [cx.entry(cx.round()), cx.entry(cx.round())];
        if cx.rng.bool() {
            for (entry, half) in entries.iter().zip(cx.halves(&cx.everyone())) {
                cx.publish(entry, |id| half.contains(&id));
            }
        } else {
            // The lead batches a value that no voter has.
            let ([most, rival], lead) = (entries, cx.lead());
            cx.tell(vec![lead], Message::Offer(Box::new(rival)));
            cx.publish(&most, |id| id != lead);
        }
    }
}
