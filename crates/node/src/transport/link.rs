//! One lane to one peer.

use std::time::{Duration, Instant};

use stillframe_core::NodeId;
use stillframe_core::message::Lane;

use super::queue::Queue;

const BACKOFF_MIN: Duration = Duration::from_millis(25);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId {
    pub peer: NodeId,
    pub lane: Lane,
}

impl LinkId {
    pub fn index(self) -> usize {
        usize::from(self.peer) * 2 + self.lane as usize
    }
}

/// A link has two connections only when both ends dialled at once, or when the peer restarted
/// unseen. Both are read, one is written, and the other closes when it has been idle.
#[derive(Default)]
pub struct Link {
    pub queue: Queue,
    /// The connection that this node made, which may still be shaking hands.
    pub dialled: Option<usize>,
    pub accepted: Option<usize>,
    /// Which of the two carries what this node sends.
    pub writer: Option<usize>,
    pub is_resolving: bool,
    /// Whether the next flush will visit it.
    pub is_due: bool,
    /// When this node asked the peer to reset the connection. Meanwhile nothing more is put into it.
    pub discarded_at: Option<Instant>,
    pub failures: u32,
    pub redial_at: Option<Instant>,
}

impl Link {
    pub fn make_due(&mut self, id: LinkId, due: &mut [Vec<NodeId>; 2]) {
        if !std::mem::replace(&mut self.is_due, true) {
            due[id.lane as usize].push(id.peer);
        }
    }

    pub fn back_off(&mut self, now: Instant) -> Instant {
        let wait = (BACKOFF_MIN * (1 << self.failures.min(8))).min(BACKOFF_MAX);
        self.failures = self.failures.wrapping_add(1);
        *self.redial_at.insert(now + wait.mul_f32(0.5 + fastrand::f32() / 2.0))
    }
}
