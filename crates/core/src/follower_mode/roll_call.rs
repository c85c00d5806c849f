//! The poll that a voter makes once a second while it is away, for every voter's own answer.
//!
//! It serves no scan. It shows who is there, and it dates the views that come (R17).

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_kernel::{DATE_HOLDS_FOR, Freshness};

use crate::Time;
use crate::context::Context;
use crate::guest::TAGS_PER_VOTER_MAX;
use crate::message::{Nonce, Tags};
use crate::read::Board;
use crate::timing::CHECK_EVERY;

const OPEN_MAX: usize = 8;

pub(super) struct RollCall {
    freshness: Freshness,
    /// Oldest first, each with the time at which it began.
    open: VecDeque<(Nonce, Time)>,
    pub count: usize,
    /// When the last one that a quorum has answered began, and how long that took.
    answered: Option<(Time, Duration)>,
}

impl RollCall {
    pub fn new(board: &Board) -> Self {
        let freshness = Freshness::new(board.witness.clone());
        Self { freshness, open: VecDeque::new(), count: 0, answered: None }
    }

    /// On a thin link, answers wait behind a view.
    pub fn takes(&self) -> Duration {
        self.answered.map_or(Duration::ZERO, |(_, took)| took.min(DATE_HOLDS_FOR))
    }

    /// Whether a quorum has answered neither of the two before the last.
    pub fn is_late(&self) -> bool {
        let third = self.open.iter().nth_back(2);
        third.is_some_and(|(_, at)| self.answered.is_none_or(|(last, _)| last < *at))
    }

    /// The nonce of a new one, if that is due.
    pub fn begin(&mut self, cx: &mut Context) -> Option<Nonce> {
        self.open.back().is_none_or(|(_, at)| cx.is_due(*at + CHECK_EVERY)).then_some(())?;
        if self.open.len() == OPEN_MAX {
            self.freshness.end_poll(self.open.pop_front()?.0);
        }
        let nonce = self.freshness.begin_poll(cx.now, &mut cx.rng);
        self.open.push_back((nonce, cx.now));
        self.count += 1;
        Some(nonce)
    }

    /// Says whether a quorum has now answered it. `None` if the nonce is another poll's.
    pub fn handle_tags(
        &mut self,
        cx: &Context,
        board: &Board,
        nonce: Nonce,
        parts: &[Tags],
    ) -> Option<bool> {
        let &(_, sent_at) = self.open.iter().find(|it| it.0 == nonce)?;
        let (mut notices, mut left) =
            (board.notices(), cx.roster.voters().len() * TAGS_PER_VOTER_MAX);
        for Tags { voted, voters, tags } in parts {
            let voters = Vec::from_iter(voters.iter().take(left));
            left -= voters.len();
            let right = self.freshness.take_tags(nonce, *voted, &voters, tags);
            let heard = Vec::from_iter(right.into_iter().map(|id| (id, voted.height.round)));
            notices.health.note_answers(cx, (cx.me, sent_at), &heard, &[]);
        }
        let is_news = self.freshness.fresh_from(nonce).is_some()
            && self.answered.is_none_or(|(last, _)| last < sent_at);
        if is_news {
            self.answered = Some((sent_at, cx.now - sent_at));
            notices.quorum_heard_at = notices.quorum_heard_at.max(Some(sent_at));
        }
        Some(is_news)
    }
}
