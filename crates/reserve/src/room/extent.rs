//! Compares the periods of two pools, which may count in different units.

use stillframe_kernel::roster::pools::Terms;

use crate::Period;

/// The usual units of periods, in seconds.
const UNITS: [f64; 6] = [1.0, 300.0, 900.0, 1800.0, 3600.0, 86_400.0];

/// How far a site's periods in one pool reach.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    lowest: Period,
    /// That of the lowest. A period may be long, so it lasts until the next that is listed, or else for
    /// about a month if periods count from 1970.
    end: Period,
    /// The last that was begun, which shows where the pool's market is.
    now: Period,
}

impl Extent {
    pub fn of(periods: &[Period], now: Period) -> Option<Self> {
        let periods = || periods.iter().copied();
        let lowest = periods().min()?;
        let next = periods().filter(|it| *it > lowest).min();
        Some(Self { lowest, end: next.unwrap_or(lowest.saturating_add(lowest / 650)), now })
    }

    /// When its lowest period ends, by the numbers of `other`, if that is before the other's begins.
    /// `None` too if no change of unit puts the two markets at about the same place.
    pub fn ends_before(self, other: Self) -> Option<Period> {
        // Markets are a few days apart at most, which is much only if they count from a recent 0.
        let (own, there) = (self.now as f64, other.now as f64);
        let slack = (there / 100.0 + f64::from(Terms::PERIODS_MAX)).min(0.15 * there);
        let is_alike = |scale: &f64| (own * scale - there).abs() < slack;
        let scale = UNITS.iter().flat_map(|own| UNITS.map(|it| own / it)).find(is_alike)?;
        Some((self.end as f64 * scale) as Period).filter(|end| *end < other.lowest)
    }
}
