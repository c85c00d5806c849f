//! Goes around heads that do not deliver, by repeating a call to the missing voters themselves.

use std::time::Duration;

use super::tally::{Sender, Tally};
use crate::message::Route;
use crate::timing::doubled;
use crate::{Message, Node, NodeId};

const REPEAT_AFTER_MAX: Duration = Duration::from_secs(1);
/// The proposer is slow already, so the first repeat goes to no more voters than this.
const VOTERS_PER_REPEAT: usize = 256;

impl Node {
    /// Voters that could be reached only directly are called that way from the start next time.
    pub(super) fn remember_detours(&mut self, tally: &Tally, senders: &[Sender]) {
        let lately = tally.opened_at.saturating_sub(self.patience());
        let ids = senders.iter().map(|sender| sender.id());
        for voter in ids.filter(|id| !tally.call.call.heads.contains(id)) {
            let was_missed = tally.repeats > 0 && !self.caller.is_direct(voter);
            if was_missed {
                self.caller.detoured_at = self.cx.now;
            }
            if was_missed || !self.caller.is_delivered(voter, lately) {
                self.caller.call_directly(voter, self.cx.now);
            }
        }
    }

    pub(super) fn repeat_if_due(&mut self, tally: &mut Tally) {
        let least = self.cx.time_to_reach_all() * u32::from(tally.is_aside);
        let wait = self.repeat_wait(tally).max(doubled(least, tally.repeats, least * 8));
        if !self.cx.is_due(tally.sent_at + wait) {
            return;
        }
        (tally.repeats, tally.sent_at) = (tally.repeats + 1, self.cx.now);
        self.call_roll_if_due();
        let direct = self.worth_calling(tally);
        self.cx.send_all(direct, Message::Call(tally.call.clone(), Route::Direct));
        if tally.repeats > 1 {
            // A head's small sum can overlap more single shares than are spare, so now and then
            // the total is tried without any.
            tally.parts.retain(|sender, _| !sender.is_head() || tally.repeats % 4 != 3);
            tally.has_news = true;
        }
    }

    /// The first follows the pace of many voters, which a few liars can neither slow nor hurry.
    fn repeat_wait(&self, tally: &Tally) -> Duration {
        let longest = self.wave_patience() / 3;
        // Liars and the rows that they head may be over a third. The first third may all be near.
        let by_some = tally.some_took.map(|took| took * 3 / 2 + self.peers.round_trip);
        match tally.most_took.or(by_some) {
            // The heads that failed another call meanwhile will have failed this one.
            _ if tally.repeats == 0 && self.caller.detoured_at > tally.sent_at => Duration::ZERO,
            Some(took) if tally.repeats == 0 => {
                (took * 2 + self.linger() + self.peers.pings.stall() * 2).min(longest)
            }
            _ => doubled(longest, tally.repeats.saturating_sub(1), REPEAT_AFTER_MAX),
        }
    }

    /// Those in no sum go first, from the worst rows.
    fn worth_calling(&self, tally: &Tally) -> Vec<NodeId> {
        let (_, counted) = tally.best_parts();
        // A head's word that it has a voter's share is good for one wait only.
        let is_missing = |id: &NodeId| match tally.repeats {
            1 => !counted.contains(*id) && self.peers.is_usable(*id, self.cx.now),
            _ => !tally.parts.contains_key(&Sender::Voter(*id)),
        };
        let mut missing: Vec<_> = self.cx.roster.voters().iter().filter(is_missing).collect();
        let grid = &self.cx.grid;
        let mut counts = vec![0; grid.rows().len()];
        counted.iter().for_each(|id| counts[grid.row_of(id)] += 1);
        missing.sort_by_key(|id| (counted.contains(*id), counts[grid.row_of(*id)]));
        missing.truncate(VOTERS_PER_REPEAT * tally.repeats as usize);
        missing
    }
}
