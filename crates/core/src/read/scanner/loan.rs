//! While a node is in [follower mode](crate::follower_mode), its follower polls for the scans that wait.
//!
//! So the scanner lends it the [`Freshness`] that holds them, which still decides what each scan returns.

use std::collections::VecDeque;
use std::sync::Arc;

use rand_chacha::ChaCha20Rng;
use stillframe_kernel::{Freshness, LastVote, Witness};

use super::{KEPT_MAX, Scanner};
use crate::context::Context;
use crate::message::Nonce;
use crate::read::Board;
use crate::{NodeId, Output, Time};

pub(crate) struct Loan {
    /// It holds no scans unless they are lent.
    pub freshness: Freshness,
    /// The open polls, oldest first. Each has when it was sent, and when a quorum had answered.
    polls: VecDeque<(Nonce, Time, Option<Time>)>,
    /// A scan has begun that the follower has not been woken for.
    has_news: bool,
}

impl Loan {
    pub fn new(witness: Arc<Witness>) -> Self {
        Self { freshness: Freshness::new(witness), polls: VecDeque::new(), has_news: false }
    }

    pub fn begin_poll(&mut self, now: Time, rng: &mut ChaCha20Rng) -> Nonce {
        self.end_polls(self.polls.len().saturating_sub(KEPT_MAX));
        let nonce = self.freshness.begin_poll(now, rng);
        self.polls.push_back((nonce, now, None));
        nonce
    }

    pub fn is_open(&self, nonce: Nonce) -> bool {
        self.polls.iter().any(|it| it.0 == nonce)
    }

    /// [`Freshness::take_tags`].
    pub fn take_tags(
        &mut self,
        now: Time,
        nonce: Nonce,
        voted: LastVote,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        let right = self.freshness.take_tags(nonce, voted, voters, tags);
        let answered =
            self.freshness.fresh_from(nonce).and(self.polls.iter_mut().find(|it| it.0 == nonce));
        answered.into_iter().for_each(|it| _ = it.2.get_or_insert(now));
        right
    }

    fn end_polls(&mut self, count: usize) {
        self.polls.drain(..count).for_each(|(nonce, ..)| self.freshness.end_poll(nonce));
    }
}

impl Scanner {
    /// Acts on the scans that wait, wherever they are.
    pub(super) fn with_scans(&mut self, act: impl FnOnce(&mut Freshness)) {
        let Some(board) = &self.lent_to else { return act(&mut self.freshness) };
        let mut loan = board.loan();
        act(&mut loan.freshness);
        loan.has_news = true;
    }

    /// Lends the scans to the follower of `board`, or takes them back. They need a new poll either way.
    pub(super) fn lend(&mut self, board: Option<&Arc<Board>>) {
        let last = std::mem::replace(&mut self.lent_to, board.cloned());
        let Some(board) = board.xor(last.as_ref()) else { return };
        let mut loan = board.loan();
        std::mem::swap(&mut self.freshness, &mut loan.freshness);
        self.freshness.move_to(board.witness.clone());
        loan.freshness.move_to(board.witness.clone());
        (loan.polls, loan.has_news, self.polls) = (VecDeque::new(), true, VecDeque::new());
    }

    /// Answers the scans that the follower's polls and views have settled.
    pub(super) fn serve_lent(&mut self, cx: &mut Context, board: &Board) {
        let mut loan = board.loan();
        let release = loan.freshness.release().map(|release| {
            let at =
                loan.polls.iter().position(|it| it.0 == release.nonce()).expect("both have it");
            let (_, sent_at, quorum_at) = loan.polls[at];
            loan.end_polls(at + 1);
            (release, (sent_at, quorum_at))
        });
        let has_news = std::mem::take(&mut loan.has_news) || release.is_some();
        let has_scans = loan.freshness.has_scans();
        drop(loan);
        release.into_iter().for_each(|(release, times)| self.answer(cx, release, times));
        board.notices().scans = (has_scans, self.served);
        cx.outputs.extend(has_news.then_some(Output::Wake));
    }
}
