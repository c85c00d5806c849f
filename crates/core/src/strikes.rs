//! Counts how often a peer has lately seemed to let this node down.

use crate::Time;
use crate::timing::SUSPECT_FOR;

/// Up to `MAX` count, and one is forgiven in each [`SUSPECT_FOR`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Strikes<const MAX: u32> {
    forgiven_at: Time,
}

impl<const MAX: u32> Strikes<MAX> {
    pub fn add(&mut self, now: Time) {
        self.forgiven_at = (now.max(self.forgiven_at) + SUSPECT_FOR).min(now + SUSPECT_FOR * MAX);
    }

    pub fn count(self, now: Time) -> u32 {
        self.forgiven_at.saturating_sub(now).as_secs().div_ceil(SUSPECT_FOR.as_secs()) as u32
    }
}
