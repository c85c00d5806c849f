//! Sends good shares on subjects that no one else signs, old certificates, and seals from the future.

use stillframe_core::lattice::{Ballot, Cut, Seal, Warrant};
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Shares {
    seal: Option<Box<Seal>>,
}

impl Volley for Shares {
    fn watch(&mut self, message: &Message) {
        if let Message::Seal(seal) = message {
            self.seal = Some(seal.clone());
        }
    }

    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let round = cx.round() + cx.rng.u64(..3);
        let cut = Cut { round, batch: cx.digest(), root: None, renewed: false };
        let ballot = Ballot::new(round, cx.digest(), stillframe_core::lattice::WEIGHT_MAX, None);
        cx.tell(to.clone(), cx.share(Subject::Cut(cut)));
        cx.tell(to.clone(), cx.share(Subject::Ballot(ballot)));
        cx.tell(to.clone(), Message::Certificate(Box::new(cx.snapshot.certificate.clone())));
        // A seal from the far future is not checked, so it costs no ban.
        if let Some(mut seal) = self.seal.clone() {
            seal.warrant = Warrant::Cut(Cut { round: round + 1000, ..cut });
            cx.tell(to, Message::Seal(seal));
        }
    }
}
