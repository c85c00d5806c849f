//! The guests' polls that wait at a hub for room in a question.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;
use crate::context::Context;
use crate::message::Request;

/// A question has room for this many guests, besides the voters' own polls.
pub(super) const GUESTS_PER_QUESTION_MAX: usize = 96;
/// A member that brings more before they can be asked is far beyond its budget.
const POLLS_EACH_MAX: usize = 16 * GUESTS_PER_QUESTION_MAX;

#[derive(Default)]
pub(super) struct GuestLine {
    /// Each poll with its gateway, oldest first, by the member that brought it.
    places: BTreeMap<NodeId, VecDeque<(NodeId, Request)>>,
    count: usize,
    /// The member whose poll was taken last.
    served: NodeId,
    has_leftovers: bool,
}

impl GuestLine {
    /// Voters refuse a whole question that names a stranger.
    pub fn add(&mut self, cx: &Context, from: NodeId, gateway: NodeId, request: Request) {
        let is_member = |id| cx.roster.owners().contains(id) || cx.roster.guest(id).is_some();
        if request.guest.is_some_and(is_member)
            && self.places.get(&from).is_none_or(|it| it.len() < POLLS_EACH_MAX)
        {
            self.places.entry(from).or_default().push_back((gateway, request));
            self.count += 1;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether they fill a question, or the last one had no room for them.
    pub fn overflows(&self) -> bool {
        self.count >= GUESTS_PER_QUESTION_MAX || self.has_leftovers
    }

    /// As many as a question has room for, from each member in turn. `is_last`: no turn is to come for the rest.
    pub fn take(&mut self, is_last: bool) -> Vec<(NodeId, Request)> {
        let polls = std::iter::from_fn(|| self.take_next()).take(GUESTS_PER_QUESTION_MAX).collect();
        self.has_leftovers = is_last && !self.is_empty();
        polls
    }

    fn take_next(&mut self) -> Option<(NodeId, Request)> {
        let mut later = self.places.range(self.served + 1..).chain(&self.places);
        self.served = *later.next()?.0;
        let place = self.places.get_mut(&self.served)?;
        let poll = place.pop_front();
        place.is_empty().then(|| self.places.remove(&self.served));
        self.count -= 1;
        poll
    }
}
