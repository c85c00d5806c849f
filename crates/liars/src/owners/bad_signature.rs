//! Publishes entries whose signatures are well formed but wrong, to everyone or to half.

use stillframe_core::lattice::Published;

use crate::context::Context;
use crate::liar::Lie;

#[derive(Default)]
pub(crate) struct BadSignature;

impl Lie for BadSignature {
    fn begin_round(&mut self, cx: &mut Context) {
        let good = cx.entry(cx.round());
        let bad = Published { signature: cx.entry(cx.round()).signature, ..good.clone() };
        let mut fooled = cx.everyone();
        if cx.rng.bool() {
            // The lead may then batch what these voters cannot vouch for.
            [fooled, _] = cx.halves(&fooled);
        }
        cx.publish(&bad, |id| fooled.contains(&id));
        cx.publish(&good, |id| !fooled.contains(&id));
    }
}
