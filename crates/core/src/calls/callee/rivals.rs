//! Calls from proposers that do not lead wait here. Every one of them is served in the end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::message::{Route, SignedCall};
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

/// Calls larger than this wait in a few shared places, not in one for each peer.
const SMALL_CALL_BYTES: usize = 16 << 10;
const LARGE_WAITING_MAX: usize = 8;
const SERVE_AGAIN_AFTER_MAX: Duration = Duration::from_secs(60);
/// Older calls are dropped: their proposer repeats any that it still needs.
const WAITING_FOR_MAX: Duration = Duration::from_secs(5);

struct Deferred {
    call: Arc<SignedCall>,
    route: Route,
    is_large: bool,
    at: Time,
}

#[derive(Default)]
pub(super) struct Rivals {
    /// The newest batch and ballot from each peer that does not lead.
    waiting: BTreeMap<(NodeId, u8), Deferred>,
    /// When each proposer that does not lead was last served, and how many times in a row.
    served: BTreeMap<NodeId, (Time, u32)>,
    served_at: Time,
}

impl Rivals {
    pub fn was_served(&self, proposer: NodeId) -> bool {
        self.served.contains_key(&proposer)
    }
}

impl Node {
    pub(super) fn defer_call(&mut self, key: (NodeId, u8), call: Arc<SignedCall>, route: Route) {
        let size = borsh::object_length(&(&call, &route)).unwrap_or(usize::MAX);
        let waiting = &mut self.admission.rivals.waiting;
        let is_large = size > SMALL_CALL_BYTES;
        if is_large {
            let large: Vec<_> =
                waiting.iter().filter(|(_, w)| w.is_large).map(|(key, _)| *key).collect();
            if large.len() >= LARGE_WAITING_MAX {
                waiting.remove(&large[self.cx.below(large.len())]);
            }
        }
        waiting.insert(key, Deferred { call, route, is_large, at: self.cx.now });
    }

    /// While a lead or a successor may do its job, others are served rarely, since each can cost it a round trip.
    pub(crate) fn advance_rivals(&mut self) {
        if self.admission.rivals.waiting.is_empty() {
            return;
        }
        let (now, patience) = (self.cx.now, self.patience());
        let is_leadless = self.follower.has_tried_successors();
        // A candidate's call may have come a moment before this node lost patience.
        let mut waiting = std::mem::take(&mut self.admission.rivals.waiting);
        waiting.retain(|_, waiting| now < waiting.at + WAITING_FOR_MAX);
        let mut due: Vec<_> =
            waiting.extract_if(.., |_, w| self.is_followed(&w.call.call)).collect();
        let gap = if is_leadless { patience / 8 } else { patience * 4 };
        if self.cx.is_due(self.admission.rivals.served_at + gap) {
            let ready_at = |proposer: &NodeId| {
                let (at, times) =
                    self.admission.rivals.served.get(proposer).copied().unwrap_or_default();
                at + doubled(gap, if is_leadless { 0 } else { times }, SERVE_AGAIN_AFTER_MAX)
            };
            let next = waiting.values().map(|w| w.call.call.proposer).min_by_key(ready_at);
            if let Some(next) = next.filter(|next| ready_at(next) <= now) {
                let (at, times) = self.admission.rivals.served.entry(next).or_default();
                *times = if now > *at + 2 * SERVE_AGAIN_AFTER_MAX { 0 } else { *times + 1 };
                (*at, self.admission.rivals.served_at) = (now, now);
                due.extend(waiting.extract_if(.., |_, w| w.call.call.proposer == next));
            }
        }
        self.admission.rivals.waiting = waiting;
        for ((from, _), Deferred { call, route, .. }) in due {
            self.serve_call(from, &call, route, true);
        }
    }
}
