//! Gathers many scanners' nonces into one question, and hands each its answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::tags::{SINGLY_FOR, add_up};
use super::{Question, Tags};
use crate::crypto::Digest;
use crate::members::Members;
use crate::scan::gathering::root;
use crate::{Message, Node, NodeId, Time};

/// Bounds the tags that one portal can ask every voter for.
pub(super) const TIME_PER_SCANNER: Duration = Duration::from_micros(100);
/// A spare portal asks for the same scanners once in this many gaps, so that no flood of polls can
/// set every portal asking all the time.
const SPARE_GAPS: u32 = 5;
const OPEN_MAX: usize = 64;
const OPEN_FOR: Duration = Duration::from_secs(1);

struct OpenQuestion {
    question: Question,
    nonces: Vec<Digest>,
    asked_at: Time,
    /// When to turn to the voters that have not answered, unless that has been done.
    short_at: Option<Time>,
    answered: Members,
    /// Answers above the best certificate, which are of no use to a scanner yet.
    early: Vec<Tags>,
    usable: Vec<Tags>,
    /// Scanners that want answers, by their place in the question, and how many parts each has had.
    wanting: BTreeSet<usize>,
    given: Vec<usize>,
    give_at: Time,
}

#[derive(Default)]
pub(super) struct Portal {
    waiting: BTreeMap<NodeId, Digest>,
    singly: bool,
    /// This portal has met a spoilt sum itself, and asks for single tags until then.
    singly_until: Time,
    /// How long the last few questions took to get a quorum's answers.
    took: [Duration; 8],
    asked_at: Time,
    ask_at: Time,
    open: Vec<OpenQuestion>,
    /// Scanners that a spare portal has lately asked for, and when it forgets them.
    served: (Members, Time),
}

impl Node {
    pub(crate) fn on_poll(&mut self, from: NodeId, nonce: Digest, singly: bool) {
        if self.cx.grid.is_portal(self.cx.me) {
            self.polls.portal.waiting.insert(from, nonce);
            self.polls.portal.singly |= singly;
        }
    }

    /// Some of the single tags that `from` was given were wrong.
    pub(crate) fn on_poll_more(&mut self, from: NodeId, root: Digest) {
        if let Some(open) = self.polls.portal.open.iter_mut().find(|it| it.question.root == root) {
            open.wanting.extend(open.question.scanners.iter().position(|id| *id == from));
        }
    }

    pub(crate) fn on_row_tags(&mut self, from: NodeId, answers: Vec<(Digest, Tags)>) {
        let row = &self.cx.grid.rows()[self.cx.grid.row_of(from)];
        let fits =
            |(_, part): &(_, Tags)| part.voters.iter().all(|id| self.cx.grid.contains(row, id));
        if !self.may_question_row(from) || !answers.iter().all(fits) {
            return;
        }
        for (root, part) in answers {
            self.count_sampled(from, root, &part);
            self.take_answers(root, part);
        }
    }

    /// Keeps the answers whose tags for this portal are right. It cannot check the scanners' tags, but
    /// this stops a liar that spoils them all.
    pub(super) fn take_answers(&mut self, root: Digest, mut part: Tags) {
        let (now, quorum, open) = (self.cx.now, self.cx.roster.quorum(), &self.polls.portal.open);
        let is_its = |open: &OpenQuestion| open.question.root == root && part.fits(&open.question);
        let Some(at) = open.iter().position(is_its) else { return };
        let right = self.check_own_tags(&open[at].question, &part);
        let portal = &mut self.polls.portal;
        if right.len() < part.voters.len() {
            portal.singly_until = now + SINGLY_FOR;
        }
        let open = &mut portal.open[at];
        part.retain(&open.question, |id| right.contains(&id) && !open.answered.contains(id));
        if !part.voters.is_empty() {
            let before = open.answered.len();
            open.answered.extend(part.voters.iter());
            open.early.push(part);
            if (before + 1..=open.answered.len()).contains(&quorum) {
                portal.took.rotate_right(1);
                portal.took[0] = now.saturating_sub(open.asked_at);
            }
        }
    }

    /// Portals ask at the same moments as the first block's, so that their questions reach a head
    /// together and need not wait there too. That portal can move the next by a quarter of a gap.
    pub(crate) fn on_beat(&mut self, portal: NodeId) {
        if self.first_portal(0) != Some(portal) {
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
        let portal = &self.polls.portal;
        if !portal.waiting.is_empty() && self.cx.is_due(portal.ask_at) && self.is_worth_asking() {
            self.ask_rows();
        }
        let (now, mut open) = (self.cx.now, std::mem::take(&mut self.polls.portal.open));
        open.retain_mut(|open| !self.give_answers(open) && now < open.asked_at + OPEN_FOR);
        self.mend_short(&mut open);
        self.polls.portal.open = open;
    }

    fn mend_short(&mut self, open: &mut [OpenQuestion]) {
        let (quorum, round) = (self.cx.roster.quorum(), self.chain.current_round());
        let mut short = Vec::new();
        for open in open {
            // Votes of rounds that are far off will not be certified in time.
            let far_off = open.early.iter().filter(|part| part.voted.round > round + 1);
            let count = open.answered.len() - far_off.map(|part| part.voters.len()).sum::<usize>();
            if count < quorum
                && open.short_at.is_some_and(|at| self.cx.is_due(at))
                && self.may_ask_directly()
            {
                open.short_at = None;
                short.push((open.question.clone(), open.answered.clone()));
            }
        }
        if !short.is_empty() {
            self.ask_directly(short);
        }
    }

    /// When a question is overdue. In a fleet that is slow throughout, that follows its pace.
    fn question_wait(&self) -> Duration {
        let mut took = self.polls.portal.took;
        took.sort_unstable();
        self.usual_question().max(took[took.len() / 4] * 4 / 3)
    }

    fn is_worth_asking(&mut self) -> bool {
        let (span, is_first) = (self.poll_gap() * SPARE_GAPS, self.is_first_portal(self.cx.me));
        let Portal { waiting, served: (served, until), .. } = &mut self.polls.portal;
        if is_first || self.cx.is_due(*until) {
            (*served, *until) = (Members::default(), self.cx.now + span);
        }
        let has_newcomer = waiting.keys().any(|id| !served.contains(*id));
        served.extend(waiting.keys().copied());
        has_newcomer
    }

    fn ask_rows(&mut self) {
        let (now, gap) = (self.cx.now, self.poll_gap());
        let short_at = Some(self.cx.after(self.question_wait()));
        let portal = &mut self.polls.portal;
        let (mut scanners, mut nonces): (Vec<_>, Vec<_>) =
            std::mem::take(&mut portal.waiting).into_iter().unzip();
        nonces.push(self.cx.nonce());
        portal.asked_at = now;
        portal.ask_at = now + gap.max(TIME_PER_SCANNER * scanners.len() as u32);
        let singly = std::mem::take(&mut portal.singly) || now < portal.singly_until;
        if !scanners.contains(&self.cx.me) {
            scanners.push(self.cx.me);
        }
        let question = Question { root: root(&nonces), scanners, singly };
        if self.first_portal(0) == Some(self.cx.me) && !self.cx.grid.is_flat() {
            let others = (1..self.cx.grid.blocks().len()).flat_map(|at| self.first_portal(at));
            self.cx.send_all(others.collect(), Message::Beat);
        }
        self.sample(&question);
        self.cx.send_all(self.questioners(), Message::PollRow(question.clone()));
        let open = &mut self.polls.portal.open;
        if open.len() == OPEN_MAX {
            open.remove(0);
        }
        open.push(OpenQuestion {
            asked_at: now,
            short_at,
            answered: Members::default(),
            early: Vec::new(),
            usable: Vec::new(),
            // The last nonce is the portal's own salt.
            wanting: (0..nonces.len() - 1).collect(),
            given: vec![0; question.scanners.len()],
            give_at: now,
            question,
            nonces,
        });
    }

    /// Says whether the question is finished.
    fn give_answers(&mut self, open: &mut OpenQuestion) -> bool {
        let best = self.chain.best.height();
        open.usable.extend(open.early.extract_if(.., |part| part.voted <= best));
        let is_owed = |index: &usize| open.given[*index] < open.usable.len();
        let count = || open.usable.iter().map(|part| part.voters.len()).sum::<usize>();
        if !open.wanting.iter().any(is_owed)
            || count() < self.cx.roster.quorum()
            || !self.cx.is_due(open.give_at)
        {
            return false;
        }
        let scanners = &open.question.scanners;
        let mut by_start = BTreeMap::new();
        for index in Vec::from_iter(open.wanting.extract_if(.., is_owed)) {
            let start = std::mem::replace(&mut open.given[index], open.usable.len());
            let parts = by_start
                .entry(start)
                .or_insert_with(|| add_up(&open.question, open.usable[start..].to_vec()));
            let parts = parts.iter().map(|part| part.for_scanner(index, scanners.len())).collect();
            let nonces = open.nonces.clone();
            self.cx.send(scanners[index], Message::PollResult { nonces, parts });
        }
        open.give_at = self.cx.now + self.row_linger();
        !open.question.singly
    }
}
