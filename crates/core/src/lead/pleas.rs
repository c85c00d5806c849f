//! A node that the lead leaves out turns to every voter, and at last proposes for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use super::asker::BEHIND_PATIENCE;
use crate::lattice::{Round, Seq};
use crate::message::Plea;
use crate::spread::Check;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

const PASSED_OVER_ROUNDS: Round = 3;
const ALONE_AFTER_PLEAS: u32 = 3;
/// However patient a busy voter is, it need not wait longer if rounds have passed a pleader by.
const LOOK_AFTER_MAX: Duration = Duration::from_millis(800);
const PLEAD_AGAIN_AFTER_MAX: Duration = Duration::from_secs(20);
/// After a peer has made this node impatient, it cannot again for this long, doubling each time.
/// Otherwise one entry that cannot be sealed would unseat every lead.
const GRIEVE_AGAIN_AFTER: Duration = Duration::from_millis(250);
const GRIEVE_AGAIN_AFTER_MAX: Duration = Duration::from_secs(3600);
/// About this many voters hand a pleader's entry to the lead.
const OFFERS_PER_PLEA: usize = 8;

#[derive(Default)]
struct Pleader {
    heard_at: Time,
    /// The seq that it wants certified, and when to look whether it is.
    watched: Option<(Seq, Time)>,
    /// The round in which it pleaded, until a slow fleet has been allowed for.
    round: Option<Round>,
    /// This node has told the lead of it. Otherwise the pleader could tell only some voters, and
    /// turn them against a lead that never heard.
    is_offered: bool,
    grieved: Option<(Time, u32)>,
}

#[derive(Default)]
pub(crate) struct Pleas {
    /// While this node's needs are overdue: a random share of the wait, and when it last pleaded.
    episode: Option<(f64, Time)>,
    /// The current round when the episode began.
    first_round: Round,
    pleas: u32,
    /// Pleas heard from others during the episode. Many mean that the whole fleet is slow.
    others: u32,
    is_alone: bool,
    pleaders: BTreeMap<NodeId, Pleader>,
    watch_at: Option<Time>,
    wanted_round: Round,
}

impl Pleas {
    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    pub fn wanted_round(&self) -> Round {
        self.wanted_round
    }
}

impl Node {
    pub(crate) fn advance_pleas(&mut self) {
        self.watch_pleaders();
        let (now, patience) = (self.cx.now, self.patience());
        let Some(since) = self.overdue_since().filter(|since| *since <= now) else {
            (self.pleas.episode, self.pleas.pleas, self.pleas.others) = (None, 0, 0);
            self.pleas.is_alone = false;
            self.pleas.first_round = self.chain.current_round();
            return;
        };
        let new_luck = (1 + self.cx.below(1000)) as f64 / 1000.0;
        let (luck, pleaded_at) = *self.pleas.episode.get_or_insert((new_luck, since));
        // A plea costs n messages, so when all are left waiting they must not all plead at once.
        let is_fleet_stuck = self.chain.round_at < since;
        let voters = self.cx.roster.voters().len() as u32;
        // A busy node takes the fleet to be slow too, until it has seen the fleet go on without it.
        let is_passed_over =
            self.chain.current_round() >= self.pleas.first_round + PASSED_OVER_ROUNDS;
        let is_fleet_slow = !self.peers.pings.stall().is_zero() && !is_passed_over;
        // Liars can plead too, and a slow node does not miss so many waves while it holds each view.
        let is_censored = self.chain.is_caught_up()
            && self.chain.current_round() >= self.pleas.first_round + 2 * PASSED_OVER_ROUNDS;
        let crowd = if is_fleet_stuck || is_fleet_slow {
            2 * voters.max(16)
        } else if is_censored {
            1
        } else {
            doubled_count(self.pleas.others)
        };
        let spread = Duration::from_millis(voters.into()) * crowd;
        let cap = PLEAD_AGAIN_AFTER_MAX.min(patience * 4 + spread);
        let least =
            if self.pleas.pleas == 0 { self.cx.time_to_reach_all() } else { Duration::ZERO };
        let wait = doubled(patience, self.pleas.pleas, cap).max(least) + spread.mul_f64(luck);
        let is_behind = self.is_left_behind();
        let alone_after = if is_behind { ALONE_AFTER_PLEAS * 3 } else { ALONE_AFTER_PLEAS };
        self.pleas.is_alone &= self.pleas.pleas >= alone_after;
        let wait = if is_behind { wait.max(BEHIND_PATIENCE) } else { wait };
        // A node that has only just found itself behind may be about to catch up, or to lag.
        let judged_at = self.catch_up.behind_since().map_or(now, |since| since + patience);
        let judged_at = judged_at.max(self.calm_until(luck));
        if !self.cx.is_due(judged_at.max(pleaded_at.max(self.follower.term_at()) + wait)) {
            return;
        }
        self.pleas.episode = Some((new_luck, now));
        self.pleas.pleas += 1;
        self.pleas.is_alone = self.pleas.pleas >= alone_after;
        // A node that is behind cannot tell whether its entry is covered.
        let entry = self.owner.uncovered().filter(|_| !is_behind).map(|(entry, _)| entry.clone());
        let plea = Plea { nonce: self.scans.inquire(), round: self.needed_round(), entry };
        self.cx.send_all(self.cx.roster.voters().iter().collect(), Message::Plea(Box::new(plea)));
    }

    pub(crate) fn on_plea(&mut self, from: NodeId, plea: Plea) {
        // An answer costs no more than a pong.
        plea.nonce.into_iter().for_each(|nonce| self.answer_inquiry(from, nonce));
        let (now, round, patience) = (self.cx.now, self.chain.current_round(), self.patience());
        let pleader = self.pleas.pleaders.entry(from).or_default();
        if now < pleader.heard_at + self.cx.tuning.patience_min / 2 && !pleader.heard_at.is_zero() {
            return;
        }
        if plea.entry.is_some() {
            pleader.heard_at = now;
        }
        let is_watched = pleader.watched.is_some();
        self.pleas.others += u32::from(from != self.cx.me);
        if plea.round <= round && now > self.chain.round_at + patience {
            self.pleas.wanted_round = self.pleas.wanted_round.max(plea.round);
        }
        let Some(entry) = plea.entry.filter(|_| !is_watched) else { return };
        let is_sealable = entry.slot == from
            && (self.lock.contents.view.seq(from) + 1..=round).contains(&entry.seq)
            && self.restart.floor().is_some_and(|floor| entry.seq >= floor)
            && !self.pool.is_proven_liar(from);
        let Some(held) = is_sealable.then(|| self.unpack(entry.clone())).flatten() else { return };
        if !held.signed.is_valid(&self.cx.roster) {
            return self.shun(from);
        }
        self.hold(crate::spread::Held { check: Check::Valid, ..held });
        let look_at = now + self.wave_patience().min(LOOK_AFTER_MAX);
        let pleader = self.pleas.pleaders.entry(from).or_default();
        (pleader.watched, pleader.is_offered) = (Some((entry.seq, look_at)), false);
        pleader.round = Some(round);
        self.pleas.watch_at = Some(self.pleas.watch_at.map_or(look_at, |at| at.min(look_at)));
        if self.cx.below(self.cx.roster.voters().len()) < OFFERS_PER_PLEA {
            self.cx.send(self.lead(), Message::Offer(Box::new(entry)));
        }
    }

    /// Loses patience with a lead that certifies others' entries but not a pleader's.
    fn watch_pleaders(&mut self) {
        if !self.pleas.watch_at.is_some_and(|at| self.cx.is_due(at)) {
            return;
        }
        let (now, patience, lead) = (self.cx.now, self.wave_patience(), self.lead());
        for (id, pleader) in &mut self.pleas.pleaders {
            let Some((seq, _)) = pleader.watched.take_if(|(_, at)| *at <= now) else { continue };
            let may_grieve = pleader.grieved.is_none_or(|(at, times)| {
                now > at + doubled(GRIEVE_AGAIN_AFTER, times, GRIEVE_AGAIN_AFTER_MAX)
            });
            if self.lock.contents.view.seq(*id) >= seq
                || self.pool.is_proven_liar(*id)
                || !may_grieve
            {
                continue;
            }
            let round = self.chain.current_round();
            if pleader.round.take().is_some_and(|since| round < since + PASSED_OVER_ROUNDS) {
                // The lead has had few waves in which to serve it, and an offer from each voter
                // would slow the next.
                let rest = patience.saturating_sub(LOOK_AFTER_MAX);
                pleader.watched = Some((seq, now + rest.max(self.cx.time_to_reach_all() * 2)));
            } else if !std::mem::replace(&mut pleader.is_offered, true) {
                if let Some(held) = self.pool.at(*id, seq).filter(|held| held.check == Check::Valid)
                {
                    self.cx.send(lead, Message::Offer(Box::new(held.published())));
                }
                pleader.watched = Some((seq, now + patience.min(LOOK_AFTER_MAX)));
                pleader.round = (patience > LOOK_AFTER_MAX).then_some(round);
            } else if now >= self.follower.term_at() + patience + self.cx.time_to_reach_all()
                && self.chain.is_caught_up()
            {
                let last = pleader.grieved.filter(|(at, _)| now < *at + 2 * GRIEVE_AGAIN_AFTER_MAX);
                pleader.grieved = Some((now, last.map_or(0, |(_, times)| times + 1)));
                self.follower.aggrieved_until = now + patience;
            }
        }
        let watched = self.pleas.pleaders.values().flat_map(|pleader| pleader.watched);
        self.pleas.watch_at = watched.map(|(_, at)| at).min();
    }
}

/// 1, 2, 4 and so on up to 32, by how many others are pleading.
fn doubled_count(others: u32) -> u32 {
    1 << (others / 2).min(5)
}
