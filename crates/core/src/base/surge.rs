//! Notices that a load has begun, before any round under it has been timed.
//!
//! Waits follow the last rounds, and those before a load are nearly empty and many times as quick. The entries
//! that pile up show the load first.

use std::time::Duration;

use crate::Time;
use crate::samples::Samples;

/// What an entry may add to the time that a quorum takes, on slow machines.
const ENTRY_MAY_TAKE: Duration = Duration::from_micros(400);

#[derive(Clone, Default)]
pub(crate) struct Surge {
    /// The most owners that have waited at once, in this round and in the last.
    waiting: [u32; 2],
    /// The loads of the rounds that the waits follow. They are kept, and lapse, as those rounds' times do.
    timed: Samples<9>,
}

impl Surge {
    /// So many owners have entries that the snapshot lacks.
    pub fn note_waiting(&mut self, owners: usize) {
        self.waiting[0] = self.waiting[0].max(owners as u32);
    }

    pub fn note_round(&mut self) {
        self.timed.add(self.load());
        self.waiting = [0, self.waiting[0]];
    }

    pub fn age(&mut self, now: Time) {
        self.timed.age(now, Duration::ZERO);
    }

    fn load(&self) -> Duration {
        ENTRY_MAY_TAKE * self.waiting[0].max(self.waiting[1])
    }

    /// The time to allow a quorum. It is zero unless the load has more than doubled.
    pub fn allowance(&self) -> Duration {
        self.load().saturating_sub(self.timed.usual() * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::LAPSE_AFTER;

    #[test]
    fn a_load_is_allowed_for_until_its_rounds_are_timed_and_again_after_a_lull() {
        let mut surge = Surge::default();
        let rounds = |surge: &mut Surge, owners| {
            [(); 9].map(|()| {
                surge.note_waiting(owners);
                let allowance = surge.allowance();
                surge.note_round();
                allowance.as_millis()
            })
        };
        assert_eq!(rounds(&mut surge, 0), [0; 9]);
        assert_eq!(rounds(&mut surge, 600), [240, 240, 240, 240, 240, 240, 0, 0, 0]);
        surge.age(Time::ZERO);
        surge.age(LAPSE_AFTER);
        assert_eq!(rounds(&mut surge, 600)[0], 240);
    }
}
