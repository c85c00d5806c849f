//! A node that the lead leaves out turns to every voter, and at last proposes for itself.

use std::time::Duration;

use super::asker::BEHIND_PATIENCE;
use crate::lattice::Round;
use crate::message::Plea;
use crate::timing::doubled;
use crate::{Message, Node, Time};

/// After so many rounds, a need that is still unmet has been passed over.
pub(super) const PASSED_OVER_ROUNDS: Round = 3;
const ALONE_AFTER_PLEAS: u32 = 3;
const PLEAD_AGAIN_AFTER_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Pleas {
    /// While this node's needs are overdue: a random share of the wait, and when it last pleaded.
    episode: Option<(f64, Time)>,
    /// The current round when the episode began.
    first_round: Round,
    /// Its own pleas during the episode.
    own: u32,
    /// Pleas heard from others during the episode. Many mean that the whole fleet is slow.
    pub(super) others: u32,
    is_alone: bool,
}

impl Pleas {
    pub fn is_alone(&self) -> bool {
        self.is_alone
    }
}

impl Node {
    pub(crate) fn advance_pleas(&mut self) {
        let now = self.cx.now;
        let Some(since) = self.overdue_since().filter(|since| *since <= now) else {
            (self.pleas.episode, self.pleas.own, self.pleas.others) = (None, 0, 0);
            self.pleas.is_alone = false;
            self.pleas.first_round = self.chain.current_round();
            return;
        };
        let new_luck = (1 + self.cx.below(1000)) as f64 / 1000.0;
        let (luck, pleaded_at) = *self.pleas.episode.get_or_insert((new_luck, since));
        let alone_after = ALONE_AFTER_PLEAS * if self.is_left_behind() { 3 } else { 1 };
        self.pleas.is_alone &= self.pleas.own >= alone_after;
        // A node that has only just found itself behind may be about to catch up, or to skip.
        let judged_at = self.catch_up.behind_since().map_or(now, |since| since + self.patience());
        let waited_at = pleaded_at.max(self.follower.term_at()) + self.plea_wait(since, luck);
        if self.cx.is_due(waited_at.max(judged_at).max(self.calm_until(luck))) {
            self.pleas.episode = Some((new_luck, now));
            self.pleas.own += 1;
            self.pleas.is_alone = self.pleas.own >= alone_after;
            self.plead();
        }
    }

    /// From one plea to the next, for needs that have been overdue `since` then.
    fn plea_wait(&self, since: Time, luck: f64) -> Duration {
        let (patience, voters) = (self.patience(), self.cx.roster.voters().len() as u64);
        // A plea costs n messages, so when all are left waiting they must not all plead at once.
        let scatter = Duration::from_millis(voters) * self.likely_pleaders(since);
        let cap = PLEAD_AGAIN_AFTER_MAX.min(patience * 4 + scatter);
        let least = if self.pleas.own == 0 { self.cx.time_to_reach_all() } else { Duration::ZERO };
        let wait = doubled(patience, self.pleas.own, cap).max(least) + scatter.mul_f64(luck);
        if self.is_left_behind() { wait.max(BEHIND_PATIENCE) } else { wait }
    }

    /// How many nodes' pleas to leave room for.
    fn likely_pleaders(&self, since: Time) -> u32 {
        let has_passed = |rounds| self.chain.current_round() >= self.pleas.first_round + rounds;
        let is_fleet_stuck = self.chain.round_at < since;
        // A busy node takes the fleet to be slow too, until it has seen the fleet go on without it.
        let is_fleet_slow = self.peers.pings.is_strained() && !has_passed(PASSED_OVER_ROUNDS);
        // Liars can plead too, and a slow node does not miss so many waves while it holds each view.
        let is_censored = self.chain.is_caught_up() && has_passed(2 * PASSED_OVER_ROUNDS);
        if is_fleet_stuck || is_fleet_slow {
            2 * self.cx.roster.voters().len().max(16) as u32
        } else if is_censored {
            1
        } else {
            1 << (self.pleas.others / 2).min(5)
        }
    }

    fn plead(&mut self) {
        // A node that is behind cannot tell whether its entry is covered.
        let uncovered = self.owner.uncovered().filter(|_| !self.is_left_behind());
        let entry = uncovered.map(|(entry, _)| entry.clone());
        let plea = Plea { nonce: self.scans.inquire(), round: self.needed_round(), entry };
        self.cx.send_all(self.cx.roster.voters().iter().collect(), Message::Plea(Box::new(plea)));
    }
}
