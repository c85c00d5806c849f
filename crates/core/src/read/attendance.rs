//! Which members' answers are usually late or missing, as this node's own polls find.
//!
//! A dead member, one that runs only now and then, and one whose tags are wrong all look alike here. A few
//! polls show it, and every scanner sees much the same, so they still agree on whose turn it is to be a hub.

use crate::NodeId;
use crate::members::Members;

/// A member's count goes up for each poll that it misses, and down for each that it answers in time.
pub(super) const MISSES_MAX: u8 = 4;
const LATE_FROM: u8 = 2;

pub(super) struct Attendance {
    misses: Vec<u8>,
    late: Members,
}

impl Attendance {
    pub fn new(slots: usize) -> Self {
        Self { misses: vec![0; slots], late: Members::default() }
    }

    pub fn note(&mut self, id: NodeId, is_prompt: bool) {
        let misses = &mut self.misses[usize::from(id)];
        *misses = if is_prompt { misses.saturating_sub(1) } else { (*misses + 1).min(MISSES_MAX) };
        if *misses >= LATE_FROM { self.late.insert(id) } else { self.late.remove(id) }
    }

    pub fn misses(&self, id: NodeId) -> u8 {
        self.misses[usize::from(id)]
    }

    pub fn late(&self) -> &Members {
        &self.late
    }
}
