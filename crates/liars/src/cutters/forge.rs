//! Makes up a value for a correct owner's slot, has it sealed by voters other than that owner, and shows
//! the seal to all.

use stillframe_core::lattice::Published;

use crate::context::Context;
use crate::liar::Lie;
use crate::sealer::Sealer;

#[derive(Default)]
pub(crate) struct Forge;

impl Lie for Forge {
    fn cut(&mut self, cx: &mut Context, sealer: &mut Sealer) {
        if let Some(round) = sealer.turn(cx)
            && let Some(own) = sealer.entry(cx, round, 8)
        {
            sealer.seal(cx, round, vec![Published { slot: cx.victim(), ..own }]);
        }
        sealer.take(|_| true).into_iter().for_each(|seal| cx.tell(cx.everyone(), seal));
    }
}
