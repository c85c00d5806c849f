//! A portal goes around heads that fail its polls, which the lead may not know or may have meant.
//!
//! Each row has a few deputies, which no lead picks. A portal counts the answers to some of its
//! questions. When they run short it puts a trial question to the deputies, and turns to one that
//! brings more.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Question, Tags};
use crate::crypto::Digest;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

const DEPUTIES: usize = 3;
/// After this many rounds a row's oldest deputy makes way for a new one.
const SHIFT_ROUNDS: u64 = 256;
/// Portals that share a head share its messages too, so each tries it again after this time.
const RETURN_AFTER: Duration = Duration::from_secs(5);
const RETURN_AFTER_MAX: Duration = Duration::from_secs(300);
/// A row for which no deputy does better is itself short of voters, and is tried ever more rarely.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(125);
const TRY_AGAIN_AFTER_MAX: Duration = Duration::from_secs(30);

/// Who puts this portal's questions to one row.
#[derive(Clone, Default)]
struct Questioner {
    /// The head that this is about, and the deputy in its place.
    head: NodeId,
    deputy: Option<NodeId>,
    /// How often the head has been left, and when it is tried again.
    departures: u32,
    return_at: Time,
    /// Trials of deputies since the row last got worse, and when the next may be.
    trials: u32,
    try_at: Time,
    /// The row's answers when the last was decided on.
    answers: usize,
    /// What each of the last samples lacked of the most that any brought, weighted to the newest.
    /// It shows a questioner that fails only at times.
    shortfall: f32,
    most: usize,
    /// Who is to be tried.
    tried: Vec<NodeId>,
}

/// A question whose answers are being counted, by questioner.
struct Counted {
    question: Question,
    answers: BTreeMap<NodeId, usize>,
}

struct Sample {
    real: Counted,
    /// Those on trial get a question of their own, since sums that overlap cannot be used.
    trial: Counted,
    ends_at: Time,
}

pub(super) struct Deputies {
    rows: Vec<Questioner>,
    sample: Option<Sample>,
}

impl Deputies {
    pub fn new(rows: usize) -> Self {
        Self { rows: vec![Questioner::default(); rows], sample: None }
    }
}

impl Node {
    fn deputy(&self, row: usize, rank: usize) -> NodeId {
        let members = self.cx.grid.row_members(row);
        let shift = (self.chain.current_round() / SHIFT_ROUNDS % members.len() as u64) as usize;
        // Neighbours in the roster often share a machine.
        members[(shift + rank * members.len().div_ceil(DEPUTIES + 1)) % members.len()]
    }

    /// Whether `peer` may put questions to its row.
    pub(super) fn may_question_row(&self, peer: NodeId) -> bool {
        let row = self.cx.grid.row_of(peer);
        self.heads.serves_polls(peer, self.cx.now)
            || (0..DEPUTIES).any(|rank| self.deputy(row, rank) == peer)
    }

    /// Whom this portal asks in each row.
    pub(super) fn questioners(&self) -> Vec<NodeId> {
        let questioner = |(at, row): (usize, &Questioner)| {
            let is_current =
                |id: &NodeId| row.head == self.heads.head(at) && self.may_question_row(*id);
            row.deputy.filter(is_current).unwrap_or(self.heads.head(at))
        };
        self.polls.deputies.rows.iter().enumerate().map(questioner).collect()
    }

    /// Starts to count the answers to `question`, unless another's are being counted.
    pub(super) fn sample(&mut self, question: &Question) {
        if self.polls.deputies.sample.is_some() || self.cx.grid.is_flat() {
            return;
        }
        let trial = Question { root: self.cx.nonce(), scanners: vec![self.cx.me], singly: true };
        let on_trial = self.polls.deputies.rows.iter().flat_map(|row| row.tried.clone()).collect();
        self.cx.send_all(on_trial, Message::PollRow(trial.clone()));
        let [real, trial] = [question.clone(), trial]
            .map(|question| Counted { question, answers: BTreeMap::new() });
        let ends_at = self.cx.after(self.sample_time());
        self.polls.deputies.sample = Some(Sample { real, trial, ends_at });
    }

    fn sample_time(&self) -> Duration {
        let (longest, usual) = (self.poll_wait() * 3 / 5, self.usual_poll());
        let is_calm = !self.peers.pings.is_strained();
        if is_calm { longest.min(usual + self.peers.round_trip / 4) } else { longest }
    }

    pub(super) fn count_sampled(&mut self, from: NodeId, root: Digest, part: &Tags) {
        let Some(mut sample) = self.polls.deputies.sample.take() else { return };
        for Counted { question, answers } in [&mut sample.real, &mut sample.trial] {
            if question.root == root && part.fits(question) {
                *answers.entry(from).or_default() += self.check_own_tags(question, part).len();
            }
        }
        self.polls.deputies.sample = Some(sample);
    }

    pub(super) fn advance_deputies(&mut self) {
        let ended = self.polls.deputies.sample.take_if(|sample| self.cx.is_due(sample.ends_at));
        let Some(Sample { real, trial, .. }) = ended else { return };
        let (now, roster) = (self.cx.now, &self.cx.roster);
        let total: usize = real.answers.values().sum();
        // Deputies cost messages, so they are no cure for a fleet that is short of processor.
        let is_swamped = self.peers.pings.is_strained() && total < roster.faults();
        let is_short = total < roster.quorum() + roster.faults() / 2 && !is_swamped;
        let mut rows = std::mem::take(&mut self.polls.deputies.rows);
        for (at, row) in rows.iter_mut().enumerate() {
            let (head, size) = (self.heads.head(at), self.cx.grid.rows()[at].len());
            if row.head != head || row.deputy.is_some_and(|deputy| !self.may_question_row(deputy)) {
                *row = Questioner { head, ..Questioner::default() };
            }
            let in_row = real.answers.iter().filter(|(id, _)| self.cx.grid.row_of(**id) == at);
            let answers = row.settle(in_row.map(|(_, count)| count).sum(), &trial.answers, now);
            if row.deputy.is_some() && now >= row.return_at {
                row.return_at = now + doubled(RETURN_AFTER, row.departures, RETURN_AFTER_MAX);
                row.tried = vec![head];
            } else if is_short && 4 * answers < 3 * size && row.is_worth_a_trial(answers, now) {
                // Of those that do equally well the last is taken, and each trial ends with another.
                let deputy = |rank| self.deputy(at, (rank + row.trials as usize) % DEPUTIES);
                row.tried = (0..DEPUTIES).map(deputy).collect();
                row.tried.retain(|next| *next != row.deputy.unwrap_or(head));
            }
        }
        self.polls.deputies.rows = rows;
    }
}

impl Questioner {
    /// Ends a trial, and returns the answers of whoever is asked from now on.
    fn settle(&mut self, answers: usize, trial: &BTreeMap<NodeId, usize>, now: Time) -> usize {
        self.most = self.most.max(answers);
        self.shortfall += ((self.most - answers) as f32 - self.shortfall) / 8.0;
        let usual = answers.min(self.most - self.shortfall as usize);
        let tried = self.tried.drain(..).map(|id| (id, trial.get(&id).copied().unwrap_or(0)));
        let Some((best, in_trial)) = tried.max_by_key(|(_, answers)| *answers) else {
            return answers;
        };
        if best == self.head && in_trial >= answers {
            self.deputy = None;
        } else if best == self.head || in_trial <= usual + usual / 8 + 1 {
            return answers;
        } else if self.deputy.replace(best).is_none() {
            self.return_at = now + doubled(RETURN_AFTER, self.departures, RETURN_AFTER_MAX);
            self.departures += 1;
        }
        (self.most, self.shortfall) = (in_trial, 0.0);
        in_trial
    }

    fn is_worth_a_trial(&mut self, answers: usize, now: Time) -> bool {
        if 2 * answers < self.answers {
            (self.trials, self.try_at) = (0, now);
        }
        let is_due = now >= self.try_at;
        if is_due {
            self.try_at = now + doubled(TRY_AGAIN_AFTER, self.trials, TRY_AGAIN_AFTER_MAX);
            (self.trials, self.answers) = (self.trials + 1, answers);
        }
        is_due
    }
}
