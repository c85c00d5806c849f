//! The settings that all members must share, and so take from the roster.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{Roster, Tuning};

pub struct SharedSetting {
    pub name: &'static str,
    /// What `stillframe roster set` takes. One signature reaches every site, so the range leaves out
    /// values that would stall a fleet, and with it the change that takes them back.
    pub range: RangeInclusive<u32>,
    apply: fn(&mut Tuning, u32),
}

pub const SHARED_SETTINGS: [SharedSetting; 3] = [
    SharedSetting {
        name: "cutter_rounds",
        range: 1..=u32::MAX,
        apply: |tuning, rounds| tuning.cutter_rounds = rounds.into(),
    },
    SharedSetting {
        name: "poll_block",
        range: 4..=1000,
        apply: |tuning, voters| tuning.poll_block = voters as usize,
    },
    SharedSetting {
        name: "poll_gap_ms",
        range: 1..=500,
        apply: |tuning, ms| tuning.poll_gap = Duration::from_millis(ms.into()),
    },
];

impl Tuning {
    /// These settings, with each that `roster` names in place of the node's own.
    pub fn under(mut self, roster: &Roster) -> Self {
        for SharedSetting { name, apply, .. } in &SHARED_SETTINGS {
            if let Some(value) = roster.setting(name).and_then(|it| it.parse::<NonZeroU32>().ok()) {
                apply(&mut self, value.get());
            }
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Time;
    use crate::context::Context;
    use crate::crypto::SecretKeys;
    use crate::roster::Edit;

    #[test]
    fn members_whose_own_settings_differ_agree_under_a_roster_that_names_them() {
        let first = Roster::stand_in(100, 1).0;
        let set =
            [("poll_block", "5"), ("poll_gap_ms", "20"), ("cutter_rounds", "7"), ("later", "?")];
        let edits = set.map(|(name, value)| Edit::Setting(name.into(), value.into()));
        let change = first.propose(edits.into()).sign(&SecretKeys::from_seed(&[0; 32]));
        let roster = Arc::new(first.follow(&[change]).unwrap());
        let own = Tuning { poll_block: 50, cutter_rounds: 2, ..Tuning::default() };
        let Context { grid, tuning, .. } = Context::new(roster, 0, own, [0; 32], Time::ZERO);
        assert_eq!((grid.blocks(), tuning.poll_gap.as_millis(), tuning.cutter_rounds), (20, 20, 7));
    }
}
