//! Answers hubs' questions, as a voter.
//!
//! While between a third and two thirds of the voters have voted, their answers show neither the snapshot
//! fresh nor the ballot confirmed (R18). So a voter that votes soon after a question answers it again.
//!
//! A voter whose rounds wait for the processor answers only a few questions, which leaves the rounds their share.
//! If a round needs that voter, it also holds its answers back. The hubs then see the delay, and ask less often.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::delay::DELAY_MAX;
use super::proxy::GUESTS_PER_QUESTION_MAX;
use super::scanner::direct_cost;
use super::{Board, RoundTrips, follow_up_for, tick_length};
use crate::context::{Budget, Context};
use crate::message::{LastVote, Nonce, Read};
use crate::samples::LAPSE_AFTER;
use crate::{NodeId, Time};

const QUESTIONS_SAVED: u32 = 32;
const RECENT_MAX: usize = 16;
/// A voter whose rounds lag answers this many questions in twice the lag.
const ANSWERS_A_PERIOD: usize = 16;

struct Question {
    hub: NodeId,
    number: u64,
    scanners: Vec<(NodeId, Nonce)>,
}

struct Answered {
    question: Question,
    voted: LastVote,
    until: Time,
}

#[derive(Default)]
pub(super) struct Answering {
    /// Each asker's own ration, and one more that the block's hubs share.
    askers: BTreeMap<NodeId, Budget>,
    shared: Budget,
    /// The time in which it gives only a few answers. It is zero unless the rounds wait for the processor.
    period: Duration,
    share: Budget,
    /// Whether those answers are held until the period ends, their questions, and when the first came.
    is_needed: bool,
    held: VecDeque<Question>,
    held_since: Time,
    /// The questions that a vote would now answer again, oldest first.
    recent: VecDeque<Answered>,
}

impl Answering {
    /// Says whether the question was within the hub's ration.
    pub fn handle_question(
        &mut self,
        cx: &mut Context,
        (board, trips): (&Board, RoundTrips),
        (hub, number): (NodeId, u64),
        scanners: Vec<(NodeId, Nonce)>,
    ) -> bool {
        let (block, tick) = (cx.grid.block_of(cx.me), tick_length(cx) * 3 / 4);
        let is_mate = cx.grid.block_of(hub) == block;
        // A hub may ask about three times as often as it has a turn. A member of another block asks only for itself.
        let mates = if cx.grid.is_flat() { 0 } else { cx.grid.block_members(block).len() as u32 };
        let (most, every) = match is_mate {
            true => {
                (cx.roster.voters().len() + GUESTS_PER_QUESTION_MAX, tick * (mates * 2 / 5).max(1))
            }
            false => (1, direct_cost(cx) / 4),
        };
        let allows =
            |budget: &mut Budget, every| budget.try_spend(cx.now, every, every * QUESTIONS_SAVED);
        // Where few of a block are fit, one of them may have every turn.
        if scanners.len() > most
            || !(allows(self.askers.entry(hub).or_default(), every)
                || (is_mate && allows(&mut self.shared, tick)))
        {
            return false;
        }
        let is_own = scanners.iter().any(|(id, _)| *id == cx.me);
        let question = Question { hub, number, scanners };
        if !self.is_needed || self.period.is_zero() {
            if is_own
                || self.share.try_spend(cx.now, self.period / ANSWERS_A_PERIOD as u32, self.period)
            {
                self.answer_first(cx, (board, trips), question);
            }
            return true;
        }
        if self.held.is_empty() {
            self.held_since = cx.now;
        }
        self.held.drain(..self.held.len().saturating_sub(ANSWERS_A_PERIOD - 1));
        self.held.push_back(question);
        true
    }

    /// `lag` is how long this node's rounds wait for the processor.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (board, trips): (&Board, RoundTrips),
        lag: Duration,
    ) {
        // Answers that are held make hubs report twice, which is worth it only if a round waits for this voter.
        self.is_needed = board.notices().needed_at.is_some_and(|at| cx.now < at + LAPSE_AFTER);
        self.period = (lag * 2).min(DELAY_MAX);
        self.share.forgive_beyond(cx.now + self.period * 2);
        if !self.held.is_empty() && cx.is_due(self.held_since + self.period) {
            while let Some(question) = self.held.pop_front() {
                self.answer_first(cx, (board, trips), question);
            }
        }
        let Some(voted) = board.witness.stated().filter(|it| it.view.is_some()) else { return };
        while let Some(old) = self.recent.pop_front_if(|it| it.voted < voted) {
            if cx.now <= old.until {
                answer(cx, board, &old.question);
            }
        }
    }

    fn answer_first(
        &mut self,
        cx: &mut Context,
        (board, trips): (&Board, RoundTrips),
        question: Question,
    ) {
        let voted = answer(cx, board, &question);
        let until = cx.now + follow_up_for(cx, trips);
        self.recent.push_back(Answered { question, voted, until });
        while self.recent.len() > RECENT_MAX || self.recent[0].until < cx.now {
            self.recent.pop_front();
        }
    }
}

fn answer(cx: &mut Context, board: &Board, question: &Question) -> LastVote {
    let (voted, tags) = board.witness.answer(&question.scanners).unwrap_or_default();
    let abstains = board.notices().abstains;
    cx.send(question.hub, Read::Stated { number: question.number, voted, tags, abstains });
    voted
}
