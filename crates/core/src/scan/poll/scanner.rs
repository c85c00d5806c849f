//! Sends this node's nonces to a portal, and checks the tags that come back.

use std::time::Duration;

use super::Tags;
use super::tags::SINGLY_FOR;
use crate::crypto::Digest;
use crate::lattice::Height;
use crate::members::Members;
use crate::message::Plea;
use crate::scan::gathering::root;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// How long a node keeps its guard up after a poll has failed it.
const WARY_FOR: Duration = Duration::from_secs(2);
const WARY_FOR_MAX: Duration = Duration::from_secs(60);
/// A late poll goes to this many more portals at a time.
const HEDGES: usize = 2;
/// The first does not wait for the last of a poll's time, most of which is a margin.
const FIRST_HEDGE_EARLY_BY: Duration = Duration::from_millis(15);
/// After so many have given nothing, it goes to every voter.
const HEDGES_MAX: usize = 4;
const HEDGES_KEPT: usize = 64;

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
    polled: Option<Digest>,
    /// The portals that the last poll went to from the start.
    picked: Vec<NodeId>,
    /// The portals that have been tried as well since a poll was late, newest first, and when.
    hedges: Vec<NodeId>,
    hedged_at: Time,
    /// No portal answers, so each scan asks every voter (R10).
    asks_everyone: bool,
    /// A portal whose answers show that it has a newer certificate, and when to ask it for that.
    ahead: Option<(NodeId, Height, Time)>,
    wary: Guard,
    singly_until: Time,
}

impl Scanner {
    /// Tags are spoilt only on purpose.
    fn knows_of_liars(&self, now: Time) -> bool {
        now < self.singly_until
    }
}

impl Node {
    /// Whether scans should ask the lead for a challenge as well (R9).
    pub(crate) fn is_polling_in_doubt(&self) -> bool {
        self.cx.now < self.polls.scanner.wary.until || !self.uses_polls()
    }

    fn uses_polls(&self) -> bool {
        self.restart.may_vote() && !self.cx.tuning.leaderless
    }

    pub(super) fn advance_scanner(&mut self) {
        self.judge_portals(self.polls.scanner.asks_everyone);
        self.ask_for_certificate();
        let (now, wait) = (self.cx.now, self.poll_wait());
        let waiting = self.scans.newest_nonce().zip(self.scans.oldest_nonce_at());
        let Some((nonce, oldest_at)) = waiting.filter(|_| self.uses_polls()) else {
            return self.polls.scanner.hedges.clear();
        };
        // While a ballot is open, answers wait for its certificate whichever way they travel.
        let is_voting = self.lock.voted > self.chain.best.height() || !self.lock.seals.is_empty();
        let excused_until = if is_voting { now } else { self.chain.round_at };
        let excused_at = oldest_at.max(excused_until.min(oldest_at + self.patience()));
        let is_strained = self.peers.pings.is_strained();
        // One more portal costs little, and is all that a dead one takes.
        let is_excused = !self.polls.scanner.hedges.is_empty()
            && (is_strained || self.lock.stated > self.chain.best.height());
        let unusual = self.unusual_poll(self.polls.scanner.picked.last().copied());
        let hedge_at = self.polls.scanner.hedged_at;
        let hedge_at = match self.polls.scanner.hedges.len() {
            _ if is_excused => hedge_at.max(excused_at) + wait,
            // Where a third lie, the next portal is often no better.
            ..HEDGES_MAX => hedge_at + unusual.min(wait),
            _ => hedge_at + wait,
        };
        let late_at = match self.polls.scanner.knows_of_liars(now) {
            true if !is_voting && !is_strained => oldest_at + wait * 3 / 5,
            _ => oldest_at + wait - FIRST_HEDGE_EARLY_BY,
        };
        let late_at = if is_strained { late_at } else { late_at.min(oldest_at + unusual) };
        let is_late = self.cx.is_due(late_at);
        // Other portals hide a lost packet or a bad portal. Only if that fails too, or if it is the
        // answers that are short, is the lead troubled, since that costs every voter a signature.
        let is_short = self.scans.has_any_answer() && !is_strained;
        if self.cx.is_due(excused_at + wait * if is_short { 1 } else { 2 }) {
            self.polls.scanner.wary.raise(now);
        }
        let scanner = &mut self.polls.scanner;
        let is_new = scanner.polled != Some(nonce);
        if !is_late {
            scanner.hedges.clear();
        } else if self.cx.is_due(hedge_at) {
            self.hedge(oldest_at);
            return self.poll(nonce);
        }
        if is_new {
            self.poll(nonce);
        }
    }

    /// This node's head should bring the certificate at about the time that the portal's does.
    fn ask_for_certificate(&mut self) {
        let (above, ahead) = (self.chain.best.height(), &mut self.polls.scanner.ahead);
        ahead.take_if(|(_, height, _)| *height <= above);
        if let Some((portal, ..)) = ahead.take_if(|(.., at)| self.cx.is_due(*at)) {
            self.cx.send(portal, Message::Ping { number: 0, above });
        }
    }

    /// Whether the fleet goes on while every portal fails this node. A fleet that is stuck or busy, or
    /// a link that is slow, would only be made worse by asking everyone.
    fn is_singled_out(&self, oldest_at: Time) -> bool {
        let now = self.cx.now;
        !self.peers.pings.is_strained()
            && now > self.calm_until(1.0).max(oldest_at + self.cx.time_to_reach_all())
            && self.chain.quorum_heard_at > Some(now.saturating_sub(self.patience() * 2))
            && self.polls.scanner.hedges.len() >= HEDGES_MAX
            && !self.scans.has_any_answer()
            && self.chain.is_caught_up()
            && self.chain.quorum_heard_at > Some(oldest_at + self.poll_wait())
    }

    /// Adds the best portals that have not been tried, or else those that were tried longest ago.
    fn hedge(&mut self, oldest_at: Time) {
        let (now, mut next) = (self.cx.now, self.ranked_portals());
        let is_calm = !self.peers.pings.is_strained();
        let is_singled_out = self.is_singled_out(oldest_at);
        let scanner = &mut self.polls.scanner;
        next.retain(|id| !scanner.picked.contains(id));
        next.sort_by_key(|id| scanner.hedges.iter().rev().position(|tried| tried == id));
        // With no sign of liars, the cause is most likely a busy moment, which more work would prolong.
        let is_mild = scanner.hedges.is_empty() && !scanner.knows_of_liars(now);
        next.truncate(if is_calm && !is_mild { HEDGES } else { 1 });
        scanner.hedges.splice(..0, next);
        scanner.hedges.truncate(HEDGES_KEPT);
        scanner.hedged_at = now;
        scanner.asks_everyone |= is_singled_out;
    }

    fn poll(&mut self, nonce: Digest) {
        let (now, is_late) = (self.cx.now, !self.polls.scanner.hedges.is_empty());
        // On a slow link a lost packet costs so much that a second path is worth it from the start.
        // And any portal is better than asking everyone.
        let paths = match self.polls.scanner.asks_everyone {
            true => 1 + HEDGES,
            false => 1 + usize::from(self.peers.pings.is_row_far()),
        };
        let picked = self.pick_portals(paths);
        let scanner = &mut self.polls.scanner;
        let mut to: Vec<_> = scanner.hedges.iter().take(HEDGES).chain(&picked).copied().collect();
        to.sort_unstable();
        to.dedup();
        // The late scan may have begun during an earlier race.
        if let Some(oldest_at) = self.scans.oldest_nonce_at().filter(|_| is_late) {
            self.polls.records.note_poll(&scanner.picked, nonce, false, oldest_at);
        }
        (scanner.polled, scanner.picked) = (Some(nonce), picked);
        self.polls.records.note_poll(&to, nonce, is_late, now);
        self.cx.send_all(to, Message::Poll { nonce, singly: scanner.knows_of_liars(now) });
        if scanner.asks_everyone || self.goes_direct() {
            let plea = Plea { nonce: Some(nonce), round: 0, entry: None };
            self.cx
                .send_all(self.cx.roster.voters().iter().collect(), Message::Plea(Box::new(plea)));
        }
    }

    /// R13: a tag that checks is the voter's answer to each of this node's nonces under the root.
    pub(crate) fn on_poll_result(&mut self, from: NodeId, nonces: &[Digest], parts: Vec<Tags>) {
        let (now, nonce) = (self.cx.now, self.scans.find(nonces));
        let is_awaited = self.polls.records.awaits(from, nonces);
        if nonce.is_none() && !is_awaited {
            return;
        }
        let claimed: usize = parts.iter().map(|part| part.voters.len()).sum();
        let (voters, quorum) = (self.cx.roster.voters(), self.cx.roster.quorum());
        if claimed > voters.len() || !parts.iter().all(|part| part.voters.is_subset(voters)) {
            return self.shun(from);
        }
        let (root, best, mut right) = (root(nonces), self.chain.best.height(), Members::default());
        let highest = parts.iter().map(|part| part.voted).max().unwrap_or_default();
        for part in parts {
            let voters = self.check_tags(root, &part);
            right.extend(voters.iter().copied());
            nonce.iter().for_each(|nonce| self.scans.note_answers(*nonce, part.voted, &voters));
        }
        if nonce.is_some_and(|nonce| !self.scans.has_quorum(nonce, best, quorum)) {
            self.cx.send(from, Message::PollMore(root));
            let ask_at = now + self.linger();
            self.polls.scanner.ahead.get_or_insert((from, highest, ask_at));
        }
        let scanner = &mut self.polls.scanner;
        if right.len() < claimed {
            if !scanner.knows_of_liars(now) {
                scanner.polled = None;
            }
            scanner.singly_until = now + SINGLY_FOR;
            self.polls.records.note_spoilt(from);
        }
        if is_awaited && self.polls.records.note_result(from, &right, quorum, now) {
            scanner.asks_everyone = false;
        }
    }
}
