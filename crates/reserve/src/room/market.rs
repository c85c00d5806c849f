//! Whether a pool with no calendar has moved on, or one site has only made slips in its periods.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use stillframe_kernel::NodeId;

use super::{highest_grants, is_near};
use crate::{Period, Place, Seen};

/// The places in which a site holds anything for good.
pub(super) struct Trail {
    places: Vec<Place>,
    /// By window, the places behind which it has a hole that wide, or ends.
    stops: RefCell<BTreeMap<Period, Vec<Place>>>,
}

impl Trail {
    pub fn of(places: BTreeSet<Place>) -> Self {
        Self { places: Vec::from_iter(places), stops: RefCell::default() }
    }

    /// The last period to which it leads from the place, in steps of less than `window`.
    fn reach(&self, from: Place, window: Period) -> Period {
        let is_step = |last: &Place, next: &Place| last.0 == next.0 && next.1 - last.1 < window;
        let later = &self.places[self.places.partition_point(|it| *it <= from)..];
        let Some(next) = later.first().filter(|next| is_step(&from, next)) else { return from.1 };
        let mut stops = self.stops.borrow_mut();
        let stops = stops
            .entry(window)
            .or_insert_with(|| self.places.chunk_by(is_step).map(|it| it[it.len() - 1]).collect());
        stops[stops.partition_point(|it| it < next)].1
    }
}

/// The default is that of a site that sells alone.
#[derive(Default)]
pub(crate) struct Market<'a> {
    view: Option<(&'a Seen, NodeId)>,
    /// By pool, each other site's highest grant. Only a full list needs them.
    fronts: OnceCell<BTreeMap<u16, Vec<Period>>>,
}

impl<'a> Market<'a> {
    /// That of all sites but `me`.
    pub fn of(seen: &'a Seen, me: NodeId) -> Self {
        Self { view: Some((seen, me)), ..Self::default() }
    }

    fn fronts(&self, pool: u16) -> &[Period] {
        let all = self.fronts.get_or_init(|| {
            let mut all = BTreeMap::<u16, Vec<Period>>::new();
            let others = self.view.iter().flat_map(|(seen, me)| {
                seen.believed().filter(move |(slot, _)| slot != me).map(|(_, claims)| claims)
            });
            for (pool, (_, last)) in others.flat_map(highest_grants) {
                all.entry(pool).or_default().push(last);
            }
            all
        });
        all.get(&pool).map_or(&[], Vec::as_slice)
    }

    /// Whether it is a whole `window` past the place, for a site whose new bid ends at `front`.
    ///
    /// The site's `own` grants must lead there in steps that a market could have made. If it was away, another
    /// site must have been granted a period so late, which is not wild.
    pub(super) fn has_passed(
        &self,
        (pool, period): Place,
        window: Period,
        front: Period,
        own: &Trail,
    ) -> bool {
        let end = period.saturating_add(window);
        own.reach((pool, period), window) >= end
            || self.fronts(pool).iter().any(|last| *last >= end && is_near(front, *last))
    }

    /// Whether another site is selling near the place.
    pub fn is_at(&self, (pool, period): Place) -> bool {
        self.fronts(pool).iter().any(|it| is_near(period.min(*it), period.max(*it)))
    }
}
