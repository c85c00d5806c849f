//! A [`Node`]'s part in a change of roster: how it ends, and how the next one begins.

use std::sync::Arc;

use stillframe_kernel::{Contents, Entrance, Nonce};

use crate::context::Context;
use crate::lattice::{Certificate, View, Warrant};
use crate::message::Proof;
use crate::spread::Evidence;
use crate::{Node, Roster};

/// A hand-over with its values.
#[derive(Clone)]
pub(super) struct Whole {
    pub certificate: Certificate,
    pub contents: Arc<Contents>,
}

impl Node {
    /// The best that this roster has made, as far as the node knows.
    pub(super) fn certificate(&self) -> Option<&Certificate> {
        let best = self.views.best(&self.base);
        (best.ballot.round > self.base.cx.roster.first_round()).then_some(best)
    }

    /// A hand-over to this roster whose values it holds, while the roster has no certificate.
    pub(super) fn held_hand_over(&self) -> Option<Whole> {
        let empty = View::empty(self.base.cx.roster.previous()?.slots());
        let held = self.base.kernel.seals().iter().find_map(|sealed| {
            let Warrant::HandOver { ballot, .. } = *sealed.warrant() else { return None };
            let (filled, mut view) = (sealed.filled(), empty.clone());
            filled.batch().entries().iter().for_each(|entry| _ = view.join(entry));
            let contents = Contents::gather(view, |entry| filled.item(entry.slot).cloned()).ok()?;
            Some(Whole {
                certificate: Certificate { ballot, votes: sealed.seal().vouchers.clone() },
                contents,
            })
        });
        held.or_else(|| {
            let certificate = self
                .base
                .kernel
                .entered_on()
                .filter(|it| it.ballot.successor.is_some() && it.ballot.weight == 0)?;
            Some(Whole {
                certificate: certificate.clone(),
                contents: Contents::gather(empty, |_| None).ok()?,
            })
        })
    }

    /// The node that this process goes on with under `roster` (H3). It takes on the clients of this
    /// one, and what that has learnt of the network and of liars.
    pub(super) fn succeed(&mut self, roster: Arc<Roster>, entrance: &Entrance) -> Self {
        let cx = &mut self.base.cx;
        let kernel = self.base.kernel.succeed(roster.clone(), entrance, Nonce::draw(&mut cx.rng));
        let mut next =
            Self::new(Context::new(roster, cx.me, cx.tuning.clone(), cx.entropy(), cx.now), kernel);
        next.base.pace = self.base.pace.clone();
        next.base.pace.round_at = cx.now;
        next.vitals = self.vitals.clone();
        next.base.set_hidden(self.base.hidden().clone());
        next.keep_absences(self);
        let proofs = self.base.kernel.equivocations().values().copied().map(Proof::Equivocation);
        Evidence::recall(&mut next.base, proofs);
        next.board.notices().trips = self.base.pace.trips;
        next.board.notices().wants_first_scan = next.base.kernel.awaits_first_poll();
        self.board.successor.get_or_init(|| next.board.clone());
        self.board.desk().ring();
        self.board.tray.lock().on_change.iter().for_each(std::task::Waker::wake_by_ref);
        next
    }
}
