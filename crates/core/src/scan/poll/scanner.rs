//! Sends this node's nonces to a portal, and checks the tags that come back.

use std::time::Duration;

use super::Tags;
use crate::crypto::Digest;
use crate::node::doubled;
use crate::scan::gathering::root;
use crate::{Message, Node, NodeId, Time};

/// How long a node keeps its guard up after a poll has failed it.
const WARY_FOR: Duration = Duration::from_secs(2);
const WARY_FOR_MAX: Duration = Duration::from_secs(60);
const SINGLY_FOR: Duration = Duration::from_secs(60);

/// Stays up for longer each time that it is needed again soon after it was let down.
#[derive(Default)]
struct Guard {
    until: Time,
    relapses: u32,
}

impl Guard {
    fn raise(&mut self, now: Time) {
        if now >= self.until {
            let is_relapse = now < self.until + WARY_FOR / 2 && !self.until.is_zero();
            self.relapses = if is_relapse { self.relapses + 1 } else { 0 };
        }
        self.until = now + doubled(WARY_FOR, 2 * self.relapses, WARY_FOR_MAX);
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    polled: Option<(Digest, Time)>,
    /// How many portals have failed this node in a row. It tries its own again after `detouring`.
    detours: usize,
    detouring: Guard,
    /// Whether the last nonce has been sent by a second route.
    is_hedged: bool,
    wary: Guard,
    singly_until: Time,
}

impl Node {
    /// How long a poll may take: its own round trip, and a ballot's if one is under way.
    pub(crate) fn poll_wait(&self) -> Duration {
        Duration::from_millis(25)
            + self.peers.round_trip * 5 / 2
            + self.poll_gap() * 2
            + self.disk.sync_time
            + self.peers.pings.stall() * 4
    }

    /// Whether scans should ask the lead for a challenge as well (R9).
    pub(crate) fn is_polling_in_doubt(&self) -> bool {
        self.cx.now < self.polls.scanner.wary.until || !self.uses_polls()
    }

    fn uses_polls(&self) -> bool {
        self.restart.may_vote() && !self.cx.tuning.leaderless
    }

    pub(super) fn advance_scanner(&mut self) {
        let (now, wait) = (self.cx.now, self.poll_wait());
        let Some((nonce, oldest_at)) = self.scans.newest_nonce().zip(self.scans.oldest_nonce_at())
        else {
            return;
        };
        if !self.uses_polls() {
            return;
        }
        // While a ballot is open, answers wait for its certificate whichever way they travel.
        let is_voting = self.lock.voted > self.chain.best.height() || !self.lock.seals.is_empty();
        let excused_until = if is_voting { now } else { self.chain.round_at };
        let excused_at = oldest_at.max(excused_until.min(oldest_at + self.patience()));
        let is_strained = !self.peers.pings.stall().is_zero();
        let scanner = &mut self.polls.scanner;
        if now > scanner.detouring.until {
            scanner.detours = 0;
        }
        let is_late = self.cx.is_due(if is_strained { excused_at } else { oldest_at } + wait);
        // A second portal hides a lost packet or a dead portal. Only if that fails too is the
        // lead troubled, since that costs every voter a signature.
        if self.cx.is_due(excused_at + wait * if scanner.detours > 1 { 1 } else { 2 }) {
            scanner.wary.raise(now);
        }
        scanner.is_hedged &= is_late;
        let is_new = scanner.polled.is_none_or(|(polled, _)| polled != nonce);
        let again_at = scanner.polled.map_or(now, |(_, at)| at + wait);
        if is_late && (!scanner.is_hedged || self.cx.is_due(again_at)) {
            scanner.is_hedged = true;
            scanner.detours += 1;
            scanner.detouring.raise(now);
        } else if !is_new {
            return;
        }
        scanner.polled = Some((nonce, now));
        let singly = now < scanner.singly_until;
        let (first, rows) = (self.cx.grid.portal_row(self.cx.row()), self.cx.grid.rows().len());
        let heads = (0..rows).map(|step| self.heads.head((first + scanner.detours + step) % rows));
        // On a slow link a lost packet costs so much that a second route is worth it from the start.
        let routes = if self.peers.pings.is_row_far() { 2 } else { 1 };
        let portals = heads.filter(|head| self.peers.is_usable(*head, now)).take(routes).collect();
        self.cx.send_all(portals, Message::Poll { nonce, singly });
    }

    /// R13: a tag that checks is the voter's answer to each of this node's nonces under the root.
    pub(crate) fn on_poll_result(&mut self, from: NodeId, nonces: &[Digest], parts: Vec<Tags>) {
        let Some(nonce) = self.scans.find(nonces) else { return };
        let claimed: usize = parts.iter().map(|part| part.voters.len()).sum();
        let voters = self.cx.roster.voters();
        if claimed > voters.len() || !parts.iter().all(|part| part.voters.is_subset(voters)) {
            return self.shun(from);
        }
        let root = root(nonces);
        for Tags { voted, voters, tags } in parts {
            let topic = self.poll_topic(root, voted);
            let expected: Vec<_> = voters.iter().map(|id| (id, self.tag(id, id, topic))).collect();
            let is_summed = tags.len() != expected.len();
            let sum = expected.iter().fold(0, |sum, (_, tag)| sum ^ tag);
            let is_right =
                |at: usize| if is_summed { tags == [sum] } else { tags[at] == expected[at].1 };
            let right: Vec<_> = (0..expected.len()).filter(|at| is_right(*at)).collect();
            if right.len() < expected.len() {
                let scanner = &mut self.polls.scanner;
                if self.cx.now >= scanner.singly_until {
                    scanner.polled = None;
                }
                scanner.singly_until = self.cx.now + SINGLY_FOR;
            }
            self.scans.note_answers(nonce, voted, right.into_iter().map(|at| expected[at].0));
        }
    }
}
