//! Gathers many scanners' nonces into one question, and hands each its answers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tags::add_up;
use super::{Question, Tags};
use crate::crypto::Digest;
use crate::members::Members;
use crate::scan::gathering::root;
use crate::{Message, Node, NodeId, Time};

/// Bounds the tags that one portal can ask every voter for.
pub(super) const TIME_PER_SCANNER: Duration = Duration::from_micros(100);
const OPEN_MAX: usize = 64;
const OPEN_FOR: Duration = Duration::from_secs(1);

struct Open {
    question: Question,
    nonces: Vec<Digest>,
    asked_at: Time,
    /// Who has answered, and the answers that the scanners have not been given.
    answered: Members,
    parts: Vec<Tags>,
    /// How many answers they have been given, and when last.
    given: (usize, Time),
}

#[derive(Default)]
pub(super) struct Portal {
    waiting: BTreeMap<NodeId, Digest>,
    singly: bool,
    asked_at: Time,
    ask_at: Time,
    open: Vec<Open>,
}

impl Node {
    pub(crate) fn on_poll(&mut self, from: NodeId, nonce: Digest, singly: bool) {
        if self.is_portal(self.cx.me) {
            self.polls.portal.waiting.insert(from, nonce);
            self.polls.portal.singly |= singly;
        }
    }

    pub(crate) fn on_row_tags(&mut self, from: NodeId, answers: Vec<(Digest, Tags)>) {
        let row = &self.cx.grid.rows()[self.cx.grid.row_of(from)];
        let fits =
            |(_, part): &(_, Tags)| part.voters.iter().all(|id| self.cx.grid.contains(row, id));
        if !self.asks_its_row(from) || !answers.iter().all(fits) {
            return;
        }
        for (root, part) in answers {
            self.count_sampled(from, root, &part);
            let open = self.polls.portal.open.iter_mut().find(|open| open.question.root == root);
            if let Some(open) = open.filter(|open| part.fits(&open.question))
                && part.voters.is_disjoint(&open.answered)
            {
                open.answered.extend(part.voters.iter());
                open.parts.push(part);
            }
        }
    }

    /// Portals ask at the same moments as the first row's, so that their questions reach a head
    /// together and need not wait there too. That portal can move the next by a quarter of a gap.
    pub(super) fn keep_step_with(&mut self, portal: NodeId) {
        if portal != self.heads.head(0) || portal == self.cx.me {
            return;
        }
        let (gap, asked_at) = (self.poll_gap(), self.polls.portal.asked_at);
        let is_far = !self.cx.grid.share_region(portal, self.cx.me);
        let on_its_way = self.peers.round_trip / 2 * u32::from(is_far);
        let mut beat = self.cx.now.saturating_sub(on_its_way);
        while beat < asked_at + gap / 2 && !gap.is_zero() {
            beat += gap;
        }
        self.polls.portal.ask_at = beat.clamp(asked_at + gap * 3 / 4, asked_at + gap * 5 / 4);
    }

    pub(super) fn advance_portal(&mut self) {
        let (now, gap) = (self.cx.now, self.poll_gap());
        let portal = &mut self.polls.portal;
        if !portal.waiting.is_empty() && self.cx.is_due(portal.ask_at) {
            let (scanners, mut nonces): (Vec<_>, Vec<_>) =
                std::mem::take(&mut portal.waiting).into_iter().unzip();
            nonces.push(self.cx.nonce());
            portal.asked_at = now;
            portal.ask_at = now + gap.max(TIME_PER_SCANNER * scanners.len() as u32);
            let mut question = Question {
                root: root(&nonces),
                scanners,
                singly: std::mem::take(&mut portal.singly),
            };
            self.sample(&mut question);
            self.cx.send_all(self.row_askers(), Message::PollRow(question.clone()));
            let portal = &mut self.polls.portal;
            if portal.open.len() == OPEN_MAX {
                portal.open.remove(0);
            }
            let (answered, parts) = (Members::default(), Vec::new());
            portal.open.push(Open {
                question,
                nonces,
                asked_at: now,
                answered,
                parts,
                given: (0, now),
            });
        }
        let mut open = std::mem::take(&mut self.polls.portal.open);
        open.retain_mut(|open| !self.give_answers(open) && now < open.asked_at + OPEN_FOR);
        self.polls.portal.open = open;
    }

    /// An answer above the best certificate is of no use to a scanner yet, so it waits here. Says
    /// whether the question is finished.
    fn give_answers(&mut self, open: &mut Open) -> bool {
        let (best, quorum) = (self.chain.best.height(), self.cx.roster.quorum());
        let usable = open.parts.iter().filter(|part| part.voted <= best);
        let count: usize = usable.map(|part| part.voters.len()).sum();
        let (given, given_at) = open.given;
        if count == 0
            || given + count < quorum
            || (given > 0 && !self.cx.is_due(given_at + self.row_linger()))
        {
            return false;
        }
        let parts =
            add_up(&open.question, open.parts.extract_if(.., |part| part.voted <= best).collect());
        let scanners = &open.question.scanners;
        for (index, scanner) in scanners.iter().enumerate() {
            let parts = parts.iter().map(|part| part.for_scanner(index, scanners.len())).collect();
            self.cx.send(*scanner, Message::PollResult { nonces: open.nonces.clone(), parts });
        }
        open.given = (given + count, self.cx.now);
        // Some single tags will be liars', so the scanners may need all that there are.
        !open.question.singly
    }
}
