//! Leaves a source that keeps bringing the wave later than most sources of its level do.
//!
//! `gaps` cannot see that. The lead waits for a late group, so no voter finds it missing, and to a
//! node that is short of processor every source is late. Neither hides a source from a comparison.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::lattice::Seq;
use crate::{Node, NodeId, Time};

/// A source is left once its late waves add up to this, where a very late one counts double.
const LATE_WAVES_MAX: u32 = 4;
/// Its record is clean again after so many waves in time.
const CLEARED_AFTER_WAVES: Seq = 2;
/// A group that is far or slow is late through any source. So each move takes four times as many late
/// waves as the last, until the group has been in time for so many.
const MOVES_FORGOTTEN_AFTER_WAVES: Seq = 64;
const BUSY_WITHIN_WAVES: Seq = 3;

/// How one wave has come at one level.
#[derive(Default)]
struct Arrivals {
    /// By group, how many more entries would make half of those of its busy, quick members.
    lacking: BTreeMap<usize, usize>,
    /// How many groups have that half here, and when that came to half of the groups.
    groups: usize,
    most_at: Option<Time>,
}

#[derive(Default)]
struct Record {
    late_waves: u32,
    /// The last of them.
    wave: Seq,
    moves: u32,
}

#[derive(Default)]
pub(super) struct Lateness {
    /// By wave and level.
    arrivals: BTreeMap<(Seq, usize), Arrivals>,
    /// By level and group.
    records: BTreeMap<(usize, usize), Record>,
}

impl Node {
    /// The source of this group has pushed entries for these slots and seqs.
    pub(super) fn time_source(&mut self, level: usize, sibling: usize, places: &[(NodeId, Seq)]) {
        let round = self.chain.current_round();
        let waves = round.saturating_sub(1)..=round + 1;
        self.sources.lateness.arrivals.retain(|(wave, _), _| waves.contains(wave));
        for wave in waves {
            let slots = places.iter().filter(|(_, seq)| *seq == wave).map(|(slot, _)| *slot);
            let slots: Vec<_> = slots.collect();
            let late_by = self.note_arrivals(level, sibling, wave, slots.len());
            if late_by.is_some_and(|by| self.is_too_often_late(level, sibling, wave, by)) {
                self.blame_source(level, sibling, &slots);
            }
        }
    }

    /// If these entries complete their group's half: how long after most groups that is.
    fn note_arrivals(
        &mut self,
        level: usize,
        sibling: usize,
        wave: Seq,
        count: usize,
    ) -> Option<Duration> {
        if count == 0 {
            return None;
        }
        let (now, groups) = (self.cx.now, &self.relay.levels[level].siblings);
        let is_prompt = |id: &&NodeId| {
            self.chain.snapshot.view.seq(**id) + BUSY_WITHIN_WAVES >= wave
                && !self.peers.laggards.contains(**id)
        };
        let half = || {
            let members = self.cx.grid.members(&groups[sibling]);
            members.iter().filter(is_prompt).count().div_ceil(2).max(members.len().div_ceil(4))
        };
        let arrivals = self.sources.lateness.arrivals.entry((wave, level)).or_default();
        let lacking = arrivals.lacking.entry(sibling).or_insert_with(half);
        let before = std::mem::replace(lacking, lacking.saturating_sub(count));
        if before == 0 || *lacking > 0 {
            return None;
        }
        arrivals.groups += 1;
        (2 * arrivals.groups > groups.len())
            .then(|| now.saturating_sub(*arrivals.most_at.get_or_insert(now)))
    }

    fn is_too_often_late(&mut self, level: usize, sibling: usize, wave: Seq, by: Duration) -> bool {
        // A correct relay may linger, and the other groups may be nearer.
        let margin = self.calm_linger() * 2 + self.calm_round_trip() / 2;
        if by <= margin {
            return false;
        }
        let record = self.sources.lateness.records.entry((level, sibling)).or_default();
        if wave > record.wave + MOVES_FORGOTTEN_AFTER_WAVES {
            record.moves = 0;
        }
        if wave > std::mem::replace(&mut record.wave, wave) + CLEARED_AFTER_WAVES {
            record.late_waves = 0;
        }
        record.late_waves += if by > margin * 2 { 2 } else { 1 };
        let is_too_often = record.late_waves >= LATE_WAVES_MAX << (2 * record.moves.min(8));
        if is_too_often {
            (record.late_waves, record.moves) = (0, record.moves + 1);
        }
        is_too_often
    }
}
