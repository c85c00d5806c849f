//! The lead, the portals and the first to succeed each keep a connection open to every member.
//!
//! When something goes wrong, hundreds of members turn to the lead at once. If each had to connect
//! first, the lead would stall for as long as it takes to lose its place, and so would the next.

use std::time::Duration;

use crate::lattice::Height;
use crate::{Message, Node, NodeId, Time};

const SUCCESSORS: u64 = 5;
const GREET_EVERY: Duration = Duration::from_millis(8);
/// Well within the time after which an idle connection is closed.
const GREET_AGAIN_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Greeting {
    next: NodeId,
    at: Time,
}

impl Node {
    pub(super) fn advance_greeting(&mut self) {
        let term = self.follower.term;
        let may_lead = (term..=term.saturating_add(SUCCESSORS))
            .any(|term| self.cx.grid.lead(term) == self.cx.me);
        if !self.cx.is_due(self.follower.greeting.at) || !(may_lead || self.may_serve_block()) {
            return;
        }
        let greeting = &mut self.follower.greeting;
        let peer = self.cx.roster.voters().iter().find(|id| *id >= greeting.next);
        greeting.next = peer.map_or(0, |peer| peer + 1);
        greeting.at = self.cx.after(if peer.is_some() { GREET_EVERY } else { GREET_AGAIN_AFTER });
        let above = Height { round: u64::MAX, weight: u64::MAX };
        let to: Vec<_> = peer.into_iter().filter(|peer| *peer != self.cx.me).collect();
        // Members fetch from the lead too, which takes the connection for bulk.
        if may_lead {
            self.cx.send_all(to.clone(), Message::WantView(above));
        }
        self.cx.send_all(to, Message::Ping { number: 0, above });
    }
}
