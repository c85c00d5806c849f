//! How often one peer can have this node do work that no other cap bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;
use crate::context::{Budget, Context};
use crate::ids::NARROW_SLOTS;
use crate::read::LOOK_EVERY;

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
    /// A bundle of the open round's entries, for a voter that is back.
    Wave,
    /// A certificate, seals and shares, in answer to a recap.
    Recap,
    /// The proofs that a recap lacks. They are bulky, and no round waits for them.
    Proofs,
    /// A pairing and a fetch, for a seal that never lapses and so can be shown for ever.
    LastingSeal,
    /// 2 KiB of zeros, by which a peer times its link.
    Ballast,
    /// A datagram of zeros, for the same.
    TrainPacket,
}

#[derive(Default)]
pub(crate) struct Rations {
    spent: BTreeMap<(NodeId, Chore), Budget>,
    /// A quorum needs this node, and its link is full. What peers ask for again is then still in the queue.
    pub is_link_full: bool,
}

impl Rations {
    pub fn allows(&mut self, cx: &Context, peer: NodeId, chore: Chore) -> bool {
        // How often, and how many a peer that has been quiet may have saved up.
        let (every, saved) = match chore {
            Chore::Probe => {
                (Duration::from_micros(100) * cx.roster.slots().min(NARROW_SLOTS) as u32, 8)
            }
            Chore::Plea => (Duration::from_millis(10), 8),
            Chore::LowerCertificate => (Duration::from_millis(100), 8),
            Chore::Repeat => (Duration::from_millis(2) * cx.roster.voters().len() as u32, 8),
            Chore::Recap if self.is_link_full => (LOOK_EVERY * 4, 0),
            Chore::Recap => (Duration::from_millis(20), 8),
            Chore::Wave | Chore::Proofs => (Duration::from_secs(1), 0),
            Chore::LastingSeal => (Duration::from_secs(5), 2),
            Chore::Ballast => (LOOK_EVERY, 32),
            Chore::TrainPacket => (LOOK_EVERY / 2, 660),
        };
        peer == cx.me
            || self.spent.entry((peer, chore)).or_default().try_spend(cx.now, every, every * saved)
    }

    /// The work turned out to be of use, so it does not count.
    pub fn refund(&mut self, peer: NodeId, chore: Chore) {
        self.spent.remove(&(peer, chore));
    }
}
