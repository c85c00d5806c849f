//! Who may have the backing for a bid that a hidden rival could outrank (H5).
//!
//! Liars keep a choice open only by getting that backing for each such bid before any correct member
//! does, since a correct one shows the next level at once, and that outranks all that is hidden. So a
//! member gives it out in an order that the bid's hash picks, to one more member in each turn.

use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::context::{Context, doubled, shuffle};
use crate::crypto::{Rank, hash_of};
use crate::{NodeId, Time};

/// Correct members settle on one of two rivals below this level, unless they are very unlucky.
const CONTESTED_FROM_LEVEL: u32 = 4;
/// Time for a campaign's round trip and for the next bid to spread. Every member must reckon it alike, so
/// it is not measured, and grows while the contest lasts.
const TURN_MIN: Duration = Duration::from_millis(500);
/// No step of a contest waits longer.
pub(super) const TURN_MAX: Duration = Duration::from_secs(30);
/// Liars may be first for a few bids in a row, and each of those costs a turn.
const LEVELS_PER_DOUBLING: u32 = 3;

pub(super) fn is_high(rank: Rank) -> bool {
    rank.level >= CONTESTED_FROM_LEVEL
}

/// The turns for one bid, counted from when this node took it up.
pub(super) struct Turns {
    order: Vec<NodeId>,
    length: Duration,
    /// How many have begun, and when the next does.
    begun: usize,
    next_at: Time,
}

impl Turns {
    /// A low bid has none.
    pub fn new(rank: Rank, cx: &Context) -> Option<Self> {
        is_high(rank).then(|| {
            let mut order = Vec::from_iter(cx.roster.voters().iter());
            shuffle(&mut order, &mut ChaCha20Rng::from_seed(hash_of("turns", &rank).0));
            let length = doubled(
                TURN_MIN,
                (rank.level - CONTESTED_FROM_LEVEL) / LEVELS_PER_DOUBLING,
                TURN_MAX,
            );
            Self { order, length, begun: 0, next_at: cx.now }
        })
    }

    /// Returns the member whose turn begins now, if any.
    pub fn advance(&mut self, cx: &mut Context) -> Option<NodeId> {
        (self.begun <= self.order.len() && cx.is_due(self.next_at)).then_some(())?;
        (self.begun, self.next_at) = (self.begun + 1, cx.after(self.length));
        self.order.get(self.begun - 1).copied()
    }

    /// A member is served from the end of its turn on. So even the first waits until any higher bid
    /// that a correct member has made has come.
    pub fn serves(&self, member: NodeId) -> bool {
        self.order[..self.begun.saturating_sub(1)].contains(&member)
    }
}
