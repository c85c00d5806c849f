//! Publishes the largest value in every round. That breaks no rule, but takes up the waves' budget.

use stillframe_core::VALUE_BYTES_MAX;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct Bloat;

impl Lie for Bloat {
    fn begin_round(&mut self, cx: &mut Context) {
        let entry = cx.entry_of(cx.seq(), VALUE_BYTES_MAX);
        cx.publish(&entry, |_| true);
    }
}
