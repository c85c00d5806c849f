//! Shows operators how followers are fed: in a follower's metrics, and in its voters' answers to surveys.

use std::sync::{Arc, Mutex, MutexGuard};

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use stillframe_core::message::{POSITIONS_MAX, Position};
use stillframe_core::{Feeder, NodeId, Roster};

use crate::metrics::add;

/// What the feeder's guests have said of themselves, for another thread to read.
#[derive(Clone, Default)]
pub struct Positions(Arc<Mutex<Vec<(NodeId, Position)>>>);

impl Positions {
    fn all(&self) -> MutexGuard<'_, Vec<(NodeId, Position)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn copy_from(&self, feeder: &Feeder) {
        let mut all = self.all();
        all.clear();
        all.extend(feeder.positions());
    }

    pub fn of_followers_in(&self, roster: &Roster) -> Vec<(NodeId, Position)> {
        let is_followers = |(id, _): &(NodeId, Position)| roster.is_follower(*id);
        self.all().iter().copied().filter(is_followers).take(POSITIONS_MAX).collect()
    }
}

pub(super) struct PositionMetrics {
    upstream: Gauge,
    lag: Gauge,
}

impl PositionMetrics {
    pub fn new(r: &mut Registry) -> Self {
        let upstream: Gauge = add(r, "feed_upstream", "The slot that feeds this node, or -1");
        upstream.set(-1);
        Self { upstream, lag: add(r, "feed_lag_rounds", "How far this node is behind its voters") }
    }

    pub fn set(&self, position: Position) {
        self.upstream.set(position.upstream.map_or(-1, i64::from));
        self.lag.set(position.lag.into());
    }
}
