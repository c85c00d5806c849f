//! Rations the dialling of peers that do not answer by UDP.
//!
//! Most such peers are dead, cut off or overloaded, and hundreds become so at once. So they take
//! turns, a few a second. Only a peer that answers by TCP and stays silent by UDP shows that dialling
//! helps, and each of those earns more turns. A path that only loses much earns none, as overload does that too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use stillframe_core::NodeId;
use stillframe_core::members::Members;

use super::Transport;
use super::link::LinkId;
use crate::budget::Budget;
use crate::datagram::Silence;

const DIALS: Budget = Budget::new(16, Duration::from_millis(100));
/// A peer that has just started needs about this long to call every member by UDP.
const STAYS_SILENT_FOR: Duration = Duration::from_millis(1500);
const TURNS_EARNED: usize = 4;

pub struct Detours {
    pub silence: Silence,
    /// Those whose link is full, or all if this node's is. A handshake would only fill it further.
    pub away: Members,
    began: Instant,
    budget: Budget,
    /// Turns beyond the budget. They lapse when no link waits.
    earned: usize,
    waiting: VecDeque<LinkId>,
    /// Silent peers that have answered by TCP, and when.
    reached: VecDeque<(Instant, NodeId)>,
}

impl Detours {
    pub fn new(silence: Silence, began: Instant) -> Self {
        let (away, waiting, reached) = Default::default();
        Self { silence, away, began, budget: DIALS, earned: 0, waiting, reached }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|_| self.began + self.budget.ready_at())
    }

    /// Call this when a connection that this node dialled has opened.
    pub fn note_reached(&mut self, now: Instant, peer: NodeId) {
        if self.silence.is_total(peer) {
            self.reached.push_back((now, peer));
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Turn {
    #[default]
    Unasked,
    Awaited,
    Given,
}

impl Transport {
    /// Whether to dial a link that needs it. If not, it is made due when that may have changed.
    pub(super) fn may_dial(&mut self, id: LinkId) -> bool {
        let (link, detours) = (&mut self.links[id], &mut self.detours);
        // A peer that calls is up.
        if link.is_called || !detours.silence.covers(id.peer) || detours.away.contains(id.peer) {
            link.queue.shed(|_, frame| frame.is_detour);
            return link.is_called || !link.queue.is_empty();
        }
        match link.turn {
            Turn::Unasked if link.failures == 0 => detours.waiting.push_front(id),
            Turn::Unasked => detours.waiting.push_back(id),
            Turn::Awaited | Turn::Given => {}
        }
        let is_given = link.turn == Turn::Given;
        link.turn = if is_given { Turn::Unasked } else { Turn::Awaited };
        is_given
    }

    pub(super) fn give_turns(&mut self) {
        let (now, detours) = (self.now, &mut self.detours);
        let is_ripe = |(at, _): &mut (Instant, NodeId)| *at + STAYS_SILENT_FOR <= now;
        while let Some((_, peer)) = detours.reached.pop_front_if(is_ripe) {
            detours.earned += TURNS_EARNED * usize::from(detours.silence.is_total(peer));
        }
        while let Some(&id) = detours.waiting.front() {
            let link = &mut self.links[id];
            if !link.needs_dialling() || !detours.silence.covers(id.peer) {
                link.turn = Turn::Unasked;
            } else if detours.earned > 0 || detours.budget.take(now - detours.began) {
                detours.earned = detours.earned.saturating_sub(1);
                link.turn = Turn::Given;
            } else {
                return;
            }
            detours.waiting.pop_front();
            self.links.make_due(id);
        }
        detours.earned = 0;
    }
}
