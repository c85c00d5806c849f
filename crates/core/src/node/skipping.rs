//! Decides when a node's link cannot carry the waves, so that it had better fetch whole views.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::Base;
use crate::context::doubled;
use crate::fetch::Views;
use crate::lattice::{Round, round_of};
use crate::message::Pushed;
use crate::spread::Sources;
use crate::{NodeId, Time};

/// A node skips once it has been this many rounds behind for this long, and most of its bundles are too.
const LAG_MAX: Round = 3;
const LAG_FOR: Duration = Duration::from_millis(500);
/// It tries the waves again after this time at the soonest, and waits longer each time that it fails.
const SKIP_FOR: Duration = Duration::from_secs(1);
const SKIP_FOR_MAX: Duration = Duration::from_secs(60);
/// And only once this many views on end were quick to fetch, since the fleet has its slow rounds.
const QUICK_FETCHES: u32 = 3;
/// A distant node can follow the waves and never fetch quickly. So it tries them anyway, after a wait that has
/// been doubled this many times more.
const TRIAL_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Skipping {
    /// Whether each neighbour's last bundle was stale when it came.
    is_stale: BTreeMap<NodeId, bool>,
    lags_since: Option<Time>,
    relapses: u32,
    /// When it last began to skip, and when it last stopped.
    began_at: Time,
    resumed_at: Time,
}

impl Skipping {
    /// Certificates overtake bundles that queue for the link. `round` is that of the best.
    pub fn note_bundle(&mut self, from: NodeId, bundle: &[Pushed], round: Round) {
        let newest = bundle.iter().map(|pushed| round_of(pushed.seq)).max();
        self.is_stale.extend(newest.map(|newest| (from, newest + LAG_MAX <= round + 1)));
    }

    /// Says whether the node takes part in the rounds. One that skips still does if they stop without it.
    pub fn advance(&mut self, base: &mut Base, views: &Views, sources: &mut Sources) -> bool {
        let (now, lag) = (base.cx.now, views.lag(base));
        if sources.is_skipping() {
            let step = base.pace.held_back(base.pace.step());
            let has_stopped = lag == 0 && base.cx.is_due(views.best_at + step);
            let is_fit = views.quick_fetches >= QUICK_FETCHES && lag < LAG_MAX || has_stopped;
            let doublings = self.relapses + if is_fit { 0 } else { TRIAL_DOUBLINGS };
            if base.cx.is_due(self.began_at + doubled(SKIP_FOR, doublings, SKIP_FOR_MAX)) {
                self.resumed_at = now;
                sources.set_skipping(base, false);
            }
            return has_stopped || !sources.is_skipping();
        }
        // A node that is behind for any other reason needs the waves to catch up.
        let stale = || self.is_stale.values().filter(|is_stale| **is_stale).count();
        if lag < LAG_MAX || stale() * 2 <= self.is_stale.len() {
            self.lags_since.take_if(|_| lag <= 1);
        } else if base.cx.is_due(
            *self.lags_since.get_or_insert(now)
                + LAG_FOR.max(base.pace.trips.far * 2).min(SKIP_FOR * 2),
        ) {
            self.relapses =
                if now < self.resumed_at + SKIP_FOR_MAX { self.relapses + 1 } else { 0 };
            (self.lags_since, self.began_at) = (None, now);
            self.is_stale.clear();
            sources.set_skipping(base, true);
        }
        !sources.is_skipping()
    }
}
