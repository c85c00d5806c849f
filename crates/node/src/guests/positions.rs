//! Shows operators how followers are fed: in a follower's metrics, and in its voters' answers to surveys.

use std::sync::{Arc, Mutex, MutexGuard};

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use stillframe_core::message::{POSITIONS_MAX, Position};
use stillframe_core::timing::CALL_TIMEOUT;
use stillframe_core::{Feeder, NodeId, Roster, Time};

use crate::metrics::add;

/// What the feeder's guests have said of themselves, for another thread to read.
#[derive(Clone, Default)]
pub struct Positions(Arc<Mutex<Vec<(NodeId, Position, Time)>>>);

impl Positions {
    fn all(&self) -> MutexGuard<'_, Vec<(NodeId, Position, Time)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn copy_from(&self, feeder: &Feeder) {
        let mut all = self.all();
        all.clear();
        all.extend(feeder.positions());
    }

    /// A follower pings every 2 s. The connection of one that is frozen or cut off stays open for minutes, so it is
    /// left out once it has been silent for as long as a call may take.
    pub fn of_followers_in(&self, roster: &Roster, now: Time) -> Vec<(NodeId, Position)> {
        let if_heard = |&(id, position, heard_at): &(NodeId, Position, Time)| {
            (roster.is_follower(id) && now < heard_at + CALL_TIMEOUT).then_some((id, position))
        };
        self.all().iter().filter_map(if_heard).take(POSITIONS_MAX).collect()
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
