//! Has the largest value sealed in secret. It shows the seal to one voter in the last round in which it
//! is live, or in the round after, so that it must be renewed.

use stillframe_core::VALUE_BYTES_MAX;
use stillframe_core::lattice::LIVE_ROUNDS;

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Hoard;

impl Lie for Hoard {
    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        sealer.seal_own(cx, VALUE_BYTES_MAX);
        let round = cx.round();
        for seal in sealer.take(|cut| cut.round + LIVE_ROUNDS - cut.round % 2 <= round) {
            let to = vec![cx.any_dupe()];
            cx.tell(to, seal);
        }
    }
}
