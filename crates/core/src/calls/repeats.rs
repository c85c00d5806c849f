//! Goes around heads that do not deliver, by repeating a call to the missing voters themselves.

use std::time::Duration;

use super::tally::{Source, Tally};
use crate::members::Members;
use crate::message::Route;
use crate::timing::doubled;
use crate::{Message, Node, NodeId};

const REPEAT_AFTER_MAX: Duration = Duration::from_secs(1);
const CUT_OFF_PER_REPEAT: usize = 100;
const SERVED_PER_REPEAT: usize = 40;

impl Node {
    /// Voters that could be reached only directly are called that way from the start next time.
    pub(super) fn remember_detours(&mut self, tally: &Tally, sources: &[Source]) {
        let senders = sources.iter().map(|source| source.sender());
        for sender in senders.filter(|sender| !tally.call.call.heads.contains(sender)) {
            let was_missed = tally.repeats > 0 && !self.heads.is_direct(sender);
            if was_missed
                || !self.heads.is_delivered(sender, tally.opened_at.saturating_sub(self.patience()))
            {
                self.heads.call_directly(sender, self.cx.now);
            }
        }
    }

    /// The wait follows the pace of most voters, which a few liars can neither slow nor hurry.
    pub(super) fn repeat_if_due(&mut self, tally: &mut Tally) {
        let longest = self.wave_patience() / 3;
        let wait = match tally.most_took {
            Some(took) if tally.repeats == 0 => {
                (took * 2 + self.linger() + self.peers.pings.stall() * 2).min(longest)
            }
            _ => doubled(longest, tally.repeats.saturating_sub(1), REPEAT_AFTER_MAX),
        };
        if !self.cx.is_due(tally.sent_at + wait) {
            return;
        }
        (tally.repeats, tally.sent_at) = (tally.repeats + 1, self.cx.now);
        // A head's unchecked word that it has a voter's share is good for one wait only.
        let (_, counted) = tally.best_parts();
        let is_missing = |id: &NodeId| match tally.repeats {
            1 => !counted.contains(*id) && !self.peers.is_down(*id),
            _ => !tally.parts.contains_key(&Source::Voter(*id)),
        };
        let missing = self.cx.roster.voters().iter().filter(is_missing).collect();
        let direct = self.worth_calling(missing, &counted, tally.repeats);
        self.cx.send_all(direct, Message::Call(tally.call.clone(), Route::Direct));
        if tally.repeats > 1 {
            tally.parts.retain(|source, _| !source.is_head() || tally.repeats % 4 != 3);
            tally.has_news = true;
        }
    }

    /// Each voter that is called directly may cost a new connection, when the proposer is slow already.
    /// So those whose heads fail them go first, from the worst rows, and only a few others.
    fn worth_calling(
        &mut self,
        missing: Vec<NodeId>,
        counted: &Members,
        repeats: u32,
    ) -> Vec<NodeId> {
        let (grid, lately) = (&self.cx.grid, self.cx.now.saturating_sub(self.wave_patience()));
        let (mut served, mut cut_off): (Vec<_>, Vec<_>) =
            missing.into_iter().partition(|id| self.heads.is_delivered(*id, lately));
        let mut counts = vec![0; grid.rows().len()];
        counted.iter().for_each(|id| counts[grid.row_of(id)] += 1);
        cut_off.sort_by_key(|id| counts[grid.row_of(*id)]);
        cut_off.truncate(CUT_OFF_PER_REPEAT * repeats as usize);
        let count = served.len().min(SERVED_PER_REPEAT);
        cut_off.extend((0..count).map(|_| served.swap_remove(self.cx.below(served.len()))));
        cut_off
    }
}
