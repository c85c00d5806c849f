//! How often one peer can have this node do work that no other cap bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;
use crate::context::{Budget, Context};

/// A peer that has been quiet may have this many at once.
const SAVED: u32 = 8;

/// One that is refused is as good as lost on the way, which its sender copes with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Chore {
    /// A hash for each slot.
    Probe,
    /// A value's hash and a signature check.
    Plea,
    /// A pairing, for a certificate below the best.
    LowerCertificate,
    /// A cut, sent again to up to every voter.
    Repeat,
}

#[derive(Default)]
pub(crate) struct Rations(BTreeMap<(NodeId, Chore), Budget>);

impl Rations {
    pub fn allows(&mut self, cx: &Context, peer: NodeId, chore: Chore) -> bool {
        let every = match chore {
            Chore::Probe => Duration::from_micros(100) * cx.roster.slots() as u32,
            Chore::Plea => Duration::from_millis(10),
            Chore::LowerCertificate => Duration::from_millis(100),
            Chore::Repeat => Duration::from_millis(2) * cx.roster.slots() as u32,
        };
        peer == cx.me
            || self.0.entry((peer, chore)).or_default().try_spend(cx.now, every, every * SAVED)
    }
}
