//! Sends this node's nonces to a portal, and checks the tags that come back.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Tags;
use crate::crypto::Digest;
use crate::message::Plea;
use crate::scan::gathering::root;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// How long a node keeps its guard up after a poll has failed it.
const WARY_FOR: Duration = Duration::from_secs(2);
const WARY_FOR_MAX: Duration = Duration::from_secs(60);
/// A node tries its own portal again after this time, and four times as long for each departure.
const RETURN_AFTER: Duration = Duration::from_secs(2);
const RETURN_AFTER_MAX: Duration = Duration::from_secs(300);
/// A late poll goes to this many more portals at a time.
const HEDGES: usize = 2;
/// The first does not wait for the last of a poll's time, most of which is a margin.
const FIRST_HEDGE_EARLY_BY: Duration = Duration::from_millis(15);
/// After so many have given nothing, it goes to every voter.
const HEDGES_MAX: usize = 4;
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

/// Where a node sends its nonces.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Path {
    #[default]
    Own,
    /// It was prompt with a poll that the last portal was late with.
    Detour(NodeId),
    /// No portal answers, so each scan asks every voter (R10).
    Everyone,
}

/// The first of some portals to bring a quorum's answers to `nonce` becomes the path, if that is
/// before `until` or the scan is still waiting.
struct Trial {
    nonce: Digest,
    answers: BTreeMap<NodeId, usize>,
    until: Time,
}

impl Trial {
    fn of(portals: impl Iterator<Item = NodeId>, nonce: Digest, until: Time) -> Self {
        Self { nonce, answers: portals.map(|portal| (portal, 0)).collect(), until }
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    polled: Option<Digest>,
    path: Path,
    /// The portals that have been tried as well since a poll was late, newest first, and when.
    hedges: Vec<NodeId>,
    hedged_at: Time,
    /// How far the search for another portal has come.
    cursor: usize,
    /// How often the node has left its own portal, and when it tries that again.
    departures: u32,
    return_at: Time,
    trial: Option<Trial>,
    wary: Guard,
    singly_until: Time,
}

impl Scanner {
    /// Tags are spoilt only on purpose.
    fn knows_of_liars(&self, now: Time) -> bool {
        now < self.singly_until
    }

    fn take(&mut self, path: Path, now: Time) {
        if now > self.return_at + RETURN_AFTER_MAX {
            self.departures = 0;
        }
        self.departures += u32::from(self.path == Path::Own);
        self.path = path;
        let times = 2 * (self.departures.saturating_sub(1) + u32::from(self.knows_of_liars(now)));
        self.return_at = now + doubled(RETURN_AFTER, times, RETURN_AFTER_MAX);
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
        let hedge_at = self.polls.scanner.hedged_at;
        let hedge_at = wait + if is_excused { hedge_at.max(excused_at) } else { hedge_at };
        let late_at = match self.polls.scanner.knows_of_liars(now) {
            true if !is_voting && !is_strained => oldest_at + wait * 3 / 5,
            _ => oldest_at + wait - FIRST_HEDGE_EARLY_BY,
        };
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
            let scanner = &mut self.polls.scanner;
            let hedges = scanner.hedges.iter().take(HEDGES).copied();
            // During a ballot, any portal would have been late.
            let until = if is_voting { now } else { now + wait * 3 / 5 };
            scanner.trial = Some(Trial::of(hedges, nonce, until));
            return self.poll(nonce);
        }
        if is_new {
            self.poll(nonce);
        }
    }

    /// The other portals, beginning `cursor` places on.
    fn other_portals(&self, cursor: usize) -> Vec<NodeId> {
        let mut others: Vec<_> = self.portals().skip(1).collect();
        let start = cursor % others.len().max(1);
        others.rotate_left(start);
        others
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

    fn hedge(&mut self, oldest_at: Time) {
        let (now, scanner) = (self.cx.now, &self.polls.scanner);
        let is_calm = !self.peers.pings.is_strained();
        let is_singled_out = self.is_singled_out(oldest_at);
        // With no sign of liars, the cause is most likely a busy moment, which more work would prolong.
        let is_mild =
            scanner.hedges.is_empty() && scanner.path == Path::Own && !scanner.knows_of_liars(now);
        let cursor = if is_mild { 0 } else { scanner.cursor };
        let is_first = scanner.hedges.is_empty() && scanner.path != Path::Own;
        let next = self.portals().take(is_first.into()).chain(self.other_portals(cursor));
        let count = if is_calm && !is_mild { HEDGES } else { 1 };
        let next: Vec<_> = next.take(count).collect();
        let scanner = &mut self.polls.scanner;
        scanner.hedges.splice(..0, next);
        scanner.hedges.truncate(HEDGES_MAX);
        (scanner.hedged_at, scanner.cursor) = (now, cursor + count);
        if is_singled_out {
            scanner.take(Path::Everyone, now);
        }
    }

    fn poll(&mut self, nonce: Digest) {
        let (now, wait, scanner) = (self.cx.now, self.poll_wait(), &self.polls.scanner);
        // On a slow link a lost packet costs so much that a second path is worth it from the start.
        let paths = if self.peers.pings.is_row_far() { 2 } else { 1 };
        let own = || self.portals().take(paths);
        let is_trial = scanner.hedges.is_empty()
            && match scanner.path {
                Path::Own => false,
                Path::Detour(_) => now >= scanner.return_at,
                Path::Everyone => true,
            };
        // Any portal is better than asking everyone.
        let others = if scanner.path == Path::Everyone { HEDGES } else { 0 };
        let tried =
            || own().take(1).chain(self.other_portals(scanner.cursor).into_iter().take(others));
        let trial = is_trial.then(|| Trial::of(tried(), nonce, now + wait * 3 / 5));
        let mut to: Vec<_> = scanner.hedges.iter().take(HEDGES).copied().collect();
        match scanner.path {
            Path::Detour(portal) if self.peers.is_usable(portal, now) => {
                to.extend(own().take(paths - 1).chain([portal]));
            }
            _ => to.extend(own()),
        }
        to.extend(trial.iter().flat_map(|trial| trial.answers.keys()));
        to.sort_unstable();
        to.dedup();
        let scanner = &mut self.polls.scanner;
        scanner.polled = Some(nonce);
        if is_trial {
            (scanner.trial, scanner.cursor) = (trial, scanner.cursor + others);
            scanner.return_at = now + RETURN_AFTER;
        }
        self.cx.send_all(to, Message::Poll { nonce, singly: scanner.knows_of_liars(now) });
        if scanner.path == Path::Everyone {
            let plea = Plea { nonce: Some(nonce), round: 0, entry: None };
            self.cx
                .send_all(self.cx.roster.voters().iter().collect(), Message::Plea(Box::new(plea)));
        }
    }

    /// R13: a tag that checks is the voter's answer to each of this node's nonces under the root.
    pub(crate) fn on_poll_result(&mut self, from: NodeId, nonces: &[Digest], parts: Vec<Tags>) {
        let (now, nonce) = (self.cx.now, self.scans.find(nonces));
        let is_trial = self.polls.scanner.trial.as_ref().is_some_and(|trial| {
            let is_in_time = now < trial.until || nonce.is_some();
            is_in_time && trial.answers.contains_key(&from) && nonces.contains(&trial.nonce)
        });
        if nonce.is_none() && !is_trial {
            return;
        }
        let claimed: usize = parts.iter().map(|part| part.voters.len()).sum();
        let (voters, quorum) = (self.cx.roster.voters(), self.cx.roster.quorum());
        if claimed > voters.len() || !parts.iter().all(|part| part.voters.is_subset(voters)) {
            return self.shun(from);
        }
        let (root, best, mut right) = (root(nonces), self.chain.best.height(), 0);
        for part in parts {
            let voters = self.check_tags(root, &part);
            right += voters.len();
            nonce.iter().for_each(|nonce| self.scans.note_answers(*nonce, part.voted, &voters));
        }
        if nonce.is_some_and(|nonce| !self.scans.has_quorum(nonce, best, quorum)) {
            self.cx.send(from, Message::PollMore(root));
        }
        let is_own = self.portals().next() == Some(from);
        let scanner = &mut self.polls.scanner;
        if right < claimed {
            if !scanner.knows_of_liars(now) {
                scanner.polled = None;
            }
            scanner.singly_until = now + SINGLY_FOR;
        }
        // A portal that was late once, and still came first, is not worth leaving.
        if is_own && right >= quorum && scanner.path == Path::Own && !scanner.knows_of_liars(now) {
            scanner.trial = None;
        }
        let is_won = |trial: &mut Trial| {
            *trial.answers.entry(from).and_modify(|answers| *answers += right).or_default()
                >= quorum
        };
        match scanner.trial.take_if(|trial| is_trial && is_won(trial)) {
            Some(_) if is_own => scanner.path = Path::Own,
            Some(_) => scanner.take(Path::Detour(from), now),
            None => {}
        }
    }
}
