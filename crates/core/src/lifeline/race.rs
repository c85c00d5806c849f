//! Tells a sponsor that doles a view out from a link that has become slower.
//!
//! No deadline can, so a view that is late keeps coming while one further sponsor after another tries to beat it.
//! Each liar then costs the same few seconds, and a slow link loses no progress.

use std::time::Duration;

use super::transfer::Transfer;
use super::{AWAY_FOR, HEADER_WITHIN};
use crate::Time;
use crate::context::doubled;
use crate::members::Members;

/// The link is taken to be slower only once so many sponsors on end have been slow. A liar that is ever slower,
/// but always just in time, would otherwise teach the node to wait for ever.
const SLOW_SPONSORS: usize = 3;

pub(super) struct Race {
    /// How long a view should take.
    usual: Duration,
    /// How long the last ones took, if each was slow.
    slow: Vec<Duration>,
    /// The late view that has come furthest.
    pub late: Option<Transfer>,
    /// How many of those on end have been given up for their age.
    expired: u32,
}

impl Default for Race {
    fn default() -> Self {
        Self { usual: HEADER_WITHIN * 2, slow: Vec::new(), late: None, expired: 0 }
    }
}

impl Race {
    pub fn late_after(&self) -> Duration {
        self.usual * 3
    }

    /// Those who are sending the late view. A further ask would stop them.
    pub fn busy(&self) -> Members {
        self.late.iter().flat_map(Transfer::sources).collect()
    }

    /// Keeps one of two late views, and returns the other. One that is silent for `patience` has lost pieces.
    pub fn keep(&mut self, now: Time, new: Transfer, patience: Duration) -> Option<Transfer> {
        let Some(old) = &self.late else { return self.late.replace(new) };
        let is_expired = now - old.began_at > doubled(AWAY_FOR / 2, self.expired, Duration::MAX);
        self.expired += u32::from(is_expired);
        let is_beaten = is_expired || now > old.heard_at + patience || new.bytes > old.bytes;
        if is_beaten { self.late.replace(new) } else { Some(new) }
    }

    /// A whole view `took` this long. Says whether its sponsor is to lose its place.
    pub fn end(&mut self, took: Duration) -> bool {
        (self.late, self.expired) = (None, 0);
        if took <= self.usual * 2 {
            self.usual = ((self.usual + took.min(self.usual)) / 2).max(HEADER_WITHIN);
            self.slow.clear();
            return false;
        }
        self.slow.push(took);
        if self.slow.len() == SLOW_SPONSORS {
            self.usual = self.slow.drain(..).fold(took, Duration::min);
        }
        !self.slow.is_empty()
    }
}
