//! The polls of a node that is [away](crate::lifeline), which its sponsors carry to the hubs.

use super::Scanner;
use crate::Output;
use crate::context::Context;
use crate::lattice::Height;
use crate::message::{Nonce, Request, Tags};
use crate::read::Board;
use crate::read::poll::Poll;
use crate::read::rota::Rota;

/// The view for an earlier poll may still be on its way, in a race with this one's.
const EARLIER_POLLS_MAX: usize = 8;

/// What the node and its read path tell each other of the one poll that is out.
#[derive(Default)]
pub(crate) struct Carried {
    /// From the read path, once the node has cleared it.
    pub nonce: Option<Nonce>,
    /// From the node: answers to that poll, by voters' ids.
    pub parts: Vec<Tags>,
    /// From the read path: the height from which a view is fresh for the poll, once a quorum has answered.
    pub fresh_from: Option<Height>,
}

impl Scanner {
    pub(super) fn carry(&mut self, cx: &mut Context, board: &Board, rota: &Rota) {
        let mut notices = board.notices();
        notices.scans = (self.freshness.has_scans(), self.served);
        let Some(nonce) = notices.carried.nonce else {
            for old in self.polls.drain(..self.polls.len().saturating_sub(EARLIER_POLLS_MAX)) {
                self.freshness.end_poll(old.request.nonce);
            }
            let nonce = self.freshness.begin_poll(cx.now, &mut cx.rng);
            let request = Request { nonce, singly: true, thorough: true, idle: false, guest: None };
            self.polls.push_back(Poll::new(cx, rota, request, false));
            notices.carried.nonce = Some(nonce);
            return cx.outputs.push_back(Output::Wake);
        };
        let parts = std::mem::take(&mut notices.carried.parts);
        let Some(poll) = self.polls.back_mut().filter(|_| !parts.is_empty()) else { return };
        for Tags { voted, voters, tags } in parts {
            let right =
                self.freshness.take_tags(nonce, voted, &Vec::from_iter(voters.iter()), &tags);
            let heard = Vec::from_iter(right.into_iter().map(|id| (id, voted.height.round)));
            notices.note_report(cx, (cx.me, poll.sent_at), &heard, &[]);
        }
        notices.carried.fresh_from = self.freshness.fresh_from(nonce);
        if notices.carried.fresh_from.is_some() {
            poll.quorum_at.get_or_insert(cx.now);
            notices.quorum_heard_at = notices.quorum_heard_at.max(Some(poll.sent_at));
        }
        cx.outputs.push_back(Output::Wake);
    }
}
