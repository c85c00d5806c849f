//! Which followers' polls a voter makes when, from its [one budget](crate::read::Admission).
//!
//! Each guest has a **share** of polls. These reach the further into the budget, the higher the guest ranks this voter.
//! One that dials every voter cannot rank them all high, so it holds up no one that does. Polls beyond a share take
//! only what is spare. A guest that **floods** gets neither, but only the trickle that keeps anyone from starving.

use std::collections::BTreeMap;
use std::time::Duration;

use super::gateway::POLLS_MAX;
use super::rations::{IDLE_MAX, Rank};
use crate::context::Budget;
use crate::read::{Admission, FURTHER_REACH, SPARE_REACH};
use crate::timing::CHECK_EVERY;
use crate::{NodeId, Time};

pub(crate) const SHARE_COSTS: Duration = Duration::from_millis(125);
const SHARE_SAVED: Duration = Duration::from_millis(1250);
/// Any share reaches beyond others' further hubs. The rest of its reach is halved at this place in its guest's order.
const HALF_REACH_AT: u32 = 4;
/// No correct follower keeps polling this often.
const FLOOD_GAP: Duration = Duration::from_millis(15);
/// The trickle is one poll in this time for all guests together, and at most this part of the budget.
const TRICKLE_GAP: Duration = Duration::from_millis(60);
const TRICKLE_PARTS: u32 = 6;

#[derive(Default)]
struct Poller {
    share: Budget,
    asks: Budget,
    /// How many polls it has sent since the last was made.
    unserved: usize,
    asked_at: Time,
    served_at: Time,
    floods_until: Time,
}

#[derive(Default)]
pub(super) struct Shares {
    pollers: BTreeMap<NodeId, Poller>,
    trickle_at: Time,
}

impl Shares {
    /// The guest has sent a poll. A correct one has only a few unanswered.
    pub fn note_ask(&mut self, now: Time, guest: NodeId) {
        if !self.pollers.contains_key(&guest) {
            self.pollers.retain(|_, it| now < it.asked_at + IDLE_MAX);
        }
        let it = self.pollers.entry(guest).or_default();
        (it.asked_at, it.unserved) = (now, it.unserved + 1);
        let is_paced = it.asks.try_spend(now, FLOOD_GAP, FLOOD_GAP * POLLS_MAX as u32 * 2);
        if !is_paced || it.unserved > POLLS_MAX * 2 {
            it.floods_until = now + CHECK_EVERY;
        }
    }

    /// Counts the guest's poll as made and returns its reach, or else says when to ask again.
    pub fn take(&mut self, now: Time, rank: Rank, budget: &Admission) -> Result<Duration, Time> {
        let trickle = TRICKLE_GAP.max(budget.cost() * TRICKLE_PARTS);
        let turns_apart = trickle * self.pollers.len() as u32;
        let it = self.pollers.entry(rank.guest).or_default();
        it.asked_at = now;
        let place = u32::try_from(rank.place).unwrap_or(u32::MAX);
        let by_rank =
            (Budget::SAVED - FURTHER_REACH) * HALF_REACH_AT / place.saturating_add(HALF_REACH_AT);
        let reach = FURTHER_REACH + by_rank;
        let ways = [
            (
                it.share.ready_at(SHARE_SAVED).max(budget.ready_at(reach)).max(it.floods_until),
                reach,
            ),
            (budget.ready_at(SPARE_REACH).max(it.floods_until), SPARE_REACH),
            (self.trickle_at.max(it.served_at + turns_apart), Duration::ZERO),
        ];
        let Some((_, reach)) = ways.iter().find(|(at, _)| *at <= now) else {
            return Err(ways.iter().map(|(at, _)| *at).fold(now + CHECK_EVERY, Time::min));
        };
        reach.is_zero().then(|| self.trickle_at = now + trickle);
        (it.served_at, it.unserved) = (now, 0);
        it.share.try_spend(now, SHARE_COSTS, SHARE_SAVED);
        Ok(*reach)
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests;
