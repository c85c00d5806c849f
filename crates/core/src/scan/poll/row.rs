//! A head puts the portals' questions to its row, and each voter answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::portal::TIME_PER_SCANNER;
use super::tags::add_up;
use super::{Question, Tags};
use crate::crypto::Digest;
use crate::lattice::Height;
use crate::members::Members;
use crate::{Message, Node, NodeId, Time};

/// How far a peer may run ahead of its rate.
const BURST: Duration = Duration::from_millis(200);
const ASKED_MAX: usize = 64;

/// When each peer will have paid for what it has asked.
#[derive(Default)]
struct Accounts(BTreeMap<NodeId, Time>);

impl Accounts {
    /// False if `peer` is too far ahead of its rate.
    fn charge(&mut self, peer: NodeId, cost: Duration, now: Time) -> bool {
        let paid_at = self.0.entry(peer).or_default();
        let is_allowed = *paid_at < now + BURST;
        if is_allowed {
            *paid_at = now.max(*paid_at) + cost;
        }
        is_allowed
    }
}

/// Questions that went to the row together, each with its portal.
struct Asked {
    number: u64,
    questions: Vec<(NodeId, Question)>,
    answered: Members,
    /// For each question, the answers that its portal has not been sent.
    parts: Vec<Vec<Tags>>,
    is_first_sent: bool,
}

#[derive(Default)]
pub(super) struct RowPolls {
    waiting: Vec<(NodeId, Question)>,
    /// What portals have asked of this head, and heads of this voter.
    portals: Accounts,
    questioners: Accounts,
    asked: VecDeque<Asked>,
    asked_at: Time,
    send_at: Option<Time>,
    /// Who answered the last questions in time, and so is worth waiting for.
    prompt: Members,
}

impl Node {
    pub(crate) fn on_poll_row(&mut self, from: NodeId, question: Question) {
        if !self.cx.grid.is_portal(from) || !is_sane(&question, self.cx.roster.voters()) {
            return;
        }
        let cost = TIME_PER_SCANNER * question.scanners.len() as u32 * 3 / 4;
        let row = &mut self.polls.row;
        if row.portals.charge(from, cost, self.cx.now) {
            row.waiting.push((from, question));
        }
    }

    /// R13. Answering counts as voting.
    pub(crate) fn on_questions(&mut self, from: NodeId, number: u64, questions: &[Question]) {
        let are_sane = questions.iter().all(|question| is_sane(question, self.cx.roster.voters()));
        let is_head = self.cx.grid.row_of(from) == self.cx.row()
            && (self.may_question_row(from) || from == self.cx.me);
        if !self.may_answer() || !are_sane || !(is_head || self.cx.grid.is_portal(from)) {
            return;
        }
        let count: usize = questions.iter().map(|question| question.scanners.len()).sum();
        let cost = match is_head {
            true => TIME_PER_SCANNER * count as u32 / self.cx.grid.rows().len() as u32 / 2,
            false => (TIME_PER_SCANNER * count as u32).max(self.poll_gap()),
        };
        if !self.polls.row.questioners.charge(from, cost, self.cx.now) {
            return;
        }
        let (voted, mut tags) = (self.lock.stated, Vec::new());
        for Question { root, scanners, .. } in questions {
            let topic = self.poll_topic(*root, voted);
            tags.extend(scanners.iter().map(|scanner| self.tag(*scanner, self.cx.me, topic)));
        }
        self.cx.send(from, Message::Tagged { number, voted, tags });
    }

    pub(crate) fn on_tagged(&mut self, from: NodeId, number: u64, voted: Height, tags: &[u64]) {
        let (now, linger, gap) = (self.cx.now, self.row_linger(), self.poll_gap());
        let row = &mut self.polls.row;
        let Some(asked) = row.asked.iter_mut().find(|asked| asked.number == number) else {
            return self.take_direct_tags(from, number, voted, tags);
        };
        let sizes = || asked.questions.iter().map(|(_, question)| question.scanners.len());
        if asked.answered.contains(from)
            || self.cx.grid.row_of(from) != self.cx.row()
            || tags.len() != sizes().sum()
        {
            return;
        }
        asked.answered.insert(from);
        let mut rest = tags;
        for (parts, size) in asked.parts.iter_mut().zip(sizes()) {
            let (own, others) = rest.split_at(size);
            parts.push(Tags { voted, voters: [from].into_iter().collect(), tags: own.to_vec() });
            rest = others;
        }
        // Late answers usually ride with the next questions' answers.
        let wait = match asked.is_first_sent {
            true => gap + linger,
            false if row.prompt.is_subset(&asked.answered) && !row.prompt.is_empty() => {
                Duration::ZERO
            }
            false => linger,
        };
        row.send_at = Some(row.send_at.map_or(now + wait, |at| at.min(now + wait)));
    }

    pub(super) fn advance_row_polls(&mut self) {
        let (now, gap) = (self.cx.now, self.poll_gap());
        let row = &mut self.polls.row;
        if row.send_at.is_some_and(|at| self.cx.is_due(at)) {
            row.send_at = None;
            let mut by_portal = BTreeMap::<NodeId, Vec<(Digest, Tags)>>::new();
            for asked in &mut row.asked {
                for ((portal, question), parts) in asked.questions.iter().zip(&mut asked.parts) {
                    if !parts.is_empty() {
                        asked.is_first_sent = true;
                        let sums = add_up(question, std::mem::take(parts)).into_iter();
                        by_portal
                            .entry(*portal)
                            .or_default()
                            .extend(sums.map(|sum| (question.root, sum)));
                    }
                }
            }
            by_portal
                .into_iter()
                .for_each(|(portal, answers)| self.cx.send(portal, Message::RowTags(answers)));
        }
        if row.waiting.is_empty() {
            return;
        }
        let quarters = if self.are_questions_in() { 3 } else { 5 };
        let row = &mut self.polls.row;
        if !self.cx.is_due(row.asked_at + gap * quarters / 4) {
            return;
        }
        let last = row.asked.back();
        // Random at first, so that an answer meant for an earlier life spoils nothing.
        let number =
            last.map_or_else(|| self.cx.below(usize::MAX / 2) as u64, |last| last.number + 1);
        row.prompt = last.map(|last| last.answered.clone()).unwrap_or_default();
        let questions = std::mem::take(&mut row.waiting);
        let message = Message::Questions {
            number,
            questions: questions.iter().map(|(_, q)| q.clone()).collect(),
        };
        self.cx.send_all(self.row_listeners(), message);
        let row = &mut self.polls.row;
        if row.asked.len() == ASKED_MAX {
            row.asked.pop_front();
        }
        let (answered, parts) = (Members::default(), vec![Vec::new(); questions.len()]);
        row.asked.push_back(Asked { number, questions, answered, parts, is_first_sent: false });
        row.asked_at = now;
    }

    /// Whether the portals that asked last time have asked again. Those in this region do not count
    /// if there are others, since their scans wait for other regions anyway.
    fn are_questions_in(&self) -> bool {
        let (row, grid) = (&self.polls.row, &self.cx.grid);
        let Some(last) = row.asked.back() else { return true };
        let portals = last.questions.iter().map(|(portal, _)| *portal);
        let portals = portals.filter(|id| self.is_first_portal(*id));
        let (near, far): (Vec<_>, Vec<_>) =
            portals.partition(|id| grid.share_region(*id, self.cx.me));
        let is_in = |id: &NodeId| row.waiting.iter().any(|(portal, _)| portal == id);
        if far.is_empty() { near } else { far }.iter().all(is_in)
    }
}

fn is_sane(question: &Question, voters: &Members) -> bool {
    let scanners = &question.scanners;
    (1..=voters.len()).contains(&scanners.len()) && scanners.iter().all(|id| voters.contains(*id))
}
