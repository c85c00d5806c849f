//! Asks which of all slots' entries the recipient holds, and answers probes that were never sent.

use stillframe_core::lattice::Places;
use stillframe_core::{Message, NodeId};

use super::Volley;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Probes;

impl Volley for Probes {
    fn fire(&mut self, cx: &mut Context, to: Vec<NodeId>) {
        let places = Places::of(&Vec::from_iter(cx.snapshot.view.entries()));
        let (salt, prints) = (cx.rng.u64(..), vec![0; cx.roster.slots()]);
        cx.tell(to.clone(), Message::Probe { salt, places, prints });
        cx.tell(to, Message::Lacking { salt, slots: cx.roster.owners().to_members() });
    }
}
